package underlay

import (
	"encoding/binary"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A request times out after netlinkTimeoutTickCount ticks of netlinkTickInterval. A stall of the process counts as one tick.
const (
	netlinkTickInterval     = 10 * time.Millisecond
	netlinkTimeoutTickCount = 5
)

// netlinkSocket sends requests that have a single response. Package netlink opens a socket and allocates a large buffer
// for each request, which is too slow for the packet path. It is not safe for concurrent use.
type netlinkSocket struct {
	fd               int
	timeoutTickCount int
	response         [1024]byte
	// pending is not nil after a timeout, until its result has been discarded. Meanwhile that request uses fd and response.
	pending chan netlinkResult
}

type netlinkResult struct {
	body []byte
	err  error
}

var (
	errNoNetlinkResponse = errors.New("the netlink response has an unexpected type")
	errNetlinkTimeout    = errors.New("a netlink request has timed out")
)

func openNetlinkSocket() (*netlinkSocket, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, os.NewSyscallError("create netlink socket", err)
	}
	return &netlinkSocket{fd: fd, timeoutTickCount: netlinkTimeoutTickCount}, nil
}

// executeRequest returns the body of the response, which must have responseType. It is valid until the next call.
// Even on a non-blocking socket, a request waits for the kernel's RTNL lock, which a process in any network namespace can hold
// for seconds. So it runs in another goroutine. After a timeout, calls fail at once until that request has ended.
func (socket *netlinkSocket) executeRequest(request []byte, responseType uint16) ([]byte, error) {
	if socket.pending != nil {
		select {
		case <-socket.pending:
			socket.pending = nil
		default:
			return nil, errNetlinkTimeout
		}
	}
	results := make(chan netlinkResult, 1)
	go func() {
		body, err := socket.exchangeMessages(request, responseType)
		results <- netlinkResult{body, err}
	}()
	ticker := time.NewTicker(netlinkTickInterval)
	defer ticker.Stop()
	for range socket.timeoutTickCount {
		select {
		case result := <-results:
			return result.body, result.err
		case <-ticker.C:
		}
	}
	socket.pending = results
	return nil, errNetlinkTimeout
}

func (socket *netlinkSocket) exchangeMessages(request []byte, responseType uint16) ([]byte, error) {
	// The kernel queues its response before the write returns.
	if _, err := unix.Write(socket.fd, request); err != nil {
		return nil, os.NewSyscallError("write netlink request", err)
	}
	length, err := unix.Read(socket.fd, socket.response[:])
	if err != nil {
		return nil, os.NewSyscallError("read netlink response", err)
	}
	const typeOffset = 4
	if binary.NativeEndian.Uint16(socket.response[typeOffset:]) != responseType {
		return nil, errNoNetlinkResponse
	}
	return socket.response[unix.SizeofNlMsghdr:length], nil
}

// close does not wait for a pending request, which keeps the descriptor until it ends.
func (socket *netlinkSocket) close() error {
	if socket.pending == nil {
		return unix.Close(socket.fd)
	}
	go func() {
		<-socket.pending
		_ = unix.Close(socket.fd) // Nothing is buffered.
	}()
	return nil
}

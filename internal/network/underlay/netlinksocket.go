package underlay

import (
	"encoding/binary"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// netlinkSocket sends requests that have a single response. Package netlink opens a socket and allocates a large buffer
// for each request, which is too slow for the packet path. It is not safe for concurrent use.
type netlinkSocket struct {
	fd       int
	response [1024]byte
}

var errNoNetlinkResponse = errors.New("the netlink response has an unexpected type")

func openNetlinkSocket() (*netlinkSocket, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, os.NewSyscallError("create netlink socket", err)
	}
	return &netlinkSocket{fd: fd}, nil
}

// executeRequest returns the body of the response, which must have responseType. It is valid until the next call.
func (socket *netlinkSocket) executeRequest(request []byte, responseType uint16) ([]byte, error) {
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

func (socket *netlinkSocket) close() error { return unix.Close(socket.fd) }

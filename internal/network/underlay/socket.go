// Package underlay does batched UDP I/O on Linux: recvmmsg and sendmmsg, receive offload (UDP_GRO)
// and segmentation offload (UDP_SEGMENT).
//
// A Socket owns no buffer and no goroutine. A worker goroutine owns one Poller, one Reader and one
// Writer, and serves any number of sockets with them:
//
//	for {
//		tokens, err := poller.Wait(deadline)
//		for _, token := range tokens {
//			datagrams, drained, err := reader.Read(sockets[token])
//			... writer.Write(sockets[token], destination, data) ...
//			writer.Flush()
//		}
//	}
package underlay

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// DefaultBufferBytes is the default limit of each of a socket's two kernel queues. Memory is used
// only while datagrams are queued.
const DefaultBufferBytes = 16 << 20

// Options configure Listen. The zero value is the default.
type Options struct {
	// BufferBytes replaces DefaultBufferBytes. Without CAP_NET_ADMIN the kernel limits it to
	// net.core.rmem_max and net.core.wmem_max.
	BufferBytes int
	// ReusePort lets several sockets share the address; the kernel distributes datagrams among them.
	ReusePort bool
}

// Socket is a bound, non-blocking UDP socket. Several Readers and Writers may use it concurrently,
// but none during or after Close.
type Socket struct {
	fd             int
	address        netip.AddrPort
	sendErrorCount atomic.Uint64
	sourcePorts    sourcePorts
	refusals       atomic.Pointer[refusalTable]
}

// Listen binds a socket to address. Port 0 selects a free port.
func Listen(address netip.AddrPort, options Options) (*Socket, error) {
	if !address.IsValid() {
		return nil, fmt.Errorf("underlay address %q is not IP:PORT", address)
	}
	var raw rawAddress
	raw.set(address)
	fd, err := unix.Socket(int(raw.Family), unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create UDP socket for %s: %w", address, err)
	}
	socket := &Socket{fd: fd, address: address}
	if err = socket.setOptions(options); err == nil {
		err = socket.bind(&raw)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen on UDP %s: %w", address, err), socket.Close())
	}
	return socket, nil
}

// FindUnusedAddress returns address, with a free port if its port is 0. It fails if the address is in use, whereas
// Listen with ReusePort would join the sockets of another process and take a part of its datagrams.
func FindUnusedAddress(address netip.AddrPort) (netip.AddrPort, error) {
	socket, err := Listen(address, Options{})
	if err != nil {
		return netip.AddrPort{}, err
	}
	return socket.Address(), socket.Close()
}

func (socket *Socket) setOptions(options Options) error {
	if options.BufferBytes == 0 {
		options.BufferBytes = DefaultBufferBytes
	}
	for _, names := range [][2]int{{unix.SO_RCVBUFFORCE, unix.SO_RCVBUF}, {unix.SO_SNDBUFFORCE, unix.SO_SNDBUF}} {
		err := unix.SetsockoptInt(socket.fd, unix.SOL_SOCKET, names[0], options.BufferBytes)
		if errors.Is(err, unix.EPERM) {
			err = unix.SetsockoptInt(socket.fd, unix.SOL_SOCKET, names[1], options.BufferBytes)
		}
		if err != nil {
			return fmt.Errorf("set buffer size %d: %w", options.BufferBytes, err)
		}
	}
	if options.ReusePort {
		if err := unix.SetsockoptInt(socket.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
			return fmt.Errorf("set SO_REUSEPORT: %w", err)
		}
	}
	var err error
	if socket.address.Addr().Is4() {
		err = unix.SetsockoptInt(socket.fd, unix.SOL_IP, unix.IP_RECVTOS, 1)
	} else {
		err = unix.SetsockoptInt(socket.fd, unix.SOL_IPV6, unix.IPV6_RECVTCLASS, 1)
	}
	if err != nil {
		return fmt.Errorf("request the traffic class of datagrams: %w", err)
	}
	return os.NewSyscallError("set UDP_GRO", unix.SetsockoptInt(socket.fd, unix.SOL_UDP, unix.UDP_GRO, 1))
}

func (socket *Socket) bind(raw *rawAddress) error {
	length := raw.getLength()
	_, _, errno := unix.Syscall(unix.SYS_BIND, uintptr(socket.fd), uintptr(unsafe.Pointer(raw)), uintptr(length))
	if errno != 0 {
		return os.NewSyscallError("bind", errno)
	}
	_, _, errno = unix.Syscall(
		unix.SYS_GETSOCKNAME, uintptr(socket.fd), uintptr(unsafe.Pointer(raw)), uintptr(unsafe.Pointer(&length)),
	)
	if errno != 0 {
		return os.NewSyscallError("getsockname", errno)
	}
	socket.address = raw.get()
	return nil
}

// Address returns the bound address.
func (socket *Socket) Address() netip.AddrPort { return socket.address }

// Close closes the socket, which also removes it from every Poller.
func (socket *Socket) Close() error {
	fd := socket.fd
	socket.fd = -1
	return errors.Join(socket.closeSenders(), os.NewSyscallError("close", unix.Close(fd)))
}

// Statistics are a socket's loss counters and the state of its receive queue.
type Statistics struct {
	// OverflowCount counts what the kernel discarded because the receive queue was full. Datagrams
	// that receive offload had combined count once. It wraps at 2^32.
	OverflowCount uint32
	// SendErrorCount counts the datagrams that a Writer could not send.
	SendErrorCount uint64
	// QueuedBytes and QueueLimitBytes include the kernel's overhead per datagram.
	QueuedBytes     int
	QueueLimitBytes int
}

// ReadStatistics returns the current statistics. It costs one system call.
func (socket *Socket) ReadStatistics() (Statistics, error) {
	statistics, err := ReadQueueStatistics(socket.fd)
	statistics.SendErrorCount = socket.sendErrorCount.Load()
	return statistics, err
}

// ReadQueueStatistics returns the statistics of the receive queue of any socket's descriptor.
func ReadQueueStatistics(descriptor int) (Statistics, error) {
	var values [unix.SK_MEMINFO_VARS]uint32
	length := uint32(unsafe.Sizeof(values))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&length)), 0)
	if errno != 0 {
		return Statistics{}, os.NewSyscallError("get SO_MEMINFO", errno)
	}
	return Statistics{
		OverflowCount:   values[unix.SK_MEMINFO_DROPS],
		QueuedBytes:     int(values[unix.SK_MEMINFO_RMEM_ALLOC]),
		QueueLimitBytes: int(values[unix.SK_MEMINFO_RCVBUF]),
	}, nil
}

package frontend

import (
	"net"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// extraConnectionCount is the number of connections beyond Config.Core.MaxSessionCount that may be open.
const extraConnectionCount = 500

// admissionListener closes the connections that cannot become sessions before any TLS work.
type admissionListener struct {
	net.Listener
	// checkReadiness returns an error while all connections are to be closed.
	checkReadiness     func() error
	maxConnectionCount int64

	connectionCount atomic.Int64
	rejectedCount   atomic.Uint64
}

// Accept returns an *admittedSocket.
func (l *admissionListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		buffering := newBufferingSocket(conn)
		if l.checkReadiness() != nil || l.connectionCount.Load() >= l.maxConnectionCount || hasPeerClosed(buffering) {
			l.rejectedCount.Add(1)
			conn.Close()
			continue
		}
		l.connectionCount.Add(1)
		return &admittedSocket{bufferingSocket: buffering, listener: l}, nil
	}
}

// hasPeerClosed reports whether the host abandoned the connection while that was in the listen queue.
func hasPeerClosed(socket *bufferingSocket) bool {
	var readyCount int
	// If the check fails, the handshake finds the error.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		})
	}
	return readyCount > 0
}

// admittedSocket counts toward its listener's limit until it is closed.
type admittedSocket struct {
	*bufferingSocket
	listener *admissionListener
	isClosed atomic.Bool
}

func (s *admittedSocket) Close() error {
	if !s.isClosed.Swap(true) {
		s.listener.connectionCount.Add(-1)
	}
	return s.bufferingSocket.Close()
}

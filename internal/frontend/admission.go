package frontend

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// extraConnectionCount is the number of connections beyond Config.Core.MaxSessionCount that may be open.
const extraConnectionCount = 500

// admissionListener closes the connections that cannot become sessions before any TLS work.
type admissionListener struct {
	net.Listener
	// checkReadiness returns an error while all connections are to be closed.
	checkReadiness func() error
	// getAcceptDelay returns the time to wait before each handshake.
	getAcceptDelay     func() time.Duration
	maxConnectionCount int64

	connectionCount atomic.Int64
	rejectedCount   atomic.Uint64

	mutex sync.Mutex
	// standbys holds the connections that are closed first when files are lacking.
	standbys map[io.Closer]struct{}
}

// addStandby returns false if conn is new and would take one of the last files.
func (l *admissionListener) addStandby(conn io.Closer) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isListed := l.standbys[conn]; !isListed && l.connectionCount.Load() > l.maxConnectionCount-extraConnectionCount {
		return false
	}
	if l.standbys == nil {
		l.standbys = map[io.Closer]struct{}{}
	}
	l.standbys[conn] = struct{}{}
	return true
}

func (l *admissionListener) removeStandby(conn io.Closer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.standbys, conn)
}

func (l *admissionListener) countStandbys() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.standbys)
}

// makeRoom reports whether another connection may be open. At the limit it closes a standby connection.
func (l *admissionListener) makeRoom() bool {
	if l.connectionCount.Load() < l.maxConnectionCount {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for conn := range l.standbys {
		delete(l.standbys, conn)
		conn.Close()
		return true
	}
	return false
}

// Accept returns an *admittedSocket.
func (l *admissionListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		buffering := newBufferingSocket(conn)
		if l.checkReadiness() != nil || hasPeerClosed(buffering) || !l.makeRoom() {
			l.rejectedCount.Add(1)
			conn.Close()
			continue
		}
		l.connectionCount.Add(1)
		time.Sleep(l.getAcceptDelay())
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

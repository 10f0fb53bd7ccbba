package frontend

import (
	"errors"
	"net"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// extraConnectionCount is the number of connections beyond Config.Core.MaxSessionCount that may be open.
const extraConnectionCount = 500

// admissionListener keeps a fleet that reconnects from overloading the frontend. It closes
// surplus connections before any TLS work, and lets handshakes compute on only some
// processors, so that the feed and the open sessions keep the others. Connections wait
// in the kernel's listen queue meanwhile. See journal/reconnect-storm.md.
type admissionListener struct {
	net.Listener
	// checkReadiness returns an error while all connections are to be closed.
	checkReadiness     func() error
	maxConnectionCount int64
	// handshakeSlots holds a token for each handshake that is not waiting for its peer.
	handshakeSlots chan struct{}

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
		buffering, err := newBufferingSocket(conn)
		if err != nil {
			return nil, errors.Join(err, conn.Close())
		}
		if l.checkReadiness() != nil || l.connectionCount.Load() >= l.maxConnectionCount || hasPeerClosed(buffering) {
			l.rejectedCount.Add(1)
			conn.Close()
			continue
		}
		l.connectionCount.Add(1)
		socket := &admittedSocket{bufferingSocket: buffering, listener: l, isHandshaking: true}
		socket.acquireSlot()
		return socket, nil
	}
}

// hasPeerClosed reports whether the host abandoned the connection while that was in the listen queue.
func hasPeerClosed(socket *bufferingSocket) bool {
	var readyCount int
	// If the check fails, the handshake finds the error.
	_ = socket.raw.Control(func(descriptor uintptr) {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	})
	return readyCount > 0
}

// admittedSocket holds a handshake slot between its reads, until finishHandshake or Close.
type admittedSocket struct {
	*bufferingSocket
	listener *admissionListener
	// isHandshaking belongs to the reading goroutine.
	isHandshaking       bool
	holdsSlot, isClosed atomic.Bool
}

func (s *admittedSocket) acquireSlot() {
	s.listener.handshakeSlots <- struct{}{}
	s.holdsSlot.Store(true)
}

func (s *admittedSocket) releaseSlot() {
	if s.holdsSlot.Swap(false) {
		<-s.listener.handshakeSlots
	}
}

func (s *admittedSocket) finishHandshake() {
	s.isHandshaking = false
	s.releaseSlot()
}

func (s *admittedSocket) Read(buffer []byte) (int, error) {
	if s.isHandshaking {
		s.releaseSlot()
		defer s.acquireSlot()
	}
	return s.bufferingSocket.Read(buffer)
}

// Close must be called by the reading goroutine after a failed handshake, even if another goroutine has called it.
func (s *admittedSocket) Close() error {
	s.releaseSlot()
	if !s.isClosed.Swap(true) {
		s.listener.connectionCount.Add(-1)
	}
	return s.bufferingSocket.Close()
}

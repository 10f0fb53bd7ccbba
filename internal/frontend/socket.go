package frontend

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
)

// maxBacklogSize bounds the unsent bytes of one socket. The core's flow control
// keeps a working host far below it.
const maxBacklogSize = 32 << 20

// bufferingSocket writes what the kernel takes at once, and leaves the rest to a
// goroutine that exists only while there is a backlog. So a host that does not read
// delays no other, and an idle one needs no writing goroutine.
type bufferingSocket struct {
	net.Conn
	raw syscall.RawConn

	mutex      sync.Mutex
	backlog    []byte
	isDraining bool
}

// newBufferingSocket wraps a TCP connection so that its writes never block.
func newBufferingSocket(conn net.Conn) (*bufferingSocket, error) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	return &bufferingSocket{Conn: conn, raw: raw}, err
}

func (s *bufferingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var writtenCount int
	if !s.isDraining {
		var writeErr error
		err := s.raw.Write(func(descriptor uintptr) bool {
			writtenCount, writeErr = syscall.Write(int(descriptor), data)
			return true
		})
		if errors.Is(writeErr, syscall.EAGAIN) || errors.Is(writeErr, syscall.EINTR) {
			writtenCount = 0
			writeErr = nil
		}
		if err := errors.Join(err, writeErr); err != nil {
			return 0, err
		}
		if writtenCount == len(data) {
			return writtenCount, nil
		}
		s.isDraining = true
		go s.drainBacklog()
	}
	if len(s.backlog)+len(data) > maxBacklogSize {
		return writtenCount, fmt.Errorf("more than %d bytes are unsent to %s", maxBacklogSize, s.RemoteAddr())
	}
	s.backlog = append(s.backlog, data[writtenCount:]...)
	return len(data), nil
}

func (s *bufferingSocket) drainBacklog() {
	for {
		s.mutex.Lock()
		backlog := s.backlog
		s.backlog = nil
		s.isDraining = len(backlog) > 0
		s.mutex.Unlock()
		if len(backlog) == 0 {
			return
		}
		if _, err := s.Conn.Write(backlog); err != nil {
			s.Close()
		}
	}
}

package frontend

import (
	"fmt"
	"net"
	"sync"

	"fathom.example/fathom/internal/network/wire"
)

// maxBacklogSize bounds the unsent bytes of one socket, beside its largest update. The core's flow control
// keeps a working host below it.
const maxBacklogSize = 32 << 20

// bufferingSocket writes what the kernel takes at once, and leaves the rest to a
// goroutine that exists only while there is a backlog. So a host that does not read
// delays no other, and an idle one needs no writing goroutine.
type bufferingSocket struct {
	*wire.Socket

	mutex        sync.Mutex
	backlog      []byte
	isDraining   bool
	reservedSize int
}

// newBufferingSocket wraps a TCP connection so that its writes never block.
func newBufferingSocket(conn net.Conn) *bufferingSocket {
	return &bufferingSocket{Socket: wire.NewSocket(conn.(*net.TCPConn))}
}

// reserveBacklog raises the limit of the backlog for an update of size bytes.
func (s *bufferingSocket) reserveBacklog(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reservedSize = max(s.reservedSize, size)
}

func (s *bufferingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var writtenCount int
	if !s.isDraining {
		var err error
		if writtenCount, err = s.WriteAvailable(data); err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
		s.isDraining = true
		go s.drainBacklog()
	}
	if maxSize := maxBacklogSize + s.reservedSize; len(s.backlog)+len(data) > maxSize {
		return writtenCount, fmt.Errorf("more than %d bytes are unsent to %s", maxSize, s.RemoteAddr())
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
		if _, err := s.Socket.Write(backlog); err != nil {
			s.Close()
		}
	}
}

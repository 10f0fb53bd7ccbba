package wire

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// Socket reads and writes a TCP connection without entering the Go scheduler. The descriptor is non-blocking, so no
// call needs to release its processor. An ordinary system call of an idle process wakes the runtime's monitor thread,
// which then polls every 20 µs; see journal/decisions/scheduler-wake-ups.md.
//
// One read and one write may be in progress at a time, which a tls.Conn guarantees.
type Socket struct {
	*net.TCPConn
	raw           syscall.RawConn
	reads, writes transfer
}

// transfer holds the arguments and results of the call in progress, so that a call allocates nothing.
type transfer struct {
	data    []byte
	count   int
	errno   syscall.Errno
	canWait bool
	// attempt is the method value of attemptRead or attemptWrite.
	attempt func(descriptor uintptr) (isDone bool)
}

// NewSocket wraps conn.
func NewSocket(conn *net.TCPConn) *Socket {
	s := &Socket{TCPConn: conn}
	s.raw, _ = conn.SyscallConn() // It fails only for the zero TCPConn.
	s.reads.attempt = s.reads.attemptRead
	s.writes.attempt = s.writes.attemptWrite
	return s
}

// wrapSocket returns a Socket if conn is a *net.TCPConn, and conn otherwise.
func wrapSocket(conn net.Conn) net.Conn {
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		return NewSocket(tcpConn)
	}
	return conn
}

// Read implements net.Conn.
func (s *Socket) Read(buffer []byte) (int, error) {
	s.reads.data = buffer
	count, err := s.takeResult(&s.reads, "read", s.raw.Read(s.reads.attempt))
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (int, error) { return s.writeData(data, true) }

// WriteAvailable writes the part of data that fits in the kernel's send buffer, and returns its length.
func (s *Socket) WriteAvailable(data []byte) (int, error) { return s.writeData(data, false) }

func (s *Socket) writeData(data []byte, canWait bool) (int, error) {
	s.writes.data = data
	s.writes.canWait = canWait
	return s.takeResult(&s.writes, "write", s.raw.Write(s.writes.attempt))
}

// takeResult resets t, and returns its result with an error in the form of package net.
func (s *Socket) takeResult(t *transfer, operation string, err error) (int, error) {
	if err == nil && t.errno != 0 && t.errno != syscall.EAGAIN {
		err = &net.OpError{
			Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(operation, t.errno),
		}
	}
	count := t.count
	*t = transfer{attempt: t.attempt}
	return count, err
}

func (t *transfer) attemptRead(descriptor uintptr) bool {
	t.callKernel(syscall.SYS_READ, descriptor)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) attemptWrite(descriptor uintptr) bool {
	for t.errno = 0; t.errno == 0 && t.count < len(t.data); {
		t.callKernel(syscall.SYS_WRITE, descriptor)
	}
	return t.errno != syscall.EAGAIN || !t.canWait
}

// callKernel transfers bytes after the first t.count.
func (t *transfer) callKernel(trap, descriptor uintptr) {
	rest := t.data[t.count:]
	var count uintptr
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		count, _, t.errno = syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(rest))), uintptr(len(rest)))
	}
	if t.errno == 0 {
		t.count += int(count)
	}
}

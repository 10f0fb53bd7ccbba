package underlay

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxEventsPerWait = 256

// Poller waits until any of its sockets is readable. It is level-triggered: a socket is reported
// until it is drained. One goroutine calls Wait; the other methods are safe for concurrent use.
//
// Wait parks the goroutine in the Go runtime's poller instead of blocking a thread in epoll_wait,
// so an idle worker does not keep a processor from other goroutines.
type Poller struct {
	file       *os.File
	connection syscall.RawConn
	isWoken    atomic.Bool

	// collect is the method value of collectEvents, stored so that Wait does not allocate it.
	collect func(fd uintptr) bool
	events  [maxEventsPerWait]unix.EpollEvent
	tokens  []int
	errno   unix.Errno
	// deadline is the argument of the current Wait.
	deadline time.Time
	// suspended holds what the next Wait registers again.
	suspended []registration
}

type registration struct{ fd, token int }

// NewPoller returns a Poller without sockets.
func NewPoller() (*Poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, errors.Join(os.NewSyscallError("fcntl", err), unix.Close(fd))
	}
	poller := &Poller{file: os.NewFile(uintptr(fd), "epoll"), tokens: make([]int, 0, maxEventsPerWait)}
	poller.connection, err = poller.file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, poller.Close())
	}
	poller.collect = poller.collectEvents
	return poller, nil
}

// Add registers socket. Wait reports it as token, which must fit in 31 bits.
func (poller *Poller) Add(socket *Socket, token int) error {
	return poller.AddDescriptor(socket.fd, token)
}

// AddDescriptor is Add for any other non-blocking file descriptor, such as a TAP device's.
func (poller *Poller) AddDescriptor(fd, token int) error {
	return poller.changeRegistration(unix.EPOLL_CTL_ADD, fd, token)
}

// Suspend unregisters fd until the next Wait. The kernel otherwise locks its wait queue, and may wake a thread,
// for each datagram that it receives or sends. Only the goroutine that calls Wait may call it.
func (poller *Poller) Suspend(fd, token int) error {
	if slices.Contains(poller.suspended, registration{fd, token}) {
		return nil
	}
	poller.suspended = append(poller.suspended, registration{fd, token})
	return poller.changeRegistration(unix.EPOLL_CTL_DEL, fd, token)
}

// Descriptor returns the socket's file descriptor, for Suspend.
func (socket *Socket) Descriptor() int { return socket.fd }

func (poller *Poller) changeRegistration(operation, fd, token int) error {
	var controlError error
	err := poller.connection.Control(func(epollFD uintptr) {
		controlError = unix.EpollCtl(int(epollFD), operation, fd,
			&unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(token)})
	})
	if err = errors.Join(err, controlError); err != nil {
		return fmt.Errorf("epoll_ctl operation %d on file descriptor %d: %w", operation, fd, err)
	}
	return nil
}

// Wait returns the tokens of readable sockets, valid until the next Wait. If there is none it
// blocks until there is one, or until deadline or Wake, when it may return no token. The zero
// deadline never expires; an expired one polls once. After Close it returns an error.
func (poller *Poller) Wait(deadline time.Time) ([]int, error) {
	poller.tokens = poller.tokens[:0]
	poller.errno = 0
	poller.deadline = deadline
	for _, suspended := range poller.suspended {
		if err := poller.AddDescriptor(suspended.fd, suspended.token); err != nil {
			return nil, err
		}
	}
	poller.suspended = poller.suspended[:0]
	if err := poller.file.SetReadDeadline(time.Time{}); err != nil {
		return nil, err
	}
	if err := poller.connection.Read(poller.collect); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, err
	}
	poller.isWoken.Store(false)
	if poller.errno != 0 && poller.errno != unix.EINTR {
		return nil, os.NewSyscallError("epoll_pwait", poller.errno)
	}
	return poller.tokens, nil
}

// collectEvents polls without blocking, and returns false if the goroutine is to park.
func (poller *Poller) collectEvents(fd uintptr) bool {
	count, _, errno := unix.RawSyscall6(
		unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&poller.events)), maxEventsPerWait, 0, 0, 0,
	)
	poller.errno = errno
	if errno != 0 {
		return true
	}
	for _, event := range poller.events[:count] {
		poller.tokens = append(poller.tokens, int(event.Fd))
	}
	if count > 0 {
		return true
	}
	// The deadline is set before isWoken is read, so that it cannot replace the one of a Wake unnoticed.
	return poller.file.SetReadDeadline(poller.deadline) != nil || poller.isWoken.Load()
}

// Wake makes the current Wait return, or the next one if none is in progress. What the caller wrote
// before Wake is visible after that Wait. It makes no system call of its own.
func (poller *Poller) Wake() {
	if !poller.isWoken.Swap(true) {
		_ = poller.file.SetReadDeadline(time.Unix(1, 0)) // It fails only after Close.
	}
}

// Close makes Wait return an error. It does not close the sockets.
func (poller *Poller) Close() error { return poller.file.Close() }

package underlay

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// CoalescingPoller is a Poller for thousands of lightly loaded sockets. While datagrams keep arriving it polls once
// per interval, like a network card that moderates its interrupts, so that one wake-up serves many sockets and no
// sender pays for waking a thread. After an interval without any datagram it waits as a Poller does.
//
// The sockets are in an epoll instance of their own, because every event of one that the Go runtime
// watches wakes a thread.
type CoalescingPoller struct {
	interval time.Duration
	// sockets is a blocking descriptor, which keeps the Go runtime from watching it. It is only polled.
	sockets *Poller
	// idle watches sockets for one event at a time. It is nil if interval is 0.
	idle      *Poller
	socketsFD int
	polledAt  time.Time
}

// NewCoalescingPoller returns a CoalescingPoller without sockets, which delays a datagram by up to about interval.
// With interval 0 it is a plain Poller.
func NewCoalescingPoller(interval time.Duration) (*CoalescingPoller, error) {
	if interval <= 0 {
		sockets, err := NewPoller()
		return &CoalescingPoller{sockets: sockets}, err
	}
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	sockets := &Poller{file: os.NewFile(uintptr(fd), "epoll")}
	idle, err := NewPoller()
	if err != nil {
		return nil, errors.Join(err, sockets.Close())
	}
	poller := &CoalescingPoller{interval: interval, sockets: sockets, idle: idle, socketsFD: fd}
	sockets.connection, err = sockets.file.SyscallConn()
	if err == nil {
		err = poller.watchSockets(unix.EPOLL_CTL_ADD)
	}
	if err != nil {
		return nil, errors.Join(err, poller.Close())
	}
	return poller, nil
}

// watchSockets makes the next event of a socket, or one that is pending, end a Wait of the idle poller.
func (poller *CoalescingPoller) watchSockets(operation int) (err error) {
	controlErr := poller.idle.connection.Control(func(idleFD uintptr) {
		err = unix.EpollCtl(
			int(idleFD), operation, poller.socketsFD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT},
		)
	})
	return errors.Join(controlErr, os.NewSyscallError("epoll_ctl", err))
}

// Add registers socket. Wait reports it as token, which must fit in 31 bits.
func (poller *CoalescingPoller) Add(socket *Socket, token int) error {
	return poller.sockets.Add(socket, token)
}

// Wait returns the tokens of readable sockets, valid until the next Wait, and blocks until there is one. The caller
// sets hasBacklog if it left datagrams in a socket, which skips the delay. After Close it returns an error.
func (poller *CoalescingPoller) Wait(hasBacklog bool) ([]int, error) {
	sockets := poller.sockets
	if poller.idle == nil {
		return sockets.Wait(time.Time{})
	}
	if !hasBacklog && len(sockets.tokens) < maxEventsPerWait {
		time.Sleep(poller.interval - time.Since(poller.polledAt))
	}
	for {
		sockets.tokens = sockets.tokens[:0]
		poller.polledAt = time.Now()
		err := sockets.connection.Control(func(fd uintptr) { sockets.collectEvents(fd) })
		if err != nil || len(sockets.tokens) > 0 {
			return sockets.tokens, err
		}
		if err := poller.watchSockets(unix.EPOLL_CTL_MOD); err != nil {
			return nil, err
		}
		if _, err := poller.idle.Wait(time.Time{}); err != nil {
			return nil, err
		}
	}
}

// Close makes Wait return an error. It does not close the sockets.
func (poller *CoalescingPoller) Close() error {
	if poller.idle == nil {
		return poller.sockets.Close()
	}
	return errors.Join(poller.idle.Close(), poller.sockets.Close())
}

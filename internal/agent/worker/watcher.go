package worker

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// watcher waits until one socket is readable. The socket is in an epoll instance of its own, from which it can be
// removed while it is busy. In that of the Go runtime, each arriving packet would wake an idle thread.
type watcher struct {
	epoll                             *os.File
	connection                        syscall.RawConn
	epollDescriptor, socketDescriptor int
	isSuspended                       bool
	// runMutex is held during run.
	runMutex sync.Mutex
}

func newWatcher(socketDescriptor int) (*watcher, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	nonblockErr := unix.SetNonblock(descriptor, true)
	w := &watcher{
		epoll: os.NewFile(uintptr(descriptor), "epoll"), epollDescriptor: descriptor, socketDescriptor: socketDescriptor,
	}
	w.connection, err = w.epoll.SyscallConn()
	if err := errors.Join(nonblockErr, err, w.setEvents(unix.EPOLL_CTL_ADD, unix.EPOLLIN)); err != nil {
		return nil, errors.Join(err, w.epoll.Close())
	}
	return w, nil
}

func (w *watcher) setEvents(operation int, events uint32) error {
	err := unix.EpollCtl(w.epollDescriptor, operation, w.socketDescriptor, &unix.EpollEvent{Events: events})
	return os.NewSyscallError("epoll_ctl", err)
}

// run calls serve, which must empty the socket, each time that the socket may be readable. It returns after close.
func (w *watcher) run(serve func()) {
	w.runMutex.Lock()
	defer w.runMutex.Unlock()
	serveEvent := func(uintptr) (isDone bool) {
		serve()
		for w.isSuspended {
			w.isSuspended = false
			_ = w.setEvents(unix.EPOLL_CTL_MOD, unix.EPOLLIN) // A change of a registered socket cannot fail.
			// A packet that arrived since the last read has caused no event.
			serve()
		}
		return false
	}
	for errors.Is(w.connection.Read(serveEvent), os.ErrDeadlineExceeded) { // Its only other error is the close.
		_ = w.epoll.SetReadDeadline(time.Time{})
	}
}

// wake makes run call serve again.
func (w *watcher) wake() { _ = w.epoll.SetReadDeadline(time.Unix(1, 0)) } // It fails only after close.

// suspend is called by serve when it expects to run for long.
func (w *watcher) suspend() {
	if w.isSuspended {
		return
	}
	w.isSuspended = true
	_ = w.setEvents(unix.EPOLL_CTL_MOD, 0) // A change of a registered socket cannot fail.
	// The thread that found this socket readable has stopped watching the others, and the Go runtime can take 10 ms to
	// replace it. A new goroutine wakes an idle thread, which then does.
	go func() {}()
}

// close waits until run has returned. Closing the file also waits for serve, but is no synchronization in the Go
// memory model.
func (w *watcher) close() error {
	err := w.epoll.Close()
	w.runMutex.Lock()
	defer w.runMutex.Unlock()
	return err
}

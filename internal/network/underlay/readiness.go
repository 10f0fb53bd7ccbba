package underlay

import (
	"os"

	"golang.org/x/sys/unix"
)

// OpenFile returns a second descriptor of the socket, on which a goroutine can wait without a Poller. It suits a
// socket that only receives, because the Go runtime is also woken by each datagram that the socket has sent.
func (socket *Socket) OpenFile() (*os.File, error) {
	fd, err := unix.FcntlInt(uintptr(socket.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	return os.NewFile(uintptr(fd), socket.address.String()), nil
}

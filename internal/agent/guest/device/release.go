package device

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Operations of io_uring_register, and the size of struct io_uring_params in words.
const (
	registerFiles          = 2
	unregisterFiles        = 3
	ringParameterWordCount = 30
)

// deferredRelease is an unused io_uring that holds a reference to a packet socket. The release of such a socket waits
// for an RCU grace period, and a killed process would wait for one after another before it could be restarted. The
// kernel releases the files of a ring in the background. A nil *deferredRelease holds nothing.
type deferredRelease struct{ ring *os.File }

// deferRelease returns nil if the process may not use io_uring.
func deferRelease(descriptor int) *deferredRelease {
	var parameters [ringParameterWordCount]uint32
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil
	}
	registered := int32(descriptor)
	// After a failure the ring has no effect.
	_, _, _ = unix.Syscall6(unix.SYS_IO_URING_REGISTER, ring, registerFiles, uintptr(unsafe.Pointer(&registered)), 1, 0, 0)
	return &deferredRelease{os.NewFile(ring, "io_uring")}
}

// cancel drops the reference at once, so that the socket ends when its descriptor is closed.
func (r *deferredRelease) cancel() error {
	if r == nil {
		return nil
	}
	_, _, _ = unix.Syscall6(unix.SYS_IO_URING_REGISTER, r.ring.Fd(), unregisterFiles, 0, 0, 0, 0) // Closing the ring drops it later.
	return r.ring.Close()
}

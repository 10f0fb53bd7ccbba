package gateway

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxDatagramAge is the time after which a datagram that waited for a stalled worker is dropped. Its sender has left the
// gateway by then, and it would arrive long after its retransmissions, decided by rules that may have changed twice.
const maxDatagramAge = time.Second

// readArrivalTime returns when the kernel received the datagram that was last read or peeked from a UDP socket. The first
// call fails, and makes the kernel record these times.
func readArrivalTime(descriptor int) (arrivedAt time.Time, isKnown bool) {
	var stamp unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(descriptor), unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&stamp)))
	return time.Unix(stamp.Unix()), errno == 0
}

// dropExpiredDatagrams is called before each pass. It makes no system call unless the previous one started maxDatagramAge ago.
func (w *worker) dropExpiredDatagrams(now time.Time) {
	mayHaveExpired := now.Sub(w.lastPassAt) > maxDatagramAge
	w.lastPassAt = now
	for descriptor := w.udp.Descriptor(); mayHaveExpired; {
		var firstByte [1]byte
		_, _, err := unix.Recvfrom(descriptor, firstByte[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
		if arrivedAt, isKnown := readArrivalTime(descriptor); err != nil || !isKnown || now.Sub(arrivedAt) <= maxDatagramAge {
			return
		}
		_, _ = unix.Read(descriptor, firstByte[:]) // The next peek finds any error.
		w.forwarder.CountOverloadDrops(0, 1)
	}
}

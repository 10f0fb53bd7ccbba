package device

import (
	"errors"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// KernelDrops counts the frames that the kernel dropped without an error from WriteFrames.
type KernelDrops struct {
	// OverflowCount is for frames from the guest that found a queue full.
	OverflowCount int
	// UnsupportedCount is for frames from the guest with an offload that a packet socket cannot describe.
	UnsupportedCount int
	// UnreadCount is for frames to a guest that is not running or does not read them.
	UnreadCount int
}

// Poll returns the kernel's drops since the last call, and whether the device has been deleted.
func (s *Socket) Poll() (drops KernelDrops, isDeleted bool) {
	drops.UnsupportedCount = int(s.unsupportedCount.Swap(0))
	_ = s.connection.Control(func(descriptor uintptr) { // A closed socket has nothing to report.
		queue, err := unix.GetsockoptTpacketStats(int(descriptor), unix.SOL_PACKET, unix.PACKET_STATISTICS)
		if err == nil {
			drops.OverflowCount = int(queue.Drops)
		}
	})
	link, err := netlink.LinkByIndex(s.linkIndex)
	if err != nil {
		return drops, errors.As(err, new(netlink.LinkNotFoundError))
	}
	current := link.Attrs().Statistics
	previous := s.statistics.Swap(current)
	if previous != nil {
		drops.OverflowCount += int(current.RxDropped - previous.RxDropped)
		// The device also counts most of the frames that it refused with an error.
		drops.UnreadCount = max(0, int(current.TxDropped-previous.TxDropped)-int(s.refusedCount.Swap(0)))
	}
	return drops, false
}

package device

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/underlay"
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
	link, carrierUpCount, err := readLink(s.linkIndex)
	if err != nil {
		return drops, errors.Is(err, unix.ENODEV)
	}
	if previousCount := s.carrierUpCount.Swap(carrierUpCount); previousCount != 0 && previousCount != carrierUpCount {
		s.hasRegainedCarrier.Store(true)
	}
	s.hasCarrier.Store(link.Attrs().RawFlags&unix.IFF_LOWER_UP != 0)
	s.namespaceID.Store(int32(link.Attrs().NetNsID))
	current := link.Attrs().Statistics
	previous := s.statistics.Swap(current)
	if previous != nil {
		drops.OverflowCount += int(current.RxDropped - previous.RxDropped)
		// The device also counts most of the frames that it refused with an error.
		drops.UnreadCount = max(0, int(current.TxDropped-previous.TxDropped)-int(s.refusedCount.Swap(0)))
	}
	return drops, false
}

// InspectQueue reports whether no frame of the guest is queued, and how many the kernel has dropped in total.
func (s *Socket) InspectQueue() (isEmpty bool, dropCount uint64) {
	_ = s.connection.Control(func(descriptor uintptr) { // A closed socket counts as not empty.
		statistics, err := underlay.ReadQueueStatistics(int(descriptor))
		isEmpty, dropCount = err == nil && statistics.QueuedBytes == 0, uint64(statistics.OverflowCount)
	})
	if polled := s.statistics.Load(); polled != nil {
		dropCount += polled.RxDropped
	}
	return isEmpty, dropCount
}

// GetNamespaceID returns the ID that the guest's namespace had at the last Poll. It is negative for a TAP device.
func (s *Socket) GetNamespaceID() int32 { return s.namespaceID.Load() }

// HasCarrier reports whether the device had a carrier at the last Poll. A TAP device has one while a VM has it open.
func (s *Socket) HasCarrier() bool { return s.hasCarrier.Load() }

// TakeCarrierChange reports whether Poll has found since the last call that the link went down and came up again.
func (s *Socket) TakeCarrierChange() bool { return s.hasRegainedCarrier.Swap(false) }

// readLink is netlink.LinkByIndex, and also returns how often the link has gained its carrier. A link that never has
// gets math.MaxUint32, because sockets and records use 0 for a count that they have not read.
func readLink(index int) (link netlink.Link, carrierUpCount uint32, err error) {
	message := nl.NewIfInfomsg(unix.AF_UNSPEC)
	message.Index = int32(index)
	request := nl.NewNetlinkRequest(unix.RTM_GETLINK, unix.NLM_F_ACK)
	request.AddData(message)
	answers, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	if err != nil || len(answers) == 0 {
		return nil, 0, cmp.Or[error](err, unix.ENODEV)
	}
	attributes, parseErr := nl.ParseRouteAttrAsMap(answers[0][message.Len():])
	if value := attributes[unix.IFLA_CARRIER_UP_COUNT].Value; value != nil {
		carrierUpCount = cmp.Or(binary.NativeEndian.Uint32(value), math.MaxUint32)
	}
	link, err = netlink.LinkDeserialize(nil, answers[0])
	return link, carrierUpCount, errors.Join(parseErr, err)
}

package underlay

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// minQueueLimit is the shortest queue for which a Writer waits. Half of a shorter one cannot hold a segmented message.
const minQueueLimit = 2 * maxSegmentCount

// deviceQueue measures the packets of all senders that wait in the transmit queues of one network device. Those are a
// FIFO queueing discipline, and the ring from which a process reads a TUN device. Both drop a packet at their limit while
// sendmmsg reports success. The ring is not charged to any socket, and the kernel does not report its length. That
// length is what the queueing discipline has sent, less what the device has transmitted or dropped.
type deviceQueue struct {
	deviceLimits
	socket                          *netlinkSocket
	qdiscRequest, statisticsRequest []byte
	// emptyLevel is the level of an empty queue.
	emptyLevel uint32
}

// deviceLimits describes which of a device's queues are measured.
type deviceLimits struct {
	interfaceIndex   int
	hasFIFO, hasRing bool
	// limit is that of the shorter queue, in packets.
	limit int
}

// queueSample holds counters that wrap at 2^32.
type queueSample struct {
	// level is the number of queued packets plus a constant, and fifoLength the part of it in the FIFO.
	level, fifoLength uint32
	transmittedCount  uint32
}

// readDeviceLimits returns false if the device has no queue that can be measured.
func readDeviceLimits(interfaceIndex int) (limits deviceLimits, isMeasurable bool, err error) {
	link, err := netlink.LinkByIndex(interfaceIndex)
	if err != nil {
		return limits, false, fmt.Errorf("read interface %d: %w", interfaceIndex, err)
	}
	messages, err := newQdiscRequest(interfaceIndex, unix.NLM_F_DUMP).Execute(unix.NETLINK_ROUTE, unix.RTM_NEWQDISC)
	if err != nil {
		return limits, false, fmt.Errorf("list the queueing disciplines of interface %d: %w", interfaceIndex, err)
	}
	limits.interfaceIndex = interfaceIndex
	addLimit := func(limit int) {
		if limits.limit == 0 || limit < limits.limit {
			limits.limit = limit
		}
	}
	hasOtherQueue := false
	for _, message := range messages {
		header := nl.DeserializeTcMsg(message)
		if int(header.Ifindex) != interfaceIndex || header.Parent == netlink.HANDLE_INGRESS {
			continue
		}
		attributes := message[nl.SizeofTcMsg:]
		switch unix.ByteSliceToString(findAttribute(attributes, nl.TCA_KIND)) {
		case "noqueue":
			return limits, false, nil
		case "pfifo_fast":
			limits.hasFIFO = true
			addLimit(link.Attrs().TxQLen)
		case "pfifo":
			limits.hasFIFO = true
			addLimit(int(binary.NativeEndian.Uint32(findAttribute(attributes, nl.TCA_OPTIONS))))
		case "mq", "htb", "tbf", "prio": // Their packets are in their children.
		default: // It manages its length by itself, as fq_codel does, or holds packets on purpose, as netem does.
			hasOtherQueue = true
		}
	}
	if hasOtherQueue {
		limits = deviceLimits{interfaceIndex: interfaceIndex}
	}
	// With a virtio header the device counts a segmented packet once, whereas the queueing discipline counts its segments.
	if device, isTUN := link.(*netlink.Tuntap); isTUN && device.Flags&netlink.TUNTAP_VNET_HDR == 0 {
		limits.hasRing = true
		addLimit(device.TxQLen)
	}
	return limits, limits.limit >= minQueueLimit, nil
}

func newQdiscRequest(interfaceIndex, flags int) *nl.NetlinkRequest {
	request := nl.NewNetlinkRequest(unix.RTM_GETQDISC, flags)
	request.AddData(&nl.TcMsg{Ifindex: int32(interfaceIndex), Parent: netlink.HANDLE_ROOT})
	return request
}

// statisticsHeaderLength is the size of struct if_stats_msg: padding, the interface index and a filter mask.
const statisticsHeaderLength = 12

// openDeviceQueue takes the present length of the ring for 0. measureLength corrects that when it sees a shorter one.
func openDeviceQueue(limits deviceLimits) (*deviceQueue, error) {
	socket, err := openNetlinkSocket()
	if err != nil {
		return nil, err
	}
	header := binary.NativeEndian.AppendUint32(make([]byte, 4), uint32(limits.interfaceIndex))
	statisticsRequest := nl.NewNetlinkRequest(unix.RTM_GETSTATS, 0)
	statisticsRequest.AddRawData(binary.NativeEndian.AppendUint32(header, 1<<(unix.IFLA_STATS_LINK_64-1)))
	queue := &deviceQueue{
		deviceLimits:      limits,
		socket:            socket,
		qdiscRequest:      newQdiscRequest(limits.interfaceIndex, unix.NLM_F_ECHO).Serialize(),
		statisticsRequest: statisticsRequest.Serialize(),
	}
	sample, err := queue.readSample()
	if err != nil {
		return nil, errors.Join(err, socket.close())
	}
	queue.emptyLevel = sample.level - sample.fifoLength
	return queue, nil
}

// readSample reads the device before the queueing discipline, so that concurrent traffic can only raise the level.
func (queue *deviceQueue) readSample() (sample queueSample, err error) {
	// The offsets are those of struct rtnl_link_stats64 and struct tc_stats.
	const transmittedOffset, droppedOffset, sentOffset, lengthOffset = 8, 56, 8, 28
	var droppedCount uint32
	if queue.hasRing {
		statistics, err := queue.readAttribute(queue.statisticsRequest, unix.RTM_NEWSTATS, statisticsHeaderLength, unix.IFLA_STATS_LINK_64)
		if err != nil {
			return sample, err
		}
		sample.transmittedCount = uint32(binary.NativeEndian.Uint64(statistics[transmittedOffset:]))
		droppedCount = uint32(binary.NativeEndian.Uint64(statistics[droppedOffset:]))
	}
	statistics, err := queue.readAttribute(queue.qdiscRequest, unix.RTM_NEWQDISC, nl.SizeofTcMsg, nl.TCA_STATS)
	if err != nil {
		return sample, err
	}
	sentCount := binary.NativeEndian.Uint32(statistics[sentOffset:])
	if !queue.hasRing {
		sample.transmittedCount = sentCount
	}
	if queue.hasFIFO {
		sample.fifoLength = binary.NativeEndian.Uint32(statistics[lengthOffset:])
	}
	sample.level = sample.fifoLength + sentCount - sample.transmittedCount - droppedCount
	return sample, nil
}

func (queue *deviceQueue) readAttribute(request []byte, responseType uint16, headerLength int, attributeType uint16) ([]byte, error) {
	response, err := queue.socket.executeRequest(request, responseType)
	if err != nil {
		return nil, err
	}
	if value := findAttribute(response[headerLength:], attributeType); value != nil {
		return value, nil
	}
	return nil, fmt.Errorf("netlink response of type %d lacks attribute %d", responseType, attributeType)
}

// measureLength returns the number of packets that were queued at sample.
func (queue *deviceQueue) measureLength(sample queueSample) int {
	if int32(sample.level-queue.emptyLevel) < 0 {
		queue.emptyLevel = sample.level
	}
	return int(sample.level - queue.emptyLevel)
}

// findAttribute returns the value of the netlink attribute with attributeType, or nil. It does not allocate.
func findAttribute(attributes []byte, attributeType uint16) []byte {
	for len(attributes) >= unix.SizeofRtAttr {
		length := int(binary.NativeEndian.Uint16(attributes))
		if length < unix.SizeofRtAttr || length > len(attributes) {
			break
		}
		if binary.NativeEndian.Uint16(attributes[2:]) == attributeType {
			return attributes[unix.SizeofRtAttr:length]
		}
		attributes = attributes[min((length+unix.RTA_ALIGNTO-1)&^(unix.RTA_ALIGNTO-1), len(attributes)):]
	}
	return nil
}

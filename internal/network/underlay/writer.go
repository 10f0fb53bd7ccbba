package underlay

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/base/fibonaccihash"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// maxQueuedDatagrams and arenaLength bound what a Writer queues before it flushes by itself.
	maxQueuedDatagrams = 1024
	arenaLength        = 256 << 10
	// Limits of one UDP_SEGMENT message: the lowest UDP_MAX_SEGMENTS of any kernel, and an IPv4 UDP payload.
	maxSegmentCount  = 64
	maxPayloadLength = 65507
	// sendTimeoutMilliseconds is how long one Flush waits for capacity in a full send queue.
	sendTimeoutMilliseconds = 10

	groupTableBits = 11
)

// Writer queues datagrams and sends them with few system calls. Datagrams of equal length to one
// destination become one segmentation offload message, even if others were queued between them.
// A Geneve datagram gets the source port and the ECN field of geneve.GetOuterFields.
// Order is kept for each destination and source port. A datagram that the kernel refuses is counted in the socket's
// Statistics. Queueing flushes first if the Writer is full or holds datagrams of another socket.
// A Writer is not safe for concurrent use.
type Writer struct {
	// Deadline, unless it is zero, is the time after which queued datagrams count as refused and are not sent.
	Deadline time.Time

	backpressure *backpressure
	socket       *Socket
	arena        []byte
	entries      []writeEntry
	groups       []writeGroup
	// groupTable maps a destination's hash to the index of the last group with that hash. Entries
	// are never cleared: a stale one names no group, or a group with another destination.
	groupTable [1 << groupTableBits]uint16

	// messages holds those of one source port, and messageGroups the group of each.
	messages      []messageHeader
	messageGroups []*writeGroup
	vectors       []unix.Iovec
}

// writeEntry is one queued datagram, linked to the next one of its group.
type writeEntry struct {
	data        []byte
	destination netip.AddrPort
	next        uint16
}

// writeGroup is the datagrams of one message. All but the last have segmentLength bytes.
type writeGroup struct {
	destination   netip.AddrPort
	outer         packet.OuterFields
	portID        uint64
	segmentLength int
	totalLength   int
	count         int
	first, last   uint16
	raw           rawAddress
	control       controlBuffer
}

// NewWriter returns an empty Writer. Its buffers grow with its batches, because a simulator has one for each host that waits
// for the device.
func NewWriter() *Writer { return &Writer{backpressure: &processBackpressure} }

// Allocate queues a datagram of length bytes (1 to 65,507) and returns its buffer, which the caller
// must fill before its next call of any method of the Writer.
func (writer *Writer) Allocate(socket *Socket, destination netip.AddrPort, length int) []byte {
	writer.reserve(socket, length)
	if writer.arena == nil {
		writer.arena = make([]byte, 0, arenaLength)
	}
	start := len(writer.arena)
	writer.arena = writer.arena[:start+length]
	data := writer.arena[start : start+length : start+length]
	writer.enqueue(destination, data)
	return data
}

// Write queues a copy of data.
func (writer *Writer) Write(socket *Socket, destination netip.AddrPort, data []byte) {
	copy(writer.Allocate(socket, destination, len(data)), data)
}

// WriteInPlace queues data without copying it. The caller must not change data before Flush.
func (writer *Writer) WriteInPlace(socket *Socket, destination netip.AddrPort, data []byte) {
	writer.reserve(socket, 0)
	writer.enqueue(destination, data)
}

func (writer *Writer) reserve(socket *Socket, arenaBytes int) {
	if socket != writer.socket || len(writer.entries) == maxQueuedDatagrams ||
		len(writer.arena)+arenaBytes > arenaLength {
		writer.Flush()
		writer.socket = socket
	}
}

func (writer *Writer) enqueue(destination netip.AddrPort, data []byte) {
	writer.entries = append(writer.entries, writeEntry{data: data, destination: destination})
}

// addToGroup adds a filled entry to the last group with its destination and source port, or to a new one.
func (writer *Writer) addToGroup(entryIndex uint16) *writeGroup {
	entry := &writer.entries[entryIndex]
	outer := geneve.GetOuterFields(entry.data)
	// The receiving host selects a port's queue by the first datagram of a message.
	portID := geneve.GetDestinationPortID(entry.data)
	tableIndex := hashDestination(entry.destination) ^ uint16(outer.SourcePortIndex)
	if groupIndex := int(writer.groupTable[tableIndex]); groupIndex < len(writer.groups) {
		group := &writer.groups[groupIndex]
		if group.destination == entry.destination && group.outer == outer && group.portID == portID &&
			group.canAppend(len(entry.data)) && !writer.socket.refusals.Load().isRefused(group.destination, group.segmentLength) {
			writer.entries[group.last].next = entryIndex
			group.last = entryIndex
			group.count++
			group.totalLength += len(entry.data)
			return group
		}
	}
	writer.groupTable[tableIndex] = uint16(len(writer.groups))
	writer.groups = append(writer.groups, writeGroup{
		destination:   entry.destination,
		outer:         outer,
		portID:        portID,
		segmentLength: len(entry.data),
		totalLength:   len(entry.data),
		count:         1,
		first:         entryIndex,
		last:          entryIndex,
	})
	return &writer.groups[len(writer.groups)-1]
}

func (group *writeGroup) canAppend(length int) bool {
	return length <= group.segmentLength && group.totalLength == group.count*group.segmentLength &&
		group.count < maxSegmentCount && group.totalLength+length <= maxPayloadLength
}

func hashDestination(destination netip.AddrPort) uint16 {
	address := destination.Addr().As16()
	value := binary.BigEndian.Uint64(address[8:])<<16 | uint64(destination.Port())
	return uint16(fibonaccihash.GetBucket(value, groupTableBits))
}

// Flush hands every queued datagram to the kernel. It waits while the transmit queue of the device is half full.
func (writer *Writer) Flush() {
	var usedPortMask uint32
	for index := range writer.entries {
		usedPortMask |= 1 << writer.addToGroup(uint16(index)).outer.SourcePortIndex
	}
	for ; usedPortMask != 0; usedPortMask &= usedPortMask - 1 {
		writer.flushSourcePort(uint8(bits.TrailingZeros32(usedPortMask)))
	}
	writer.arena = writer.arena[:0]
	writer.entries = writer.entries[:0]
	writer.groups = writer.groups[:0]
}

func (writer *Writer) flushSourcePort(portIndex uint8) {
	for index := range writer.groups {
		if group := &writer.groups[index]; group.outer.SourcePortIndex == portIndex {
			writer.appendMessage(group)
		}
	}
	writer.sendMessages(writer.socket.getSender(portIndex))
	writer.messages = writer.messages[:0]
	writer.messageGroups = writer.messageGroups[:0]
	writer.vectors = writer.vectors[:0]
}

func (writer *Writer) appendMessage(group *writeGroup) {
	firstVector := len(writer.vectors)
	entry := &writer.entries[group.first]
	for count := range group.count {
		base := unsafe.SliceData(entry.data)
		length := uint64(len(entry.data))
		// Datagrams that are adjacent in memory share a vector, which the kernel copies faster.
		last := len(writer.vectors) - 1
		if count > 0 && getEndAddress(&writer.vectors[last]) == uintptr(unsafe.Pointer(base)) {
			writer.vectors[last].Len += length
		} else {
			writer.vectors = append(writer.vectors, unix.Iovec{Base: base, Len: length})
		}
		entry = &writer.entries[entry.next]
	}
	group.raw.set(group.destination)
	var message messageHeader
	message.Name = (*byte)(unsafe.Pointer(&group.raw))
	message.Namelen = group.raw.getLength()
	// If a later append moves the vectors, this keeps their old array, which is complete for this message.
	message.Iov = &writer.vectors[firstVector]
	message.SetIovlen(len(writer.vectors) - firstVector)
	if group.count > 1 {
		value := group.control.addControl(&message, unix.SOL_UDP, unix.UDP_SEGMENT, 2)
		binary.NativeEndian.PutUint16(value, uint16(group.segmentLength))
	}
	group.addECNControl(&message)
	writer.messages = append(writer.messages, message)
	writer.messageGroups = append(writer.messageGroups, group)
}

func (group *writeGroup) addECNControl(message *messageHeader) {
	if ecn := uint32(group.outer.ECN); ecn != 0 && group.destination.Addr().Is4() {
		binary.NativeEndian.PutUint32(group.control.addControl(message, unix.SOL_IP, unix.IP_TOS, 4), ecn)
	} else if ecn != 0 {
		binary.NativeEndian.PutUint32(group.control.addControl(message, unix.SOL_IPV6, unix.IPV6_TCLASS, 4), ecn)
	}
}

func getEndAddress(vector *unix.Iovec) uintptr {
	return uintptr(unsafe.Pointer(vector.Base)) + uintptr(vector.Len)
}

func (writer *Writer) sendMessages(sender *Socket) {
	mayWait := true
	for index := 0; index < len(writer.messages); {
		messageCount, packetCount := writer.backpressure.acquireCredit(writer.socket, writer.messageGroups[index:])
		writer.sendMessageRange(sender, index, index+messageCount, &mayWait)
		writer.backpressure.releaseCredit(packetCount)
		index += messageCount
	}
}

// sendMessageRange sends the messages from index to before endIndex. It clears mayWait when it waits for a full socket.
func (writer *Writer) sendMessageRange(sender *Socket, index, endIndex int, mayWait *bool) {
	for index < endIndex {
		if !writer.Deadline.IsZero() && time.Until(writer.Deadline) < 0 {
			writer.socket.sendErrorCount.Add(uint64(writer.messageGroups[index].count))
			index++
			continue
		}
		count, errno := transferMessages(unix.SYS_SENDMMSG, sender, writer.messages[index:endIndex])
		switch {
		case errno == 0:
			index += count
		case errno == unix.EAGAIN && *mayWait:
			*mayWait = false
			// The result does not matter: the next attempt shows whether there is capacity.
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(sender.fd), Events: unix.POLLOUT}}, sendTimeoutMilliseconds)
		default:
			group := writer.messageGroups[index]
			failedCount := writer.sendSeparately(sender, group, writer.messages[index])
			// The kernel refuses segmentation on a route with a small MTU, with IPsec, and on some devices without
			// checksum offload. Other errors, such as a full queue, pass or affect single datagrams as well.
			if group.count > 1 && failedCount == 0 && (errno == unix.EINVAL || errno == unix.EMSGSIZE || errno == unix.EIO) {
				writer.socket.recordRefusal(group.destination, group.segmentLength)
			}
			writer.socket.sendErrorCount.Add(uint64(failedCount))
			index++
		}
	}
}

// sendSeparately sends the datagrams of a refused message one by one, and returns how many of them the kernel refuses too.
func (writer *Writer) sendSeparately(sender *Socket, group *writeGroup, message messageHeader) (failedCount int) {
	message.Control = nil
	message.Controllen = 0
	group.addECNControl(&message)
	message.Iovlen = 1
	entry := &writer.entries[group.first]
	for range group.count {
		*message.Iov = unix.Iovec{Base: unsafe.SliceData(entry.data), Len: uint64(len(entry.data))}
		if _, errno := transferMessages(unix.SYS_SENDMMSG, sender, []messageHeader{message}); errno != 0 {
			failedCount++
		}
		entry = &writer.entries[entry.next]
	}
	return failedCount
}

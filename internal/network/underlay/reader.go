package underlay

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

const (
	// DefaultBatchSize is a suitable argument of NewReader.
	DefaultBatchSize = 64
	// maxMessageLength is the most that receive offload combines into one message.
	maxMessageLength = 1 << 16
	// slotStride is not a power of two, so that the slots' first bytes are in different cache sets.
	slotStride = maxMessageLength + 5*64
	// targetBatchBytes keeps a batch of long messages in the core's own cache, and its processing time short.
	targetBatchBytes = 4 * maxMessageLength
)

// Reader holds the buffers for receiving batches from any Socket. It is not safe for concurrent use.
type Reader struct {
	messages  []messageHeader
	slots     []readSlot
	datagrams []packet.Datagram
	// nextBatchSize is the number of messages of the last batch's mean length that fit in targetBatchBytes.
	nextBatchSize int
}

type readSlot struct {
	buffer  []byte
	vector  unix.Iovec
	source  rawAddress
	control controlBuffer
}

// NewReader returns a Reader that receives up to batchSize messages per system call. With receive
// offload a message holds many datagrams, so each takes 64 KiB of address space.
func NewReader(batchSize int) *Reader {
	reader := &Reader{messages: make([]messageHeader, batchSize), slots: make([]readSlot, batchSize)}
	reader.nextBatchSize = batchSize
	memory := make([]byte, batchSize*slotStride)
	for index := range reader.slots {
		slot := &reader.slots[index]
		message := &reader.messages[index]
		slot.buffer = memory[index*slotStride:][:maxMessageLength]
		slot.vector.Base = &slot.buffer[0]
		slot.vector.SetLen(maxMessageLength)
		message.Name = (*byte)(unsafe.Pointer(&slot.source))
		message.Iov = &slot.vector
		message.Iovlen = 1
		message.Control = (*byte)(unsafe.Pointer(&slot.control))
		resetLengths(message)
	}
	return reader
}

func resetLengths(message *messageHeader) {
	message.Namelen = unix.SizeofSockaddrInet6
	message.SetControllen(int(unsafe.Sizeof(controlBuffer{})))
}

// Read returns one batch of the datagrams queued on socket, without blocking. The result isDrained
// is true if the queue became empty. Empty datagrams are skipped.
func (reader *Reader) Read(socket *Socket) (datagrams []packet.Datagram, isDrained bool, err error) {
	count, errno := transferMessages(unix.SYS_RECVMMSG, socket, reader.messages[:reader.nextBatchSize])
	if errno == unix.EAGAIN {
		return nil, true, nil
	}
	if errno != 0 {
		return nil, false, os.NewSyscallError("recvmmsg", errno)
	}
	datagrams = reader.datagrams[:0]
	byteCount := 0
	for index := range count {
		slot := &reader.slots[index]
		message := &reader.messages[index]
		data := slot.buffer[:message.length]
		source := slot.source.get()
		byteCount += len(data)
		segmentLength, ecn := slot.control.parseControls(message)
		for len(data) > 0 {
			length := min(segmentLength, len(data))
			datagrams = append(datagrams, packet.Datagram{Data: data[:length:length], Source: source, ECN: ecn})
			data = data[length:]
		}
		resetLengths(message)
	}
	reader.datagrams = datagrams
	isDrained = count < reader.nextBatchSize
	reader.nextBatchSize = min(len(reader.messages), count*targetBatchBytes/max(byteCount, 1))
	return datagrams, isDrained, nil
}

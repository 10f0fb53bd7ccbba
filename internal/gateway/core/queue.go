package core

import (
	"sync"
	"time"

	"fathom.example/fathom/internal/network/geneve"
)

// queuedPacketOverhead is the size of a queuedPacket without its data.
const queuedPacketOverhead = 96

// queuedPacket is a copy of an authenticated datagram.
type queuedPacket struct {
	data   []byte
	digest geneve.TailDigest
	// version and expiresAt are set only in the hold.
	version   uint64
	expiresAt time.Time
	next      *queuedPacket
}

var queuedPacketPool = sync.Pool{New: func() any { return new(queuedPacket) }}

func (p *queuedPacket) getSize() int { return cap(p.data) + queuedPacketOverhead }

// packetQueue is one tenant's packets in order of arrival.
type packetQueue struct {
	head, tail  *queuedPacket
	packetCount int
	byteCount   int
}

// queueMemory accounts for a set of packetQueues that share a memory limit.
type queueMemory struct {
	packetCount int
	byteCount   int
}

// hasCapacity reports whether queue may grow. A queue may use as much as is still free, so N full
// queues use limitBytes/(N+1) each, and a tenant with a short queue is never refused.
func (m *queueMemory) hasCapacity(queue *packetQueue, limitBytes int) bool {
	return queue.byteCount < limitBytes-m.byteCount
}

// push appends a copy of datagram to queue and returns it.
func (m *queueMemory) push(queue *packetQueue, datagram []byte) *queuedPacket {
	queued := queuedPacketPool.Get().(*queuedPacket)
	*queued = queuedPacket{data: append(queued.data[:0], datagram...)}
	if queue.head == nil {
		queue.head = queued
	} else {
		queue.tail.next = queued
	}
	queue.tail = queued
	m.account(queue, 1, queued.getSize())
	return queued
}

// pop removes the first packet of a queue that is not empty. The caller returns it to queuedPacketPool.
func (m *queueMemory) pop(queue *packetQueue) *queuedPacket {
	queued := queue.head
	queue.head = queued.next
	queued.next = nil
	m.account(queue, -1, -queued.getSize())
	return queued
}

func (m *queueMemory) account(queue *packetQueue, packetCount, byteCount int) {
	queue.packetCount += packetCount
	queue.byteCount += byteCount
	m.packetCount += packetCount
	m.byteCount += byteCount
}

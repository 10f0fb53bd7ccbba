package core

import (
	"net/netip"
	"sync"
	"time"
	"unsafe"

	"fathom.example/fathom/internal/network/geneve"
)

const (
	// A queue grows by small chunks up to the size of a large one, so that many short queues fit in the limit.
	smallChunkBytes = 2 << 10
	largeChunkBytes = 16 << 10

	queuedPacketBytes = int(unsafe.Sizeof(queuedPacket{}))
)

// queuedPacket is a copy of an authenticated datagram.
type queuedPacket struct {
	data   []byte
	digest geneve.TailDigest
	sender netip.AddrPort
	// hopCount is set only in the hold, and quotaKey only in a denialQueue. version is the tenant version that a packet in the hold
	// needs, or the registry version at which a packet entered a denialQueue.
	version   uint64
	hopCount  uint8
	quotaKey  uint64
	expiresAt time.Time
	// emptiedChunk is set by pop in the last packet of a chunk.
	emptiedChunk *queueChunk
}

// queueChunk stores consecutive packets of a queue in adjacent memory, which the CPU and the kernel read faster.
type queueChunk struct {
	data        []byte
	packets     []queuedPacket
	poppedCount int
	next        *queueChunk
	pool        *sync.Pool
}

var smallChunkPool, largeChunkPool sync.Pool

func allocateChunk(minBytes int) *queueChunk {
	pool := &smallChunkPool
	size := smallChunkBytes
	if minBytes > smallChunkBytes {
		pool = &largeChunkPool
		size = max(largeChunkBytes, minBytes)
	}
	if chunk, _ := pool.Get().(*queueChunk); chunk != nil && cap(chunk.data) >= minBytes {
		return chunk
	}
	return &queueChunk{data: make([]byte, 0, size), pool: pool}
}

// recycle allows the reuse of the memory of p and of all packets that left its queue before it.
func (p *queuedPacket) recycle() {
	if chunk := p.emptiedChunk; chunk != nil {
		*chunk = queueChunk{data: chunk.data[:0], packets: chunk.packets[:0], pool: chunk.pool}
		chunk.pool.Put(chunk)
	}
}

// packetQueue is one tenant's packets in order of arrival.
type packetQueue struct {
	first, last *queueChunk
	packetCount int
	byteCount   int
}

// getHead returns the first packet, or nil.
func (q *packetQueue) getHead() *queuedPacket {
	if q.first == nil {
		return nil
	}
	return &q.first.packets[q.first.poppedCount]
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

// push appends a copy of datagram to queue. The result may be modified until the next push.
func (m *queueMemory) push(queue *packetQueue, sender netip.AddrPort, datagram []byte) *queuedPacket {
	if queue.first == nil || len(queue.last.data)+len(datagram) > cap(queue.last.data) {
		m.appendChunk(queue, len(datagram))
	}
	chunk := queue.last
	start := len(chunk.data)
	chunk.data = append(chunk.data, datagram...)
	chunk.packets = append(chunk.packets, queuedPacket{data: chunk.data[start:len(chunk.data):len(chunk.data)], sender: sender})
	m.account(queue, 1, queuedPacketBytes)
	return &chunk.packets[len(chunk.packets)-1]
}

func (m *queueMemory) appendChunk(queue *packetQueue, minBytes int) {
	if queue.byteCount >= largeChunkBytes {
		minBytes = max(minBytes, largeChunkBytes)
	}
	chunk := allocateChunk(minBytes)
	if queue.first == nil {
		queue.first = chunk
	} else {
		queue.last.next = chunk
	}
	queue.last = chunk
	m.account(queue, 0, cap(chunk.data))
}

// pop removes the first packet of a queue that is not empty.
func (m *queueMemory) pop(queue *packetQueue) *queuedPacket {
	queued := queue.getHead()
	chunk := queue.first
	chunk.poppedCount++
	m.account(queue, -1, -queuedPacketBytes)
	if chunk.poppedCount == len(chunk.packets) {
		queued.emptiedChunk = chunk
		queue.first = chunk.next
		m.account(queue, 0, -cap(chunk.data))
	}
	return queued
}

func (m *queueMemory) account(queue *packetQueue, packetCount, byteCount int) {
	queue.packetCount += packetCount
	queue.byteCount += byteCount
	m.packetCount += packetCount
	m.byteCount += byteCount
}

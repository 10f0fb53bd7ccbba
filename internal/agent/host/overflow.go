package host

import (
	"bytes"
	"slices"
	"sync"
	"time"
	"unsafe"

	"fathom.example/fathom/internal/agent/worker"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

// Receive offload can combine datagrams for several ports into one message, which the kernel queues or drops by the
// first. So each datagram is passed to the queue of its own port, and a long queue of combined messages is moved
// from the kernel to those queues' backlogs. See journal/bugs/packets/receive-offload-mixes-ports.md.
const (
	// maxSocketDelay is about the longest time for which a combined message waits in the socket of a busy port.
	maxSocketDelay = 10 * time.Millisecond
	// maxSocketFillPercent is the fill level above which a socket is emptied without that delay.
	maxSocketFillPercent = 40
	// maxBacklogBytes is the limit of a socket's queue in the kernel.
	maxBacklogBytes      = 2 * underlay.DefaultBufferBytes
	backlogOverheadBytes = int(unsafe.Sizeof(packet.Datagram{}))
	backlogBatchSize     = 128
	// maxMovedBatchCount bounds the time for which moveToBacklogs keeps a port's own worker from its socket.
	maxMovedBatchCount = 64
)

// backlog holds copies of a port's datagrams that have left the kernel. It is safe for concurrent use.
type backlog struct {
	mutex     sync.Mutex
	datagrams []packet.Datagram
	byteCount int
}

// appendDatagrams returns the number of datagrams that exceed maxBacklogBytes.
func (b *backlog) appendDatagrams(datagrams []packet.Datagram) (droppedCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index, datagram := range datagrams {
		if b.byteCount >= maxBacklogBytes {
			return len(datagrams) - index
		}
		datagram.Data = bytes.Clone(datagram.Data)
		b.datagrams = append(b.datagrams, datagram)
		b.byteCount += len(datagram.Data) + backlogOverheadBytes
	}
	return 0
}

// takeBatch removes and returns the oldest datagrams.
func (b *backlog) takeBatch() []packet.Datagram {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch := slices.Clone(b.datagrams[:min(len(b.datagrams), backlogBatchSize)])
	clear(b.datagrams[:len(batch)])
	if b.datagrams = b.datagrams[len(batch):]; len(b.datagrams) == 0 {
		b.datagrams = nil
	}
	b.byteCount -= countBytes(batch) + len(batch)*backlogOverheadBytes
	return batch
}

func countBytes(datagrams []packet.Datagram) (byteCount int) {
	for index := range datagrams {
		byteCount += len(datagrams[index].Data)
	}
	return byteCount
}

// distributeDatagrams appends datagrams to the backlogs of their ports. It returns those of excluded, which may be nil, and those
// without a queue, in the memory of datagrams.
func (s *portQueues) distributeDatagrams(datagrams []packet.Datagram, excluded *portQueue) []packet.Datagram {
	if len(s.listQueues()) == 0 {
		return datagrams
	}
	kept := datagrams[:0]
	for len(datagrams) > 0 {
		portID := geneve.GetDestinationPortID(datagrams[0].Data)
		count := 1
		for count < len(datagrams) && geneve.GetDestinationPortID(datagrams[count].Data) == portID {
			count++
		}
		if queue := s.findOtherQueue(portID, excluded); queue != nil {
			queue.countOverflow(portID, queue.backlog.appendDatagrams(datagrams[:count]))
			queue.workers.Wake()
		} else {
			kept = append(kept, datagrams[:count]...)
		}
		datagrams = datagrams[count:]
	}
	return kept
}

// findOtherQueue returns the queue of portID, or nil if that is excluded or does not exist.
func (s *portQueues) findOtherQueue(portID uint64, excluded *portQueue) *portQueue {
	if portID == 0 || excluded != nil && excluded.portID.Load() == portID {
		return nil
	}
	for _, queue := range s.listQueues() {
		if queue.portID.Load() == portID {
			return queue
		}
	}
	return nil
}

// measureSocket counts the kernel's drops, and returns zero statistics after an error. It requires readMutex.
func (q *portQueue) measureSocket() underlay.Statistics {
	statistics, err := q.socket.ReadStatistics()
	if err == nil {
		q.countOverflow(q.portID.Load(), int(statistics.OverflowCount-q.overflowCount))
		q.overflowCount = statistics.OverflowCount
	}
	return statistics
}

func (q *portQueue) countOverflow(portID uint64, count int) {
	if count != 0 {
		q.instance.host.CountDrops(portID, packet.DropSocketOverflow, uint64(count))
	}
}

// limitSocketQueue follows the read of each batch. It requires readMutex.
func (q *portQueue) limitSocketQueue(hasCombinedMessage, isDrained bool) {
	if hasCombinedMessage && !q.isMonitored {
		q.isMonitored = true
		go q.monitorSocket()
	}
	if !isDrained {
		if queue := q.measureSocket(); hasCombinedMessage && 100*queue.QueuedBytes > maxSocketFillPercent*queue.QueueLimitBytes {
			q.moveToBacklogs()
		}
	}
}

// monitorSocket empties the socket whenever it holds more than the port has read in maxSocketDelay. It has its own
// goroutine, because the guest controls the duration of a batch, and ends when the port is idle.
func (q *portQueue) monitorSocket() {
	for isMonitored, isDrained := true, true; isMonitored; {
		if isDrained {
			time.Sleep(maxSocketDelay)
		}
		q.siblings.monitorMutex.Lock()
		q.readMutex.Lock()
		isDrained = q.isClosed || q.measureSocket().QueuedBytes <= q.readBytes || q.moveToBacklogs()
		isMonitored = !q.isClosed && (q.readBytes > 0 || !q.isIdle)
		q.isMonitored, q.readBytes = isMonitored, 0
		q.readMutex.Unlock()
		q.siblings.monitorMutex.Unlock()
	}
}

// moveToBacklogs reads the socket for a bounded time. It requires readMutex.
func (q *portQueue) moveToBacklogs() (isDrained bool) {
	batch := receivedBatchPool.Get().(*receivedBatch)
	defer receivedBatchPool.Put(batch)
	for batchCount := 0; !isDrained && batchCount < maxMovedBatchCount; batchCount++ {
		batch.datagrams, isDrained = q.instance.readDatagrams(batch.reader, q.socket)
		q.instance.processDatagrams(q.siblings.distributeDatagrams(batch.datagrams, nil), worker.Turn{})
	}
	return isDrained
}

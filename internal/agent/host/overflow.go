package host

import (
	"slices"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// Receive offload can combine datagrams for several ports into one message, which the kernel queues or drops by the
// first. The agent therefore discards a flooded port's excess itself, before the kernel has to.
const (
	// floodedQueuePercent is the fill level above which the port's datagrams in other ports' queues are discarded.
	floodedQueuePercent = 60
	// fullQueuePercent is the fill level above which those in its own queue are discarded too.
	fullQueuePercent = 75
	// maxDiscardedBatchCount consecutive batches are followed by one that is delivered, however large the flood is.
	maxDiscardedBatchCount = 256
)

// measureBacklog counts the kernel's drops, and returns the fill level of the queue.
func (q *portQueue) measureBacklog() (fillPercent int) {
	statistics, err := q.socket.ReadStatistics()
	if err != nil {
		return 0
	}
	q.countOverflow(q.portID.Load(), int(statistics.OverflowCount-q.overflowCount))
	q.overflowCount = statistics.OverflowCount
	return 100 * statistics.QueuedBytes / statistics.QueueLimitBytes
}

func (q *portQueue) countOverflow(portID uint64, count int) {
	if count != 0 {
		q.instance.host.CountDrops(portID, packet.DropSocketOverflow, uint64(count))
	}
}

// discardExcess returns a batch of the queue without the datagrams of flooded ports.
func (q *portQueue) discardExcess(datagrams []packet.Datagram, fillPercent int) []packet.Datagram {
	q.isFlooded.Store(fillPercent > floodedQueuePercent)
	hasCombinedMessage := len(datagrams) > portBatchSize
	if fillPercent > fullQueuePercent && hasCombinedMessage && q.discardedBatchCount < maxDiscardedBatchCount {
		q.discardedBatchCount++
	} else {
		q.discardedBatchCount = 0
	}
	kept := datagrams[:0]
	for len(datagrams) > 0 {
		portID := geneve.GetDestinationPortID(datagrams[0].Data)
		count := 1
		for count < len(datagrams) && geneve.GetDestinationPortID(datagrams[count].Data) == portID {
			count++
		}
		if q.isExcess(portID) {
			q.countOverflow(portID, count)
		} else {
			kept = append(kept, datagrams[:count]...)
		}
		datagrams = datagrams[count:]
	}
	return kept
}

// isExcess reports whether the datagrams for portID in the queue's current batch are discarded.
func (q *portQueue) isExcess(portID uint64) bool {
	switch portID {
	case 0:
		return false
	case q.portID.Load():
		return q.discardedBatchCount > 0
	}
	return slices.ContainsFunc(q.siblings.listQueues(), func(other *portQueue) bool {
		return other.portID.Load() == portID && other.isFlooded.Load()
	})
}

package host

import (
	"slices"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// Receive offload can combine datagrams for several ports into one message, which the kernel queues or drops by the
// first. The agent therefore discards a flooded port's excess itself, before the kernel has to.
const (
	// backloggedQueuePercent is the fill level above which growth between two reads shows a flood, and not one burst.
	backloggedQueuePercent = 20
	// minGrowthPercent of the queue is more than the traffic that happens to follow a burst.
	minGrowthPercent = 5
	// floodedQueuePercent is the fill level above which a growing queue counts as flooded. Its port's datagrams in other
	// ports' queues are then discarded.
	floodedQueuePercent = 60
	// fullQueuePercent is the fill level above which those in its own queue are discarded too.
	fullQueuePercent = 75
	// maxDiscardedBatchCount consecutive batches are followed by one that is delivered, however large the flood is.
	maxDiscardedBatchCount = 256
)

// measureBacklog counts the kernel's drops, updates isFlooded after a read of byteCount, and returns the queue's fill level.
func (q *portQueue) measureBacklog(byteCount int, isDrained bool) (fillPercent int) {
	previousBytes := q.queuedBytes
	q.queuedBytes = 0
	if isDrained {
		q.isFlooded.Store(false)
		return 0
	}
	statistics, err := q.socket.ReadStatistics()
	if err != nil {
		return 0
	}
	dropCount := int(statistics.OverflowCount - q.overflowCount)
	q.countOverflow(q.portID.Load(), dropCount)
	q.overflowCount = statistics.OverflowCount
	q.queuedBytes = statistics.QueuedBytes
	// The kernel subtracts what was read only in large steps, so a smaller increase does not show growth.
	q.growthBytes = max(0, q.growthBytes+max(0, q.queuedBytes-previousBytes)-byteCount)
	wasBackloggedTwice := 100*min(previousBytes, q.queuedBytes) > backloggedQueuePercent*statistics.QueueLimitBytes
	if !wasBackloggedTwice {
		q.growthBytes = 0
	}
	isGrowing := 100*q.growthBytes > minGrowthPercent*statistics.QueueLimitBytes || dropCount > 0
	q.hasGrown = wasBackloggedTwice && (isGrowing || q.hasGrown)
	fillPercent = 100 * q.queuedBytes / statistics.QueueLimitBytes
	q.isFlooded.Store(q.hasGrown && fillPercent > floodedQueuePercent)
	return fillPercent
}

func (q *portQueue) countOverflow(portID uint64, count int) {
	if count != 0 {
		q.instance.host.CountDrops(portID, packet.DropSocketOverflow, uint64(count))
	}
}

// discardExcess returns a batch of the queue without the datagrams of flooded ports.
func (q *portQueue) discardExcess(datagrams []packet.Datagram, fillPercent int) []packet.Datagram {
	hasCombinedMessage := len(datagrams) > portBatchSize
	if q.isFlooded.Load() && fillPercent > fullQueuePercent && hasCombinedMessage && q.discardedBatchCount < maxDiscardedBatchCount {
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

package raftnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

// A congested link delays the copies without losing any, so each repetition within a round trip only adds to its queue.
func TestKnownIssueCopiesIgnoreTheRoundTrip(t *testing.T) {
	const delayIntervalCount, batchSize = 20, copyPartSize / 2
	link := newCopyLink()
	var inTransit [delayIntervalCount][][]byte
	var copyCount int
	for interval := range 10 * delayIntervalCount {
		if interval == 5*delayIntervalCount {
			link.sendBatch(batchSize)
		}
		slot := &inTransit[interval%delayIntervalCount]
		for _, datagram := range *slot {
			link.deliverDatagram(t, datagram)
		}
		link.sender.sendCopies()
		for _, datagram := range link.datagrams {
			if len(datagram) > batchSize {
				copyCount++
			}
		}
		*slot, link.datagrams = link.datagrams, nil
	}
	link.requirePosted(t, 1)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, copyCount, maxUnansweredIntervals) })
}

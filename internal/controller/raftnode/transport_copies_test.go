package raftnode

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// copyLink joins a copySender and a batchMerger through datagrams that the test delivers.
type copyLink struct {
	// keepsConnection is the result for the last answer.
	keepsConnection bool
	sender          *copySender
	merger          *batchMerger
	datagrams       [][]byte
	now             time.Duration
	// sent and posted have all batches in order.
	sent, posted []*shardv1.Batch
}

func newCopyLink() *copyLink {
	link := &copyLink{}
	channel := copyChannel{
		cipher: newCopyCipher(newCopyKey()), sendDatagram: func(datagram []byte) { link.datagrams = append(link.datagrams, datagram) },
	}
	link.sender = newCopySender(nil, channel)
	link.sender.setEnabled(true)
	link.merger = &batchMerger{channel: channel, postBatch: func(batch *shardv1.Batch) error {
		link.posted = append(link.posted, batch)
		return nil
	}}
	link.merger.open()
	return link
}

func (l *copyLink) sendBatch(size int) {
	call := &shardv1.Call{Id: uint64(len(l.sent)), Payload: slices.Repeat([]byte{byte(len(l.sent))}, size)}
	batch := &shardv1.Batch{Envelopes: []*shardv1.Envelope{{Payload: &shardv1.Envelope_Call{Call: call}}}}
	l.sent = append(l.sent, batch)
	l.sender.addBatch(batch, int64(size))
}

func (l *copyLink) advanceInterval() {
	l.now += copyInterval
	l.sender.sendCopies(l.now)
}

func (l *copyLink) deliverDatagram(t *testing.T, datagram []byte) {
	if datagram[0] == kindCopyAnswer {
		l.keepsConnection = l.sender.handleAnswer(datagram, l.now)
	} else {
		require.NoError(t, l.merger.handleDatagram(datagram))
	}
}

// exchangeCopies runs a few intervals without loss.
func (l *copyLink) exchangeCopies(t *testing.T) {
	for range 4 {
		for l.advanceInterval(); len(l.datagrams) > 0; l.datagrams = l.datagrams[1:] {
			l.deliverDatagram(t, l.datagrams[0])
		}
	}
}

func (l *copyLink) requirePosted(t *testing.T, expectedCount int) {
	require.Len(t, l.posted, expectedCount)
	for index, batch := range l.posted {
		require.True(t, l.sent[index].EqualVT(batch), "batch %d", index)
	}
}

func TestCopiesDeliverEachBatchOnceAndInOrder(t *testing.T) {
	for seed := range uint64(20) {
		random, link := rand.New(rand.NewPCG(seed, 0)), newCopyLink()
		originalCount := 0
		for interval := range 600 {
			if interval < 500 && random.IntN(2) == 0 {
				link.sendBatch(random.IntN(3 * copyPartSize))
			}
			// The connection delivers half of the batches, in bursts.
			for ; interval%50 == 0 && originalCount < len(link.sent)/2; originalCount++ {
				require.NoError(t, link.merger.addOriginal(uint64(originalCount), link.sent[originalCount]))
			}
			link.advanceInterval()
			pending := link.datagrams
			link.datagrams = nil
			for _, datagram := range pending {
				if random.IntN(2) == 0 {
					link.deliverDatagram(t, datagram)
				}
				if random.IntN(5) == 0 {
					link.datagrams = append(link.datagrams, datagram) // It arrives late, or again.
				}
			}
		}
		link.requirePosted(t, len(link.sent))
		for ; originalCount < len(link.sent); originalCount++ {
			require.NoError(t, link.merger.addOriginal(uint64(originalCount), link.sent[originalCount]))
		}
		link.requirePosted(t, len(link.sent))
	}
}

func TestCopiesDoNotOvertakeALargeBatch(t *testing.T) {
	link := newCopyLink()
	for _, size := range []int{1, maxCopiesPerInterval * copyPartSize, 1} {
		link.sendBatch(size)
	}
	link.exchangeCopies(t)
	link.requirePosted(t, 1)
	for number := range 2 {
		require.NoError(t, link.merger.addOriginal(uint64(number), link.sent[number]))
	}
	link.exchangeCopies(t)
	link.requirePosted(t, 3)
}

func TestForeignAndLateCopiesAreIgnored(t *testing.T) {
	link, other := newCopyLink(), newCopyLink()
	link.exchangeCopies(t)
	link.sendBatch(1)
	link.advanceInterval()
	datagram := link.datagrams[0]
	other.deliverDatagram(t, datagram)
	other.requirePosted(t, 0)
	for index := range datagram {
		corrupted := slices.Clone(datagram)
		corrupted[index] ^= 1
		link.deliverDatagram(t, corrupted)
	}
	link.merger.close()
	link.deliverDatagram(t, datagram)
	link.requirePosted(t, 0)
	link.merger.open()
	link.deliverDatagram(t, datagram)
	link.requirePosted(t, 1)
}

func TestSilentPeerGetsOnlyRequestsForAnAnswer(t *testing.T) {
	const batchSize = copyPartSize / 2
	link := newCopyLink()
	link.exchangeCopies(t)
	link.sendBatch(batchSize)
	for range time.Second / copyInterval {
		link.advanceInterval()
	}
	require.Equal(t, maxUnansweredIntervals, link.countDatagrams(batchSize))
	require.Less(t, len(link.datagrams), 4*maxUnansweredIntervals)

	link.datagrams = nil
	for range maxCopyInterval / copyInterval {
		link.advanceInterval()
	}
	require.NotEmpty(t, link.datagrams)
	require.Zero(t, link.countDatagrams(batchSize))
}

// countDatagrams counts the undelivered datagrams of over minSize bytes.
func (l *copyLink) countDatagrams(minSize int) (count int) {
	for _, datagram := range l.datagrams {
		if len(datagram) > minSize {
			count++
		}
	}
	return count
}

// runDelayedLink returns the number of datagrams, in both directions, and of those with parts, from 30 to 100 s.
// The sender has one batch at the start of that period, and the connection itself delivers nothing.
func runDelayedLink(t *testing.T, roundTrip time.Duration) (datagramCount, copyCount int) {
	const batchSize = copyPartSize / 2
	link := newCopyLink()
	inTransit := make([][][]byte, roundTrip/2/copyInterval)
	for interval := range int(100 * time.Second / copyInterval) {
		if link.now == 30*time.Second {
			link.sendBatch(batchSize)
			datagramCount = 0
		}
		link.advanceInterval()
		slot := &inTransit[interval%len(inTransit)]
		for _, datagram := range *slot {
			link.deliverDatagram(t, datagram)
		}
		datagramCount, copyCount = datagramCount+len(link.datagrams), copyCount+link.countDatagrams(batchSize)
		*slot, link.datagrams = link.datagrams, nil
	}
	link.requirePosted(t, len(link.sent))
	return datagramCount, copyCount
}

// A congested link delays the copies without losing any, so each repetition within a round trip only adds to its queue.
func TestCopiesDoNotGrowWithTheRoundTrip(t *testing.T) {
	previousCount := math.MaxInt
	for _, roundTrip := range []time.Duration{10, 50, 200, 1000, 4000, 10_000} {
		roundTrip *= time.Millisecond
		datagramCount, copyCount := runDelayedLink(t, roundTrip)
		require.LessOrEqual(t, copyCount, 3, "copies of one batch at a round trip of %s", roundTrip)
		require.LessOrEqual(t, datagramCount, previousCount, "datagrams at a round trip of %s", roundTrip)
		previousCount = datagramCount
	}
}

func TestCopiesReachAPeerOverUDP(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, clusterOptions{})
	stopLoad := c.startLoad(2)
	for _, n := range c.nodes {
		e, answeredIDs := n.getProcess().engine.Load(), map[any]bool{}
		c.waitUntil(func() error {
			for id, stored := range e.copySenders.Range {
				sender := stored.(*copySender)
				sender.setEnabled(true)
				answeredIDs[id] = answeredIDs[id] || sender.takeAnswered()
			}
			for _, peer := range c.getOtherNodes(n) {
				if !answeredIDs[peer.getProcess().engine.Load().selfID] {
					return fmt.Errorf("%s has not answered %s", peer.member.Name, n.member.Name)
				}
			}
			return nil
		})
	}
	stopLoad()
	c.verify(c.nodes...)
}

func TestRetransmissionsOfDelayedSegmentsAreNoLoss(t *testing.T) {
	var meter lossMeter
	now := time.Now()
	for poll := range uint32(100) {
		now = now.Add(60 * time.Millisecond)
		// Each retransmission is reported as a duplicate one poll later.
		meter.addSample(segmentCounts{sent: 2 * poll, repeated: poll % 2, delivered: 2 * poll}, now)
		require.False(t, meter.isLossy(now))
	}
}

func TestOnlyRepeatedLossMakesAConnectionLossy(t *testing.T) {
	for name, test := range map[string]struct {
		// perPoll is added to the totals at each of ten polls, and afterwards once.
		perPoll, afterwards segmentCounts
		expected            bool
	}{
		"clean":           {perPoll: segmentCounts{10, 0, 10}},
		"rare loss":       {perPoll: segmentCounts{1000, 1, 999}},
		"30% loss":        {perPoll: segmentCounts{10, 3, 7}, expected: true},
		"dead peer":       {perPoll: segmentCounts{1, 1, 0}},
		"one long outage": {perPoll: segmentCounts{1, 1, 0}, afterwards: segmentCounts{1, 0, 1}},
	} {
		var meter lossMeter
		var totals segmentCounts
		now := time.Now()
		for _, added := range append(slices.Repeat([]segmentCounts{test.perPoll}, 10), test.afterwards) {
			now = now.Add(60 * time.Millisecond)
			totals = segmentCounts{totals.sent + added.sent, totals.repeated + added.repeated, totals.delivered + added.delivered}
			meter.addSample(totals, now)
		}
		require.Equal(t, test.expected, meter.isLossy(now), name)
		require.Equal(t, test.expected, meter.needsCopies(now), name)
		for end := now.Add(maxBridgedStall); now.Before(end); now = now.Add(time.Second) {
			meter.noteTimeout(true, now)
		}
		meter.noteTimeout(true, now)
		require.False(t, meter.needsCopies(now), name)
	}
}

func TestBusyConnectionIsLossyAsSoonAsAnIdleOne(t *testing.T) {
	var meter lossMeter
	var totals segmentCounts
	now := time.Now()
	for _, added := range slices.Concat(slices.Repeat([]segmentCounts{{100, 0, 100}}, 50), slices.Repeat([]segmentCounts{{10, 3, 7}}, 4)) {
		now = now.Add(60 * time.Millisecond)
		totals = segmentCounts{totals.sent + added.sent, totals.repeated + added.repeated, totals.delivered + added.delivered}
		meter.addSample(totals, now)
	}
	require.True(t, meter.isLossy(now))
}

func TestConnectionThatTimesOutIsNoEvidenceOfAHealthyNetwork(t *testing.T) {
	now := time.Now()
	e := &engine{node: &Node{config: Config{ElectionTimeout: DefaultElectionTimeout}}, peers: map[uint64]*peer{}}
	for id, loss := range []lossMeter{{updateTime: now, lossTime: now}, {updateTime: now, lossTime: now}, {updateTime: now}} {
		e.peers[uint64(id)] = &peer{stream: &outboundStream{}, health: peerHealth{loss: loss, echoTime: now}}
	}
	require.False(t, e.losesPacketsToAllPeers(now))
	e.peers[2].health.loss.noteTimeout(true, now)
	require.True(t, e.losesPacketsToAllPeers(now))
}

func TestAnswersKeepAConnectionOnlyWhileCopiesDeliverItsBatches(t *testing.T) {
	link := newCopyLink()
	link.sendBatch(100)
	link.exchangeCopies(t)
	require.True(t, link.keepsConnection)

	link.sendBatch(2 * maxCopiesPerInterval * copyPartSize)
	link.sendBatch(100)
	link.exchangeCopies(t)
	require.Len(t, link.posted, 1)
	require.False(t, link.keepsConnection, "only a new connection can deliver the large batch")
}

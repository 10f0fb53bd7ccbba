package raftnode

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// readTimeout bounds ReadBarrier.
const readTimeout = 3 * time.Second

// A read request is incarnation (8) | sequence (8). A probe is a request that no
// call waits for. It has probeSuffix, and travels only in the packets of heartbeats
// and other messages. See journal/decisions/raft-packets.md.
const (
	readRequestSize = 16
	probeSuffix     = 1
)

// readBatch is the ReadBarrier calls that share one round trip.
type readBatch struct {
	// done is closed after position or err is set.
	done     chan struct{}
	position Position
	err      error

	// startTime precedes the request that confirms the batch.
	startTime time.Time
	// sequence is that of the first request made after the batch was closed to new calls.
	sequence uint64
	// index is the leader's commit index, or 0 until a quorum has confirmed it.
	index uint64
}

type readState struct {
	// waiting is the batch that new calls join. mutex guards it.
	mutex   sync.Mutex
	waiting *readBatch

	// Only the event loop uses the following fields.
	batches      []*readBatch
	lastSequence uint64
	// isRequestDue is set when a request should be made once none, other than a probe, is in flight.
	isRequestDue      bool
	isRequestInFlight bool
	// heldProbes are from followers, and share the leader's next round of heartbeats.
	heldProbes        []*raftpb.Message
	lastQuorumContact time.Time
	// lastQuorumConfirmation is the startTime of the latest batch with an index.
	lastQuorumConfirmation time.Time
	// See ReplicaStatus. isQuorumReachable is updated at each poll, and for each new leader.
	quorumReturnTime  time.Time
	isQuorumReachable bool
}

// ReadBarrier returns once the local state machine has applied every entry that
// was committed before the call, with an applied position at or above those
// entries. Concurrent calls share one round trip. It fails after 3 s.
func (n *Node) ReadBarrier(ctx context.Context, shardIndex int) (Position, error) {
	g, err := n.getGroup(shardIndex)
	if err != nil {
		return Position{}, err
	}
	batch, isNew := g.reads.joinWaitingBatch()
	if isNew {
		g.engine.post(func() {
			g.reads.isRequestDue = true
			g.isDirty = true
		})
	}
	select {
	case <-batch.done:
		return batch.position, batch.err
	case <-g.ctx.Done():
		return Position{}, newUnavailableError("the replica has moved, or the node is stopping or reopening its storage")
	case <-ctx.Done():
		return Position{}, ctx.Err()
	}
}

func (s *readState) joinWaitingBatch() (batch *readBatch, isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isNew = s.waiting == nil
	if isNew {
		s.waiting = &readBatch{done: make(chan struct{})}
	}
	return s.waiting, isNew
}

// takeWaitingReads closes the waiting batch to new calls. Without any calls the
// batch only advances lastQuorumContact.
func (g *group) takeWaitingReads() (hasCalls bool) {
	s := &g.reads
	s.mutex.Lock()
	batch := s.waiting
	s.waiting = nil
	s.mutex.Unlock()
	hasCalls = batch != nil
	if !hasCalls {
		batch = &readBatch{done: make(chan struct{})}
	}
	batch.startTime = time.Now()
	batch.sequence = s.lastSequence + 1
	s.batches = append(s.batches, batch)
	return hasCalls
}

// pollReads makes a probe due, which also repeats a lost request.
func (g *group) pollReads(now time.Time) {
	for _, probe := range g.reads.heldProbes {
		g.step(probe)
	}
	g.reads.isRequestDue = true
	g.reads.isRequestInFlight = false
	g.reads.heldProbes = nil
	g.reads.isQuorumReachable = g.isQuorumReachable()
	if !g.canRequestReadIndex() {
		g.takeWaitingReads()
	}
	g.reads.batches = slices.DeleteFunc(g.reads.batches, func(batch *readBatch) bool {
		isExpired := now.Sub(batch.startTime) > readTimeout || g.isStopped()
		if isExpired {
			batch.err = g.replica.newUnavailableError()
			close(batch.done)
		}
		return isExpired
	})
}

// canRequestReadIndex requires a committed entry of the current term, because the
// library omits that check when there is only one voter.
func (g *group) canRequestReadIndex() bool {
	return g.rejoin.isComplete && g.leaderID != 0 && g.dispatched.term == g.hardState.GetTerm()
}

func (g *group) requestReadIndex() {
	s := &g.reads
	if !s.isRequestDue || s.isRequestInFlight || !g.canRequestReadIndex() {
		return
	}
	// A replica that is out of contact asks at once, so that it serves again sooner. The time that confirmations
	// spend in the network does not count, because each such request costs a round of heartbeats on the same slow links.
	contactAge := time.Since(s.lastQuorumContact) - 2*g.leadership.quorumRoundTrip
	isProbe := !g.takeWaitingReads() && contactAge < g.engine.node.config.ElectionTimeout/2
	s.lastSequence++
	s.isRequestDue = false
	s.isRequestInFlight = !isProbe
	request := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, g.incarnation), s.lastSequence)
	if isProbe {
		request = append(request, probeSuffix)
	}
	g.raft.ReadIndex(request)
}

// isProbeMessage reports whether message is a follower's probe, or the answer to one.
func isProbeMessage(message *raftpb.Message) bool {
	isRead := message.GetType() == raftpb.MsgReadIndex || message.GetType() == raftpb.MsgReadIndexResp
	return isRead && len(message.Entries) == 1 && len(message.Entries[0].Data) > readRequestSize
}

// holdProbe returns true if it has postponed message until the next poll.
func (g *group) holdProbe(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgReadIndex || !isProbeMessage(message) {
		return false
	}
	g.reads.heldProbes = append(g.reads.heldProbes, message)
	return true
}

// confirmReads gives the index of a response to all batches that precede its request.
func (g *group) confirmReads(response raft.ReadState) {
	if binary.BigEndian.Uint64(response.RequestCtx) != g.incarnation {
		return
	}
	sequence := binary.BigEndian.Uint64(response.RequestCtx[8:])
	if now := time.Now(); now.Sub(g.reads.lastQuorumConfirmation) > g.engine.node.config.ElectionTimeout {
		g.reads.quorumReturnTime = now
	}
	for _, batch := range g.reads.batches {
		if batch.index == 0 && batch.sequence <= sequence {
			batch.index = response.Index
			g.reads.lastQuorumConfirmation = batch.startTime
		}
	}
	if sequence == g.reads.lastSequence {
		g.reads.isRequestInFlight = false
	}
}

// completeReads publishes the status, and then releases the batches whose index
// has been applied, so that their callers see a serving shard.
func (g *group) completeReads() {
	s := &g.reads
	count := 0
	for _, batch := range s.batches {
		if batch.index == 0 || batch.index > g.applied.Index || g.applied.Epoch != g.engine.epoch || g.isStopped() {
			break
		}
		s.lastQuorumContact = batch.startTime
		count++
	}
	g.publishStatus()
	for _, batch := range s.batches[:count] {
		batch.position = g.applied
		close(batch.done)
	}
	s.batches = slices.Delete(s.batches, 0, count)
}

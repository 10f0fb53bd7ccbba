package raftnode

import (
	"context"
	"fmt"
	"slices"
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

const (
	// submitTimeout bounds the wait for a leader. It ends in ErrNotSaved.
	submitTimeout = 2 * time.Second
	// commitTimeout bounds the wait for a commit. It ends in ErrOutcomeUnknown.
	commitTimeout = 5 * time.Second
)

// Result is the outcome of a saved command.
type Result struct {
	Position Position
	// Value is the Entry.Result that this node's state machine set.
	Value any
}

// ProposeAsync submits a copy of command without blocking, and calls done exactly
// once: after this node has applied it, or with an error if it is not committed
// within 5 s or no voter records it (see acknowledgement.go). done may be called
// before ProposeAsync returns, and must not block.
// Concurrent proposals may be applied in any order. A proposal that a leader
// change provably discarded is resubmitted automatically.
func (n *Node) ProposeAsync(shardIndex int, command []byte, done func(Result, error)) {
	if err := n.enqueueProposal(shardIndex, kindCommand, command, done); err != nil {
		done(Result{}, newNotSavedError(err))
	}
}

// Propose is the blocking form of ProposeAsync.
func (n *Node) Propose(ctx context.Context, shardIndex int, command []byte) (Result, error) {
	return n.proposeAndWait(ctx, shardIndex, kindCommand, command)
}

func (n *Node) proposeAndWait(ctx context.Context, shardIndex int, kind entryKind, payload []byte) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	outcomes := make(chan outcome, 1)
	err := ctx.Err()
	if err == nil {
		err = n.enqueueProposal(
			shardIndex, kind, payload, func(result Result, err error) { outcomes <- outcome{result, err} },
		)
	}
	if err != nil {
		return Result{}, newNotSavedError(err)
	}
	select {
	case outcome := <-outcomes:
		return outcome.result, outcome.err
	case <-ctx.Done():
		return Result{}, newOutcomeUnknownError(ctx.Err())
	}
}

// enqueueProposal arranges for done to be called unless it returns an error.
func (n *Node) enqueueProposal(shardIndex int, kind entryKind, payload []byte, done func(Result, error)) error {
	g, err := n.getGroup(shardIndex)
	if err != nil {
		return err
	}
	if len(payload) == 0 || len(payload) > MaxCommandSize {
		return newInvalidArgumentError("command has %d bytes, expected 1 to %d", len(payload), MaxCommandSize)
	}
	count, size := g.replica.addPending(1, len(payload))
	if count > MaxPendingProposalCount || size > MaxPendingProposalBytes {
		g.replica.addPending(-1, -len(payload))
		return fmt.Errorf("%w: shard %d has %d pending proposals of %d bytes, the limits are %d and %d",
			ErrOverloaded, shardIndex, count, size, MaxPendingProposalCount, MaxPendingProposalBytes)
	}
	e := g.engine
	p := &proposal{
		replica:   g.replica,
		data:      newEntryData(kind, g.incarnation, e.nextSequence.Add(1), payload),
		startTime: time.Now(),
		done:      done,
	}
	if !e.post(func() { g.queueProposal(p) }) {
		g.replica.addPending(-1, -len(payload))
		return g.replica.newUnavailableError()
	}
	return nil
}

func (g *group) queueProposal(p *proposal) {
	if g.isRemoved.Load() {
		p.finish(Result{}, newNotSavedError(g.replica.newUnavailableError()))
		return
	}
	g.proposals.queued = append(g.proposals.queued, p)
	g.isDirty = true
}

// getGroup returns the shard's group in the running engine.
func (n *Node) getGroup(shardIndex int) (*group, error) {
	replica, err := n.getReplica(shardIndex)
	if err != nil {
		return nil, err
	}
	if e := n.engine.Load(); e != nil && e.selfID != 0 {
		if g := e.findGroup(shardIndex); g != nil {
			return g, nil
		}
	}
	return nil, replica.newUnavailableError()
}

func (r *replica) addPending(count, size int) (totalCount, totalSize int64) {
	return r.pendingProposalCount.Add(int64(count)), r.pendingProposalBytes.Add(int64(size))
}

// proposal is a local call that waits for its entry.
type proposal struct {
	replica   *replica
	data      entryData
	startTime time.Time
	// term is the only term in which the current submission can be appended.
	term uint64
	done func(Result, error)
	// save is set at the commit.
	save *sharedSave
}

func (p *proposal) finish(result Result, err error) {
	p.replica.addPending(-1, -len(p.data.getPayload()))
	p.done(result, err)
}

type proposalState struct {
	// queued proposals are in no log and can never be committed from one.
	queued []*proposal
	// submitted proposals may be in a leader's log. The key is the sequence.
	submitted map[uint64]*proposal
	// isBlocked postpones submission after a refusal, until the next tick or leader.
	isBlocked bool
}

// submitProposals appends the queued proposals, or forwards them to the leader.
func (g *group) submitProposals() {
	state := &g.proposals
	for len(state.queued) > 0 && !state.isBlocked && g.isServing() && g.leaderID != 0 {
		var entries [][]byte
		for size := 0; len(entries) < len(state.queued) && size < maxAppendBytes; {
			data := state.queued[len(entries)].data
			entries = append(entries, data)
			size += len(data)
		}
		term := g.hardState.GetTerm()
		if g.isLeader() {
			state.isBlocked = !g.appendEntries(entries...)
		} else {
			forward := &shardv1.Envelope_Forward{Forward: &shardv1.Forward{Term: term, Entries: entries}}
			state.isBlocked = !g.sendEnvelope(g.leaderID, &shardv1.Envelope{Payload: forward})
		}
		if state.isBlocked {
			return
		}
		for _, p := range state.queued[:len(entries)] {
			p.term = term
			state.submitted[p.data.getSequence()] = p
		}
		state.queued = slices.Delete(state.queued, 0, len(entries))
	}
}

func (g *group) handleForward(senderID uint64, forward *shardv1.Forward) {
	if len(forward.Entries) == 0 ||
		slices.ContainsFunc(forward.Entries, func(data []byte) bool { return len(data) < entryHeaderSize }) {
		return
	}
	if g.isLeader() && g.hardState.GetTerm() == forward.Term && g.appendEntries(forward.Entries...) {
		return
	}
	rejection := &shardv1.ForwardRejection{
		Term:        forward.Term,
		Incarnation: entryData(forward.Entries[0]).getIncarnation(),
	}
	for _, data := range forward.Entries {
		rejection.Sequences = append(rejection.Sequences, entryData(data).getSequence())
	}
	g.sendEnvelope(senderID, &shardv1.Envelope{Payload: &shardv1.Envelope_ForwardRejection{ForwardRejection: rejection}})
}

// handleForwardRejection relies on the transport never duplicating a Forward.
func (g *group) handleForwardRejection(rejection *shardv1.ForwardRejection) {
	if rejection.Incarnation != g.incarnation {
		return
	}
	for _, sequence := range rejection.Sequences {
		if p := g.proposals.submitted[sequence]; p != nil && p.term == rejection.Term {
			g.requeueProposal(p)
		}
	}
	if rejection.Term == g.hardState.GetTerm() {
		g.proposals.isBlocked = true
	}
}

// resubmitDiscardedProposals requeues the proposals of terms before that of the
// last committed entry. Terms in a log never decrease, so they cannot commit now.
func (g *group) resubmitDiscardedProposals() {
	for _, p := range g.proposals.submitted {
		if p.term < g.dispatched.term {
			g.requeueProposal(p)
		}
	}
}

func (g *group) requeueProposal(p *proposal) {
	delete(g.proposals.submitted, p.data.getSequence())
	// The transport may still be reading the old data, and appendEntries writes to it.
	p.data = slices.Clone(p.data)
	g.proposals.queued = append(g.proposals.queued, p)
}

// takeProposal returns the local proposal that a committed entry belongs to, or nil.
func (g *group) takeProposal(data entryData) *proposal {
	if data.getIncarnation() != g.incarnation {
		return nil
	}
	p := g.proposals.submitted[data.getSequence()]
	delete(g.proposals.submitted, data.getSequence())
	return p
}

func (g *group) expireProposals(now time.Time) {
	g.proposals.queued = slices.DeleteFunc(g.proposals.queued, func(p *proposal) bool {
		isExpired := now.Sub(p.startTime) > submitTimeout || g.isStopped()
		if isExpired {
			p.finish(Result{}, newNotSavedError(g.replica.newUnavailableError()))
		}
		return isExpired
	})
	g.abandonSubmittedProposals(now.Add(-commitTimeout))
}

// abandonSubmittedProposals fails the submitted proposals that started by cutoff.
func (g *group) abandonSubmittedProposals(cutoff time.Time) {
	for sequence, p := range g.proposals.submitted {
		if !p.startTime.After(cutoff) {
			delete(g.proposals.submitted, sequence)
			p.finish(Result{}, newOutcomeUnknownError(g.replica.newUnavailableError()))
		}
	}
}

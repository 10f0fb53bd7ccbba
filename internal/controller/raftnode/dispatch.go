package raftnode

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
	"fathom.example/fathom/internal/replication/witness"
)

// entryOverhead approximates the memory of an entry beyond its data, in bytes.
const entryOverhead = 160

// dispatchCommitted applies internal entries to the group's own state, and
// queues all entries for the state machine. responses are stepped afterwards.
func (g *group) dispatchCommitted(entries []*raftpb.Entry, responses []*raftpb.Message) {
	if len(entries) == 0 {
		return
	}
	previousTerm := g.dispatched.term
	committed := make([]committedEntry, len(entries))
	for i, entry := range entries {
		if kind := entryData(entry.Data).getKind(); entry.GetType() == raftpb.EntryNormal && kind > kindMarker {
			g.engine.stop(
				fmt.Errorf(
					"%w: entry %d of shard %d has the unknown kind %d", storage.ErrUnsupportedFormat, entry.GetIndex(),
					g.index, kind,
				),
			)
			return
		}
		committed[i] = g.dispatchEntry(entry)
		g.dispatched = getEntryID(entry)
		if p := committed[i].proposal; p != nil {
			saved := witness.AcknowledgedEntry{Epoch: g.state.Epoch, Term: entry.GetTerm(), Index: entry.GetIndex()}
			p.save = g.engine.node.acknowledger.addCommitted(g.index, saved, g.state.Configuration.VoterIds)
		}
		g.snapshots.logSize += uint64(len(entry.Data)) + entryOverhead
	}
	if g.dispatched.term > previousTerm {
		g.resubmitDiscardedProposals()
	}
	g.applier.enqueue(applyTask{entries: committed, responses: responses})
}

func (g *group) dispatchEntry(entry *raftpb.Entry) committedEntry {
	committed := committedEntry{Entry: Entry{Index: entry.GetIndex(), Term: entry.GetTerm()}}
	if entry.GetType() == raftpb.EntryConfChange {
		g.applyConfigurationChange(entry.Data)
		return committed
	}
	data := entryData(entry.Data)
	switch data.getKind() {
	case kindCommand:
		if g.isServing() {
			g.engine.node.hasServedCommand.Store(true)
			g.logRate.addedCount += len(data)
		}
		committed.proposal = g.takeProposal(data)
		committed.Time = data.getTime()
		committed.Command = data.getPayload()
		committed.IsLocal = committed.proposal != nil
	case kindMembership:
		committed.proposal = g.takeProposal(data)
		committed.Result = g.applyMembership(data.getPayload())
	case kindEpoch:
		if epoch := data.getSequence(); epoch > g.state.Epoch {
			g.state = g.state.CloneVT()
			g.state.Epoch = epoch
			committed.startedEpoch = epoch
			committed.epochPayloads = data.getPayload()
		}
	case kindMarker:
		g.grantRejoin(data, getEntryID(entry))
	}
	return committed
}

// applyMembership reports whether the encoded membership is later than the current one. Its version follows one that
// was committed, so it skips others only if a rollback of the voters has lost them.
func (g *group) applyMembership(encoded []byte) bool {
	membership := new(shardv1.Membership)
	mustSucceed(membership.UnmarshalVT(encoded))
	if membership.Epoch != g.state.Membership.Epoch || membership.Version <= g.state.Membership.Version {
		return false
	}
	g.state = g.state.CloneVT()
	g.state.Membership = membership
	g.engine.observeMembership(membership)
	return true
}

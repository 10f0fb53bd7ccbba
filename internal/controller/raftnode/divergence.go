package raftnode

// A learner is in no quorum, so it can hold committed entries that a rollback of the voters has lost. Raft never
// replaces those. A start of a quorum therefore uses a new term, by which the learner recognizes the other history.
// It stops the shard, and deletes its replica once a recovery has accepted the loss. See journal/decisions/witnesses.md.

import (
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// divergenceError stops an engine whose replica has committed entries that the shard's leader lacks.
type divergenceError struct {
	shardIndex int
	committed  entryID
}

func (d *divergenceError) Error() string {
	return fmt.Sprintf("the voters of shard %d have lost entries up to %s, which this replica has applied",
		d.shardIndex, d.committed)
}

const (
	// maxTermLead is how far elections soon after a start may take the term ahead of a correct clock.
	maxTermLead = 60
	// minTermJump exceeds the elections that a rollback can lose.
	minTermJump = 1 << 24
)

// getUnusedTerm returns a term above any that a rolled-back disk has forgotten, because there are fewer elections
// than seconds. If the clock is behind knownTerm, a random jump makes it differ from those of other starts.
func getUnusedTerm(knownTerm uint64) uint64 {
	if clock := uint64(time.Now().Unix()); knownTerm <= clock+maxTermLead {
		return max(knownTerm, clock)
	}
	return knownTerm + minTermJump + rand.Uint64N(minTermJump)
}

func (g *group) handleDivergence() {
	if e := g.engine; g.state.Epoch == e.epoch {
		e.recordRollbacks(e.newRollback(g.index))
	} else {
		e.stop(&divergenceError{g.index, g.dispatched})
	}
}

// contradictsCommittedEntries reports whether a current leader has an entry of a later term at a committed index.
func (g *group) contradictsCommittedEntries(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgApp || message.GetTerm() < g.hardState.GetTerm() ||
		message.GetIndex() > g.dispatched.index {
		return false
	}
	term := message.GetLogTerm()
	if count := min(g.dispatched.index-message.GetIndex(), uint64(len(message.Entries))); count > 0 {
		term = message.Entries[count-1].GetTerm()
	}
	return term > g.dispatched.term
}

// deleteDivergedReplica makes the next engine start the shard as from an empty disk. All tasks must have ended.
func (e *engine) deleteDivergedReplica(divergence *divergenceError) error {
	e.node.logger.Error("deleting a replica; the leader will supply it", "reason", divergence)
	e.node.replicas[divergence.shardIndex].needsRestore = true
	return e.store.Write([]storage.Update{{ShardIndex: divergence.shardIndex, DeletesShard: true, MustSync: true}})
}

package raftnode

// If every replica that held an entry is rolled back, the voters' reports agree on a log without it. The evidence is
// outside their data directories: every controller, frontend and gateway stores how far each shard has committed.
// spec/progress.pml models these rules, and journal/bugs/restore/majority-on-old-disks-loses-writes.md explains them:
//
//   - After a quorum has restarted, a start needs the answers of a majority of the witnesses, and must reach their
//     progress and that of the voters. It can succeed later, when the current disks are back.
//   - A serving replica compares its log with each process's progress before it advances that. A difference proves
//     that the shard has continued without committed entries, so it stops on all members until a new epoch.

import (
	"errors"
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/replication/witness"
)

const rollbackReason = "cannot prove safety: the shard has served from old disks, and lacks writes that it had " +
	"acknowledged before; accept the loss with `fathom cluster restore` or `recover`"

// errRolledBack stops an engine that has learned of a rollback. Its successor's hellos tell the other members.
var errRolledBack = errors.New("a shard has lost committed entries")

// recordRollbacks stops the engine if any of rollbacks is new. Any goroutine may call it.
func (e *engine) recordRollbacks(rollbacks ...*shardv1.Rollback) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, rollback := range rollbacks {
		if rollback.Epoch == e.epoch && !e.isRolledBack(int(rollback.ShardIndex)) {
			e.node.logger.Error("stopped serving", "shard", rollback.ShardIndex, "reason", rollbackReason)
			cluster := e.node.cluster.Load().CloneVT()
			cluster.Rollbacks = append(cluster.Rollbacks, rollback)
			e.node.cluster.Store(cluster)
			e.stop(errRolledBack)
		}
	}
}

func (e *engine) isRolledBack(shardIndex int) bool {
	return slices.ContainsFunc(e.node.cluster.Load().Rollbacks, e.newRollback(shardIndex).EqualVT)
}

func (e *engine) newRollback(shardIndex int) *shardv1.Rollback {
	return &shardv1.Rollback{Epoch: e.epoch, ShardIndex: uint32(shardIndex)}
}

func (g *group) getOwnProgress() *witnessv1.ShardProgress {
	return &witnessv1.ShardProgress{Term: g.dispatched.term, Index: g.dispatched.index}
}

// getKnownProgress returns what this node has stored, and what the witnesses had at the last poll.
func (g *group) getKnownProgress() *witnessv1.ShardProgress {
	e := g.engine
	known := witness.GetShardProgress(e.node.progress.GetProgress(), e.epoch, g.index)
	if g.state.Epoch == e.epoch {
		// The floor does not include a learner's log.
		known = witness.MergeShardProgress(known, g.getOwnProgress())
	}
	for _, progress := range e.node.witnessView.Load().progress {
		known = witness.MergeShardProgress(known, witness.GetShardProgress(progress, e.epoch, g.index))
	}
	return known
}

// describeProgressWait returns "" if no process knows of an entry that the log with the floor of summary lacks.
// Unless a quorum has restarted, some report is from a replica that has kept every entry.
func (g *group) describeProgressWait(summary reportSummary) string {
	if g.engine.node.progress.GetProgress().Epoch > g.engine.epoch {
		return oldDisksReason
	}
	if !summary.isQuorumRestart {
		return ""
	}
	// This view is at most as recent as the progress that is read after it.
	view := g.engine.node.witnessView.Load()
	known := g.getKnownProgress()
	for _, report := range g.rejoin.reports {
		known = witness.MergeShardProgress(known, report.Progress)
	}
	names := g.membership.Witnesses.GetNames()
	switch {
	case summary.floor.isBefore(entryID{known.Term, known.Index}) || summary.floor.index < known.MaxIndex:
		return oldDisksReason
	case g.index != systemShard && !view.hasMajority(names, nil):
		return "cannot prove yet that this disk is current: " + view.describeMissingMajority(names)
	}
	return ""
}

// watchProgress compares the replicas with the progress that other processes know, and then advances that.
func (e *engine) watchProgress() {
	for notify.Sleep(e.ctx, membershipPollInterval) == nil {
		reachable := e.node.config.Witnesses.ListWitnesses()
		known := append(listProgress(reachable), e.node.progress.GetProgress())
		check := e.checkProgress(known, -1)
		for _, shardIndex := range check.outdatedShards {
			// A deposed leader is behind too, but not after a barrier.
			if _, err := e.node.ReadBarrier(e.ctx, shardIndex); err != nil {
				break
			}
			e.checkProgress(known, shardIndex)
		}
		if e.ctx.Err() != nil {
			return
		}
		for _, progress := range append(known, check.served) {
			e.node.progress.AddProgress(progress)
		}
		if check.served != nil && e.node.progress.GetProgress().Epoch > e.epoch {
			e.stop(errSuperseded)
		}
		for _, candidate := range reachable {
			if check.isLeader && !witness.MergeProgress(candidate.Progress, check.served).EqualVT(candidate.Progress) {
				candidate.SendProgress(check.served)
			}
		}
	}
}

func listProgress(witnesses []witness.Witness) (listed []*witnessv1.Progress) {
	for _, candidate := range witnesses {
		listed = append(listed, candidate.Progress)
	}
	return listed
}

type progressCheck struct {
	// served has the last committed entry of each serving replica that has reached all known progress.
	// It is nil if none is serving, because the epoch may never start.
	served *witnessv1.Progress
	// outdatedShards are those that this node leads, although they have not.
	outdatedShards []int
	isLeader       bool
}

// checkProgress records each rollback that known proves. The replica of currentShard has passed a barrier since known was read.
func (e *engine) checkProgress(known []*witnessv1.Progress, currentShard int) (check progressCheck) {
	served := witness.NewProgress(e.epoch, make([]uint64, len(e.groups)))
	done := make(chan struct{})
	isPosted := e.post(func() {
		defer close(done)
		for g := range e.listGroups() {
			if !g.isServing() {
				continue
			}
			check.served = served
			check.isLeader = check.isLeader || g.isLeader()
			isBehind, hasForked := g.compareProgress(known)
			switch {
			case hasForked || isBehind && g.index == currentShard:
				e.recordRollbacks(e.newRollback(g.index))
			case !isBehind:
				check.served.Shards[g.index] = g.getOwnProgress()
			case g.isLeader():
				check.outdatedShards = append(check.outdatedShards, g.index)
			}
		}
	})
	if isPosted {
		<-done
	}
	return check
}

// compareProgress reports whether known has an entry after the replica's committed ones, or one that contradicts them.
func (g *group) compareProgress(known []*witnessv1.Progress) (isBehind, hasForked bool) {
	for _, progress := range known {
		shard := witness.GetShardProgress(progress, g.engine.epoch, g.index)
		isBehind = isBehind || shard.GetMaxIndex() > g.dispatched.index
		if shard.GetIndex() > g.dispatched.index {
			hasForked = hasForked || shard.Term < g.dispatched.term
		} else if term, err := g.log.Term(shard.GetIndex()); err == nil {
			hasForked = hasForked || shard.GetTerm() != term
		}
	}
	return isBehind, hasForked
}

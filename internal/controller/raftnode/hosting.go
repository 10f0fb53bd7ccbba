package raftnode

import (
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// listGroups yields the groups that have not been removed, in the order of their shards.
func (e *engine) listGroups() iter.Seq[*group] {
	return func(yield func(*group) bool) {
		for shardIndex := range e.groups {
			if g := e.findGroup(shardIndex); g != nil && !yield(g) {
				return
			}
		}
	}
}

// findGroup returns nil if this node has no replica of the shard. Any goroutine may call it.
func (e *engine) findGroup(shardIndex int) *group {
	if g := e.groups[shardIndex].Load(); g != nil && !g.isRemoved.Load() {
		return g
	}
	return nil
}

// followPlacements creates, identifies and removes groups to match the membership.
//
// The membership on disk may have been rolled back. Replicas that were moved away could then return together, and
// elect a second leader. So no tenant shard's replica takes part in anything, or deletes anything, until the system
// shard is serving, which requires a linearizable read after this engine's start.
func (e *engine) followPlacements() {
	membership := e.getMembership()
	for shardIndex := range e.groups {
		if shardIndex != systemShard && !e.isMembershipConfirmed {
			return
		}
		e.followPlacement(shardIndex, membership)
	}
}

func (e *engine) followPlacement(shardIndex int, membership *shardv1.Membership) {
	placement := getPlacement(membership, shardIndex)
	replicaID, state := findPlacedReplica(placement, e.selfID)
	if shardIndex == systemShard {
		// A member that does not vote in the system shard follows it as a learner.
		replicaID = e.selfID
	}
	g := e.groups[shardIndex].Load()
	switch {
	case e.ctx.Err() != nil || g == nil && replicaID == 0:
		return
	case g == nil:
		g = e.startGroup(shardIndex, storage.Log{HardState: new(raftpb.HardState), Snapshot: new(shardv1.Snapshot)})
	case g.isRemoved.Load():
		return
	case replicaID == 0 || g.replicaID != 0 && g.replicaID != replicaID:
		g.remove()
		return
	}
	if placement.Version != g.placement.GetVersion() {
		g.postponeRemovals()
	}
	isNew := g.replicaID == 0
	g.replicaID = replicaID
	g.membership = membership
	g.placement = placement
	g.placementState = state
	g.isDirty = true
	if isNew {
		g.pollRejoin()
	}
}

func (e *engine) startGroup(shardIndex int, log storage.Log) *group {
	g := newGroup(e, shardIndex, log)
	e.groups[shardIndex].Store(g)
	e.groupCount++
	e.tasks.Go(func() {
		g.applier.run()
		if !g.isRemoved.Load() {
			return
		}
		if err := g.applier.clearStateMachine(); err != nil {
			e.stop(err)
		}
		// Only now may another group use the state machine.
		e.post(func() {
			e.groups[shardIndex].Store(nil)
			e.groupCount--
			e.followPlacement(shardIndex, e.getMembership())
		})
	})
	return g
}

// remove ends a replica whose removal the membership has recorded, and deletes its data.
func (g *group) remove() {
	g.replica.setStatus(ReplicaStatus{Placement: NotPlaced, WaitReason: notPlacedReason})
	if g.lastEntry.index > 0 || g.hardState.GetTerm() > 0 {
		g.logger.Info("deleting a replica that has moved to another controller")
		snapshot := g.snapshots.current
		g.enqueueWrite(storage.Update{DeletesShard: true, MustSync: true}, func() { g.removeSnapshotFile(snapshot) })
	}
	g.isRemoved.Store(true)
	g.cancel()
	g.failPendingProposals()
}

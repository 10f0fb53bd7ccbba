package raftnode

// A replica whose state machine cannot apply an entry or load a snapshot stops: it does not serve, and gives up leadership.
// It keeps voting and storing entries, so that the other replicas keep their quorum. It tries again with a backoff, or
// continues from a later snapshot of the leader. See journal/decisions/controller-panics.md.

import (
	"fmt"
	"io"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/base/containment"
)

// retryBackoff gives the delay before a stopped replica tries again. An attempt that fails costs a replay of the log.
var retryBackoff = backoff.Exponential{Min: time.Second, Max: 10 * time.Minute}

// Stage is the kind of work that has failed. Its values are sent to other controllers.
type Stage string

// Only the first two stages stop a replica.
const (
	StageApply         Stage = "apply"
	StageSnapshotLoad  Stage = "snapshot_load"
	StageSnapshotWrite Stage = "snapshot_write"
	StageDryRun        Stage = "dry_run"
	StageCleanup       Stage = "cleanup"
	StageRead          Stage = "read"
	StageFeed          Stage = "feed"
)

// Failure is a contained internal error of one replica.
type Failure struct {
	ShardIndex int
	Stage      Stage
	// Index is that of the entry or snapshot if IsStopped is true, and otherwise the applied index at the time.
	Index uint64
	// Tenant is empty if it is unknown.
	Tenant    string
	IsStopped bool
}

// stopState describes a stopped replica. Only the event loop uses it.
type stopState struct {
	// failure is nil unless the replica is stopped, or has not yet passed the failed index in another attempt.
	failure *Failure
	// retryTime is zero during an attempt.
	retryTime  time.Time
	retryDelay time.Duration
	// storedSize is the size in bytes of the entries that have arrived since the replica stopped.
	storedSize uint64
}

func (g *group) isStopped() bool { return g.stop.failure != nil }

// describeStop is for any client, so it names no tenant.
func describeStop(failure *Failure) string {
	return fmt.Sprintf("the replica has stopped at index %d after an internal error; `fathom status` names it", failure.Index)
}

// applyContained calls apply unless the replica is stopped. It returns false unless that has returned.
func (a *applier) applyContained(apply func()) bool {
	if a.failure != nil {
		return false
	}
	if cause := a.group.replica.callContained(apply); cause != nil {
		a.stopReplica(StageApply, 0, cause)
	}
	return a.failure == nil
}

// callContained returns the panic of a call of the state machine, or nil. It contains none unless that is supervised.
func (r *replica) callContained(call func()) error {
	if r.supervisor == nil {
		call()
	} else if cause := containment.Call(call); cause != nil {
		return cause
	}
	return nil
}

// stopReplica follows a failed call of a supervised state machine. index is 0 for the entry that follows its state.
func (a *applier) stopReplica(stage Stage, index uint64, cause error) {
	g, r := a.group, a.group.replica
	failure := &Failure{ShardIndex: g.index, Stage: stage, Index: index, IsStopped: true}
	r.position, failure.Tenant = r.stateMachine.(SupervisedStateMachine).DescribePanic()
	if index == 0 {
		failure.Index = r.position.Index + 1
	}
	a.failure = failure
	r.supervisor.logFailure(failure, cause)
	g.engine.post(func() {
		g.stop.failure = failure
		g.stop.retryDelay = retryBackoff.GetNextDelay(g.stop.retryDelay)
		g.stop.retryTime = time.Now().Add(g.stop.retryDelay)
		g.reads.lastQuorumContact = time.Time{}
		g.isDirty = true
	})
}

// announceRepair lets the replica serve again, unless the applier has failed.
func (a *applier) announceRepair() {
	if g := a.group; a.failure == nil {
		g.engine.post(func() {
			if g.isStopped() {
				g.logger.Info("the replica has passed its internal error", "index", g.stop.failure.Index)
				g.stop = stopState{}
				g.isDirty = true
			}
		})
	}
}

// retryIfDue gives the applier of a stopped replica the snapshot and the committed entries again. It skips those that it has.
func (g *group) retryIfDue(now time.Time) {
	if g.stop.retryTime.IsZero() || now.Before(g.stop.retryTime) {
		return
	}
	g.stop.retryTime = time.Time{}
	snapshot, a := g.snapshots.current, g.applier
	a.enqueue(applyTask{action: func() error {
		a.failure = nil
		return a.restoreSnapshot(snapshot)
	}})
	if entries := g.listCommittedEntries(); len(entries) > 0 {
		a.enqueue(applyTask{entries: entries})
	}
	a.enqueue(applyTask{action: func() error {
		a.announceRepair()
		return nil
	}})
}

// listCommittedEntries returns the dispatched entries that follow the current snapshot, without their proposals.
func (g *group) listCommittedEntries() (entries []committedEntry) {
	snapshot := g.snapshots.current
	stored, err := g.log.Entries(snapshot.Index+1, g.dispatched.index+1, math.MaxUint64)
	mustSucceed(err)
	epoch := snapshot.State.Epoch
	for _, entry := range stored {
		entries = append(entries, decodeStoredEntry(entry, &epoch))
	}
	return entries
}

// refusesAppend bounds the log of a stopped replica, which cannot compact it. The leader sends a snapshot once its own log
// has left this one behind.
func (g *group) refusesAppend(message *raftpb.Message) bool {
	if !g.isStopped() || message.GetType() != raftpb.MsgApp {
		return false
	}
	if g.stop.storedSize >= g.engine.node.config.SnapshotThreshold {
		// Raft rejects an append after a gap. Without that answer the leader would assume that its entries have arrived.
		return message.GetIndex() <= g.lastEntry.index
	}
	for _, entry := range message.Entries {
		g.stop.storedSize += uint64(len(entry.Data)) + entryOverhead
	}
	return false
}

// captureContained is StateMachine.Snapshot. A panic in it or its result becomes a *containment.PanicError of the latter.
func (r *replica) captureContained() SnapshotFunc {
	var encode SnapshotFunc
	cause := r.callContained(func() { encode = r.stateMachine.Snapshot() })
	return func(output io.Writer) (err error) {
		if cause == nil {
			cause = r.callContained(func() { err = encode(output) })
		}
		if cause != nil {
			r.supervisor.recordEvent(StageSnapshotWrite, "", cause)
			return cause
		}
		return err
	}
}

// listOwnFailures returns the failures of this node's replicas.
func (e *engine) listOwnFailures() (failures []*shardv1.ShardFailure) {
	for g := range e.listGroups() {
		for _, failure := range [...]*Failure{g.stop.failure, g.replica.supervisor.getRecentEvent()} {
			if failure != nil {
				failures = append(failures, &shardv1.ShardFailure{
					ShardIndex: uint32(g.index), Stage: string(failure.Stage), LogIndex: failure.Index, Tenant: failure.Tenant,
					IsStopped: failure.IsStopped,
				})
			}
		}
	}
	return failures
}

func decodeFailures(encoded []*shardv1.ShardFailure) (failures []Failure) {
	for _, failure := range encoded {
		failures = append(failures, Failure{int(failure.ShardIndex), Stage(failure.Stage), failure.LogIndex, failure.Tenant, failure.IsStopped})
	}
	return failures
}

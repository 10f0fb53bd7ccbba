package raftnode

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/controller/raftnode/storage"
)

const (
	// maxReplayDuration is the intended limit on the CPU time that a restart spends on the logs of all local shards.
	maxReplayDuration = 4 * time.Second
	// maxEarlySnapshotFactor limits how much more often that limit makes a shard write snapshots, which
	// delay the log's fsyncs.
	maxEarlySnapshotFactor = 3
	// snapshotRetryDelay follows a snapshot that has panicked.
	snapshotRetryDelay = 10 * time.Second
)

type snapshotState struct {
	// current is the most recent snapshot. Its file is durable, and its record
	// is written or queued. Its target is immutable.
	current *shardv1.Snapshot
	// logSize is the size in bytes of the committed entries after the last capture.
	logSize uint64
	// applyDuration is the time that the state machine has taken for those entries.
	applyDuration time.Duration
	// isRequested is set if a follower needs a more recent snapshot.
	isRequested bool
	isSendingTo map[uint64]bool
	// retryTime is the earliest time of the next snapshot after one has panicked.
	retryTime time.Time
}

// newRaftSnapshot returns the library's form of snapshot, with the record as its data.
func newRaftSnapshot(snapshot *shardv1.Snapshot) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data: mustEncode(snapshot.MarshalVT()),
		Metadata: &raftpb.SnapshotMetadata{
			Index: new(snapshot.Index), Term: new(snapshot.Term), ConfState: newConfState(snapshot.State.Configuration),
		},
	}
}

// resetToSnapshot makes snapshot the whole history of the group.
func (g *group) resetToSnapshot(snapshot *shardv1.Snapshot) {
	snapshot.State = normalizeState(snapshot.State, g.engine.node.cluster.Load(), g.index)
	g.snapshots.current = snapshot
	g.snapshots.logSize = 0
	g.state = snapshot.State
	g.dispatched = entryID{snapshot.Term, snapshot.Index}
	g.lastEntry = g.dispatched
	if membership := snapshot.State.Membership; membership != nil {
		g.engine.observeMembership(membership)
	}
	g.applier.enqueue(applyTask{action: func() error { return g.applier.restoreSnapshot(snapshot) }})
}

// installSnapshot adopts a received snapshot that Raft has accepted.
func (g *group) installSnapshot(accepted *raftpb.Snapshot) {
	snapshot := new(shardv1.Snapshot)
	mustSucceed(snapshot.UnmarshalVT(accepted.Data))
	g.logger.Info("installing a snapshot from the leader", "index", snapshot.Index, "size", snapshot.File.Size)
	g.resetToSnapshot(snapshot)
	// The snapshot may include any of these proposals.
	g.abandonSubmittedProposals(time.Now())
}

// removeSnapshotFile deletes the file after any queued restore has read it.
func (g *group) removeSnapshotFile(snapshot *shardv1.Snapshot) {
	if snapshot.File == nil {
		return
	}
	e := g.engine
	removeFile := func() { e.store.RemoveSnapshot(snapshot.File) }
	if g.isRemoved.Load() {
		e.tasks.Go(removeFile)
		return
	}
	g.applier.enqueue(applyTask{action: func() error {
		e.tasks.Go(removeFile)
		return nil
	}})
}

// capturedSnapshot is a snapshot that has no file yet.
type capturedSnapshot struct {
	snapshot *shardv1.Snapshot
	// encode is nil if the state machine was ahead of the log.
	encode SnapshotFunc
}

// captureSnapshot captures the state at the last dispatched entry, and calls
// onCaptured from the applier, unless the engine stops first.
func (g *group) captureSnapshot(onCaptured func(capturedSnapshot)) {
	captured := capturedSnapshot{
		snapshot: &shardv1.Snapshot{Index: g.dispatched.index, Term: g.dispatched.term, State: g.state},
	}
	g.applier.enqueue(applyTask{action: func() error {
		if g.applier.failure == nil && g.replica.position.Index == captured.snapshot.Index {
			captured.encode = g.replica.captureContained()
		}
		onCaptured(captured)
		return nil
	}})
}

// startSnapshotIfDue writes at most one snapshot at a time on a node. A log may
// grow as large as the last snapshot, which bounds write amplification at 2.
func (g *group) startSnapshotIfDue() {
	e := g.engine
	state := &g.snapshots
	threshold := max(e.node.config.SnapshotThreshold, state.current.GetFile().GetSize())
	// Members differ by up to a quarter, so that a quorum's disks are not busy together.
	threshold += threshold / 32 * (e.selfID % 8)
	isSlowToReplay := state.applyDuration >= maxReplayDuration/time.Duration(e.groupCount)
	if isSlowToReplay {
		threshold /= maxEarlySnapshotFactor
	}
	isDue := state.isRequested || state.logSize >= threshold || state.applyDuration >= maxReplayDuration
	// A replica that is starting needs the processor for its log.
	if !isDue || e.isWritingSnapshot() || !g.isServing() && !state.isRequested || time.Now().Before(state.retryTime) {
		return
	}
	e.snapshotWriter = g
	state.isRequested = false
	state.logSize = 0
	state.applyDuration = 0
	g.captureSnapshot(func(captured capturedSnapshot) { e.tasks.Go(func() { g.writeSnapshot(captured) }) })
}

func (e *engine) isWritingSnapshot() bool {
	return e.snapshotWriter != nil && !e.snapshotWriter.isRemoved.Load()
}

// writeSnapshot runs in its own goroutine.
func (g *group) writeSnapshot(captured capturedSnapshot) {
	e := g.engine
	startTime := time.Now()
	if captured.encode != nil {
		file, err := e.store.CreateSnapshot(captured.encode)
		if _, isPanic := errors.AsType[*containment.PanicError](err); isPanic {
			// The log still has every entry.
			e.post(func() { g.snapshots.isRequested, g.snapshots.retryTime = true, time.Now().Add(snapshotRetryDelay) })
		} else if err != nil {
			e.stop(fmt.Errorf("write a snapshot of shard %d: %w", g.index, err))
			return
		}
		captured.snapshot.File = file
		e.node.metrics.snapshotDuration.Observe(time.Since(startTime).Seconds())
	}
	e.post(func() {
		if e.snapshotWriter == g {
			e.snapshotWriter = nil
		}
		g.compactLog(captured.snapshot)
	})
}

// compactLog replaces the stored entries up to snapshot. Memory keeps the last
// of them, so that a lagging follower needs no transfer.
func (g *group) compactLog(snapshot *shardv1.Snapshot) {
	previous := g.snapshots.current
	if snapshot.File == nil || snapshot.Index <= previous.Index || g.isRemoved.Load() {
		g.removeSnapshotFile(snapshot)
		return
	}
	g.snapshots.current = snapshot
	g.enqueueWrite(storage.Update{Snapshot: snapshot, MustSync: true}, func() {
		g.log.discardEntries(snapshot.Index, g.engine.node.config.SnapshotThreshold/2)
		g.removeSnapshotFile(previous)
	})
}

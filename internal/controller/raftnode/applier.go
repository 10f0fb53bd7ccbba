package raftnode

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/notify"
)

// replica is the part of a shard that outlives an engine.
type replica struct {
	// Only the current applier uses these fields while an engine runs.
	stateMachine  StateMachine
	emptySnapshot []byte
	// position is that of the state machine. It is ahead of the log if an
	// earlier engine applied entries that the disk then lost.
	position Position
	// needsRestore is set if the state machine's content must not be used.
	needsRestore bool

	// finalQuorumContactUs is the latest LastQuorumContact of a stopped engine, in Unix microseconds. Only Run uses it.
	finalQuorumContactUs int64

	pendingProposalCount atomic.Int64
	pendingProposalBytes atomic.Int64

	leadersChanged *notify.Signal
	// supervisor is nil unless stateMachine is a SupervisedStateMachine.
	supervisor *Supervisor

	mutex  sync.Mutex
	status ReplicaStatus
}

// committedEntry is an entry on its way to the state machine.
type committedEntry struct {
	Entry
	// proposal is set if this node waits for the entry.
	proposal *proposal
	// startedEpoch is not 0 if the entry starts that epoch.
	startedEpoch  uint64
	epochPayloads []byte
}

// applyTask holds either entries or an action.
type applyTask struct {
	entries   []committedEntry
	responses []*raftpb.Message
	// action runs between entries. An error stops the engine.
	action func() error
}

// countTowardRound returns 1 for entries, and 0 for an action, which may take seconds.
func (t applyTask) countTowardRound() int64 { return int64(min(len(t.entries), 1)) }

// applier calls one shard's state machine, so that a slow one delays neither
// Raft nor other shards. maxApplyingBytes bounds its queue.
type applier struct {
	group *group
	tasks *queue[applyTask]
	batch []Entry
	// failure is set while the replica is stopped. The applier then abandons all entries.
	failure *Failure
}

func (a *applier) enqueue(task applyTask) {
	a.group.engine.node.unappliedTasks.add(task.countTowardRound())
	if !a.tasks.push(task) {
		a.abandonTask(task)
	}
}

func (a *applier) run() {
	g := a.group
	e := a.group.engine
	var tasks []applyTask
	for {
		select {
		case <-g.ctx.Done():
			return
		case <-a.tasks.ready:
		}
		tasks = a.tasks.take(tasks)
		for _, task := range tasks {
			if g.ctx.Err() != nil {
				a.abandonTask(task)
				continue
			}
			var applyDuration time.Duration
			if task.action == nil {
				startTime := time.Now()
				a.applyEntries(task.entries)
				applyDuration = time.Since(startTime)
				e.node.unappliedTasks.add(-task.countTowardRound())
			} else if err := task.action(); err != nil && !g.isRemoved.Load() {
				e.stop(fmt.Errorf("shard %d: %w", g.index, err))
				continue
			}
			position := g.replica.position
			e.post(func() {
				g.applied = position
				g.isDirty = true
				g.snapshots.applyDuration += applyDuration
				for _, response := range task.responses {
					g.step(response)
				}
			})
		}
	}
}

// applyEntries splits entries at the start of an epoch.
func (a *applier) applyEntries(entries []committedEntry) {
	r := a.group.replica
	start := 0
	for i, entry := range entries {
		switch {
		case entry.Index <= r.position.Index:
			start = i + 1
			a.abandonEntries(entries[i:start])
		case entry.startedEpoch != 0:
			a.applyBatch(entries[start:i])
			start = i + 1
			if a.applyContained(func() { entry.applyTo(r.stateMachine) }) {
				r.position = Position{Epoch: entry.startedEpoch, Index: entry.Index}
			}
		}
	}
	a.applyBatch(entries[start:])
}

func (a *applier) applyBatch(entries []committedEntry) {
	if len(entries) == 0 {
		return
	}
	r := a.group.replica
	for _, entry := range entries {
		a.batch = append(a.batch, entry.Entry)
	}
	defer a.clearBatch()
	if !a.applyContained(func() { r.stateMachine.Apply(a.batch) }) {
		failProposals(entries, newUnavailableError("shard %d: %s", a.group.index, describeStop(a.failure)))
		return
	}
	r.position.Index = entries[len(entries)-1].Index
	for i, entry := range entries {
		if entry.proposal != nil {
			result := Result{Position: Position{r.position.Epoch, entry.Index}, Value: entry.Result}
			if entry.Command != nil {
				result.Value = a.batch[i].Result
			}
			a.group.engine.node.acknowledger.acknowledge(acknowledgement{entry.proposal, a.group.index, result})
		}
	}
}

func (a *applier) clearBatch() {
	clear(a.batch)
	a.batch = a.batch[:0]
}

// restoreSnapshot loads snapshot unless the state machine already includes it.
func (a *applier) restoreSnapshot(snapshot *shardv1.Snapshot) (err error) {
	r := a.group.replica
	if !r.needsRestore && snapshot.Index <= r.position.Index {
		return nil
	}
	position := Position{Epoch: snapshot.State.Epoch, Index: snapshot.Index}
	// An error of the content would repeat like a panic, whereas one of the file makes the node reopen its storage.
	var contentErr error
	restore := func(input io.Reader) error {
		if cause := r.callContained(func() { contentErr = r.stateMachine.Restore(position, input) }); cause != nil {
			contentErr = cause
		}
		return nil
	}
	if snapshot.File == nil {
		err = restore(bytes.NewReader(r.emptySnapshot))
	} else {
		err = a.group.engine.store.ReadSnapshot(snapshot.File, restore)
	}
	if err == nil && contentErr != nil && r.supervisor != nil {
		a.stopReplica(StageSnapshotLoad, snapshot.Index, contentErr)
		return nil
	}
	err = errors.Join(contentErr, err)
	r.position = position
	r.needsRestore = err != nil
	if err != nil {
		return fmt.Errorf("restore the snapshot at index %d: %w", snapshot.Index, err)
	}
	if a.failure != nil {
		a.failure = nil
		a.announceRepair()
	}
	return nil
}

// clearStateMachine releases the state of a removed replica.
func (a *applier) clearStateMachine() error {
	r := a.group.replica
	r.needsRestore = r.needsRestore || r.position.Index > 0
	return a.restoreSnapshot(&shardv1.Snapshot{State: new(shardv1.ShardState)})
}

func (a *applier) abandonTasks() {
	for _, task := range a.tasks.close() {
		a.abandonTask(task)
	}
}

func (a *applier) abandonTask(task applyTask) {
	a.group.engine.node.unappliedTasks.add(-task.countTowardRound())
	a.abandonEntries(task.entries)
}

// abandonEntries fails the proposals of entries that will not be applied.
func (a *applier) abandonEntries(entries []committedEntry) {
	if slices.ContainsFunc(entries, func(entry committedEntry) bool { return entry.proposal != nil }) {
		failProposals(entries, a.group.replica.newUnavailableError())
	}
}

func failProposals(entries []committedEntry, cause error) {
	for _, entry := range entries {
		if entry.proposal != nil {
			entry.proposal.finish(Result{}, newOutcomeUnknownError(cause))
		}
	}
}

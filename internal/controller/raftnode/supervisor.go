package raftnode

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/containment"
)

const (
	// eventRetention is the time for which a failure that has not stopped its replica is listed.
	eventRetention = 10 * time.Minute
	// logAccessTimeout ends the deadlock that would arise if the event loop ever waited for a state machine's lock.
	logAccessTimeout = 30 * time.Second
)

// SupervisedStateMachine is a state machine whose state is that of some position after a panic in any of its methods, so
// that the panic need not stop the process.
type SupervisedStateMachine interface {
	// SetSupervisor is called by New.
	SetSupervisor(supervisor *Supervisor)
	// DescribePanic follows a call that has failed. tenant names the cause, or is empty.
	DescribePanic() (intact Position, tenant string)
}

// Supervisor contains the panics of one shard's replica. It is safe for concurrent use. A nil Supervisor contains nothing.
type Supervisor struct {
	node       *Node
	shardIndex int
	logLimiter *rate.Limiter

	// group is the replica's latest.
	group atomic.Pointer[group]
	// hasServed is set once a caller may have passed a read barrier.
	hasServed atomic.Bool
	lastEvent atomic.Pointer[failureEvent]
}

type failureEvent struct {
	Failure
	time time.Time
}

func newSupervisor(node *Node, shardIndex int) *Supervisor {
	const logBurst = 10
	return &Supervisor{node: node, shardIndex: shardIndex, logLimiter: rate.NewLimiter(rate.Every(10*time.Second), logBurst)}
}

// GetSupervisor returns nil unless the shard's state machine is a SupervisedStateMachine.
func (n *Node) GetSupervisor(shardIndex int) *Supervisor { return n.replicas[shardIndex].supervisor }

// Run calls work, which leaves the state intact and holds no lock after a panic. It then lists a failure and returns false.
func (s *Supervisor) Run(stage Stage, tenant string, work func()) (isComplete bool) {
	if s == nil {
		work()
	} else if cause := containment.Call(work); cause != nil {
		s.recordEvent(stage, tenant, cause)
		return false
	}
	return true
}

func (s *Supervisor) recordEvent(stage Stage, tenant string, cause error) {
	failure := Failure{ShardIndex: s.shardIndex, Stage: stage, Index: s.node.ShardStatus(s.shardIndex).Applied.Index, Tenant: tenant}
	s.lastEvent.Store(&failureEvent{failure, time.Now()})
	s.logFailure(&failure, cause)
}

func (s *Supervisor) getRecentEvent() *Failure {
	if s == nil {
		return nil
	}
	if event := s.lastEvent.Load(); event != nil && time.Since(event.time) < eventRetention {
		return &event.Failure
	}
	return nil
}

func (s *Supervisor) logFailure(failure *Failure, cause error) {
	s.node.metrics.containedErrors.Inc()
	if !failure.IsStopped && !s.logLimiter.Allow() {
		return
	}
	var stack []byte
	if panicked, isPanic := errors.AsType[*containment.PanicError](cause); isPanic {
		stack = panicked.Stack
	}
	s.node.logger.Error("contained an internal error", "shard", s.shardIndex, "index", failure.Index, "tenant", failure.Tenant,
		"stage", failure.Stage, "error", cause, "stack", string(stack))
}

// RebuildState replays the snapshot and the log up to position into a result of newEmpty, and passes that to install. If this
// fails and the replica has never served, it installs an empty state instead. The state machine must not advance meanwhile.
func (s *Supervisor) RebuildState(position Position, newEmpty func() StateMachine, install func(Position, StateMachine) error) (err error) {
	if cause := containment.Call(func() {
		rebuilt := newEmpty()
		if err = s.group.Load().replayLog(position.Index, rebuilt); err == nil {
			err = install(position, rebuilt)
		}
	}); cause != nil {
		err = cause
	}
	if err != nil && !s.hasServed.Load() {
		s.node.logger.Error("cannot rebuild a state", "shard", s.shardIndex, "index", position.Index, "error", err)
		return install(Position{}, newEmpty())
	}
	return err
}

// replayLog brings an empty state machine to index, which has been dispatched. The event loop must not call it.
func (g *group) replayLog(index uint64, empty StateMachine) error {
	var snapshot *shardv1.Snapshot
	var entries []committedEntry
	isListed := make(chan struct{})
	if !g.engine.post(func() {
		snapshot, entries = g.snapshots.current, g.listCommittedEntries()
		close(isListed)
	}) {
		return errors.New("the node is stopping or reopening its storage")
	}
	select {
	case <-isListed:
	case <-time.After(logAccessTimeout):
		return errors.New("the event loop does not answer")
	}
	if index < snapshot.Index || index-snapshot.Index > uint64(len(entries)) {
		return fmt.Errorf("index %d is outside the log of %d entries after index %d", index, len(entries), snapshot.Index)
	}
	if snapshot.File != nil {
		position := Position{Epoch: snapshot.State.Epoch, Index: snapshot.Index}
		if err := g.engine.store.ReadSnapshot(snapshot.File, func(input io.Reader) error { return empty.Restore(position, input) }); err != nil {
			return err
		}
	}
	for _, entry := range entries[:index-snapshot.Index] {
		entry.applyTo(empty)
	}
	return nil
}

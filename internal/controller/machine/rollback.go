package machine

// A panic can leave a change half applied. The goroutine that holds the mutex then replaces the state with one that it
// rebuilds from the shard's snapshot and log, before it releases the mutex. So every reader sees the state after a whole
// entry, and none sees an earlier state than before. See journal/decisions/controller-panics.md.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

// ErrInternal is the result of a call that has panicked without an effect.
var ErrInternal = connect.NewError(connect.CodeInternal, errors.New("the controller has an internal error for this request; `fathom status` names it"))

// After a dry run has panicked, those of its tenant are refused for this many times the duration of the rollback, during which
// the shard served nobody.
const dryRunBackoffFactor = 100

// heldLock stands for a mutex that the caller holds already.
type heldLock struct{}

func (heldLock) Lock()   {}
func (heldLock) Unlock() {}

// SetSupervisor implements raftnode.SupervisedStateMachine.
func (b *base) SetSupervisor(supervisor *raftnode.Supervisor) { b.supervisor = supervisor }

// DescribePanic implements raftnode.SupervisedStateMachine.
func (b *base) DescribePanic() (intact raftnode.Position, tenant string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	tenant, b.applyingTenant = b.applyingTenant, ""
	return b.position, tenant
}

// unlockOrRollBack is deferred in place of Unlock by every method that changes the state. A panic continues afterwards.
func (t *Tenants) unlockOrRollBack() {
	defer t.mutex.Unlock()
	if t.supervisor == nil {
		return
	}
	if value := recover(); value != nil {
		failure := containment.ConvertPanic(value)
		t.unreportedWrites, t.unreportedAuditEntries = nil, nil
		t.rollBack(failure, func() raftnode.StateMachine { return NewOfflineTenants(t.shardIndex, t.shardCount) }, t.restore)
		panic(failure)
	}
}

// unlockOrRollBack is that of Tenants.
func (s *System) unlockOrRollBack() {
	defer s.mutex.Unlock()
	if s.supervisor == nil {
		return
	}
	if value := recover(); value != nil {
		failure := containment.ConvertPanic(value)
		s.payloadLedger, s.beforePayloads = nil, nil
		s.rollBack(failure, func() raftnode.StateMachine { return NewSystem(s.shardCount, discardingPublisher{}) }, s.restore)
		panic(failure)
	}
}

// stopOnPanic is deferred while a loaded snapshot replaces the state, because the log of the previous state may be gone.
func stopOnPanic() {
	if value := recover(); value != nil {
		failure := containment.ConvertPanic(value)
		panic(containment.FatalError{Cause: fmt.Errorf("install a snapshot: %w\n%s", failure, failure.Stack)})
	}
}

// rollBack requires the mutex. It stops the process if no state can be installed.
func (b *base) rollBack(
	failure *containment.PanicError, newEmpty func() raftnode.StateMachine, restore func(raftnode.Position, io.Reader, sync.Locker) error,
) {
	install := func(position raftnode.Position, rebuilt raftnode.StateMachine) error {
		var encoded bytes.Buffer
		if err := rebuilt.Snapshot()(&encoded); err != nil {
			return err
		}
		return restore(position, &encoded, heldLock{})
	}
	if err := b.supervisor.RebuildState(b.position, newEmpty, install); err != nil {
		panic(containment.FatalError{Cause: fmt.Errorf("roll back shard %d to index %d: %w; after %w\n%s",
			b.shardIndex, b.position.Index, err, failure, failure.Stack)})
	}
}

// DryRun returns what write would do to the current state. request is the decoded write.Request.
func (t *Tenants) DryRun(write *commandv1.Write, request *fathomv1.WriteRequest, version feature.Version) (result *commandv1.Result) {
	t.dryRunMutex.Lock()
	defer t.dryRunMutex.Unlock()
	startTime := time.Now()
	maps.DeleteFunc(t.dryRunResumeTimes, func(_ string, resumeTime time.Time) bool { return !startTime.Before(resumeTime) })
	if _, isRefused := t.dryRunResumeTimes[request.GetTenant()]; isRefused {
		return newNotSavedResult(ErrInternal)
	}
	if !t.supervisor.Run(raftnode.StageDryRun, request.GetTenant(), func() { result = t.executeDryRun(write, request, version) }) {
		t.dryRunResumeTimes[request.GetTenant()] = time.Now().Add(dryRunBackoffFactor * time.Since(startTime))
		return newNotSavedResult(ErrInternal)
	}
	return result
}

// runDeferredWork returns false if no work remains. A rollback leaves none.
func (t *Tenants) runDeferredWork() (hasWork bool) {
	t.supervisor.Run(raftnode.StageCleanup, "", func() {
		t.mutex.Lock()
		defer t.unlockOrRollBack()
		t.isFreeingMemory = false
		t.catalog.RunDeferredWork()
		hasWork = t.catalog.HasDeferredWork()
		t.isFreeingMemory = hasWork
	})
	return hasWork
}

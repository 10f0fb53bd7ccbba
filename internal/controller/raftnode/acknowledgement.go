package raftnode

// A proposal's result is returned only after its entry's ID is durable outside the data directory. A rollback of all
// data directories is thus noticed however soon it follows. See progress.go.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/replication/witness"
)

// saveTimeoutMargin is how much longer than its commit a result waits for that save. The entry is on a quorum of disks
// already, and the writes must not stop if no controller can write beside its credentials.
const saveTimeoutMargin = 250 * time.Millisecond

// acknowledgement is the result of an applied proposal.
type acknowledgement struct {
	proposal   *proposal
	shardIndex int
	result     Result
}

// acknowledger returns the results of all shards in order, with one save for all that arrive during the previous one.
type acknowledger struct {
	pending *queue[acknowledgement]
	// saver and saveEntries are nil if the node has nowhere to save.
	saver       *progressSaver
	saveEntries func(map[int]witness.AcknowledgedEntry)
	// saveDelay is the result of Node.GetSaveDelay.
	saveDelay atomic.Int64

	// Only run uses the following fields.
	unsaved map[int]witness.AcknowledgedEntry
	// runningSave receives the duration of the save in progress. It is nil if there is none.
	runningSave   chan time.Duration
	saveStartTime time.Time
	// saveDurations are those of the last two saves.
	saveDurations [2]time.Duration
	savers        sync.WaitGroup
}

func newAcknowledger(store *witness.AcknowledgedStore) *acknowledger {
	a := &acknowledger{pending: newQueue[acknowledgement](), unsaved: map[int]witness.AcknowledgedEntry{}}
	if store != nil {
		a.saver = &progressSaver{saveProgress: store.SaveProgress}
		a.saveEntries = a.saver.saveEntries
	}
	return a
}

// GetSaveDelay returns the duration of the shorter of the last two saves, but at most saveTimeoutMargin. All results
// share a save, so fewer writes would not shorten it.
func (n *Node) GetSaveDelay() time.Duration { return time.Duration(n.acknowledger.saveDelay.Load()) }

// acknowledge does not block. Any goroutine may call it.
func (a *acknowledger) acknowledge(applied acknowledgement) {
	if a.saveEntries == nil || !a.pending.push(applied) {
		applied.proposal.finish(applied.result, nil)
	}
}

// run returns after ctx has ended, and all queued results have been returned.
func (a *acknowledger) run(ctx context.Context) {
	if a.saver != nil {
		defer a.saver.writers.Wait()
	}
	defer a.savers.Wait()
	var batch []acknowledgement
	for {
		select {
		case <-a.pending.ready:
			batch = a.pending.take(batch)
			a.finishBatch(batch)
		case duration := <-a.runningSave:
			a.finishSave(duration)
		case <-ctx.Done():
			a.finishBatch(a.pending.close())
			return
		}
	}
}

func (a *acknowledger) finishBatch(batch []acknowledgement) {
	if len(batch) == 0 {
		return
	}
	for _, applied := range batch {
		position := applied.result.Position
		a.unsaved[applied.shardIndex] = witness.AcknowledgedEntry{Epoch: position.Epoch, Term: applied.proposal.term, Index: position.Index}
	}
	a.startSave()
	a.waitForSaves(saveTimeoutMargin + time.Since(batch[len(batch)-1].proposal.startTime))
	for _, applied := range batch {
		applied.proposal.finish(applied.result, nil)
	}
}

// waitForSaves returns when nothing is unsaved, or once saves are known to take longer than timeout.
func (a *acknowledger) waitForSaves(timeout time.Duration) {
	for a.runningSave != nil && min(a.saveDurations[0], a.saveDurations[1]) < timeout {
		select {
		case duration := <-a.runningSave:
			a.finishSave(duration)
		case <-time.After(time.Until(a.saveStartTime.Add(timeout))):
			if len(a.runningSave) == 0 {
				return
			}
		}
	}
}

func (a *acknowledger) startSave() {
	if a.runningSave != nil || len(a.unsaved) == 0 {
		return
	}
	entries, done, startTime := a.unsaved, make(chan time.Duration, 1), time.Now()
	a.unsaved, a.runningSave, a.saveStartTime = map[int]witness.AcknowledgedEntry{}, done, startTime
	a.savers.Go(func() {
		a.saveEntries(entries)
		done <- time.Since(startTime)
	})
}

func (a *acknowledger) finishSave(duration time.Duration) {
	a.runningSave = nil
	a.saveDurations = [2]time.Duration{duration, a.saveDurations[0]}
	a.saveDelay.Store(int64(min(a.saveDurations[0], a.saveDurations[1], saveTimeoutMargin)))
	a.startSave()
}

package raftnode

import (
	"sync"
	"time"

	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// logWrite is one shard's part of a group commit.
type logWrite struct {
	update storage.Update
	// onWritten, if set, runs in the event loop after this update and all
	// earlier ones are written, and synced where they asked for it.
	onWritten func()
}

// enqueueWrite adds an update to the next group commit.
func (g *group) enqueueWrite(update storage.Update, onWritten func()) {
	g.enqueueDeferredWrite(update, onWritten)
	g.engine.isWriteDue = true
}

// enqueueDeferredWrite adds an update that waits for the next enqueueWrite or poll.
func (g *group) enqueueDeferredWrite(update storage.Update, onWritten func()) {
	update.ShardIndex = g.index
	g.engine.pendingWrites = append(g.engine.pendingWrites, logWrite{update, onWritten})
}

// runLogWriter commits, in one batch, all writes that arrived during the
// previous commit. It adds no delay of its own. See journal/decisions/raft-storage.md.
func (e *engine) runLogWriter() {
	var writes []logWrite
	var updates []storage.Update
	for {
		select {
		case <-e.ctx.Done():
			return
		case <-e.writes.ready:
		}
		writes = e.writes.take(writes)
		var callbacks []func()
		mustSync := false
		for _, write := range writes {
			updates = append(updates, write.update)
			mustSync = mustSync || write.update.MustSync
			if write.onWritten != nil {
				callbacks = append(callbacks, write.onWritten)
			}
		}
		startTime := time.Now()
		if mustSync {
			e.syncTimer.start(startTime)
		}
		if err := e.store.Write(updates); err != nil {
			e.stop(err)
			return
		}
		if len(callbacks) > 0 {
			e.events.push(callbacks...)
		}
		if mustSync {
			e.node.metrics.syncDuration.Observe(e.syncTimer.finish().Seconds())
		}
		clear(updates)
		updates = updates[:0]
	}
}

// syncTimer tells the event loop how long the log writer's fsync takes.
type syncTimer struct {
	mutex     sync.Mutex
	startTime time.Time
	isRunning bool
	// durations are those of the last two. One slow fsync alone does not show a slow disk.
	durations [2]time.Duration
}

func (t *syncTimer) start(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTime = now
	t.isRunning = true
}

func (t *syncTimer) finish() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isRunning = false
	t.durations = [2]time.Duration{time.Since(t.startTime), t.durations[0]}
	return t.durations[0]
}

func (t *syncTimer) getDelay(now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	recentDelay := min(t.durations[0], t.durations[1])
	switch age := now.Sub(t.startTime); {
	case t.isRunning:
		return max(age, recentDelay)
	case age < syncSampleLifetime:
		return recentDelay
	default:
		return 0
	}
}

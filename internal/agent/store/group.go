package store

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/base/notify"
)

// minCommitInterval spaces the commits of a busy store, so that each fsync serves many hosts. An idle store commits at once.
const minCommitInterval = 5 * time.Millisecond

// reopenInterval spaces the attempts to use a disk that has failed.
const reopenInterval = 2 * time.Second

// Saveable is a host with changes to save. Its methods are called from one goroutine.
type Saveable interface {
	// BeginSave returns the host's ID and its changed records; a nil record is unchanged. It must not call the Store.
	BeginSave(saver *core.Saver) (hostID uint64, changed core.SavedState)
	// FinishSave is called when those records are durable. It must not block.
	// After a failure of the disk, that is when it works again.
	FinishSave()
}

// waiter is a call of SaveAndWait.
type waiter struct {
	host   Saveable
	result chan error
}

type groupQueue struct {
	mutex   sync.Mutex
	pending []Saveable
	waiters []waiter
	wake    chan struct{}
	stop    chan struct{}
	stopped chan struct{}
}

// Enqueue includes host in the next group commit. The caller must not enqueue it again before its BeginSave.
func (s *Store) Enqueue(host Saveable) {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	s.queue.pending = append(s.queue.pending, host)
	if len(s.queue.pending) == 1 {
		s.queue.wakeCommitter()
	}
}

// SaveAndWait includes host in the next group commit and waits for its result. It does not wait for a failed disk.
func (s *Store) SaveAndWait(host Saveable) error {
	result := make(chan error, 1)
	s.queue.mutex.Lock()
	s.queue.waiters = append(s.queue.waiters, waiter{host, result})
	s.queue.mutex.Unlock()
	s.queue.wakeCommitter()
	return <-result
}

func (q *groupQueue) wakeCommitter() {
	notify.Wake(q.wake)
}

func (s *Store) startCommitter() {
	s.queue.wake = make(chan struct{}, 1)
	s.queue.stop = make(chan struct{})
	s.queue.stopped = make(chan struct{})
	go (&committer{store: s}).run()
}

func (s *Store) stopCommitter() {
	close(s.queue.stop)
	<-s.queue.stopped
}

// committer is the goroutine that makes the group commits.
type committer struct {
	store *Store
	saver core.Saver
	// group holds the hosts between BeginSave and FinishSave, and unsaved their records. BeginSave returns
	// only changed records, so both are kept through a failure of the disk, and no other save begins meanwhile.
	group   []Saveable
	unsaved pebble.Batch
}

func (c *committer) run() {
	queue := &c.store.queue
	defer close(queue.stopped)
	reopenTicker := time.NewTicker(reopenInterval)
	defer reopenTicker.Stop()
	for isRunning := true; isRunning; {
		select {
		case <-queue.wake:
		case <-queue.stop:
			isRunning = false
		case <-reopenTicker.C:
			c.reopenIfFailed()
		}
		startedAt := time.Now()
		c.commitQueued()
		time.Sleep(minCommitInterval - time.Since(startedAt))
	}
}

func (c *committer) reopenIfFailed() {
	if c.store.Err() != nil && c.store.reopen(&c.unsaved) == nil {
		c.finishGroup()
	}
}

func (c *committer) commitQueued() {
	queue := &c.store.queue
	err := c.store.Err()
	queue.mutex.Lock()
	waiters := queue.waiters
	queue.waiters = nil
	if err == nil {
		c.group, queue.pending = queue.pending, c.group
	}
	queue.mutex.Unlock()
	if err == nil && len(c.group)+len(waiters) > 0 {
		for _, waiting := range waiters {
			c.group = append(c.group, waiting.host)
		}
		err = c.commitGroup()
	}
	if err == nil {
		c.finishGroup()
	}
	for _, waiting := range waiters {
		waiting.result <- err
	}
}

// GetCommitAge returns how long the current group commit has taken so far, or 0.
func (s *Store) GetCommitAge() time.Duration {
	if startedAt := s.commitStartedAt.Load(); startedAt != nil {
		return time.Since(*startedAt)
	}
	return 0
}

func (c *committer) commitGroup() error {
	c.store.commitStartedAt.Store(new(time.Now()))
	defer c.store.commitStartedAt.Store(nil)
	c.store.commitMutex.Lock()
	defer c.store.commitMutex.Unlock()
	for _, host := range c.group {
		hostID, changed := host.BeginSave(&c.saver)
		for _, record := range listRecords(hostID, &changed) {
			if *record.value != nil {
				_ = c.unsaved.Set(record.key[:], *record.value, nil) // Only an indexed batch can fail.
			}
		}
	}
	return c.store.database.Load().commit(copyBatch(&c.unsaved))
}

func (c *committer) finishGroup() {
	for _, host := range c.group {
		host.FinishSave()
	}
	clear(c.group)
	c.group = c.group[:0]
	c.unsaved.Reset()
}

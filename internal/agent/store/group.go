package store

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"fathom.example/fathom/internal/agent/core"
)

// minCommitInterval spaces the commits of a busy store, so that each fsync serves many hosts. An idle store commits at once.
const minCommitInterval = 5 * time.Millisecond

// Saveable is a host with changes to save. Its methods are called from one goroutine.
type Saveable interface {
	// BeginSave returns the host's ID and its changed records; a nil record is unchanged. It must not call the Store.
	BeginSave(saver *core.Saver) (hostID uint64, changed core.SavedState)
	// FinishSave is called when those records are durable. It must not block. It is not called if the commit failed.
	FinishSave()
}

type groupQueue struct {
	mutex   sync.Mutex
	pending []Saveable
	// waiters are closed when the commit of pending has finished or failed.
	waiters []chan struct{}
	wake    chan struct{}
	stop    chan struct{}
	stopped chan struct{}
}

// Enqueue includes host in the next group commit. The caller must not enqueue it again before its BeginSave.
func (s *Store) Enqueue(host Saveable) { s.enqueue(host, nil) }

// SaveAndWait includes host in the next group commit and waits for its result.
func (s *Store) SaveAndWait(host Saveable) error {
	done := make(chan struct{})
	s.enqueue(host, done)
	<-done
	return s.Err()
}

func (s *Store) enqueue(host Saveable, done chan struct{}) {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	if done != nil {
		s.queue.waiters = append(s.queue.waiters, done)
	}
	s.queue.pending = append(s.queue.pending, host)
	if len(s.queue.pending) == 1 {
		select {
		case s.queue.wake <- struct{}{}:
		default:
		}
	}
}

func (s *Store) startCommitter() {
	s.queue.wake, s.queue.stop, s.queue.stopped = make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	go s.runCommitter()
}

func (s *Store) stopCommitter() {
	close(s.queue.stop)
	<-s.queue.stopped
}

func (s *Store) runCommitter() {
	defer close(s.queue.stopped)
	var saver core.Saver
	var group []Saveable
	for isRunning := true; isRunning; {
		select {
		case <-s.queue.wake:
		case <-s.queue.stop:
			isRunning = false
		}
		startedAt := time.Now()
		s.queue.mutex.Lock()
		group, s.queue.pending = s.queue.pending, group[:0]
		waiters := s.queue.waiters
		s.queue.waiters = nil
		s.queue.mutex.Unlock()
		if len(group) > 0 {
			s.commitGroup(group, &saver)
			clear(group)
			for _, done := range waiters {
				close(done)
			}
			time.Sleep(minCommitInterval - time.Since(startedAt))
		}
	}
}

func (s *Store) commitGroup(group []Saveable, saver *core.Saver) {
	err := s.commit(func(batch *pebble.Batch) {
		for _, host := range group {
			hostID, changed := host.BeginSave(saver)
			for _, record := range listRecords(hostID, &changed) {
				if *record.value != nil {
					_ = batch.Set(record.key[:], *record.value, nil) // Only an indexed batch can fail.
				}
			}
		}
	})
	if err != nil {
		return
	}
	for _, host := range group {
		host.FinishSave()
	}
}

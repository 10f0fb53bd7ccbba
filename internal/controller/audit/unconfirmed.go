package audit

// The replay of a log that a restore discards includes entries that may never have been committed. Their audit entries
// are deleted again if another controller shows that a later term has committed.

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// unconfirmedTail is what a replay has added after a log's commit index.
type unconfirmedTail struct {
	committed *commandv1.AuditPosition
	// start is the store's position before the first of keys.
	start *commandv1.AuditPosition
	keys  [][]byte
}

// TrackUnconfirmed calls replay, and returns a function that deletes the entries that it has appended after
// committed. That function does nothing once the store has followed the shard further.
func (s *Store) TrackUnconfirmed(committed Progress, replay func() error) (retract func() error, err error) {
	if s == nil {
		return func() error { return nil }, replay()
	}
	shardIndex := committed.ShardIndex
	tail := &unconfirmedTail{committed: &commandv1.AuditPosition{Epoch: committed.Epoch, Index: committed.Index}}
	s.mutex.Lock()
	s.unconfirmedTails[shardIndex] = tail
	s.mutex.Unlock()
	err = replay()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unconfirmedTails[shardIndex] = nil
	end := findShard(s.coverage, shardIndex).GetLast()
	return func() error { return s.retractTail(shardIndex, tail, end) }, err
}

// trackEntry requires s.mutex.
func (s *Store) trackEntry(shardIndex int, entry *commandv1.AuditEntry) {
	tail := s.unconfirmedTails[shardIndex]
	if tail == nil || tail.start == nil {
		return
	}
	tail.keys = append(tail.keys, getKey(entry))
}

// trackProgress starts the tail once a replay has passed the commit index, and all that the store had applied before.
// It requires s.mutex.
func (s *Store) trackProgress(shardIndex int, position, last *commandv1.AuditPosition) {
	if tail := s.unconfirmedTails[shardIndex]; tail != nil && tail.start == nil &&
		comparePositions(position, tail.committed) >= 0 && comparePositions(position, last) >= 0 {
		tail.start = position
	}
}

func (s *Store) retractTail(shardIndex int, tail *unconfirmedTail, end *commandv1.AuditPosition) error {
	s.mutex.Lock()
	isRetractable := tail.start != nil && comparePositions(findShard(s.coverage, shardIndex).GetLast(), end) == 0
	if isRetractable {
		// The entries that were committed after all are copied from the later term's replicas.
		s.editShard(shardIndex).Last = tail.start
	}
	s.mutex.Unlock()
	if err := s.Sync(); err != nil || !isRetractable {
		return err
	}
	return s.useDatabase(func(database *pebble.DB) (err error) {
		batch := database.NewBatch()
		defer batch.Close()
		for _, key := range tail.keys {
			err = errors.Join(err, batch.Delete(key, nil))
		}
		return errors.Join(err, batch.Commit(pebble.Sync))
	})
}

// Package audit stores who made each change, and what it was. Every controller
// keeps the changes that it applies on its own disk, apart from the replicated state,
// and copies from the others those that a snapshot made it skip.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/durable/pebblefs"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
)

const (
	// maxUnsyncedSize bounds the entries that wait for a failed disk. Later ones are copied from other controllers.
	maxUnsyncedSize = 128 << 20

	syncInterval      = time.Second
	sizeCheckInterval = 10 * time.Second
)

// Store is safe for concurrent use. A nil Store discards entries.
type Store struct {
	// ListTenantVersions, if set before RepairGaps, returns the current version of each of a shard's tenants by ID.
	ListTenantVersions func(shardIndex int) map[uint64]uint64
	// ListSystemChanges, if set before RepairGaps, returns the changes whose effects the system shard shows.
	ListSystemChanges func() []SystemChange
	// IsShardCurrent, if set before RepairGaps, reports whether those two functions see a serving replica of the shard.
	IsShardCurrent func(shardIndex int) bool

	fileSystem vfs.FS
	directory  string
	// databaseMutex is held for reading while database is in use. database is nil while it is closed.
	databaseMutex sync.RWMutex
	database      *pebble.DB
	failStop      *pebblefs.FailStopFS
	// openError is why Open left the database closed.
	openError error
	// hasJustExpired is set if the last expireOldestHour deleted entries. Only Run uses it.
	hasJustExpired bool
	// stalledReadCount is the number of reads that continue after their timeout.
	stalledReadCount atomic.Int32

	// commitMutex lets a commit return only after the earlier ones, and guards unsynced.
	commitMutex sync.Mutex
	// unsynced has the entries that must be written again after a failure of the disk.
	unsynced *pebble.Batch

	mutex   sync.Mutex
	pending *pebble.Batch
	// unsyncedSize is the size of unsynced in bytes.
	unsyncedSize int
	// coverage includes the pending entries. Its gaps and positions are immutable.
	coverage *commandv1.AuditCoverage
	// isCoverageEnabled is set once coverage is stored, and isInherited if entries from before that exist.
	isCoverageEnabled, isCoverageChanged, isInherited bool
	// hasDroppedEntry is set for a shard if Append has dropped an entry of the log entry that is being applied.
	hasDroppedEntry [model.MaxTenantShardCount + 1]bool
	// lineages is AuditPage.Lineages. The map is immutable.
	lineages map[uint32]*commandv1.ShardLineage
	// gapCounts has the number of times that each shard has skipped entries.
	gapCounts [model.MaxTenantShardCount + 1]int
	// discardCount is the number of corrupt databases that were moved aside.
	discardCount int
}

// Open creates the store if necessary. It fails only for a later format; after another failure Run tries again.
func Open(fileSystem vfs.FS, directory string) (*Store, error) {
	s := &Store{
		fileSystem: cmp.Or(fileSystem, vfs.Default),
		directory:  directory,
		unsynced:   &pebble.Batch{},
		pending:    &pebble.Batch{},
		coverage:   &commandv1.AuditCoverage{FirstEpoch: unusedEpoch},
	}
	exists, err := checkFormat(s.fileSystem, directory)
	if errors.Is(err, pebblefs.ErrUnsupportedFormat) {
		return nil, fmt.Errorf("open the audit store %q: %w", directory, err)
	}
	if exists {
		// Without its coverage, the store copies every entry again.
		err = classifyReadError(s.loadCoverage())
	}
	s.openError = s.reopenDatabase(err)
	return s, nil
}

// Close saves the appended entries. It must follow the end of Run.
func (s *Store) Close() error { return errors.Join(s.Sync(), s.closeDatabase()) }

// Append adds a copy of entry without waiting for the disk. Repeating it, as a replay of the log does, has no effect.
func (s *Store) Append(entry *commandv1.AuditEntry) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.appendOrDrop(entry)
}

// AppendAll calls Append for each of entries, but takes the lock only once.
func (s *Store) AppendAll(entries []commandv1.AuditEntry) {
	if s == nil || len(entries) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range entries {
		s.appendOrDrop(&entries[index])
	}
}

// appendOrDrop requires the mutex, as does addToPending.
func (s *Store) appendOrDrop(entry *commandv1.AuditEntry) {
	if !s.addToPending(entry) {
		s.hasDroppedEntry[model.ShardOfID(entry.GetTenantId())] = true
	}
}

// appendEntry returns false, and does nothing, while maxUnsyncedSize bytes wait for the disk.
func (s *Store) appendEntry(entry *commandv1.AuditEntry) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addToPending(entry)
}

func (s *Store) addToPending(entry *commandv1.AuditEntry) bool {
	key := appendUniqueKey(make([]byte, 0, maxKeySize), entry)
	if s.pending.Len()+s.unsyncedSize >= maxUnsyncedSize {
		return false
	}
	operation := s.pending.SetDeferred(len(key), entry.SizeVT())
	copy(operation.Key, key)
	// Neither call can fail: the buffer has the exact size, and the batch has no index.
	_, _ = entry.MarshalToSizedBufferVT(operation.Value)
	_ = operation.Finish()
	return true
}

// Sync makes the appended entries durable. Otherwise, after a truncation of their log and a crash, they must be copied.
func (s *Store) Sync() error {
	if s == nil {
		return nil
	}
	return s.commitPending(pebble.Sync)
}

func (s *Store) commitPending(options *pebble.WriteOptions) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	batch, coverage := s.takePending()
	if err := s.unsynced.Apply(batch, nil); err != nil {
		return err
	}
	err := s.useDatabase(func(database *pebble.DB) error {
		if err := shortenKeys(database, batch); err != nil {
			return err
		}
		if coverage != nil {
			encoded, err := coverage.MarshalVT()
			if err := errors.Join(err, batch.Set(coverageKey, encoded, nil)); err != nil {
				return err
			}
		}
		if batch.Empty() && s.unsynced.Empty() {
			return nil
		}
		return errors.Join(database.Apply(batch, pebble.NoSync), database.LogData(nil, options))
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && options.Sync {
		s.unsynced.Reset()
		s.unsyncedSize = 0
	} else if coverage != nil {
		s.isCoverageChanged = true
	}
	return err
}

// takePending returns the pending entries, and the coverage that includes them if it must be written.
func (s *Store) takePending() (batch *pebble.Batch, coverage *commandv1.AuditCoverage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch = s.pending
	s.pending = &pebble.Batch{}
	// A growing batch is copied while the appliers of all shards wait. An empty header is valid.
	_ = s.pending.SetRepr(make([]byte, batchrepr.HeaderLen, min(batch.Len()*5/4, maxMemTableSize)))
	s.unsyncedSize += batch.Len() - s.pending.Len()
	if s.isCoverageEnabled && s.isCoverageChanged {
		s.isCoverageChanged = false
		coverage = s.coverage.CloneVT()
	}
	return batch, coverage
}

// recoverDatabase reopens the database after the failure cause, and queues the entries that it may have lost.
func (s *Store) recoverDatabase(cause error) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := s.reopenDatabase(cause); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.unsynced.Reset()
	s.unsyncedSize = 0
	s.isCoverageChanged = true
	return s.pending.Apply(s.unsynced, nil)
}

// Run writes appended entries and bounds the store's size until ctx ends. It outlasts a failure of the disk.
func (s *Store) Run(ctx context.Context) error {
	err := s.openError
	for elapsed := time.Duration(0); notify.Sleep(ctx, syncInterval) == nil; elapsed += syncInterval {
		if err != nil {
			slog.Error("cannot write the audit store", "error", err)
			err = s.recoverDatabase(err)
		}
		if err == nil {
			err = s.Sync()
		}
		if err == nil && (s.hasJustExpired || elapsed%sizeCheckInterval == 0) {
			err = s.expireOldestHour(s.getSizeLimit())
		}
	}
	return ctx.Err()
}

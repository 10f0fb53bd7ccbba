// Package audit stores who made each change, and what it was. Every controller
// keeps the changes that it applies on its own disk, apart from the replicated state,
// and copies from the others those that a snapshot made it skip.
package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/durable/pebblefs"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
)

const (
	// The oldest hours are deleted when the store exceeds maxSize bytes, or one part in diskDivisor of its file system.
	maxSize     = 64 << 30
	diskDivisor = 4

	// maxUnsyncedSize bounds the entries that wait for a failed disk. Later ones are copied from other controllers.
	maxUnsyncedSize = 128 << 20
	memTableSize    = 16 << 20

	syncInterval      = time.Second
	sizeCheckInterval = time.Minute
	hourSize          = 4
)

// encodeKey orders entries by hour, tenant and version. The hour comes first
// so that compactions leave old entries alone, and one range deletion expires them.
func encodeKey(hour uint32, tenantID, version uint64) []byte {
	key := binary.BigEndian.AppendUint32(make([]byte, 0, hourSize+16), hour)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, tenantID), version)
}

func getHour(unixMs int64) uint32 { return uint32(max(0, unixMs) / time.Hour.Milliseconds()) }

func getKey(entry *commandv1.AuditEntry) []byte {
	return encodeKey(getHour(entry.GetUnixMs()), entry.GetTenantId(), entry.GetVersion())
}

// Store is safe for concurrent use. A nil Store discards entries.
type Store struct {
	fileSystem vfs.FS
	directory  string
	// databaseMutex is held for reading while database is in use. database is nil while it is closed.
	databaseMutex sync.RWMutex
	database      *pebble.DB
	failStop      *pebblefs.FailStopFS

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
	// discardCount is the number of corrupt databases that were moved aside.
	discardCount int
}

// Open creates the store if necessary.
func Open(fileSystem vfs.FS, directory string) (*Store, error) {
	s := &Store{
		fileSystem: cmp.Or(fileSystem, vfs.Default),
		directory:  directory,
		unsynced:   &pebble.Batch{},
		pending:    &pebble.Batch{},
		coverage:   &commandv1.AuditCoverage{},
	}
	err := s.reopenDatabase(nil)
	if err == nil {
		err = s.loadCoverage(s.database)
	}
	if pebble.IsCorruptionError(err) {
		err = s.reopenDatabase(err)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the audit store %q: %w", directory, err), s.closeDatabase())
	}
	return s, nil
}

func (s *Store) loadCoverage(database *pebble.DB) error {
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	hasKeys := iterator.First()
	s.isCoverageEnabled = hasKeys && bytes.Equal(iterator.Key(), coverageKey)
	s.isInherited = hasKeys && !s.isCoverageEnabled
	if s.isCoverageEnabled {
		err = s.coverage.UnmarshalVT(iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

// reopenDatabase moves the database aside if cause is a corruption, because other controllers have its entries.
func (s *Store) reopenDatabase(cause error) (err error) {
	// The failure that led here says more than that of closing.
	_ = s.closeDatabase()
	s.databaseMutex.Lock()
	defer s.databaseMutex.Unlock()
	if err := pebblefs.CreateDirectory(s.fileSystem, s.directory); err != nil {
		return err
	}
	if err := checkFormat(s.fileSystem, s.directory); err != nil {
		return err
	}
	if pebble.IsCorruptionError(cause) {
		newPath := s.directory + "-corrupt-" + time.Now().UTC().Format("20060102T150405")
		slog.Error("the audit store is corrupt; starting an empty one", "moved_to", newPath, "error", cause)
		if err := s.fileSystem.Rename(s.directory, newPath); err != nil {
			return err
		}
		s.discardCoverage()
	}
	failStop := pebblefs.NewFailStopFS(s.fileSystem, func(error) {})
	s.failStop = failStop
	s.database, err = pebble.Open(s.directory, &pebble.Options{
		FS:           failStop,
		Logger:       pebblefs.NewLogger(slog.Default()),
		MemTableSize: memTableSize,
		// The store is seldom read, so it rewrites its tables less often than the default.
		L0CompactionThreshold: 16,
		L0StopWritesThreshold: 1000,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { failStop.RecordFailure(info.Details) },
		},
	})
	if err != nil {
		return err
	}
	if err := writeFormatMarker(failStop, s.directory); err != nil {
		failStop.RecordFailure(err) // Run reopens the database.
	}
	return nil
}

func (s *Store) closeDatabase() error {
	s.databaseMutex.Lock()
	defer s.databaseMutex.Unlock()
	database := s.database
	if database == nil {
		return nil
	}
	s.database = nil
	return database.Close()
}

// Close saves the appended entries. It must follow the end of Run.
func (s *Store) Close() error { return errors.Join(s.Sync(), s.closeDatabase()) }

func (s *Store) useDatabase(use func(*pebble.DB) error) error {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if s.database == nil {
		return pebble.ErrClosed
	}
	if err := s.failStop.GetError(); err != nil {
		return err
	}
	return errors.Join(use(s.database), s.failStop.GetError())
}

// Append adds a copy of entry without waiting for the disk. Repeating it, as a replay of the log does, has no effect.
func (s *Store) Append(entry *commandv1.AuditEntry) {
	if s != nil && !s.appendEntry(entry) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.hasDroppedEntry[model.ShardOfID(entry.GetTenantId())] = true
	}
}

// appendEntry returns false, and does nothing, while maxUnsyncedSize bytes wait for the disk.
func (s *Store) appendEntry(entry *commandv1.AuditEntry) bool {
	key := getKey(entry)
	s.mutex.Lock()
	defer s.mutex.Unlock()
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
	return s.pending.Apply(s.unsynced, nil)
}

// Run writes appended entries and bounds the store's size until ctx ends. It outlasts a failure of the disk.
func (s *Store) Run(ctx context.Context) error {
	var err error
	for elapsed := time.Duration(0); notify.Sleep(ctx, syncInterval) == nil; elapsed += syncInterval {
		if err != nil {
			slog.Error("cannot write the audit store", "error", err)
			err = s.recoverDatabase(err)
		}
		if err == nil {
			err = s.Sync()
		}
		if err == nil && elapsed%sizeCheckInterval == 0 {
			err = s.expireOldestHour(s.getSizeLimit())
		}
	}
	return ctx.Err()
}

func (s *Store) getSizeLimit() uint64 {
	disk, err := s.fileSystem.GetDiskUsage(s.directory)
	if err != nil {
		return maxSize
	}
	return min(maxSize, disk.TotalBytes/diskDivisor)
}

// expireOldestHour does nothing while the database has at most sizeLimit bytes.
func (s *Store) expireOldestHour(sizeLimit uint64) error {
	var endHour uint32
	err := s.useDatabase(func(database *pebble.DB) error {
		iterator, err := database.NewIter(nil)
		if err != nil {
			return err
		}
		if database.Metrics().DiskSpaceUsage() > sizeLimit && iterator.SeekGE(firstEntryKey) {
			endHour = binary.BigEndian.Uint32(iterator.Key()) + 1
		}
		return iterator.Close()
	})
	if err != nil || endHour == 0 {
		return err
	}
	endTime := time.Unix(0, 0).Add(time.Duration(endHour) * time.Hour).UTC()
	slog.Warn("the audit store is full; deleting its oldest records", "before", endTime, "limit_bytes", sizeLimit)
	s.mutex.Lock()
	s.coverage.ExpiredBeforeMs = max(s.coverage.ExpiredBeforeMs, endTime.UnixMilli())
	s.isCoverageChanged = true
	s.mutex.Unlock()
	if err := s.Sync(); err != nil {
		return err
	}
	return s.useDatabase(func(database *pebble.DB) error {
		return errors.Join(database.DeleteRange(firstEntryKey, encodeKey(endHour, 0, 0), pebble.NoSync), database.Flush())
	})
}

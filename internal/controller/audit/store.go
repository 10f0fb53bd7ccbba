// Package audit stores who made each change, and what it was. Every controller
// keeps the changes that it applies on its own disk, apart from the replicated state.
package audit

import (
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
)

const (
	// The oldest hours are deleted when the store exceeds maxSize bytes, or one part in diskDivisor of its file system.
	maxSize     = 64 << 30
	diskDivisor = 4

	// maxUnsyncedSize bounds the entries that wait for a failed disk. Later ones are lost on this controller.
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
}

// Open creates the store if necessary.
func Open(fileSystem vfs.FS, directory string) (*Store, error) {
	s := &Store{
		fileSystem: cmp.Or(fileSystem, vfs.Default),
		directory:  directory,
		unsynced:   &pebble.Batch{},
		pending:    &pebble.Batch{},
	}
	err := s.reopenDatabase(nil)
	if pebble.IsCorruptionError(err) {
		err = s.reopenDatabase(err)
	}
	if err != nil {
		return nil, fmt.Errorf("open the audit store %q: %w", directory, err)
	}
	return s, nil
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
	if s == nil {
		return
	}
	key := getKey(entry)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	operation := s.pending.SetDeferred(len(key), entry.SizeVT())
	copy(operation.Key, key)
	// Neither call can fail: the buffer has the exact size, and the batch has no index.
	_, _ = entry.MarshalToSizedBufferVT(operation.Value)
	_ = operation.Finish()
}

// Sync makes the appended entries durable. It must precede the truncation of the log that they came from.
func (s *Store) Sync() error {
	if s == nil {
		return nil
	}
	return s.commitPending(pebble.Sync)
}

func (s *Store) commitPending(options *pebble.WriteOptions) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.mutex.Lock()
	batch := s.pending
	s.pending = &pebble.Batch{}
	s.mutex.Unlock()
	if s.unsynced.Len() < maxUnsyncedSize {
		if err := s.unsynced.Apply(batch, nil); err != nil {
			return err
		}
	}
	err := s.useDatabase(func(database *pebble.DB) error {
		if s.unsynced.Empty() {
			return nil
		}
		return errors.Join(database.Apply(batch, pebble.NoSync), database.LogData(nil, options))
	})
	if err == nil && options.Sync {
		s.unsynced.Reset()
	}
	return err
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
			err = s.useDatabase(func(database *pebble.DB) error { return expireOldestHour(database, s.getSizeLimit()) })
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
func expireOldestHour(database *pebble.DB, sizeLimit uint64) error {
	if database.Metrics().DiskSpaceUsage() <= sizeLimit {
		return nil
	}
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	if !iterator.First() {
		return iterator.Close()
	}
	endHour := binary.BigEndian.Uint32(iterator.Key()) + 1
	slog.Warn("the audit store is full; deleting its oldest records",
		"before", time.Unix(0, 0).Add(time.Duration(endHour)*time.Hour).UTC(), "limit_bytes", sizeLimit)
	start := encodeKey(0, 0, 0)
	end := encodeKey(endHour, 0, 0)
	return errors.Join(iterator.Close(), database.DeleteRange(start, end, pebble.NoSync), database.Flush())
}

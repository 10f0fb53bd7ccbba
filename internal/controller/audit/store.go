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
	"fathom.example/fathom/internal/base/notify"
)

const (
	// The oldest hours are deleted when the store exceeds maxSize bytes, or one part in diskDivisor of its file system.
	maxSize     = 64 << 30
	diskDivisor = 4

	commitInterval    = 250 * time.Millisecond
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
	// databaseMutex is held for reading while database is in use, and database is nil after Close.
	databaseMutex sync.RWMutex
	database      *pebble.DB
	// commitMutex lets a commit return only after the earlier ones.
	commitMutex sync.Mutex

	mutex   sync.Mutex
	pending *pebble.Batch
}

// Open creates the store if necessary. It moves a corrupt one aside, because other controllers have its entries.
func Open(fileSystem vfs.FS, directory string) (*Store, error) {
	fileSystem = cmp.Or(fileSystem, vfs.Default)
	options := &pebble.Options{FS: fileSystem, Logger: quietLogger{pebble.DefaultLogger}, MemTableSize: 16 << 20}
	database, err := pebble.Open(directory, options)
	if pebble.IsCorruptionError(err) {
		newPath := directory + "-corrupt-" + time.Now().UTC().Format("20060102T150405")
		slog.Error("the audit store is corrupt; starting an empty one", "moved_to", newPath, "error", err)
		if err := fileSystem.Rename(directory, newPath); err != nil {
			return nil, err
		}
		database, err = pebble.Open(directory, options)
	}
	if err != nil {
		return nil, fmt.Errorf("open the audit store %q: %w", directory, err)
	}
	return &Store{fileSystem: fileSystem, directory: directory, database: database, pending: &pebble.Batch{}}, nil
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Close saves the appended entries. Later calls fail.
func (s *Store) Close() error {
	err := s.Sync()
	s.databaseMutex.Lock()
	defer s.databaseMutex.Unlock()
	database := s.database
	s.database = nil
	return errors.Join(err, database.Close())
}

func (s *Store) useDatabase(use func(*pebble.DB) error) error {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if s.database == nil {
		return pebble.ErrClosed
	}
	return use(s.database)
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
	if err := s.commitPending(); err != nil {
		return err
	}
	return s.useDatabase(func(database *pebble.DB) error { return database.LogData(nil, pebble.Sync) })
}

func (s *Store) commitPending() error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.mutex.Lock()
	batch := s.pending
	s.pending = &pebble.Batch{}
	s.mutex.Unlock()
	return s.useDatabase(func(database *pebble.DB) error { return database.Apply(batch, pebble.NoSync) })
}

// Run writes appended entries and bounds the store's size, until ctx ends or the disk fails.
func (s *Store) Run(ctx context.Context) error {
	for elapsed := time.Duration(0); notify.Sleep(ctx, commitInterval) == nil; elapsed += commitInterval {
		if err := s.commitPending(); err != nil {
			return fmt.Errorf("write the audit store: %w", err)
		}
		if elapsed%sizeCheckInterval != 0 {
			continue
		}
		sizeLimit := uint64(maxSize)
		if disk, err := s.fileSystem.GetDiskUsage(s.directory); err == nil {
			sizeLimit = min(sizeLimit, disk.TotalBytes/diskDivisor)
		}
		if err := s.useDatabase(func(database *pebble.DB) error { return expireOldestHour(database, sizeLimit) }); err != nil {
			return fmt.Errorf("expire audit records: %w", err)
		}
	}
	return ctx.Err()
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

// Package store keeps the saved state of the hosts of one process in Pebble, and commits their changes in groups.
package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/base/durable/pebblefs"
)

const (
	databaseName = "state"
	// quarantineName is where a database that cannot be read is moved. Only the latest one is kept.
	quarantineName = "state.corrupt"
	memTableBytes  = 8 << 20
	cacheBytes     = 4 << 20
)

// A key is the host ID (8 bytes) followed by one of these. Each value starts with its format version.
const (
	recordVersions    = 'v'
	recordSlice       = 's'
	recordConnections = 'c'
)

// Store is safe for concurrent use.
type Store struct {
	database *pebble.DB
	failStop *pebblefs.FailStopFS
	// isReadOnly is true if the disk refused a write when the store was opened.
	isReadOnly bool
	// closeDatabase may be called more than once. The caller holds commitMutex.
	closeDatabase func() error

	// commitMutex serializes commits, so that the records of a host reach the disk in the order of their creation.
	commitMutex sync.Mutex

	queue groupQueue
}

// Open opens or creates the store in directory of filesystem. A corrupt database is moved aside and replaced by an
// empty one: a frontend can recompute all that a host saves. If the disk refuses a write, an existing database is
// opened read-only: Load works, and Err returns the disk's error.
func Open(filesystem vfs.FS, directory string, logger *slog.Logger) (*Store, error) {
	path := filepath.Join(directory, databaseName)
	if err := pebblefs.CheckFormat(filesystem, path); err != nil {
		return nil, err
	}
	store, err := openDatabase(filesystem, path, logger, nil)
	var errno syscall.Errno
	isCorrupt := pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || !errors.As(err, &errno) && !errors.Is(err, errLocked)
	if err != nil && isCorrupt {
		quarantinePath := filepath.Join(directory, quarantineName)
		logger.Error("saved state is corrupt; starting without it", "moved_to", quarantinePath, "error", err)
		if err = errors.Join(filesystem.RemoveAll(quarantinePath), filesystem.Rename(path, quarantinePath)); err == nil {
			store, err = openDatabase(filesystem, path, logger, nil)
		}
	}
	if err != nil && !isCorrupt {
		if readOnly, readErr := openDatabase(filesystem, path, logger, err); readErr == nil {
			store, err = readOnly, nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open saved state in %q: %w", directory, err)
	}
	store.startCommitter()
	return store, nil
}

var errLocked = errors.New("directory is in use")

// openDatabase opens the database and reads all of it, so that corruption is found now and not by a later compaction.
// If writeErr is not nil, the store is read-only and starts with that failure.
func openDatabase(filesystem vfs.FS, path string, logger *slog.Logger, writeErr error) (*Store, error) {
	if err := pebblefs.CreateDirectory(filesystem, path); err != nil {
		return nil, err
	}
	lock, err := pebble.LockDirectory(path, filesystem)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errLocked, err)
	}
	if err := lock.Close(); err != nil {
		return nil, err
	}
	failStop := pebblefs.NewFailStopFS(filesystem, func(err error) {
		logger.Error("saved state is no longer written and versions are no longer reported; restart the agent once the disk works", "error", err)
	})
	database, err := pebble.Open(path, &pebble.Options{
		FS: failStop, Logger: pebblefs.NewLogger(logger), MemTableSize: memTableBytes, CacheSize: cacheBytes,
		FormatMajorVersion: pebble.FormatValueSeparation, ReadOnly: writeErr != nil,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { logger.Error("saved state is corrupt", "error", info.Details) },
		},
	})
	if err != nil {
		return nil, cmp.Or(failStop.GetError(), err)
	}
	iterator, err := database.NewIter(nil)
	if err == nil {
		for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
			_, err = iterator.ValueAndErr()
		}
		err = errors.Join(err, iterator.Close())
	}
	// A skipped write can look like corruption, so its cause takes precedence.
	if err := cmp.Or(failStop.GetError(), err); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	if writeErr != nil {
		failStop.RecordFailure(writeErr)
	}
	return &Store{database: database, failStop: failStop, isReadOnly: writeErr != nil, closeDatabase: sync.OnceValue(database.Close)}, nil
}

// Close finishes the queued saves and closes the database.
func (s *Store) Close() error {
	s.stopCommitter()
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return errors.Join(s.Err(), s.closeDatabase())
}

// Err returns the first failure of the disk, or nil. After a failure the store refuses every write, and
// every read unless it was opened read-only.
func (s *Store) Err() error {
	if err := s.failStop.GetError(); err != nil {
		return fmt.Errorf("write saved state: %w", err)
	}
	return nil
}

type record struct {
	key   [9]byte
	value *[]byte
}

func listRecords(hostID uint64, state *core.SavedState) [3]record {
	records := [...]record{
		{[9]byte{8: recordVersions}, &state.Versions},
		{[9]byte{8: recordSlice}, &state.Slice},
		{[9]byte{8: recordConnections}, &state.Connections},
	}
	for index := range records {
		binary.BigEndian.PutUint64(records[index].key[:], hostID)
	}
	return records
}

// Load returns the saved state of hostID, which is empty for an unknown host.
func (s *Store) Load(hostID uint64) (state core.SavedState, err error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := s.Err(); err != nil && !s.isReadOnly {
		return core.SavedState{}, err
	}
	for _, record := range listRecords(hostID, &state) {
		value, closer, err := s.database.Get(record.key[:])
		if errors.Is(err, pebble.ErrNotFound) {
			continue
		}
		if err != nil {
			return core.SavedState{}, fmt.Errorf("read saved state of host %d: %w", hostID, err)
		}
		*record.value = bytes.Clone(value)
		closer.Close()
	}
	return state, nil
}

// Replace durably replaces all records of hostID.
func (s *Store) Replace(hostID uint64, state core.SavedState) error {
	return s.commit(func(batch *pebble.Batch) {
		for _, record := range listRecords(hostID, &state) {
			_ = batch.Set(record.key[:], *record.value, nil) // Only an indexed batch can fail.
		}
	})
}

// commit writes the batch that fill builds and waits until it is durable.
func (s *Store) commit(fill func(*pebble.Batch)) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.isReadOnly {
		return s.Err()
	}
	if s.Err() == nil {
		batch := s.database.NewBatch()
		fill(batch)
		if err := errors.Join(batch.Commit(pebble.Sync), batch.Close()); err != nil {
			s.failStop.RecordFailure(err)
		}
	}
	if err := s.Err(); err != nil {
		// An open database would retry its failing compactions without a delay.
		return errors.Join(err, s.closeDatabase())
	}
	return nil
}

// Package store keeps the saved state of the hosts of one process in Pebble, and commits their changes in groups.
package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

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
	recordTombstones  = 't'
	recordConnections = 'c'
)

// Store is safe for concurrent use.
type Store struct {
	// reopenDatabase opens the database again after a failure of the disk.
	reopenDatabase func() (*database, error)

	// commitMutex serializes commits, so that the records of a host reach the disk in the order of their creation.
	commitMutex sync.Mutex
	// database is replaced, and its records are accessed, only under commitMutex.
	database atomic.Pointer[database]

	queue groupQueue
	// commitStartedAt is nil unless a group commit is in progress.
	commitStartedAt atomic.Pointer[time.Time]
}

// database is one opening of the Pebble database. It refuses all writes after the first failure of the disk.
type database struct {
	*pebble.DB
	failStop *pebblefs.FailStopFS
	// isReadOnly is true if the disk refused a write when the database was opened.
	isReadOnly bool
	// closeOnce may be called more than once.
	closeOnce func() error
}

// Open opens or creates the store in directory of filesystem. A corrupt database is moved aside and replaced by an
// empty one: a frontend can recompute all that a host saves. If the disk refuses a write, an existing database is
// opened read-only: Load works, and Err returns the disk's error.
func Open(filesystem vfs.FS, directory string, logger *slog.Logger) (*Store, error) {
	path := filepath.Join(directory, databaseName)
	if err := pebblefs.CheckFormat(filesystem, path); err != nil {
		return nil, err
	}
	open := func() (*database, error) { return openWritableOrReadOnly(filesystem, path, logger) }
	opened, err := open()
	if err != nil && isCorrupt(err) {
		quarantinePath := filepath.Join(directory, quarantineName)
		logger.Error("saved state is corrupt; starting without it", "moved_to", quarantinePath, "error", err)
		err = errors.Join(filesystem.RemoveAll(quarantinePath), filesystem.Rename(path, quarantinePath))
		if err == nil {
			opened, err = open()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open saved state in %q: %w", directory, err)
	}
	store := &Store{reopenDatabase: open}
	store.database.Store(opened)
	store.startCommitter()
	return store, nil
}

// isCorrupt reports whether a failure to open the database is due to its content, not to the disk or a lock.
func isCorrupt(err error) bool {
	_, isDiskError := errors.AsType[syscall.Errno](err)
	return pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || !isDiskError && !errors.Is(err, errLocked)
}

func openWritableOrReadOnly(filesystem vfs.FS, path string, logger *slog.Logger) (*database, error) {
	opened, err := openDatabase(filesystem, path, logger, nil)
	if err != nil && !isCorrupt(err) {
		if readOnly, readErr := openDatabase(readOnlyFS{filesystem}, path, logger, err); readErr == nil {
			return readOnly, nil
		}
	}
	return opened, err
}

var errLocked = errors.New("directory is in use")

// openDatabase opens the database and reads all of it, so that corruption is found now and not by a later compaction.
// If writeErr is not nil, the store is read-only and starts with that failure.
func openDatabase(filesystem vfs.FS, path string, logger *slog.Logger, writeErr error) (*database, error) {
	if err := pebblefs.CreateDirectory(filesystem, path); err != nil {
		return nil, err
	}
	lock, err := pebble.LockDirectory(path, filesystem)
	if errors.Is(err, syscall.EROFS) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errLocked, err)
	}
	if err := lock.Close(); err != nil {
		return nil, err
	}
	failStop := pebblefs.NewFailStopFS(filesystem, func(err error) {
		logger.Error("no state is saved and no version is reported until the disk works again", "error", err)
	})
	opened, err := pebble.Open(path, &pebble.Options{
		FS: failStop, Logger: pebblefs.NewLogger(logger), MemTableSize: memTableBytes, CacheSize: cacheBytes,
		FormatMajorVersion: pebble.FormatValueSeparation, ReadOnly: writeErr != nil,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				// After a failure of the disk, Pebble misses the files whose writes failStop has skipped.
				if failStop.GetError() == nil {
					logger.Error("saved state is corrupt", "error", info.Details)
				}
			},
		},
	})
	if err != nil {
		return nil, cmp.Or(failStop.GetError(), err)
	}
	iterator, err := opened.NewIter(nil)
	if err == nil {
		for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
			_, err = iterator.ValueAndErr()
		}
		err = errors.Join(err, iterator.Close())
	}
	// A skipped write can look like corruption, so its cause takes precedence.
	if err := cmp.Or(failStop.GetError(), err); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	if writeErr != nil {
		failStop.RecordFailure(writeErr)
	}
	return &database{
		DB:         opened,
		failStop:   failStop,
		isReadOnly: writeErr != nil,
		closeOnce:  sync.OnceValue(opened.Close),
	}, nil
}

// Close finishes the queued saves and closes the database.
func (s *Store) Close() error {
	s.stopCommitter()
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return errors.Join(s.Err(), s.database.Load().closeOnce())
}

// Err returns the current failure of the disk, or nil. Until the disk works again the store refuses
// every write, and every read unless it could be opened read-only.
func (s *Store) Err() error { return s.database.Load().getError() }

func (d *database) getError() error {
	if err := d.failStop.GetError(); err != nil {
		return fmt.Errorf("write saved state: %w", err)
	}
	return nil
}

type record struct {
	key   [9]byte
	value *[]byte
}

func listRecords(hostID uint64, state *core.SavedState) [4]record {
	records := [...]record{
		{[9]byte{8: recordVersions}, &state.Versions},
		{[9]byte{8: recordSlice}, &state.Slice},
		{[9]byte{8: recordTombstones}, &state.Tombstones},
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
	current := s.database.Load()
	if err := current.getError(); err != nil && !current.isReadOnly {
		return core.SavedState{}, err
	}
	for _, record := range listRecords(hostID, &state) {
		value, closer, err := current.Get(record.key[:])
		if errors.Is(err, pebble.ErrNotFound) {
			continue
		}
		if err != nil {
			return core.SavedState{}, fmt.Errorf("read saved state of host %d: %w", hostID, err)
		}
		*record.value = append([]byte(nil), value...) // An empty record is nil, as an absent one is.
		closer.Close()
	}
	return state, nil
}

// Replace durably replaces all records of hostID.
func (s *Store) Replace(hostID uint64, state core.SavedState) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.database.Load().commit(func(batch *pebble.Batch) {
		for _, record := range listRecords(hostID, &state) {
			_ = batch.Set(record.key[:], *record.value, nil) // Only an indexed batch can fail.
		}
	})
}

// commit writes the batch that fill builds and waits until it is durable.
func (d *database) commit(fill func(*pebble.Batch)) error {
	if d.isReadOnly {
		return d.getError()
	}
	if d.getError() == nil {
		batch := d.NewBatch()
		fill(batch)
		if err := errors.Join(batch.Commit(pebble.Sync), batch.Close()); err != nil {
			d.failStop.RecordFailure(err)
		}
	}
	if err := d.getError(); err != nil {
		// An open database would retry its failing compactions without a delay.
		return errors.Join(err, d.closeOnce())
	}
	return nil
}

// reopen replaces a failed database. It commits unsaved before any other call can use the new one.
func (s *Store) reopen(unsaved *pebble.Batch) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	failed := s.database.Load()
	_ = failed.closeOnce() // Err already returns the disk's failure.
	failed.isReadOnly = false
	opened, err := s.reopenDatabase()
	if err != nil {
		return err
	}
	err = opened.commit(copyBatch(unsaved))
	s.database.Store(opened)
	return err
}

// copyBatch returns an argument for commit that writes the records of source.
func copyBatch(source *pebble.Batch) func(*pebble.Batch) {
	return func(batch *pebble.Batch) {
		_ = batch.Apply(source, nil) // Only a malformed batch can fail.
	}
}

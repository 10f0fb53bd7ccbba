// Package store keeps the saved state of the hosts of one process in Pebble, and commits their changes in groups.
package store

import (
	"bytes"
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
	logger   *slog.Logger

	// commitMutex serializes commits, so that the records of a host reach the disk in the order of their creation.
	commitMutex sync.Mutex
	failure     error

	queue groupQueue
}

// Open opens or creates the store in directory of filesystem. A corrupt database is moved aside and replaced by an
// empty one: a frontend can recompute all that a host saves.
func Open(filesystem vfs.FS, directory string, logger *slog.Logger) (*Store, error) {
	path := filepath.Join(directory, databaseName)
	database, err := openDatabase(filesystem, path, logger)
	var errno syscall.Errno
	isCorrupt := pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || !errors.As(err, &errno) && !errors.Is(err, errLocked)
	if err != nil && isCorrupt {
		quarantinePath := filepath.Join(directory, quarantineName)
		logger.Error("saved state is corrupt; starting without it", "moved_to", quarantinePath, "error", err)
		if err = errors.Join(filesystem.RemoveAll(quarantinePath), filesystem.Rename(path, quarantinePath)); err == nil {
			database, err = openDatabase(filesystem, path, logger)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open saved state in %q: %w", directory, err)
	}
	store := &Store{database: database, logger: logger}
	store.startCommitter()
	return store, nil
}

var errLocked = errors.New("directory is in use")

// createDirectory durably creates path and its missing ancestors. Only the owner may read them, because the records
// contain packet keys.
func createDirectory(filesystem vfs.FS, path string) error {
	parentPath := filepath.Dir(path)
	if _, err := filesystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parentPath == path {
		return err
	}
	if err := errors.Join(createDirectory(filesystem, parentPath), filesystem.MkdirAll(path, 0o700)); err != nil {
		return err
	}
	parent, err := filesystem.OpenDir(parentPath)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// openDatabase opens the database and reads all of it, so that corruption is found now and not by a later compaction.
func openDatabase(filesystem vfs.FS, path string, logger *slog.Logger) (*pebble.DB, error) {
	if err := createDirectory(filesystem, path); err != nil {
		return nil, err
	}
	lock, err := pebble.LockDirectory(path, filesystem)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errLocked, err)
	}
	if err := lock.Close(); err != nil {
		return nil, err
	}
	database, err := pebble.Open(path, &pebble.Options{
		FS: filesystem, Logger: pebbleLogger{logger}, MemTableSize: memTableBytes, CacheSize: cacheBytes,
		FormatMajorVersion: pebble.FormatValueSeparation,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { logger.Error("saved state is corrupt", "error", info.Details) },
		},
	})
	if err != nil {
		return nil, err
	}
	iterator, err := database.NewIter(nil)
	if err == nil {
		for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
			_, err = iterator.ValueAndErr()
		}
		err = errors.Join(err, iterator.Close())
	}
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return database, nil
}

// Close finishes the queued saves and closes the database.
func (s *Store) Close() error {
	s.stopCommitter()
	if err := s.Err(); err != nil {
		return err // Pebble must not be used after a failed commit, not even to close it.
	}
	return s.database.Close()
}

// Err returns the error of the commit that failed, or nil. After a failure the store refuses every write.
func (s *Store) Err() error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.failure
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
func (s *Store) commit(fill func(*pebble.Batch)) (err error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	batch := s.database.NewBatch()
	fill(batch)
	defer func() {
		// Pebble reports a failed write or fsync by a panic or by Logger.Fatalf. The hosts must keep forwarding.
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("%v", recovered)
		}
		if err != nil {
			s.failure = fmt.Errorf("write saved state: %w", err)
			s.logger.Error("saved state is no longer written and versions are no longer reported; restart the agent once the disk works", "error", err)
			err = s.failure
		}
	}()
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	return batch.Close()
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }

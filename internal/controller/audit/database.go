package audit

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/durable/pebblefs"
)

// Pebble keeps up to five write-ahead logs, each larger than a memtable. One part in memTableDivisor of the store's
// size limit leaves most of that to the entries.
const (
	minMemTableSize = 1 << 20
	maxMemTableSize = 16 << 20
	memTableDivisor = 16
)

// classifyReadError marks err as a corruption unless the operating system caused it. A missing file is a corruption.
func classifyReadError(err error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](err); err == nil || isSystemError && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
}

// getFirstError prefers a failed write to err. The writes after it are skipped, so Pebble finds its new files missing.
func (s *Store) getFirstError(err error) error {
	return cmp.Or(s.failStop.GetError(), classifyReadError(err))
}

func openReadOnly(fileSystem vfs.FS, directory string) (*pebble.DB, error) {
	options := &pebble.Options{FS: fileSystem, ReadOnly: true, Logger: pebblefs.NewLogger(slog.Default())}
	// The default listener panics. The read returns the error too.
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	return pebble.Open(directory, options)
}

// loadCoverage reads the database without modifying it, which works on a full disk.
func (s *Store) loadCoverage() error {
	database, err := openReadOnly(s.fileSystem, s.directory)
	if err != nil {
		return err
	}
	defer database.Close()
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	coverage := &commandv1.AuditCoverage{}
	hasKeys := iterator.First()
	hasCoverage := hasKeys && bytes.Equal(iterator.Key(), coverageKey)
	if hasCoverage {
		err = coverage.UnmarshalVT(iterator.Value())
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return err
	}
	s.coverage = coverage
	s.isCoverageEnabled = hasCoverage
	s.isInherited = hasKeys && !hasCoverage
	return nil
}

// reopenDatabase moves the database aside if cause is a corruption, because other controllers have its entries.
func (s *Store) reopenDatabase(cause error) (err error) {
	// The failure that led here says more than that of closing.
	_ = s.closeDatabase()
	s.databaseMutex.Lock()
	defer s.databaseMutex.Unlock()
	if _, err := checkFormat(s.fileSystem, s.directory); err != nil {
		return err
	}
	if errors.Is(cause, pebble.ErrCorruption) {
		newPath := s.directory + "-corrupt-" + time.Now().UTC().Format("20060102T150405.000000")
		slog.Error("the audit store is corrupt; starting an empty one", "moved_to", newPath, "error", cause)
		if err := s.fileSystem.Rename(s.directory, newPath); err != nil {
			return errors.Join(err, pebble.ErrCorruption)
		}
		s.discardCoverage()
	}
	if err := pebblefs.CreateDirectory(s.fileSystem, s.directory); err != nil {
		return err
	}
	failStop := pebblefs.NewFailStopFS(s.fileSystem, func(error) {})
	s.failStop = failStop
	s.database, err = pebble.Open(s.directory, &pebble.Options{
		FS:           failStop,
		Logger:       pebblefs.NewLogger(slog.Default()),
		MemTableSize: min(max(s.getSizeLimit()/memTableDivisor, minMemTableSize), maxMemTableSize),
		// The store is seldom read, so it rewrites its tables less often than the default.
		L0CompactionThreshold: 16,
		L0StopWritesThreshold: 1000,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { failStop.RecordFailure(classifyReadError(info.Details)) },
		},
	})
	if err != nil {
		return s.getFirstError(err)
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

// useDatabase fails, after any failure, until Run has reopened the database.
func (s *Store) useDatabase(use func(*pebble.DB) error) error {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if s.database == nil {
		return pebble.ErrClosed
	}
	if err := s.failStop.GetError(); err != nil {
		return err
	}
	if err := use(s.database); err != nil {
		s.failStop.RecordFailure(classifyReadError(err))
	}
	return s.failStop.GetError()
}

package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/durable/pebblefs"
)

const (
	memTableSize = 16 << 20
	bytesPerSync = 512 << 10
)

// A key is the shard index, one of these kinds and, for an entry, its big-endian index.
const (
	kindEntry     = 'e'
	kindHardState = 'h'
	kindSnapshot  = 's'
)

func encodeKey(shardIndex int, kind byte) []byte { return []byte{byte(shardIndex), kind} }

func encodeEntryKey(shardIndex int, index uint64) []byte {
	return binary.BigEndian.AppendUint64(encodeKey(shardIndex, kindEntry), index)
}

// Store holds the logs and snapshots of all shards. After a failed write every
// later one fails, until the store is closed and opened again.
type Store struct {
	fs           vfs.FS
	failStop     *pebblefs.FailStopFS
	database     *pebble.DB
	snapshotPath string
}

// OpenStore opens the directory's logs, creating them if necessary. onFailure is
// called, from any goroutine, for the first failed write or background read.
func (d *Directory) OpenStore(logger *slog.Logger, onFailure func(error)) (*Store, error) {
	store := &Store{
		fs:           d.fs,
		failStop:     pebblefs.NewFailStopFS(d.fs, onFailure),
		snapshotPath: d.joinPath(dataName, "snapshots"),
	}
	logPath := d.joinPath(dataName, "log")
	err := errors.Join(pebblefs.CreateDirectory(d.fs, store.snapshotPath), pebblefs.CreateDirectory(d.fs, logPath))
	if err != nil {
		return nil, err
	}
	if err := pebblefs.CheckFormat(d.fs, logPath); err != nil {
		return nil, err
	}
	options := &pebble.Options{
		FS:                 store.failStop,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             pebblefs.NewLogger(logger),
		BytesPerSync:       bytesPerSync,
		MemTableSize:       memTableSize,
		// The log is read only at start, so many overlapping tables cost little,
		// and most are deleted before a compaction would rewrite them.
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       32,
		L0StopWritesThreshold:       1000,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				store.failStop.RecordFailure(fmt.Errorf("%w in %q: %w", ErrCorrupt, info.Path, info.Details))
			},
		},
	}
	database, err := pebble.Open(logPath, options)
	if err != nil {
		return nil, store.classifyReadError(err)
	}
	store.database = database
	if err := store.failStop.GetError(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// ReadLog returns one shard's log without modifying the directory. It calls readSnapshot if the log has a snapshot.
func (d *Directory) ReadLog(shardIndex int, readSnapshot func(*shardv1.Snapshot, io.Reader) error) (Log, error) {
	if _, err := d.fs.Stat(d.joinPath(dataName, "log")); errors.Is(err, fs.ErrNotExist) {
		return Log{}, errors.New("the directory has no logs, as just after its controller has discarded them; " +
			"use another controller's directory instead")
	}
	options := &pebble.Options{FS: d.fs, ReadOnly: true, Logger: pebblefs.NewLogger(slog.Default())}
	// The default listener panics, although the read returns the error.
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	database, err := pebble.Open(d.joinPath(dataName, "log"), options)
	if err != nil {
		return Log{}, err
	}
	store := &Store{fs: d.fs, database: database, snapshotPath: d.joinPath(dataName, "snapshots")}
	defer store.Close()
	log, err := store.loadLog(shardIndex)
	if err != nil || log.Snapshot.File == nil {
		return log, err
	}
	return log, store.ReadSnapshot(
		log.Snapshot.File,
		func(input io.Reader) error { return readSnapshot(log.Snapshot, input) },
	)
}

// classifyReadError marks err as ErrCorrupt unless the operating system caused
// it, in which case a retry may succeed. A missing file counts as corruption.
func (s *Store) classifyReadError(err error) error {
	if failure := s.failStop.GetError(); failure != nil {
		return failure
	}
	var errno syscall.Errno
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnsupportedFormat) ||
		errors.As(err, &errno) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// Close closes the store. No other call may be in progress.
func (s *Store) Close() error { return s.database.Close() }

// Log is the stored state of one shard.
type Log struct {
	HardState *raftpb.HardState
	// Snapshot has index 0 and no file if the log starts at index 1.
	Snapshot *shardv1.Snapshot
	// Entries follow Snapshot without a gap.
	Entries []*raftpb.Entry
}

// LoadLogs reads and verifies the logs and snapshots of all shards, and deletes
// the snapshot files that none of them refers to.
func (s *Store) LoadLogs(shardCount int) ([]Log, error) {
	logs := make([]Log, shardCount)
	var loaders errgroup.Group
	for shardIndex := range logs {
		loaders.Go(func() (err error) {
			logs[shardIndex], err = s.loadLog(shardIndex)
			if err != nil {
				return s.classifyReadError(fmt.Errorf("load shard %d: %w", shardIndex, err))
			}
			return nil
		})
	}
	if err := loaders.Wait(); err != nil {
		return nil, err
	}
	referencedNames := make(map[string]bool)
	for _, log := range logs {
		referencedNames[log.Snapshot.GetFile().GetName()] = true
	}
	return logs, s.removeSnapshotsExcept(referencedNames)
}

func (s *Store) loadLog(shardIndex int) (Log, error) {
	log := Log{HardState: new(raftpb.HardState), Snapshot: new(shardv1.Snapshot)}
	iterator, err := s.database.NewIter(&pebble.IterOptions{
		LowerBound: encodeKey(shardIndex, 0),
		UpperBound: encodeKey(shardIndex, math.MaxUint8),
	})
	if err != nil {
		return log, err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = log.decodeRecord(iterator.Key()[1], iterator.Value())
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return log, err
	}
	lastIndex := log.Snapshot.Index
	for _, entry := range log.Entries {
		lastIndex++
		if entry.GetIndex() != lastIndex {
			return log, fmt.Errorf("found entry %d, expected %d", entry.GetIndex(), lastIndex)
		}
	}
	log.HardState.Commit = new(max(log.HardState.GetCommit(), log.Snapshot.Index))
	if log.HardState.GetCommit() > lastIndex {
		return log, fmt.Errorf("commit index %d exceeds last index %d", log.HardState.GetCommit(), lastIndex)
	}
	if log.Snapshot.File != nil {
		err = s.verifySnapshot(log.Snapshot.File)
	}
	return log, err
}

func (l *Log) decodeRecord(kind byte, value []byte) error {
	switch kind {
	case kindHardState:
		return proto.Unmarshal(value, l.HardState)
	case kindSnapshot:
		return l.Snapshot.UnmarshalVT(value)
	case kindEntry:
		entry := new(raftpb.Entry)
		l.Entries = append(l.Entries, entry)
		return proto.Unmarshal(value, entry)
	default:
		return fmt.Errorf("%w: unknown record kind %q", ErrUnsupportedFormat, kind)
	}
}

// Update changes one shard's log. Its fields take effect in order, atomically.
type Update struct {
	ShardIndex int
	// DeletesShard deletes all records of the shard.
	DeletesShard bool
	// Snapshot, if set, replaces the entries up to its index.
	Snapshot *shardv1.Snapshot
	// TruncateIndex, if not 0, deletes the entries at and above it.
	TruncateIndex uint64
	Entries       []*raftpb.Entry
	HardState     *raftpb.HardState
	// MustSync makes this update and all earlier ones durable.
	MustSync bool
}

// Write commits updates in one batch, with at most one fsync.
func (s *Store) Write(updates []Update) error {
	batch := s.database.NewBatch()
	defer batch.Close()
	options := pebble.NoSync
	for _, update := range updates {
		if err := addUpdate(batch, update); err != nil {
			return err
		}
		if update.MustSync {
			options = pebble.Sync
		}
	}
	if err := batch.Commit(options); err != nil {
		return err
	}
	return s.failStop.GetError()
}

func addUpdate(batch *pebble.Batch, update Update) error {
	shardIndex := update.ShardIndex
	if update.DeletesShard {
		return batch.DeleteRange(encodeKey(shardIndex, 0), encodeKey(shardIndex, math.MaxUint8), nil)
	}
	var err error
	if update.Snapshot != nil {
		err = errors.Join(
			batch.DeleteRange(encodeEntryKey(shardIndex, 0), encodeEntryKey(shardIndex, update.Snapshot.Index+1), nil),
			setMessage(batch, encodeKey(shardIndex, kindSnapshot), update.Snapshot))
	}
	if update.TruncateIndex != 0 {
		start := encodeEntryKey(shardIndex, update.TruncateIndex)
		end := encodeEntryKey(shardIndex, math.MaxUint64)
		err = errors.Join(err, batch.DeleteRange(start, end, nil))
	}
	for _, entry := range update.Entries {
		err = errors.Join(err, setMessage(batch, encodeEntryKey(shardIndex, entry.GetIndex()), entry))
	}
	if update.HardState != nil {
		err = errors.Join(err, setMessage(batch, encodeKey(shardIndex, kindHardState), update.HardState))
	}
	return err
}

// setMessage encodes message directly into the batch.
func setMessage(batch *pebble.Batch, key []byte, message proto.Message) error {
	operation := batch.SetDeferred(len(key), proto.Size(message))
	copy(operation.Key, key)
	if _, err := (proto.MarshalOptions{}).MarshalAppend(operation.Value[:0], message); err != nil {
		return err
	}
	return operation.Finish()
}

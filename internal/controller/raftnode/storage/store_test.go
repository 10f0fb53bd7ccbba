package storage

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

const testShardCount = 2

func openTestDirectory(t *testing.T, disk vfs.FS) *Directory {
	directory, err := OpenDirectory(disk, "/var/controller")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	return directory
}

func openTestStore(t *testing.T, disk vfs.FS) *Store {
	store, err := openTestDirectory(t, disk).OpenStore(slog.New(slog.DiscardHandler), func(error) {})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// openAfterPowerLoss opens a copy of disk that has only what was synced.
func openAfterPowerLoss(t *testing.T, disk *vfs.MemFS) *Store {
	return openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
}

func makeEntries(term, firstIndex, lastIndex uint64) (entries []*raftpb.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(index)})
	}
	return entries
}

// listEntryIDs returns the term and index of each entry.
func listEntryIDs(log Log) (ids [][2]uint64) {
	for _, entry := range log.Entries {
		ids = append(ids, [2]uint64{entry.GetTerm(), entry.GetIndex()})
	}
	return ids
}

func makeTextWriter(text string) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := io.WriteString(output, text)
		return err
	}
}

func writeTestSnapshot(t *testing.T, store *Store, index uint64) *shardv1.SnapshotFile {
	file, err := store.CreateSnapshot(makeTextWriter("state"))
	require.NoError(t, err)
	require.NoError(
		t, store.Write([]Update{{Snapshot: &shardv1.Snapshot{Index: index, Term: 1, File: file}, MustSync: true}}),
	)
	return file
}

func TestSyncedUpdatesSurvivePowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openTestStore(t, disk)
	require.NoError(
		t, store.Write([]Update{{Entries: makeEntries(1, 1, 6)}, {ShardIndex: 1, Entries: makeEntries(1, 1, 2)}}),
	)
	require.NoError(t, store.Write([]Update{{
		TruncateIndex: 4,
		Entries:       makeEntries(2, 4, 4),
		HardState:     &raftpb.HardState{Vote: new(uint64(3))},
	}}))
	file := writeTestSnapshot(t, store, 2)
	_, err := store.CreateSnapshot(makeTextWriter("unreferenced"))
	require.NoError(t, err)

	store = openAfterPowerLoss(t, disk)
	logs, err := store.LoadLogs(testShardCount)
	require.NoError(t, err)
	require.Equal(t, [][2]uint64{{1, 3}, {2, 4}}, listEntryIDs(logs[0]))
	require.Equal(t, [][2]uint64{{1, 1}, {1, 2}}, listEntryIDs(logs[1]))
	require.EqualValues(t, 3, logs[0].HardState.GetVote())
	require.EqualValues(t, 2, logs[0].HardState.GetCommit(), "a snapshot is committed")
	names, err := store.fs.List(store.snapshotPath)
	require.NoError(t, err)
	require.Equal(t, []string{file.Name}, names)
}

func TestLoadLogsDetectsCorruption(t *testing.T) {
	for name, corrupt := range map[string]func(store *Store, snapshotPath string) error{
		"missing entry": func(store *Store, _ string) error {
			return store.Write([]Update{{Entries: makeEntries(1, 4, 4)}})
		},
		"commit beyond the log": func(store *Store, _ string) error {
			return store.Write([]Update{{HardState: &raftpb.HardState{Commit: new(uint64(3))}}})
		},
		"missing snapshot": func(store *Store, path string) error { return store.fs.Remove(path) },
		"modified snapshot": func(store *Store, path string) error {
			return writeFile(store.fs, path, makeTextWriter("stale"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := openTestStore(t, vfs.NewMem())
			require.NoError(t, corrupt(store,
				store.fs.PathJoin(store.snapshotPath, writeTestSnapshot(t, store, 2).Name)))
			_, err := store.LoadLogs(testShardCount)
			require.ErrorIs(t, err, ErrCorrupt)
		})
	}
}

func TestImportSnapshotVerifiesItsInput(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	expected := writeTestSnapshot(t, store, 1)
	for input, expectedErr := range map[string]error{"state and more": nil, "stale": ErrCorrupt, "sta": io.EOF} {
		_, err := store.ImportSnapshot(expected, strings.NewReader(input))
		require.ErrorIs(t, err, expectedErr)
	}
	names, err := store.fs.List(store.snapshotPath)
	require.NoError(t, err)
	require.Len(t, names, 2, "a failed import leaves no file")
}

// After a failed fsync the kernel may have dropped the dirty pages, so a later success proves nothing.
func TestWritesFailAfterOneFailedSync(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var failsNextSync atomic.Bool
	store := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) &&
			failsNextSync.Swap(false) {
			return syscall.EIO
		}
		return nil
	})))
	require.NoError(t, store.Write([]Update{{Entries: makeEntries(1, 1, 1), MustSync: true}}))
	failsNextSync.Store(true)
	for _, index := range []uint64{2, 3} {
		require.ErrorIs(t, store.Write([]Update{{Entries: makeEntries(1, index, index), MustSync: true}}), syscall.EIO)
	}
	logs, err := openAfterPowerLoss(t, disk).LoadLogs(testShardCount)
	require.NoError(t, err)
	require.Equal(t, [][2]uint64{{1, 1}}, listEntryIDs(logs[0]))
}

func TestWriteFailsAfterTheLogDirectoryIsRemoved(t *testing.T) {
	disk := vfs.NewMem()
	store := openTestStore(t, disk)
	require.NoError(t, disk.RemoveAll("/var/controller/data"))
	// An entry of this size makes Pebble create its next WAL file.
	entry := &raftpb.Entry{Index: new(uint64(1)), Data: make([]byte, memTableSize)}
	require.ErrorIs(t, store.Write([]Update{{Entries: []*raftpb.Entry{entry}, MustSync: true}}), fs.ErrNotExist)
}

func TestReadManifestChecksVersionAndChecksum(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, openTestDirectory(t, disk).WriteManifest(&shardv1.Manifest{MemberName: "controller-1"}))
	directory := openTestDirectory(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	manifest, err := directory.ReadManifest()
	require.NoError(t, err)
	require.Equal(t, "controller-1", manifest.MemberName)

	laterVersion := binary.BigEndian.AppendUint32(nil, FormatVersion+1)
	for checksum, expectedErr := range map[uint32]error{
		0: ErrCorrupt,
		crc32.Checksum(laterVersion, checksumTable): ErrUnsupportedFormat,
	} {
		content := binary.BigEndian.AppendUint32(laterVersion, checksum)
		require.NoError(t, writeFile(directory.fs, directory.joinPath(manifestName), makeTextWriter(string(content))))
		_, err = directory.ReadManifest()
		require.ErrorIs(t, err, expectedErr)
	}
}

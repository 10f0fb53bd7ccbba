package store_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/store"
)

var discardLogger = slog.New(slog.DiscardHandler)

type testHost struct {
	id         uint64
	changed    core.SavedState
	isFinished bool
}

func (h *testHost) BeginSave(*core.Saver) (uint64, core.SavedState) { return h.id, h.changed }
func (h *testHost) FinishSave()                                     { h.isFinished = true }

func openStore(t *testing.T, filesystem vfs.FS, directory string) *store.Store {
	opened, err := store.Open(filesystem, directory, discardLogger)
	require.NoError(t, err)
	return opened
}

func loadState(t *testing.T, opened *store.Store, hostID uint64) core.SavedState {
	state, err := opened.Load(hostID)
	require.NoError(t, err)
	return state
}

func TestFinishedSavesSurvivePowerLoss(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	before := openStore(t, filesystem, "/data")
	defer before.Close()
	var saves sync.WaitGroup
	for id := range uint64(100) {
		saves.Go(func() {
			before.Enqueue(&testHost{id: id, changed: core.SavedState{Versions: []byte{0}, Slice: []byte{byte(id)}}})
			if err := before.SaveAndWait(&testHost{id: id, changed: core.SavedState{Versions: []byte{1}}}); err != nil {
				t.Error(err)
			}
		})
	}
	saves.Wait()
	after := openStore(t, filesystem.CrashClone(vfs.CrashCloneCfg{}), "/data")
	defer after.Close()
	for id := range uint64(100) {
		require.Equal(t, core.SavedState{Versions: []byte{1}, Slice: []byte{byte(id)}}, loadState(t, after, id))
	}
}

func TestFailedSyncFinishesNoSave(t *testing.T) {
	var isFailing atomic.Bool
	opened := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			return syscall.EIO
		}
		return nil
	})), "/data")
	isFailing.Store(true)
	for range 2 {
		host := &testHost{id: 1, changed: core.SavedState{Versions: []byte{1}}}
		require.ErrorContains(t, opened.SaveAndWait(host), "input/output error")
		require.False(t, host.isFinished)
		isFailing.Store(false)
	}
	require.Error(t, opened.Close())
}

// notifyingHost closes finished when its save is durable.
type notifyingHost struct {
	testHost
	finished chan struct{}
}

func (h *notifyingHost) FinishSave() { close(h.finished) }

func TestSavesResumeWhenTheDiskWorksAgain(t *testing.T) {
	var isFull atomic.Bool
	filesystem := vfs.NewCrashableMem()
	opened := openStore(t, errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})), "/data")
	require.NoError(t, opened.Replace(1, core.SavedState{Slice: []byte{1}, Connections: []byte{3}}))
	newHost := func(id uint64) *notifyingHost {
		return &notifyingHost{testHost{id: id, changed: core.SavedState{Versions: []byte{2}}}, make(chan struct{})}
	}
	isFull.Store(true)
	interrupted := newHost(1)
	opened.Enqueue(interrupted)
	require.ErrorIs(t, opened.SaveAndWait(&testHost{id: 3}), syscall.ENOSPC)
	queued := newHost(2)
	opened.Enqueue(queued)
	require.ErrorIs(t, opened.SaveAndWait(newHost(4)), syscall.ENOSPC)
	isFull.Store(false)
	for _, host := range []*notifyingHost{interrupted, queued} {
		select {
		case <-host.finished:
		case <-time.After(20 * time.Second):
			t.Fatalf("the save of host %d did not finish", host.id)
		}
	}
	afterPowerLoss := openStore(t, filesystem.CrashClone(vfs.CrashCloneCfg{}), "/data")
	expected := core.SavedState{Versions: []byte{2}, Slice: []byte{1}, Connections: []byte{3}}
	require.Equal(t, expected, loadState(t, afterPowerLoss, 1))
	require.Equal(t, queued.changed, loadState(t, afterPowerLoss, 2))
	require.Zero(t, loadState(t, afterPowerLoss, 4), "a save that was refused must not overwrite a later state")
	require.NoError(t, afterPowerLoss.Close())
	require.NoError(t, opened.Close())
}

// Pebble writes its MANIFEST in a background goroutine, where a panic would end the process.
func TestFailedManifestWriteFailsLaterSaves(t *testing.T) {
	var isFailing atomic.Bool
	opened := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	})), "/data")
	isFailing.Store(true)
	var err error
	for hostID := uint64(0); err == nil && hostID < 100; hostID++ {
		err = opened.Replace(hostID, core.SavedState{Slice: make([]byte, 1<<20)})
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = opened.Load(0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorIs(t, opened.Close(), syscall.ENOSPC)
}

func TestFullDiskAtOpenLeavesTheStateReadable(t *testing.T) {
	expected := core.SavedState{Versions: []byte{1}, Slice: []byte{2}, Connections: []byte{3}}
	// The disk fills at each write of Open in turn.
	for allowedWriteCount, isFull := int64(0), true; isFull; allowedWriteCount++ {
		filesystem := vfs.NewMem()
		before := openStore(t, filesystem, "/data")
		require.NoError(t, before.Replace(1, expected))
		require.NoError(t, before.Close())
		var writeCount atomic.Int64
		opened := openStore(t, errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate) &&
				writeCount.Add(1) > allowedWriteCount {
				return syscall.ENOSPC
			}
			return nil
		})), "/data")
		if isFull = writeCount.Load() > allowedWriteCount; isFull {
			host := &testHost{id: 1, changed: core.SavedState{Versions: []byte{4}}}
			require.ErrorIs(t, opened.SaveAndWait(host), syscall.ENOSPC)
			require.False(t, host.isFinished)
		}
		require.Equal(t, expected, loadState(t, opened, 1))
		require.Equal(t, isFull, opened.Close() != nil)

		after := openStore(t, filesystem, "/data")
		require.Equal(t, expected, loadState(t, after, 1))
		require.NoError(t, after.Close())
	}
}

func TestCorruptDatabaseIsReplaced(t *testing.T) {
	for _, pattern := range []string{"*.sst", "MANIFEST-*", "*"} {
		directory := t.TempDir()
		for range 2 { // The second start writes the log to a table.
			opened := openStore(t, vfs.Default, directory)
			require.NoError(t, opened.Replace(1, core.SavedState{Versions: []byte{1}}))
			require.NoError(t, opened.Close())
		}
		paths, err := filepath.Glob(filepath.Join(directory, "state", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, os.WriteFile(path, []byte("this is not the original content"), 0o600))
		}
		opened := openStore(t, vfs.Default, directory)
		require.Zero(t, loadState(t, opened, 1), pattern)
		require.DirExists(t, filepath.Join(directory, "state.corrupt"))
		require.NoError(t, opened.Close())
	}
}

func TestDirectoryInUseIsLeftAlone(t *testing.T) {
	directory := t.TempDir()
	first := openStore(t, vfs.Default, directory)
	defer first.Close()
	_, err := store.Open(vfs.Default, directory, discardLogger)
	require.ErrorContains(t, err, "in use")
	require.NoDirExists(t, filepath.Join(directory, "state.corrupt"))
}

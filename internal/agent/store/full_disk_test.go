package store_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/store"
)

func TestFullDiskIsNotLoggedAsCorruption(t *testing.T) {
	t.Parallel()
	// The disk fills at each write of Open in turn.
	for allowedWriteCount, isFull := int64(0), true; isFull; allowedWriteCount++ {
		filesystem := vfs.NewMem()
		before := openStore(t, filesystem, "/data")
		require.NoError(t, before.Replace(1, core.SavedState{Slice: []byte{1}}))
		require.NoError(t, before.Close())
		var writeCount atomic.Int64
		fillingDisk := errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate) && writeCount.Add(1) > allowedWriteCount {
				return syscall.ENOSPC
			}
			return nil
		}))
		var log strings.Builder
		opened, err := store.Open(fillingDisk, "/data", slog.New(slog.NewTextHandler(&log, nil)))
		require.NoError(t, err)
		_ = opened.Close() // It returns the error of the disk.
		isFull = writeCount.Load() > allowedWriteCount
		require.NotContains(t, log.String(), "corrupt")
		require.Equal(t, isFull, strings.Contains(log.String(), syscall.ENOSPC.Error()))
	}
}

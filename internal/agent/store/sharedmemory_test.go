package store_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/store"
)

func TestStartWithErasedDiskRemovesOnlyUnusedMemoryFiles(t *testing.T) {
	directory, memoryDirectory := t.TempDir(), t.TempDir()
	startWithErasedDisk := func(expectedFileCount int) {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Mkdir(directory, 0o700))
		require.NoError(t, store.MoveConnectionsToMemory(directory, memoryDirectory, "host-1"))
		entries, err := os.ReadDir(memoryDirectory)
		require.NoError(t, err)
		require.Len(t, entries, expectedFileCount)
	}
	require.NoError(t, store.MoveConnectionsToMemory(directory, memoryDirectory, "host-2"), "a killed agent in another container")
	startWithErasedDisk(2)
	running := store.OpenConnectionFile(directory, discardLogger)
	startWithErasedDisk(3)
	require.NoError(t, running.Close())
	startWithErasedDisk(2)
}

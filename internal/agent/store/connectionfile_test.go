package store_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/agent/store"
)

func openConnectionFile(t *testing.T, directory string) *store.ConnectionFile {
	file := store.OpenConnectionFile(directory, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file
}

func writeConnection(storage conntrack.Storage, portID uint64) conntrack.Saved {
	saved := conntrack.Saved{
		Owner: conntrack.Owner{TenantID: 7, PortID: portID}, SavedAt: time.Hour, Record: conntrack.Record{2, 1},
	}
	saved.Slot = storage.Write(saved)
	return saved
}

func listPortIDs(storage conntrack.Storage) map[uint64]bool {
	portIDs := map[uint64]bool{}
	for _, saved := range storage.List() {
		portIDs[saved.Owner.PortID] = true
	}
	return portIDs
}

func TestConnectionsAreReadableWithoutClose(t *testing.T) {
	directory := t.TempDir()
	written := openConnectionFile(t, directory)
	expected := map[uint64]map[uint64]bool{1: {}, 2: {}}
	for portID := range uint64(30000) {
		hostID := 1 + portID%2
		saved := writeConnection(written.GetHost(hostID), portID)
		if portID%3 == 0 {
			written.GetHost(hostID).Delete(saved.Slot)
		} else {
			expected[hostID][portID] = true
		}
	}
	reopened := openConnectionFile(t, directory)
	for hostID, portIDs := range expected {
		writeConnection(reopened.GetHost(hostID), 99999)
		portIDs[99999] = true
		require.Equal(t, portIDs, listPortIDs(reopened.GetHost(hostID)))
	}
}

func TestDamagedSlotLosesOnlyItsConnection(t *testing.T) {
	directory := t.TempDir()
	written := openConnectionFile(t, directory).GetHost(1)
	writeConnection(written, 1)
	intact := writeConnection(written, 2)
	file, err := os.OpenFile(filepath.Join(directory, "connections.1"), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{0xff}, 40)
	require.NoError(t, err)
	require.Equal(t, []conntrack.Saved{intact}, openConnectionFile(t, directory).GetHost(1).List())
}

func TestUnusableConnectionFileStopsNoProcess(t *testing.T) {
	directory := t.TempDir()
	truncated := openConnectionFile(t, directory).GetHost(1)
	saved := writeConnection(truncated, 1)
	require.NoError(t, os.Truncate(filepath.Join(directory, "connections.1"), 0))
	truncated.Delete(saved.Slot)
	require.Zero(t, writeConnection(truncated, 2).Slot)

	absent := openConnectionFile(t, filepath.Join(directory, "absent")).GetHost(1)
	require.Zero(t, writeConnection(absent, 1).Slot)
}

// OpenConnectionFile alone is what the previous release does, so it stands for both sides of an upgrade.
func TestConnectionsSurviveMovesBetweenDiskAndMemory(t *testing.T) {
	directory := t.TempDir()
	memoryDirectory := t.TempDir()
	expected := map[uint64]bool{}
	requireConnections := func(event string, memoryFileCount int) {
		connections := openConnectionFile(t, directory).GetHost(1)
		require.Equal(t, expected, listPortIDs(connections), event)
		expected[writeConnection(connections, uint64(len(expected))).Owner.PortID] = true
		entries, err := os.ReadDir(memoryDirectory)
		require.NoError(t, err)
		require.Len(t, entries, memoryFileCount, event)
	}
	requireConnections("first start", 0)
	for _, event := range []string{"upgrade", "restart after a kill"} {
		require.NoError(t, store.MoveConnectionsToMemory(directory, memoryDirectory, "host-1"))
		requireConnections(event, 1)
	}
	requireConnections("rollback after a kill", 1)
	require.NoError(t, store.MoveConnectionsToDisk(directory))
	requireConnections("rollback after a stop", 0)

	require.NoError(t, store.MoveConnectionsToMemory(directory, memoryDirectory, "host-1"))
	require.NoError(t, os.RemoveAll(memoryDirectory))
	require.NoError(t, os.Mkdir(memoryDirectory, 0o700))
	clear(expected)
	require.NoError(t, store.MoveConnectionsToMemory(directory, memoryDirectory, "host-1"))
	requireConnections("reboot", 1)
}

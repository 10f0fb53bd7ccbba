package storage

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReadLogReturnsAnErrorForADamagedTable(t *testing.T) {
	directory, err := OpenDirectory(vfs.Default, t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	store, err := directory.OpenStore(slog.Default(), func(error) {})
	require.NoError(t, err)
	require.NoError(t, store.Write([]Update{{Entries: makeEntries(1, 1, 100), MustSync: true}}))
	require.NoError(t, store.database.Flush())
	require.NoError(t, store.Close())
	paths, err := filepath.Glob(directory.joinPath(dataName, "log", "*.sst"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[10] ^= 1
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))

	_, err = directory.ReadLog(0, nil)
	require.ErrorContains(t, err, "checksum")
}

package storage

import (
	"log/slog"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestNewerPebbleFormatIsNotCorruption(t *testing.T) {
	directory, err := OpenDirectory(vfs.Default, t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	store, err := directory.OpenStore(slog.Default(), func(error) {})
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.NoError(t, os.WriteFile(directory.joinPath(dataName, "log", "marker.format-version.000099.099"), nil, 0o600))

	_, err = directory.OpenStore(slog.Default(), func(error) {})
	require.ErrorIs(t, err, ErrUnsupportedFormat)
	require.NotErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, "version 99")
}

package store

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/base/durable/pebblefs"
)

func TestNewerPebbleFormatIsNotQuarantined(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/format-1")))
	markerPath := filepath.Join(directory, databaseName, "marker.format-version.000099.099")
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	_, err := Open(vfs.Default, directory, slog.Default())
	require.ErrorIs(t, err, pebblefs.ErrUnsupportedFormat)
	require.FileExists(t, markerPath)
}

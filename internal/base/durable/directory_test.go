package durable

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreateDirectorySyncsTheParentOfEachNewDirectory(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "pki", "gateway-1")
	var syncedPaths []string
	for range 2 {
		require.NoError(t, createDirectory(path, func(parent string) error {
			syncedPaths = append(syncedPaths, parent)
			return syncDirectory(parent)
		}))
	}
	require.DirExists(t, path)
	require.Equal(t, []string{root, filepath.Dir(path)}, syncedPaths)
}

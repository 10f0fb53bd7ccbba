package durable_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/base/durable"
)

const daemonID = 1234

func requireAccess(t *testing.T, path string, expectedUserID, expectedGroupID uint32, expectedMode os.FileMode) {
	t.Helper()
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, expectedUserID, info.Sys().(*syscall.Stat_t).Uid)
	require.Equal(t, expectedGroupID, info.Sys().(*syscall.Stat_t).Gid)
	require.Equal(t, expectedMode, info.Mode().Perm())
}

func TestRootKeepsFilesReadableForDaemon(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can change the owner of a file")
	}
	directory := t.TempDir()
	path := filepath.Join(directory, "key")
	require.NoError(t, os.WriteFile(path, nil, 0o600))

	require.NoError(t, os.Chown(path, daemonID, daemonID))
	require.NoError(t, durable.WriteFile(path, nil, 0o600))
	requireAccess(t, path, daemonID, daemonID, 0o600)

	require.NoError(t, os.Chown(path, 0, daemonID))
	require.NoError(t, os.Chmod(path, 0o640))
	require.NoError(t, durable.WriteFile(path, nil, 0o600))
	requireAccess(t, path, 0, daemonID, 0o640)

	// Anybody may have created the file in a directory such as /tmp.
	require.NoError(t, os.Chmod(directory, 0o777))
	require.NoError(t, durable.WriteFile(path, nil, 0o600))
	requireAccess(t, path, 0, 0, 0o600)

	require.NoError(t, os.Chmod(directory, 0o700))
	require.NoError(t, os.Chown(directory, daemonID, daemonID))
	nestedPath := filepath.Join(directory, "nested", "key")
	require.NoError(t, durable.CreateDirectory(filepath.Dir(nestedPath)))
	require.NoError(t, durable.WriteFile(nestedPath, nil, 0o600))
	requireAccess(t, nestedPath, daemonID, daemonID, 0o600)

	require.NoError(t, durable.InheritOwners(directory))
	requireAccess(t, path, daemonID, daemonID, 0o600)
}

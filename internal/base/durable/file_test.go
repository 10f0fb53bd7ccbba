package durable_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/base/durable"
)

func requireOnlyFile(t *testing.T, path, expectedContent string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expectedContent, string(content))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestWriteFileReplacesAWorldReadableMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.yaml")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Chmod(path, 0o644))
	require.NoError(t, durable.WriteFile(path, []byte("secret"), 0o600))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	requireOnlyFile(t, path, "secret")
}

func TestFailedReplacementKeepsTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, durable.WriteFile(path, []byte("complete"), 0o600))
	err := durable.ReplaceFile(path, 0o600, func(output io.Writer) error {
		_, err := io.WriteString(output, "partial")
		require.NoError(t, err)
		return io.ErrUnexpectedEOF
	})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	requireOnlyFile(t, path, "complete")
}

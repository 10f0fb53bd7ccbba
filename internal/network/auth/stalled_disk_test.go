package auth_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestStalledCredentialsDirectoryBlocksNoHandshake(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, authtest.IssueCredentials(t, authtest.NewAuthority(t), auth.RoleGateway, "gateway").Save(directory))
	credentials, err := auth.LoadCredentials(directory, auth.RoleGateway)
	require.NoError(t, err)
	// A read of a FIFO blocks until its writer closes it.
	path := filepath.Join(directory, auth.KeyFile)
	require.NoError(t, os.Remove(path))
	require.NoError(t, unix.Mkfifo(path, 0o600))
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.Eventually(t, func() bool { return credentials.Certificate() != nil }, 20*time.Second, time.Millisecond)
}

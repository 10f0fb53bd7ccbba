package agentclient

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSocketPathIsNeverAbstract(t *testing.T) {
	t.Setenv(SocketVariable, "@agent")
	path, err := ResolveSocketPath("")
	require.NoError(t, err)
	require.True(t, filepath.IsAbs(path), path)
	require.Equal(t, "@agent", filepath.Base(path))
}

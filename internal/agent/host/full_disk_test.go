package host_test

import (
	"log/slog"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/host"
)

func TestStartOnAFullDiskRestoresNoConnectionThatItCannotErase(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a file system needs root")
	}
	for _, isFull := range []bool{false, true} {
		c := *newCluster(t, 1)
		directory := t.TempDir()
		require.NoError(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=16m"))
		defer func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) }()
		require.NoError(t, os.CopyFS(directory, os.DirFS("../store/testdata/format-1")))
		if isFull {
			require.ErrorIs(t, os.WriteFile(directory+"/filler", make([]byte, 16<<20), 0o600), syscall.ENOSPC)
		}
		runtime, err := host.NewRuntime(host.RuntimeConfig{DataDirectory: directory, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		defer runtime.Close()
		c.runtime = runtime
		started := c.newHost(host.Observer{})
		require.NoError(t, started.Start())
		connectionCount := 0
		for _, port := range started.Status().Ports {
			connectionCount += port.ConnectionCount
		}
		require.Equal(t, isFull, connectionCount == 0)
	}
}

package host

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedWaitIsReported(t *testing.T) {
	runtime, err := NewRuntime(RuntimeConfig{DataDirectory: t.TempDir(), PollerCount: 1, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer runtime.Close()
	require.NoError(t, runtime.CheckPollers())
	require.NoError(t, runtime.pollers[0].sockets.Close())
	require.Eventually(t, func() bool { return runtime.CheckPollers() != nil }, time.Minute, time.Millisecond)
}

package history

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestContinueClockCancelsStepBetweenProcesses(t *testing.T) {
	t.Cleanup(func() { clockCorrection.Store(0) })
	path := filepath.Join(t.TempDir(), "clock")
	require.NoError(t, ContinueClock(path))
	origin := measureClockOrigin()

	// This is the clock of a process that starts after the wall clock was set back.
	clockCorrection.Store(int64(-time.Hour))
	require.NoError(t, ContinueClock(path))
	require.InDelta(t, 0, measureClockOrigin()-origin, float64(time.Second))

	require.NoError(t, os.WriteFile(path, []byte("1 earlier-boot 5\n"), 0o644))
	require.NoError(t, ContinueClock(path))
	require.InDelta(t, 0, measureClockOrigin()-origin, float64(time.Second))
}

package history

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

const (
	// ClockFileName is the file of ContinueClock in a simulator's data directory.
	ClockFileName = "clock"
	// clockFileFormat holds the format version, the boot ID, and the value of Now at CLOCK_MONOTONIC 0.
	clockFileFormat = "1 %s %d\n"
	// minClockStep is above the error of measureClockOrigin.
	minClockStep = int64(100 * time.Microsecond)
)

var (
	processStart = time.Now()
	// clockCorrection cancels the steps of the wall clock since an earlier process called ContinueClock.
	clockCorrection atomic.Int64
)

// Now returns the current time as recorded in a history: the wall time at the start
// of the process plus the monotonic time since, so that a clock step has no effect on it.
func Now() int64 {
	return processStart.UnixNano() + int64(time.Since(processStart)) + clockCorrection.Load()
}

// ContinueClock makes Now continue the clock of the first process that called it with path since the
// machine booted. A restarted process must call it before it calls Now.
func ContinueClock(path string) error {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return err
	}
	bootID := strings.TrimSpace(string(content))
	origin := measureClockOrigin()
	var savedBootID string
	var savedOrigin int64
	content, err = os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscanf(string(content), clockFileFormat, &savedBootID, &savedOrigin)
	}
	if err != nil || savedBootID != bootID {
		return renameio.WriteFile(path, fmt.Appendf(nil, clockFileFormat, bootID, origin), 0o644)
	}
	if step := origin - savedOrigin; max(step, -step) >= minClockStep {
		clockCorrection.Add(-step)
	}
	return nil
}

// measureClockOrigin returns Now minus CLOCK_MONOTONIC. Preemption can only raise a measurement, so it takes the lowest.
func measureClockOrigin() int64 {
	measure := func() int64 {
		var monotonic unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic) // It fails only for an invalid clock or pointer.
		return Now() - monotonic.Nano()
	}
	return min(measure(), measure(), measure())
}

package e2e

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/base/notify"
)

const (
	clockStepInterval = 5 * time.Millisecond
	// maxClockStep exceeds the time for which a thread waits for a core that is merely busy.
	maxClockStep = 25 * time.Millisecond
)

// runningClock advances like the wall clock, except while a core that the test may use runs nothing of it, as when a
// hypervisor has taken the core away. It depends on no daemon, so it keeps advancing while one of those stalls.
type runningClock struct{ elapsed atomic.Int64 }

// startRunningClock starts a thread that moves from core to core until the test ends. A move to a paused core blocks.
func startRunningClock(t *testing.T) *runningClock {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	var singleCores []unix.CPUSet
	for core := 0; len(singleCores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			singleCores = append(singleCores, unix.CPUSet{})
			singleCores[len(singleCores)-1].Set(core)
		}
	}
	clock := &runningClock{}
	var stepper sync.WaitGroup
	t.Cleanup(stepper.Wait)
	stepper.Go(func() {
		// The thread must outlive the goroutine, because it may be the parent of a daemon that would be killed with it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer func() { assert.NoError(t, unix.SchedSetaffinity(0, &allowed)) }()
		lastStepTime := time.Now()
		for index := 0; notify.Sleep(t.Context(), clockStepInterval) == nil; index++ {
			if !assert.NoError(t, unix.SchedSetaffinity(0, &singleCores[index%len(singleCores)])) {
				return
			}
			now := time.Now()
			clock.elapsed.Add(int64(min(now.Sub(lastStepTime), maxClockStep)))
			lastStepTime = now
		}
	})
	return clock
}

// getTime returns the time for which the machine has run since the start of the clock.
func (c *runningClock) getTime() time.Duration { return time.Duration(c.elapsed.Load()) }

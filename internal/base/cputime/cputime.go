// Package cputime measures the CPU time of one goroutine. Unlike wall time, it excludes preemption and waits for locks.
package cputime

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Timer belongs to the goroutine that has started it.
type Timer struct{ last time.Duration }

// StartTimer locks the goroutine to its thread, whose clock the timer reads, until Stop.
func StartTimer() Timer {
	runtime.LockOSThread()
	return Timer{readThreadClock()}
}

// TakeElapsed returns the CPU time since the start or the previous call.
func (t *Timer) TakeElapsed() time.Duration {
	previous := t.last
	t.last = readThreadClock()
	return t.last - previous
}

// Stop must be called once.
func (*Timer) Stop() { runtime.UnlockOSThread() }

// MeasureCall returns the CPU time of call.
func MeasureCall(call func()) time.Duration {
	timer := StartTimer()
	defer timer.Stop()
	call()
	return timer.TakeElapsed()
}

func readThreadClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // Every supported kernel has this clock.
	return time.Duration(now.Nano())
}

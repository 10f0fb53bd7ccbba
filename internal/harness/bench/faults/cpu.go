package faults

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"fathom.example/fathom/internal/base/notify"
)

// defaultThrottlePeriod is the default period of a cgroup's CPU quota.
const defaultThrottlePeriod = 100 * time.Millisecond

// throttleProcesses lets the processes run for only share of each period, until duration has
// passed. It uses signals, because a cgroup would need privileges.
func throttleProcesses(ctx context.Context, processIDs []int, share float64, period, duration time.Duration) error {
	var processes []*os.Process
	for _, id := range processIDs {
		process, err := os.FindProcess(id)
		if err != nil {
			return err
		}
		processes = append(processes, process)
	}
	signalAndSleep := func(signal os.Signal, delay time.Duration) (err error) {
		for _, process := range processes {
			err = errors.Join(err, process.Signal(signal))
		}
		return errors.Join(err, notify.Sleep(ctx, delay))
	}
	runningTime := time.Duration(share * float64(period))
	for end := time.Now().Add(duration); time.Now().Before(end); {
		stopErr := signalAndSleep(syscall.SIGSTOP, period-runningTime)
		if err := errors.Join(stopErr, signalAndSleep(syscall.SIGCONT, runningTime)); err != nil {
			return err
		}
	}
	return nil
}

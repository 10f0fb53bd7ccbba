package gatewaybench

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netns"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func setAffinity(threadID int, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(threadID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("set CPU affinity %v: %w", cpus, err)
	}
	return nil
}

// pinGoroutine confines the calling goroutine to cpus. Its thread ends with the goroutine.
func pinGoroutine(cpus ...int) error {
	runtime.LockOSThread()
	return setAffinity(0, cpus)
}

// pinProcess confines every thread of this process to cpus.
func pinProcess(cpus []int) error {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		err = errors.Join(err, setAffinity(thread.PID, cpus))
	}
	return err
}

// listAllowedCPUs returns the CPUs that this process may use.
func listAllowedCPUs() (cpus []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &set); err != nil {
		return nil, err
	}
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// runInNamespace calls run on a thread of its own, which is in the network namespace if that is open.
// Sockets and processes that run creates stay in the namespace.
func runInNamespace(namespace netns.NsHandle, run func() error) error {
	var thread errgroup.Group
	thread.Go(func() error {
		runtime.LockOSThread()
		if namespace.IsOpen() {
			if err := netns.Set(namespace); err != nil {
				return fmt.Errorf("enter network namespace: %w", err)
			}
		}
		return run()
	})
	return thread.Wait()
}

package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

const (
	pollInterval = 10 * time.Millisecond
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout = 15 * time.Second
)

// State says whether a process exists and is scheduled.
type State string

// The states of a process.
const (
	Running State = "running"
	Paused  State = "paused"
	Stopped State = "stopped"
)

// GetLogPath returns the file that receives the output of the process with name.
func (c *Cluster) GetLogPath(name string) string {
	return filepath.Join(c.Directory, "logs", name+".log")
}

func (c *Cluster) getPIDPath(name string) string {
	return filepath.Join(c.Directory, "logs", name+".pid")
}

// GetState returns the state of the process with name, and its process ID unless it is stopped.
// The recorded start time distinguishes it from a later process with the same ID.
func (c *Cluster) GetState(name string) (state State, pid int) {
	var startTime uint64
	content, _ := os.ReadFile(c.getPIDPath(name))
	if _, err := fmt.Sscan(string(content), &pid, &startTime); err != nil {
		return Stopped, 0
	}
	stat, err := readProcessStat(pid)
	switch {
	// The main thread becomes a zombie before the other threads release the sockets.
	case err != nil || stat.Starttime != startTime || stat.State == "Z" && stat.NumThreads <= 1:
		return Stopped, 0
	case stat.State == "T":
		return Paused, pid
	default:
		return Running, pid
	}
}

// CheckAlive returns an error for each stopped process among names, none of which the caller has stopped.
func (c *Cluster) CheckAlive(names ...string) error {
	var errs []error
	for _, name := range names {
		if state, _ := c.GetState(name); state == Stopped {
			errs = append(errs, fmt.Errorf("%s exited by itself; see %s", name, c.GetLogPath(name)))
		}
	}
	return errors.Join(errs...)
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// runForEach runs action concurrently for the named processes, or for none if a name is unknown.
func (c *Cluster) runForEach(names []string, action func(inventory.Process) error) error {
	var processes []inventory.Process
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		process, err := c.GetProcess(name)
		if err != nil {
			return err
		}
		processes = append(processes, process)
	}
	var group errgroup.Group
	for _, process := range processes {
		group.Go(func() error {
			if err := action(process); err != nil {
				return fmt.Errorf("%s: %w", process.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Start launches those of the named processes that are stopped, without waiting for readiness.
func (c *Cluster) Start(names ...string) error { return c.runForEach(names, c.launchProcess) }

func (c *Cluster) launchProcess(process inventory.Process) error {
	// Without the lock, a concurrent command could start a second process and record its ID instead.
	lock, err := os.Open(c.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock directory %q: %w", c.Directory, err)
	}
	if state, _ := c.GetState(process.Name); state != Stopped {
		return nil
	}
	if process.Role == inventory.Simhost {
		if err := shareClock(filepath.Join(c.Directory, process.DataDirectory)); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(filepath.Dir(c.GetLogPath(process.Name)), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(c.GetLogPath(process.Name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(c.Command[0], slices.Concat(c.Command[1:], process.Arguments)...)
	command.Dir = c.Directory
	command.Stdout = log
	command.Stderr = log
	command.Env = append(command.Environ(), c.ExtraEnvironment[process.Role]...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !c.IsDetached {
		// A session of its own would be a scheduler autogroup, which starves the caller and ignores its priority.
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	}
	if err := command.Start(); err != nil {
		return err
	}
	stat, err := readProcessStat(command.Process.Pid)
	go func() { _ = command.Wait() }()
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.getPIDPath(process.Name), fmt.Appendln(nil, stat.PID, stat.Starttime), 0o644)
}

// shareClock gives the caller and the simulator of dataDirectory the same history.Now. Otherwise their times would
// differ by all adjustments of the wall clock between their starts.
func shareClock(dataDirectory string) error {
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return err
	}
	return history.ContinueClock(filepath.Join(dataDirectory, history.ClockFileName))
}

// signalProcess sends signal unless the process is stopped, and waits up to stopTimeout for it to be in expected or stopped.
func (c *Cluster) signalProcess(name string, signal syscall.Signal, expected State) error {
	if state, pid := c.GetState(name); state != Stopped {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return err
		}
	}
	for deadline := time.Now().Add(stopTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if state, _ := c.GetState(name); state == expected || state == Stopped {
			return nil
		}
	}
	return fmt.Errorf("not %s %s after signal %q", expected, stopTimeout, signal)
}

func (c *Cluster) signalEach(names []string, signal syscall.Signal, expected State) error {
	return c.runForEach(names, func(process inventory.Process) error { return c.signalProcess(process.Name, signal, expected) })
}

// Kill ends the named processes with SIGKILL.
func (c *Cluster) Kill(names ...string) error { return c.signalEach(names, syscall.SIGKILL, Stopped) }

// Pause suspends the named processes with SIGSTOP.
func (c *Cluster) Pause(names ...string) error { return c.signalEach(names, syscall.SIGSTOP, Paused) }

// Resume continues the named processes with SIGCONT.
func (c *Cluster) Resume(names ...string) error { return c.signalEach(names, syscall.SIGCONT, Running) }

// Stop ends the named processes with SIGTERM, and with SIGKILL those that outlast stopTimeout.
func (c *Cluster) Stop(names ...string) error {
	if err := c.Resume(names...); err != nil {
		return err
	}
	if c.signalEach(names, syscall.SIGTERM, Stopped) == nil {
		return nil
	}
	return c.Kill(names...)
}

// WaitUntilReady returns when the named processes are ready, one has exited or ctx ends.
func (c *Cluster) WaitUntilReady(ctx context.Context, names ...string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return c.runForEach(names, func(process inventory.Process) error {
		for {
			reason := process.CheckReadiness(context.WithoutCancel(ctx))
			if reason == nil {
				return nil
			}
			if state, _ := c.GetState(process.Name); state == Stopped {
				err := fmt.Errorf("%s has exited; see %s", process.Name, c.GetLogPath(process.Name))
				cancel(err)
				return err
			}
			if notify.Sleep(ctx, 2*pollInterval) != nil {
				return fmt.Errorf("not ready (%w): %w", reason, context.Cause(ctx))
			}
		}
	})
}

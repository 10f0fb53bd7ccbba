package benchmark

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// forwarderProcess is a running gateway or bare forwarder.
type forwarderProcess struct {
	name    string
	address netip.AddrPort
	command *exec.Cmd
	// exited is closed when the process has ended.
	exited    chan struct{}
	startedAt time.Time
}

// pinGoroutine confines the calling goroutine to cpus. Its thread ends with the goroutine.
func pinGoroutine(cpus ...int) error {
	runtime.LockOSThread()
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("set CPU affinity %v: %w", cpus, err)
	}
	return nil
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

// startForwarder runs arguments on cpus, with one worker for each, on a free loopback port.
func startForwarder(ctx context.Context, name string, arguments []string, cpus []int) (*forwarderProcess, error) {
	reserved, err := listenOnLoopback()
	if err != nil {
		return nil, err
	}
	if err := reserved.Close(); err != nil {
		return nil, err
	}
	process := &forwarderProcess{name: name, address: reserved.Address(), exited: make(chan struct{}), startedAt: time.Now()}
	process.command = exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	process.command.Args = append(process.command.Args, "--underlay-address", process.address.String(), "--workers", strconv.Itoa(len(cpus)))
	process.command.Stderr = os.Stderr
	process.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	// The child inherits the affinity of this goroutine's thread, and is killed if that thread ends.
	go func() {
		defer close(process.exited)
		err := pinGoroutine(cpus...)
		if err == nil {
			err = process.command.Start()
		}
		if started <- err; err == nil {
			_ = process.command.Wait() // The process always ends by a signal or reports its own error.
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	return process, nil
}

func (p *forwarderProcess) stop() {
	_ = p.command.Process.Kill() // It fails only if the process has ended.
	<-p.exited
}

// usage is what a process has used so far. CPU time includes the softirqs that ran in its context.
type usage struct {
	userSeconds, kernelSeconds       float64
	residentBytes, peakResidentBytes uint64
}

// clockTicksPerSecond is Linux's USER_HZ.
const clockTicksPerSecond = 100

func (p *forwarderProcess) readUsage() (usage, error) {
	process, err := procfs.NewProc(p.command.Process.Pid)
	if err != nil {
		return usage{}, fmt.Errorf("%s has ended: %w", p.name, err)
	}
	stat, statError := process.Stat()
	status, statusError := process.NewStatus()
	return usage{
		userSeconds: float64(stat.UTime) / clockTicksPerSecond, kernelSeconds: float64(stat.STime) / clockTicksPerSecond,
		residentBytes: status.VmRSS, peakResidentBytes: status.VmHWM,
	}, errors.Join(statError, statusError)
}

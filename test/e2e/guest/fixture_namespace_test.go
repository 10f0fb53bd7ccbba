package guest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netns"

	"fathom.example/fathom/test/addresses"
)

// namespace is a named network namespace or, without a name, that of the cluster.
type namespace struct {
	t    testing.TB
	name string
}

func createNamespace(t testing.TB) namespace {
	n := namespace{t, generateName("guest")}
	namespace{t: t}.run("flock /run ip netns add %[1]s && ip -n %[1]s link set lo up", n.name)
	return n
}

func (n namespace) buildCommand(ctx context.Context, script string) *exec.Cmd {
	command := exec.CommandContext(ctx, "sh", "-c", script)
	if n.name != "" {
		command = exec.CommandContext(ctx, "ip", "netns", "exec", n.name, "sh", "-c", script)
	}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.WaitDelay = time.Second
	return command
}

// try runs a shell script in the namespace and returns its output.
func (n namespace) try(format string, arguments ...any) (string, error) {
	ctx, cancel := context.WithTimeout(n.t.Context(), waitTimeout)
	defer cancel()
	output, err := n.buildCommand(ctx, fmt.Sprintf(format, arguments...)).CombinedOutput()
	return string(output), err
}

func (n namespace) run(format string, arguments ...any) string {
	n.t.Helper()
	output, err := n.try(format, arguments...)
	require.NoError(n.t, err, "%s\n%s", fmt.Sprintf(format, arguments...), output)
	return output
}

// startDaemon runs one program until the test ends.
func (n namespace) startDaemon(format string, arguments ...any) {
	command := n.buildCommand(n.t.Context(), "exec "+fmt.Sprintf(format, arguments...))
	require.NoError(n.t, command.Start())
	n.t.Cleanup(func() { _ = command.Wait() }) // It is killed.
}

// waitForSuccess repeats a shell script until it succeeds.
func (n namespace) waitForSuccess(format string, arguments ...any) {
	n.t.Helper()
	waitUntil(n.t, fmt.Sprintf(format, arguments...)+" succeeds", func() bool {
		_, err := n.try(format, arguments...)
		return err == nil
	})
}

// waitForAddresses returns when the namespace's IPv6 addresses in prefixes are usable.
func (n namespace) waitForAddresses(prefixes ...string) {
	n.t.Helper()
	n.run("%s", addresses.BuildWaitCommand(prefixes...))
}

// readKernelCounters returns the namespace's SNMP counters, such as TcpRetransSegs.
func (n namespace) readKernelCounters() map[string]int {
	var counters struct{ Kernel map[string]int }
	require.NoError(n.t, json.Unmarshal([]byte(n.run("nstat -asj")), &counters))
	return counters.Kernel
}

// runOnThread calls run on a thread in n.
func (n namespace) runOnThread(run func() error) error {
	// The thread is restored instead of ended, because its end would kill the processes that it started.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := netns.Get()
	if err != nil {
		return err
	}
	defer original.Close()
	target, err := netns.GetFromName(n.name)
	if err != nil {
		return err
	}
	defer target.Close()
	if err := netns.Set(target); err != nil {
		return err
	}
	return errors.Join(run(), netns.Set(original))
}

// openIn calls open on a thread in n. The result is closed when the test ends.
func openIn[T io.Closer](n namespace, open func() (T, error)) (opened T) {
	n.t.Helper()
	require.NoError(n.t, n.runOnThread(func() (err error) {
		opened, err = open()
		return err
	}))
	n.t.Cleanup(func() { opened.Close() })
	return opened
}

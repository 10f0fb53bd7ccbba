package device

import (
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
)

func TestKilledProcessDoesNotWaitForItsSockets(t *testing.T) {
	// One after another, the kernel releases about 30 sockets per second.
	const socketCount, maxExitDuration = 300, 3 * time.Second
	const childVariable = "FATHOM_TEST_HOLDS_SOCKETS"
	if os.Getenv(childVariable) != "" {
		loopback, err := netlink.LinkByName("lo")
		require.NoError(t, err)
		for range socketCount {
			socket, err := (&Device{link: loopback}).OpenSocket()
			require.NoError(t, err)
			defer socket.Close()
		}
		require.NoError(t, os.Stdout.Close())
		time.Sleep(time.Minute)
		return
	}
	probe := deferRelease(syscall.Stdin)
	require.NoError(t, probe.cancel())
	if os.Geteuid() != 0 || probe == nil {
		t.Skip("the test needs root and io_uring")
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	pipe, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	output, err := io.ReadAll(pipe)
	require.NoError(t, err)
	require.Empty(t, string(output))

	killedAt := time.Now()
	require.NoError(t, child.Process.Kill())
	require.ErrorContains(t, child.Wait(), "killed")
	require.Less(t, time.Since(killedAt), maxExitDuration)
}

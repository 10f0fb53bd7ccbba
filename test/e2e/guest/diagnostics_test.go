package guest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDiagnosticsShowWhyAHostDoesNotDeliver(t *testing.T) {
	c := startCluster(t, "")
	failing := c.hosts[1]
	waitForTrace := func(destination, expected string) {
		t.Helper()
		waitUntil(t, "trace says "+expected, func() bool {
			trace := c.runFathom("trace --tenant acme --from a --to %s", destination)
			return fmt.Sprint(trace["verdict"], ":", trace["reason"]) == expected
		})
	}
	waitForProblem := func(expectedProblem, expectedState string) {
		t.Helper()
		waitUntil(t, "status says "+expectedProblem, func() bool {
			c.runFathom("rule update allow-internal --tenant acme --priority 65000")
			return strings.Contains(fmt.Sprint(c.runFathom("status")["problems"]), expectedProblem+": "+failing.Name)
		})
		require.Contains(t, fmt.Sprint(c.runFathom("host list")["hosts"]), "name:"+failing.Name+" state:"+expectedState)
	}
	source := c.runFathom("port create a --tenant acme --host %s --wait", c.hosts[0].Name)
	destination := c.runFathom("port create b --tenant acme --host %s --wait", failing.Name)
	c.runFathom("route create default --tenant acme --prefix 0.0.0.0/0 --next-hop b")

	waitForTrace("b", "drop:source_detached")
	c.hosts[0].runFathom("port attach %s --netns %s", source["id"], createNamespace(t).name)
	waitForTrace("b", "drop:destination_detached")
	failing.runFathom("port attach %s --netns %s", destination["id"], createNamespace(t).name)
	waitForTrace("b", "deliver:")
	waitForTrace("192.0.2.1", "one_way:next_hop_without_ip_forwarding")

	_, pid := c.GetState(failing.Name)
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	waitForProblem("1 hosts cannot write their disk", "disk_failed")
	require.NoError(t, c.Pause(failing.Name))
	waitForTrace("b", "unknown:destination_host_unreachable")
	require.NoError(t, c.Kill(failing.Name))
	waitForProblem("1 hosts are disconnected", "disconnected")
}

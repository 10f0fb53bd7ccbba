package guest

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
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
		require.Regexp(t, "name:"+failing.Name+" [^]]*state:"+expectedState, c.runFathom("host list")["hosts"])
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

func TestUnderlayFaultsHaveAName(t *testing.T) {
	t.Parallel()
	filterInput := func(rule string) func(*host) (repair func()) {
		return func(h *host) func() {
			table := h.filterUnderlayInput(rule)
			return func() { namespace{t: h.cluster.t}.run("nft delete table ip %s", table) }
		}
	}
	for name, test := range map[string]struct {
		inject                         func(*host) (repair func())
		expectedState, expectedProblem string
	}{
		"blocked_port":   {filterInput("drop"), "no_gateway", "get no answer from any gateway"},
		"mtu_black_hole": {filterInput("meta length > 1479 drop"), "mtu_too_small", "have a path whose MTU is below 1500"},
		"fragmentation":  {lowerRouteMTU, "mtu_too_small", "have a path whose MTU is below 1500"},
		"wrong_address":  {mistypeAddress, "address_unreachable", "cannot be reached by gateways"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "")
			failing := c.hosts[1]
			source := failing.startGuest(10)
			destination := c.hosts[0].startGuest(11)
			getState := func() any { return c.runFathom("host get %s", failing.Name)["state"] }
			runTrace := func() map[string]any {
				return c.runFathom("trace --tenant acme --from %s --to %s", source.name, destination.name)
			}

			repair := test.inject(failing)
			startTime := time.Now()
			// Unlike 'host get' and 'trace', 'status' does not make the host check. A pause of the machine can
			// make it name the host in another problem first.
			problemPattern := regexp.MustCompile(test.expectedProblem + ".*" + failing.Name)
			waitUntil(t, "the host has its fault", func() bool {
				return problemPattern.MatchString(fmt.Sprint(c.runFathom("status")["problems"]))
			})
			t.Log("detected after", time.Since(startTime))
			require.Equal(t, test.expectedState, getState())
			require.Equal(t, "source_host_"+test.expectedState, runTrace()["reason"])
			require.Equal(t, test.expectedState, failing.getStatus().UnderlayFault)
			log, err := os.ReadFile(c.GetLogPath(failing.Name))
			require.NoError(t, err)
			require.Contains(t, string(log), `"fault":"`+test.expectedState)

			repair()
			waitUntil(t, "the fault has ended", func() bool { return runTrace()["verdict"] == "deliver" })
			require.Equal(t, "connected", getState())
		})
	}
}

// lowerRouteMTU makes the kernel fragment the long datagrams for the gateways, which still arrive.
func lowerRouteMTU(h *host) (repair func()) {
	changeRoutes := func(verb string) {
		for _, gateway := range h.cluster.ListByRole(inventory.Gateway) {
			namespace{t: h.cluster.t}.run("ip route %s local %s dev lo table local mtu 1400", verb, gateway.IP)
		}
	}
	changeRoutes("add")
	return func() { changeRoutes("delete") }
}

func mistypeAddress(h *host) (repair func()) {
	h.cluster.runFathom("host update %s --underlay-address %s:%d", h.Name, h.IP, genevePort+1)
	return func() { h.cluster.runFathom("host update %s --underlay-address %s", h.Name, h.Address) }
}

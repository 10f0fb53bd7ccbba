package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// killControlPlane kills every controller and frontend.
func (c *cluster) killControlPlane() (restart func()) {
	restartControllers := c.kill(c.ListNames(inventory.Controller)...)
	restartFrontends := c.kill(c.ListNames(inventory.Frontend)...)
	return func() {
		restartControllers()
		restartFrontends()
	}
}

func runWithAndWithoutControlPlane(t *testing.T, test func(*testing.T, *load)) {
	t.Parallel()
	for name, hasControlPlane := range map[string]bool{"with-control-plane": true, "without-control-plane": false} {
		t.Run(name, func(t *testing.T) {
			l := startCluster(t, devcluster.Size{Gateways: 3}).startTraffic()
			if !hasControlPlane {
				l.killControlPlane()
			}
			test(t, l)
		})
	}
}

func TestFlowsLeaveADirectPathThatDropsEverything(t *testing.T) {
	runWithAndWithoutControlPlane(t, func(_ *testing.T, l *load) {
		for _, n := range l.tenants {
			n.setHostFault(&simv1.HostFault{CutDirect: true}, n.serverHost)
		}
		var fallbackTime int64
		for index, n := range l.tenants {
			fallbackTime = l.connections[index].waitForPath(n.server, history.PathGateway)
		}
		for _, n := range l.tenants {
			n.setHostFault(nil, n.serverHost)
		}
		l.requireNoLoss(fallbackTime)
	})
}

func TestDiagnosticsShowThePathThatAFlowTakes(t *testing.T) {
	c := startCluster(t, devcluster.Size{})
	n := c.createTenant("acme", c.newPlacement(0, directPath))
	connection := n.startFlow(n.newServerFlow(80))
	requirePath := func(path history.Path) {
		connection.waitForPath(n.server, path)
		trace := c.runCommand(0, "trace", "--tenant", n.name, "--from", "client", "--to", "server", "--protocol", "tcp", "--port", "80")
		require.Equal(t, path.String(), trace["path"])
		expectedRule := map[string]any{"port": "client", "peer_port": "server", "path": path.String()}
		rules := c.runCommand(0, "host", "get", formatHostName(n.clientHost))["direct_rules"].([]any)
		require.Len(t, rules, 1)
		require.Subset(t, rules[0], expectedRule)
		c.waitUntil(func(t *assert.CollectT) {
			flows := n.listDirectRules(t)
			require.Len(t, flows, 1)
			require.Equal(t, path.String(), flows[0].Path)
		})
	}
	requirePath(history.PathDirect)
	n.setHostFault(&simv1.HostFault{CutDirect: true}, n.serverHost)
	requirePath(history.PathGateway)
	n.setHostFault(nil, n.serverHost)
	requirePath(history.PathDirect)
}

// Each gateway in turn is the only one that works, so every flow meets a failed one.
func TestFlowsLeaveGatewaysThatDropData(t *testing.T) {
	runWithAndWithoutControlPlane(t, func(t *testing.T, l *load) {
		gateways := l.ListNames(inventory.Gateway)
		for index, working := range gateways {
			healInput := l.dropPackets(gateways[(index+1)%3], "ip daddr $process meta l4proto udp")
			healOutput := l.dropPackets(gateways[(index+2)%3], "ip saddr $process meta l4proto udp")
			forwardedBytes := l.getMetric(t, working, "fathom_gateway_forwarded_bytes_total")
			l.requireNoLoss(l.waitForPaths())
			require.Greater(t, l.getMetric(t, working, "fathom_gateway_forwarded_bytes_total"), forwardedBytes)
			healInput()
			healOutput()
		}
	})
}

// Probes and their answers are short, so they still pass, as on a link with too small an MTU.
func TestFlowsLeaveAGatewayThatDropsOnlyLongDatagrams(t *testing.T) {
	const flowCount = 8
	c := startCluster(t,
		devcluster.Size{ExtraArguments: map[inventory.Role][]string{inventory.Frontend: {"--offload-policy", "off"}}})
	n := c.createTenant("acme", c.newPlacement(0, directPath))
	c.dropPackets("gateway-1", "ip daddr $process udp length > 1000")
	var flows []*flow
	for index := range uint32(flowCount) {
		flows = append(flows, n.startFlow(n.newServerFlow(80+index)))
	}
	requireMostlyDelivered(flows...)
}

func TestFlowLeavesADirectPathThatDropsOnlyLongDatagrams(t *testing.T) {
	c := startCluster(t, devcluster.Size{})
	connection := c.createTenant("acme", c.newPlacement(0, directPath)).openConnection(80)
	c.dropPackets("simhost-2", "ip saddr "+c.getProcess("simhost-1").IP.String()+" ip daddr $process udp length > 1000")
	requireMostlyDelivered(connection)
}

// requireMostlyDelivered requires that each flow, after its first detection of the fault, loses less than 5% for 10 s.
// That leaves room for a host to try the failed path again.
func requireMostlyDelivered(flows ...*flow) {
	startTime := history.Now() + int64(maxTransitTime)
	endTime := startTime + int64(10*time.Second)
	for _, f := range flows {
		f.waitForSends(endTime + int64(maxTransitTime))
		exchanges := f.listExchanges(f.t, startTime, endTime)
		lost := slices.DeleteFunc(slices.Clone(exchanges), func(packet exchange) bool { return len(packet.replies) > 0 })
		require.Less(f.t, len(lost), len(exchanges)/20, "lost packets among %d of flow %v", len(exchanges), f.definition)
	}
}

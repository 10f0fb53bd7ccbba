package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/history"
)

// A tenant's path selects the rate at which its flow starts: 1.1 times the threshold if direct, otherwise 0.9 times.
func TestRateNearTheThresholdDoesNotFlap(t *testing.T) {
	const packetSize, period, duration = 1000, 6 * time.Second, time.Minute
	runOnEachPath(t, func(t *testing.T, n *tenant) {
		definition := n.newServerFlow(80)
		definition.Size = packetSize
		definition.PacketsPerSecond = 0.9 * offloadThreshold / packetSize
		steady := n.startFlow(definition)
		definition.SourcePort++
		definition.PacketsPerSecond = 0.2 * offloadThreshold / packetSize
		definition.OnPeriod = int64(period)
		definition.OffPeriod = int64(period)
		if n.path == history.PathGateway {
			definition.StartTime = history.Now() + int64(period)
		}
		intermittent := n.startFlow(definition)
		time.Sleep(duration)

		paths := listPaths(steady.requireNoLoss(0, n.server))
		require.Contains(t, paths, history.PathDirect)
		require.LessOrEqual(t, len(paths)-1, 2, "path changes: %v", paths)
		intermittent.requireNoLoss(0, n.server)
	})
}

// The delay keeps a confirmation in transit at the start of most pauses, so that its answer is late
// only because of the pause.
func TestPausedAgentKeepsItsDirectPaths(t *testing.T) {
	const pauseCount, pauseDuration, delay = 8, 300 * time.Millisecond, 20 * time.Millisecond
	c := startCluster(t, devcluster.Size{})
	var tenants []*tenant
	var connections []*flow
	for _, serverHost := range []uint32{1, 2} {
		n := c.createTenant(formatHostName(serverHost), placement{
			packetPath: directPath,
			clientHost: 1,
			serverHost: serverHost,
		})
		tenants = append(tenants, n)
		connections = append(connections, n.openConnection(80))
	}
	c.setHostFault(&simv1.HostFault{Delay: int64(delay)}, 1, 2)
	startTime := history.Now()
	for range pauseCount {
		resume := c.pause("simhost-1")
		time.Sleep(pauseDuration)
		resume()
		connections[0].waitForSends(history.Now() + int64(pauseDuration))
	}
	for index, n := range tenants {
		assert.Equal(t, []history.Path{history.PathDirect},
			listPaths(connections[index].requireNoLoss(startTime, n.server)), "server on %s", n.server.Host)
	}
}

func TestOffloadAndWithdrawalLoseNoPacket(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, n *tenant) {
		n.enforce(newHTTPOnlyPolicy()...)
		// A direct rule covers both directions, so the heavy flow runs with the light one or against it.
		heavySender := n.client
		heavyReceiver := n.server
		if n.path == history.PathGateway {
			heavySender = n.server
			heavyReceiver = n.client
		}
		n.path = history.PathGateway
		light := n.openConnection(80)

		n.path = history.PathDirect
		definition := n.newFlow(heavySender, heavyReceiver.Addresses[0], 80)
		definition.SourcePort++
		heavy := n.startFlow(definition)
		light.waitForPath(n.server, history.PathDirect)
		heavy.requireNoLoss(0, heavyReceiver)

		heavy.stop()
		light.waitForPath(n.server, history.PathGateway)
		n.waitUntil(func(t *assert.CollectT) {
			require.Empty(t, n.listDirectRules(t))
			require.Zero(t, n.getSimulatedHost(t, n.clientHost).DirectRuleCount+n.getSimulatedHost(t,
				n.serverHost).DirectRuleCount)
		})
		light.requireNoLoss(0, n.server)
	})
}

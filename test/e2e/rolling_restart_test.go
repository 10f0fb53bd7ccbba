package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestRollingRestartLosesNoPacketAndNoWrite(t *testing.T) {
	t.Parallel()
	for _, role := range []inventory.Role{inventory.Controller, inventory.Frontend, inventory.Gateway} {
		t.Run(string(role), func(t *testing.T) {
			startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
				// As in an automated upgrade, readiness alone decides when the next process stops.
				for _, name := range slices.Repeat(l.ListNames(role), 2) {
					l.terminate(name)()
				}
				l.waitUntilHealthy()
				l.requireNewVMsAnswer()
			})
		})
	}
}

// The openers stay silent after the restart, so only saved entries can admit the servers' packets.
func TestGracefulAgentRestartKeepsConnections(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	stopWrites := l.startWrites()
	for _, name := range l.ListNames(inventory.Simhost) {
		l.terminate(name)()
	}
	for index, n := range l.tenants {
		replies := n.startReverseFlow(l.connections[index].definition, n.server)
		replies.waitForPath(n.client, n.path)
		replies.requireNoLoss(0, n.client)
	}
	stopWrites()
	l.requireProgress()
}

func TestGatewayPoolIsReplacedWithoutLoss(t *testing.T) {
	startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
		for _, old := range l.ListNames(inventory.Gateway) {
			added := l.addProcess(inventory.Gateway).Name
			l.runCommand(0, "certificate", "issue", "gateway", added, "--credentials", added)
			l.startProcesses(added)
			l.terminate(old)
		}
		l.requireNewVMsAnswer()
		l.waitUntil(func(t *assert.CollectT) {
			var ready []string
			for _, gateway := range l.getStatus(t, l.api).Gateways {
				if gateway.State == "ready" {
					ready = append(ready, gateway.Name)
				}
			}
			require.ElementsMatch(t, []string{"gateway-3", "gateway-4"}, ready)
		})
	})
}

func TestFlowsSurviveAGatewayWithoutItsFeed(t *testing.T) {
	startCluster(t, devcluster.Size{}).runUnderLoad(func(l *load) {
		for _, gateway := range l.ListNames(inventory.Gateway) {
			heal := l.dropPackets(gateway, dialedInput)
			l.requireNewVMsAnswer()
			l.requireProgress()
			heal()
			l.waitUntilHealthy()
		}
	})
}

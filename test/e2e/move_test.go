package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// The opener of the connection stays silent, so only the entry from the old host can admit the server's packets.
func TestMovedPortKeepsItsConnections(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, n *tenant) {
		n.enforce(newHTTPOnlyPolicy()...)
		idle := n.openConnection(80)
		idle.stop()
		definition := n.newServerFlow(80)
		definition.SourcePort++
		busy := n.startFlow(definition)

		for _, host := range []uint32{n.spareHost, n.clientHost, n.spareHost, n.serverHost} {
			n.server = n.enforce(newPortMove("server", host)).Results[0].GetPort()
			replies := n.startReverseFlow(idle.definition, n.server)
			replies.waitForPath(n.client, n.path)
			replies.requireNoLoss(0, n.client)
			replies.stop()
			busy.waitForPath(n.server, n.path)
		}
		busy.stop()

		replies := n.startReverseFlow(idle.definition, n.server)
		n.enforce(newPortMove("client", n.spareHost))
		replies.waitForPath(n.client, n.path)
		replies.requireNoLoss(0, n.client)
	})
}

// The checker judges the echoes: one that the VM sends while it is on a host must arrive.
func TestRepeatedMovesLoseNoPacket(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, n *tenant) {
		n.enforce(newHTTPOnlyPolicy()...)
		echoed := n.openConnection(80)
		definition := n.newServerFlow(80)
		definition.SourcePort = definition.SourcePort + 1
		definition.Echo = false
		oneWay := n.startFlow(definition)
		for index := range 40 {
			n.enforce(newPortMove("server", []uint32{n.spareHost, n.serverHost}[index%2]))
		}
		echoed.waitForPath(n.server, n.path)
		oneWay.requireNoLoss(0, n.server)
	})
}

func TestPortMovesAwayFromAFailedHost(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]*simv1.HostFault{"crashed": {Crashed: true}, "partitioned": controlPartition} {
		t.Run(name, func(t *testing.T) {
			runOnEachPath(t, func(_ *testing.T, n *tenant) {
				n.enforce(append(newHTTPOnlyPolicy(), newPortMove("server", n.spareHost))...)
				connection := n.openConnection(80)
				n.setHostFault(fault, n.spareHost)
				move := n.write(newPortMove("server", n.serverHost))
				n.waitUntilInForce(move, "server")
				n.waitUntilInForce(move)
				moveTime := history.Now()
				connection.waitForPath(n.server, n.path)

				n.setHostFault(nil, n.spareHost)
				n.waitUntil(func(t *assert.CollectT) { require.Empty(t, n.getSimulatedHost(t, n.spareHost).PortIds) })
				for _, packet := range connection.requireNoLoss(moveTime, n.server) {
					require.Equal(n.t, n.serverHost, packet.requests[0].Receiver.Host)
				}
			})
		})
	}
}

func TestMoveDuringAStallOfEveryFrontendLosesNoPacket(t *testing.T) {
	const stallDuration = 6 * time.Second
	c := startCluster(t, devcluster.Size{})
	n := c.createTenant("acme", c.newPlacement(0, gatewayPath))
	definition := n.newServerFlow(80)
	definition.Echo = false
	oneWay := n.startFlow(definition)
	oneWay.waitForPath(n.server, n.path)

	resume := c.pause(c.ListNames(inventory.Frontend)...)
	move := n.write(newPortMove("server", n.spareHost))
	time.Sleep(stallDuration)
	resume()
	n.waitUntilInForce(move)
	oneWay.requireNoLoss(0, n.server)
}

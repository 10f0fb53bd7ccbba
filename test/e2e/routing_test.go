package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

func TestFlowFollowsRouteChanges(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, n *tenant) {
		first := n.bootVM(newRouterCreation("first", n.serverHost))
		second := n.bootVM(newRouterCreation("second", n.serverHost))
		third := n.bootVM(newRouterCreation("third", n.spareHost))
		routed := n.startFlow(n.newFlow(n.client, n.externalAddress, 80))
		for _, step := range []struct {
			change *fathomv1.Operation
			// expectedNextHop is nil if the packets must be dropped.
			expectedNextHop *fathomv1.Port
		}{
			{newRouteCreation("default", n.defaultPrefix, "first"), first},
			{newRouteCreation("specific", n.externalPrefix, "second"), second},
			{newNextHopChange("specific", "third"), third},
			{newNextHopChange("specific", "drop"), nil},
			{newNextHopChange("specific", "second"), second},
			{newPortDeletion("second"), nil},
			{newRouteDeletion("specific"), first},
		} {
			n.enforce(step.change)
			changeTime := history.Now()
			if step.expectedNextHop == nil {
				requireNoDelivery(changeTime, routed)
				continue
			}
			routed.waitForPath(step.expectedNextHop, n.path)
			routed.requireNoLoss(changeTime, step.expectedNextHop)
		}
	})
}

func TestTTLEndsARoutingLoop(t *testing.T) {
	// A packet starts with a TTL of 64, and the route and the VM each decrement it.
	const packetCount, expectedDeliveryCount = 200, 32
	runOnEachPath(t, func(t *testing.T, n *tenant) {
		router := n.bootVM(newRouterCreation("router", n.serverHost))
		n.enforce(newRouteCreation("default", n.defaultPrefix, "router"))
		definition := n.newFlow(n.client, n.externalAddress, 80)
		connection := n.startFlow(definition)
		connection.waitForPath(router, n.path)
		definition.Forward = true
		definition.PacketCount = packetCount
		loop := n.startFlow(definition)

		requireEndedLoops := func(t require.TestingT) {
			exchanges := loop.listExchanges(t, 0, history.Now())
			require.Equal(t, packetCount, len(exchanges))
			for _, packet := range exchanges {
				require.Equal(t, expectedDeliveryCount, len(packet.requests), "deliveries of packet %d", packet.sequence)
				require.Equal(t, router.Id, packet.requests[0].Receiver.PortID)
			}
			require.Contains(t, listPaths(exchanges), n.path, "first hop")
		}
		n.waitUntil(func(t *assert.CollectT) { requireEndedLoops(t) })
		connection.requireNoLoss(0, router)
		requireEndedLoops(t)
	})
}

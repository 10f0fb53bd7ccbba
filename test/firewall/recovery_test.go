package firewall

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/network/packet"
)

// floodPacketCount exceeds the packets that a port may send at once with geneve.UnknownOpener.
const floodPacketCount = 6000

var denyAll = rule{isDeny: true, priority: 65535}

// runAfterEachLoss calls test with the server's socket of a connection whose entry the server's host has lost.
func runAfterEachLoss(t *testing.T, protocol uint8, test func(n *network, server *socket)) {
	for name, loseEntry := range entryLosses {
		t.Run(name, func(t *testing.T) {
			runInEachFamily(t, func(_ *testing.T, n *network) {
				client, server := n.connectWithAllowList()
				n.setRules(rule{protocol: protocol, port: 8001}, denyAll)
				if protocol != tcp {
					client, server = pairSockets(protocol, n.client.bind(40000), n.server.bind(8001))
				}
				n.requireDelivery(client.buildData(), server.buildData())
				loseEntry(n)
				test(n, server)
			})
		})
	}
}

// pairAllowedUDPSockets returns the ends of a flow that only the client may open.
func (n *network) pairAllowedUDPSockets() (client, server *socket) {
	n.setRules(rule{protocol: udp, port: 8001})
	return pairSockets(udp, n.client.bind(40000), n.server.bind(8001))
}

// countDatagramsTo returns a counter of the datagrams that reach the host of p from now on.
func (n *network) countDatagramsTo(p *port) *int {
	count := new(int)
	n.isLost = func(datagram queuedDatagram) bool {
		if datagram.destination == p.host.address {
			*count++
		}
		return false
	}
	return count
}

func TestRepliesOfALostEntryPassADenyRuleOnlyWhileTheOpeningIsAllowed(t *testing.T) {
	for _, protocol := range []uint8{tcp, udp} {
		runAfterEachLoss(t, protocol, func(n *network, server *socket) {
			unopened, _ := pairSockets(protocol, n.server.bind(8001), n.client.bind(40001))
			n.requireDrop(unopened.buildData())
			n.setRules(denyAll)
			n.requireDrop(server.buildData())
			n.setRules(rule{protocol: protocol, port: 8001}, denyAll)
			n.requireDelivery(server.buildData())
			n.requireDrop(unopened.buildData())
			n.setRules(denyAll)
			n.requireDrop(server.buildData())
		})
	}
}

func TestSilentOpenerReceivesTheResetOfALostEntry(t *testing.T) {
	runAfterEachLoss(t, tcp, func(n *network, server *socket) { n.requireDelivery(server.buildSegment(packet.TCPRst)) })
}

func TestUDPStreamToASilentOpenerRegainsItsEntry(t *testing.T) {
	runAfterEachLoss(t, udp, func(n *network, server *socket) {
		n.requireDelivery(server.buildFragments(1))
		for range floodPacketCount {
			n.requireDelivery(server.buildData())
		}
		for range 3 {
			n.advanceTime(time.Minute)
			n.requireDelivery(server.buildData())
		}
	})
}

func TestDeniedFloodIsCountedByItsRuleAndDelaysNoRecovery(t *testing.T) {
	for _, protocol := range []uint8{tcp, udp} {
		runAfterEachLoss(t, protocol, func(n *network, server *socket) {
			receivedCount := n.countDatagramsTo(n.client)
			unopened, _ := pairSockets(protocol, n.server.bind(8001), n.client.bind(40001))
			for range floodPacketCount {
				n.requireDrop(unopened.buildData())
			}
			require.Less(n.t, *receivedCount, floodPacketCount/2)
			drops := map[packet.DropKey]uint64{}
			n.forwarder.AddDropCounts(drops)
			key := packet.DropKey{TenantID: tenantID, Reason: packet.DropFirewall, RuleID: slices.Max(n.ruleIDs)}
			require.Equal(n.t, map[packet.DropKey]uint64{key: floodPacketCount}, drops)
			n.requireDelivery(server.buildData())
		})
	}
}

func TestDeniedUDPOfAPortWithACompleteTableEndsAtTheGateway(t *testing.T) {
	runInEachFamily(t, func(t *testing.T, n *network) {
		n.setRules(rule{protocol: udp, port: 8001})
		n.advanceTime(3 * time.Minute)
		created := n.createPort(port{tag: 20, host: n.server.host})
		receivedCount := n.countDatagramsTo(n.client)
		for _, sender := range []*port{n.server, created} {
			unopened, _ := pairSockets(udp, sender.bind(8001), n.client.bind(40001))
			n.requireDrop(unopened.buildData())
		}
		require.Zero(t, *receivedCount)
	})
}

func TestNewOwnerOfAnAddressCannotResumeItsUDPFlows(t *testing.T) {
	runAfterEachLoss(t, udp, func(n *network, server *socket) {
		description := *n.server
		n.deletePort(n.server)
		successor := n.createPort(description)
		successor.host.restartWithEmptyDisk()
		n.requireDrop(server.buildData().via(successor))
	})
}

func TestThirdPortCannotResumeAConnectionAgainstItsEgressRules(t *testing.T) {
	for _, protocol := range []uint8{tcp, udp} {
		runInEachFamily(t, func(_ *testing.T, n *network) {
			client, server := n.connectWithAllowList()
			if protocol != tcp {
				client, server = pairSockets(protocol, n.client.bind(40000), n.server.bind(8001))
			}
			allowAll := rule{priority: 2}
			n.setRules(allowAll)
			n.requireDelivery(client.buildData(), server.buildData(), server.buildData().via(n.firstRouter))
			n.setRules(allowAll, rule{isEgress: true, isDeny: true, target: n.firstRouter})
			n.requireDrop(server.buildData().via(n.firstRouter))
		})
	}
}

func TestHostWithoutAFrontendRegainsALostUDPEntry(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		client, server := n.pairAllowedUDPSockets()
		n.requireDelivery(client.buildData(), server.buildData())
		h := n.server.host
		h.connections = conntrack.MemoryStorage{}
		h.restoreMachine()
		h.machine.SetAttached(n.now, n.server.ID, true, h)
		n.requireDelivery(server.buildData())
	})
}

func TestDeniedPacketsTakeFewHoldSlotsOfALaggingHost(t *testing.T) {
	const packetCount = 2000
	runAfterEachLoss(t, udp, func(n *network, _ *socket) {
		lagging := n.hosts[2]
		lagging.crash()
		n.bindPort(n.client, lagging)
		lagging.restoreMachine()
		unopened, _ := pairSockets(udp, n.server.bind(8001), n.client.bind(40001))
		for range packetCount {
			n.requireDrop(unopened.buildData())
		}
		require.Less(n.t, lagging.machine.SumCounters().IndexByName()["held_packets"], uint64(packetCount/4))
	})
}

func TestTimeThatAHostDidNotObserveIsNoSilenceOfARevokedOpener(t *testing.T) {
	for _, restart := range []func(*host){(*host).start, (*host).restartWithEmptyDisk} {
		runInEachFamily(t, func(_ *testing.T, n *network) {
			client, server := n.pairAllowedUDPSockets()
			n.requireDelivery(client.buildData(), server.buildData())
			n.setRules(rule{target: n.client})
			n.client.host.crash()
			n.advanceTime(2 * time.Second)
			restart(n.client.host)
			n.requireDelivery(server.buildData())
			n.requireDrop(client.buildData())
			n.advanceTime(2 * time.Second)
			n.requireDelivery(server.buildData(), client.buildData())
		})
	}
}

func TestPauseOfAHostIsNoSilenceOfARevokedOpener(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		client, server := n.pairAllowedUDPSockets()
		n.requireDelivery(client.buildData(), server.buildData())
		n.setRules(rule{target: n.client})
		n.advanceTime(2 * time.Second)
		n.client.host.stalledAt, n.client.host.resumedAt = n.now-2*time.Second, n.now+time.Millisecond
		n.requireDelivery(server.buildData())
		n.requireDrop(client.buildData())
		n.advanceTime(2 * time.Second)
		n.requireDelivery(server.buildData(), client.buildData())
	})
}

package firewall

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

// entryLosses are the faults after which the server's host has no connection entry.
var entryLosses = map[string]func(n *network){
	"empty disk": func(n *network) { n.server.host.restartWithEmptyDisk() },
	"dead host": func(n *network) {
		n.server.host.crash()
		n.bindPort(n.server, n.hosts[3])
	},
}

func TestSilentOpenerReceivesDataAfterItsPeerLostTheEntry(t *testing.T) {
	for name, loseEntry := range entryLosses {
		t.Run(name, func(t *testing.T) {
			runInEachFamily(t, func(_ *testing.T, n *network) {
				client, server := n.connectWithAllowList()
				loseEntry(n)
				n.advanceTime(2 * time.Second)
				unopened, _ := pairSockets(tcp, n.server.bind(8001), n.client.bind(40001))
				n.requireDrop(unopened.buildData())
				n.setRules()
				n.requireDrop(server.buildData())
				n.setRules(rule{protocol: tcp, port: 8001, target: n.server})
				n.requireDelivery(server.buildData(), client.buildData(), server.buildData())
			})
		})
	}
}

func TestNewOwnerOfAnAddressCannotResumeItsConnections(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		_, server := n.connectWithAllowList()
		n.setRules(rule{protocol: tcp, port: 8001})
		description := *n.server
		n.deletePort(n.server)
		successor := n.createPort(description)
		n.requireDrop(server.buildData().via(successor))
		n.requireDelivery(server.peer.buildData(), server.buildData().via(successor))
	})
}

// No host can tell the server's packet from one that belongs to no connection. See journal/decisions/known-limits.md.
func TestRepliesAreDroppedUntilTheOpenerSendsAfterBothEntriesAreLost(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		client, server := n.connectWithAllowList()
		n.client.host.restartWithEmptyDisk()
		n.server.host.restartWithEmptyDisk()
		n.requireDrop(server.buildData())
		n.requireDelivery(client.buildData(), server.buildData())
	})
}

// No host can tell this connection from one that the server has opened. See journal/decisions/known-limits.md.
func TestRevokedConnectionContinuesAsOneOfItsPeerAfterBothEntriesAreLost(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		client, server := n.connectWithAllowList()
		n.setRules(rule{protocol: tcp, target: n.client})
		n.requireDrop(client.buildData())
		n.client.host.restartWithEmptyDisk()
		n.server.host.restartWithEmptyDisk()
		n.requireDrop(client.buildData())
		n.requireDelivery(server.buildData(), client.buildData())
		n.setRules()
		n.requireDrop(server.buildData(), client.buildData())
	})
}

func TestFirstUDPReplyPassesAfterItsEntryIsLost(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		client, server := n.pairAllowedUDPSockets()
		n.requireDelivery(client.buildData())
		n.server.host.restartWithEmptyDisk()
		n.requireDelivery(server.buildData())
	})
}

func TestNewOwnerOfAnAddressCannotAnswerItsUnansweredFlows(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		client, server := n.pairAllowedUDPSockets()
		n.requireDelivery(client.buildData())
		description := *n.server
		n.deletePort(n.server)
		successor := n.createPort(description)
		successor.host.restartWithEmptyDisk()
		n.requireDrop(server.buildData().via(successor))
	})
}

// No host or gateway can tell this reply from that of the previous test. See journal/decisions/lost-connection-entries.md.
func TestKnownIssueFirstUDPReplyIsDroppedAfterALostEntryAndAChange(t *testing.T) {
	runInEachFamily(t, func(t *testing.T, n *network) {
		client, server := n.pairAllowedUDPSockets()
		n.requireDelivery(client.buildData())
		entryLosses["dead host"](n)
		receivers := n.sendPackets(n.server, server.buildData().packets...)
		knownissues.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, receivers) })
	})
}

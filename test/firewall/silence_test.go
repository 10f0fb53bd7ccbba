package firewall

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
)

// In each case the client keeps sending for 2 s, and no entry of its current host shows that.
func TestOnlyObservedSilenceReplacesARevokedOpener(t *testing.T) {
	const duration = 2 * time.Second
	for name, hidePackets := range map[string]func(n *network, client *socket){
		"overflow of the guest's queue": func(n *network, _ *socket) {
			n.advanceTime(duration)
			n.client.host.overflowedAt = n.now
		},
		"stall that outlasts the entry": func(n *network, client *socket) {
			n.client.host.stalledAt, n.client.host.resumedAt = n.now, n.now+3*time.Minute+time.Second
			n.isLost = func(queuedDatagram) bool { return true }
			for range 3 {
				n.advanceTime(time.Minute)
				n.requireDrop(client.peer.buildData())
			}
			n.isLost = nil
		},
		"drop before tracking": func(n *network, client *socket) {
			n.advanceTime(duration)
			n.sendPackets(n.client, packet.AppendUDP(nil, client.address, client.peer.address, make([]byte, 2000))) // It exceeds the MTU.
		},
		"eviction": func(n *network, client *socket) {
			n.advanceTime(duration)
			n.requireDrop(client.buildData())
			for serverPort := range uint16(20 * connectionLimit) {
				request, reply := pairSockets(udp, n.server.bind(10000+serverPort), n.client.bind(53))
				n.requireDelivery(request.buildData(), reply.buildData())
				n.isLost = func(queuedDatagram) bool { return true }
				n.requireDrop(client.peer.buildData()) // The server's host keeps its entry.
				n.isLost = nil
			}
		},
		"guest that still runs on its old host": func(n *network, _ *socket) {
			n.bindPort(n.client, n.hosts[3])
			n.advanceTime(duration)
			n.client.host.overflowedAt = n.now // The observation is as empty as before a first frame.
		},
		"old host that learns of the move late": func(n *network, client *socket) {
			n.advanceTime(duration)
			n.requireDelivery(client.peer.buildData())
			n.bindPort(n.client, n.hosts[3])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInEachFamily(t, func(_ *testing.T, n *network) {
				client, server := n.pairAllowedUDPSockets()
				n.requireDelivery(client.buildData(), server.buildData())
				n.setRules(rule{target: n.client})
				n.advanceTime(duration)
				n.requireDrop(client.buildData())
				hidePackets(n, client)
				n.requireDelivery(server.buildData())
				n.requireDrop(client.buildData())
				n.advanceTime(duration)
				n.requireDelivery(server.buildData(), client.buildData())
			})
		})
	}
}

func TestIdleOpenerIsReplacedAfterARestartOrMove(t *testing.T) {
	for _, interrupt := range []func(*network){
		func(n *network) { n.client.host.start() },
		func(n *network) { n.bindPort(n.client, n.hosts[3]) },
	} {
		runInEachFamily(t, func(_ *testing.T, n *network) {
			client, server := n.pairAllowedUDPSockets()
			n.requireDelivery(client.buildData(), server.buildData())
			interrupt(n)
			n.setRules(rule{target: n.client})
			n.advanceTime(2 * time.Second)
			n.requireDelivery(server.buildData(), client.buildData())
		})
	}
}

// The client answers each packet of the server's stream, so it is silent only because its agent is down.
func TestRevokedOpenerThatOnlyAnswersStaysRevokedAfterARestart(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		client, server := n.pairAllowedUDPSockets()
		n.requireDelivery(client.buildData(), server.buildData())
		n.setRules(rule{target: n.client})
		n.client.host.crash()
		n.advanceTime(3 * time.Second)
		n.client.host.start()
		answerCount := 0
		for range 10 {
			if len(n.sendPackets(n.server, server.buildData().packets...)) > 0 {
				n.requireDrop(client.buildData())
				answerCount++
			}
			n.advanceTime(300 * time.Millisecond)
		}
		require.Equal(n.t, 10, answerCount)
	})
}

// The host cannot tell the client's reply from a request of an opener that never paused. See journal/decisions/known-limits.md.
func TestRevokedOpenerThatSendsRightAfterARestartIsDroppedUntilItPauses(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		client, server := n.pairAllowedUDPSockets()
		n.requireDelivery(client.buildData(), server.buildData())
		n.setRules(rule{target: n.client})
		n.advanceTime(4 * time.Second)
		n.client.host.start()
		for range 3 {
			n.requireDelivery(server.buildData())
			n.requireDrop(client.buildData())
			n.advanceTime(900 * time.Millisecond)
		}
		n.advanceTime(200 * time.Millisecond)
		n.requireDelivery(server.buildData(), client.buildData())
	})
}

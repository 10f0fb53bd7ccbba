package firewall

import (
	"testing"
	"time"
)

func TestDirectServerReturnKeepsItsOpener(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		for _, virtual := range []*socket{n.bindOutside(443), n.server.bind(443)} {
			client, server := pairSockets(udp, n.client.bind(40000), virtual)
			n.setRules(allowAll, rule{isDeny: true, target: n.secondRouter})
			n.requireDelivery(client.buildData(), server.buildData().via(n.secondRouter))
			n.advanceTime(2 * time.Second)
			n.requireDelivery(server.buildData().via(n.secondRouter), client.buildData())
			n.setRules(allowAll, rule{isEgress: true, isDeny: true, target: n.client})
			n.requireDrop(client.buildData())
		}
	})
}

func TestForwardedOpenerStaysAfterItsPeerLostTheEntry(t *testing.T) {
	for name, loseEntry := range entryLosses {
		t.Run(name, func(t *testing.T) {
			runInEachFamily(t, func(_ *testing.T, n *network) {
				n.setRules(allowAll)
				client, server := pairSockets(udp, n.bindOutside(40000), n.server.bind(443))
				n.requireDelivery(client.buildData(), server.buildData())
				loseEntry(n)
				n.requireDelivery(server.buildData(), client.buildData(), server.buildData())
				n.setRules(allowAll, rule{isEgress: true, isDeny: true, target: n.server})
				n.requireDelivery(server.buildData())
				n.setRules(rule{target: n.firstRouter})
				n.requireDrop(client.buildData())
			})
		})
	}
}

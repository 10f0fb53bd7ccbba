package firewall

import (
	"testing"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/route"
)

func TestRepliesOfANextHopEndWithItsRoute(t *testing.T) {
	for _, protocol := range []uint8{tcp, udp} {
		runInEachFamily(t, func(_ *testing.T, n *network) {
			n.setRules(rule{target: n.firstRouter})
			client, server := pairSockets(protocol, n.client.bind(40000), n.bindOutside(443))
			if protocol == tcp {
				n.connect(client, server)
			}
			for _, removal := range []*statev1.Mutation{route.NewDeletion(n.outside), route.NewPut(route.Route{ID: n.allocateID(), Prefix: n.outside})} {
				n.routeOutside(n.firstRouter)
				n.requireDelivery(client.buildData(), server.buildData())
				n.commit(removal)
				n.requireDrop(server.buildData(), server.buildErrorFrom(n.firstRouter))
			}
		})
	}
}

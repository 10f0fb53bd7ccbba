package firewall

import (
	"testing"
	"time"
)

func TestFormerHostRestoresNoClosedConnection(t *testing.T) {
	for name, useFormerHost := range map[string]func(n *network){
		"move back": func(n *network) { n.bindPort(n.server, n.hosts[1]) },
		"move back with another connection": func(n *network) {
			_, server := n.connect(n.client.bind(40001), n.server.bind(8001))
			n.bindPort(n.server, n.hosts[1])
			n.requireDelivery(server.buildData())
		},
		"restart": func(n *network) { n.hosts[1].start() },
	} {
		t.Run(name, func(t *testing.T) {
			runInEachFamily(t, func(_ *testing.T, n *network) {
				client, server := n.connectWithAllowList()
				n.bindPort(n.server, n.hosts[3])
				n.requireDelivery(client.buildSegment(finACK), server.buildSegment(finACK))
				n.advanceTime(3 * time.Minute)
				useFormerHost(n)
				n.advanceTime(time.Second)
				n.requireDrop(server.buildData())
			})
		})
	}
}

func TestConnectionOfAnAbandonedMoveSurvivesARestart(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		_, server := n.connectWithAllowList()
		n.bindPort(n.server, n.hosts[3])
		n.hosts[3].crash()
		n.bindPort(n.server, n.hosts[1])
		n.hosts[1].start()
		n.client.host.restartWithEmptyDisk()
		n.requireDelivery(server.buildData())
	})
}

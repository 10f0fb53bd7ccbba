package firewall

import "testing"

// connectThroughOtherRouter opens a connection through secondRouter, whose replies leave through firstRouter against
// the server's egress rules. It returns the rules other than opening.
func (n *network) connectThroughOtherRouter(opening rule) (client, server *socket, otherRules []rule) {
	otherRules = []rule{{target: n.firstRouter}, {isEgress: true, isDeny: true, target: n.server}}
	n.setRules(append(otherRules, opening)...)
	client = n.bindOutside(40000)
	client.port = n.secondRouter
	client, server = n.connect(client, n.server.bind(443))
	return client, server, otherRules
}

func TestErrorOfANextHopIsJudgedByThePortOfTheOpening(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		opening := rule{protocol: tcp, port: 443}
		_, server, rules := n.connectThroughOtherRouter(opening)
		n.setRules(append(rules, opening, rule{isEgress: true, isDeny: true, protocol: tcp, target: n.firstRouter})...)
		n.requireDelivery(server.buildData(), server.buildErrorFrom(n.firstRouter))
		n.setRules(append(rules, opening, rule{isEgress: true, isDeny: true, protocol: tcp, target: n.secondRouter})...)
		n.requireDrop(server.buildData(), server.buildErrorFrom(n.firstRouter))
	})
}

func TestRepliesOutliveTheRouterOfTheirOpening(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		_, server, rules := n.connectThroughOtherRouter(rule{protocol: tcp, port: 443})
		n.deletePort(n.secondRouter)
		n.requireDelivery(server.buildData())
		n.setRules(rules...)
		n.requireDrop(server.buildData())
	})
}

func TestRepliesOutliveTheForwardingOfTheRouterOfTheirOpening(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		_, server, rules := n.connectThroughOtherRouter(rule{protocol: tcp, port: 443})
		n.secondRouter.isForwarding = false
		n.bindPort(n.secondRouter, n.secondRouter.host)
		n.requireDelivery(server.buildData())
		n.setRules(rules...)
		n.requireDrop(server.buildData())
	})
}

func TestOpenerBehindAnotherRouterRestoresALostEntry(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		client, server, rules := n.connectThroughOtherRouter(rule{protocol: tcp, port: 443})
		n.server.host.restartWithEmptyDisk()
		n.requireDelivery(client.buildData(), server.buildData())
		n.setRules(rules...)
		n.requireDrop(client.buildData(), server.buildData())
	})
}

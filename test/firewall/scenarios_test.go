package firewall

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const day = 24 * time.Hour

var allowAll = rule{priority: 65534}

func (n *network) requireDelivery(transmissions ...transmission) {
	n.t.Helper()
	for index, sent := range transmissions {
		require.Len(n.t, n.sendPackets(sent.sender, sent.packets...), len(sent.packets), "transmission %d", index)
	}
}

func (n *network) requireDrop(transmissions ...transmission) {
	n.t.Helper()
	for index, sent := range transmissions {
		require.Empty(n.t, n.sendPackets(sent.sender, sent.packets...), "transmission %d", index)
	}
}

func (n *network) connect(client, server *socket) (*socket, *socket) {
	n.t.Helper()
	pairSockets(tcp, client, server)
	n.requireDelivery(client.buildSegment(syn), server.buildSegment(synACK), client.buildData())
	return client, server
}

// connectWithAllowList leaves one rule, so that the server's packets pass only as replies.
func (n *network) connectWithAllowList() (client, server *socket) {
	n.t.Helper()
	n.setRules(rule{protocol: tcp, port: 8001, target: n.server})
	return n.connect(n.client.bind(40000), n.server.bind(8001))
}

func TestDenyRuleEndsConnectionWhoseEntriesWereLost(t *testing.T) {
	for name, loseEntries := range map[string]func(n *network){
		"empty disks": func(n *network) {
			n.client.host.restartWithEmptyDisk()
			n.server.host.restartWithEmptyDisk()
		},
		"client's empty disk": func(n *network) { n.client.host.restartWithEmptyDisk() },
		"server's empty disk": func(n *network) { n.server.host.restartWithEmptyDisk() },
		"expiry":              func(n *network) { n.advanceTime(6 * day) },
	} {
		t.Run(name, func(t *testing.T) {
			runInEachFamily(t, func(_ *testing.T, n *network) {
				n.setRules(allowAll)
				client, server := n.connect(n.client.bind(40000), n.server.bind(8001))
				loseEntries(n)
				n.requireDelivery(server.buildData(), client.buildData())
				for _, isEgress := range []bool{false, true} {
					n.setRules(allowAll, rule{isEgress: isEgress, isDeny: true, protocol: tcp, port: 8001})
					n.advanceTime(2 * time.Second)
					n.requireDelivery(server.buildData())
					n.requireDrop(client.buildData())
				}
			})
		})
	}
}

func TestConnectionSurvivesCrashes(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		client, server := n.connectWithAllowList()
		n.server.host.crash()
		n.client.host.crash()
		n.advanceTime(time.Hour)
		n.server.host.start()
		n.client.host.start()
		n.requireDelivery(server.buildData(), client.buildData())
	})
}

func TestOpenerRestoresEntryOfHostWithEmptyDisk(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		client, server := n.connectWithAllowList()
		n.setRules(rule{protocol: tcp, port: 8001}, rule{isDeny: true, priority: 65535})
		n.server.host.restartWithEmptyDisk()
		n.isLost = func(queuedDatagram) bool { return true }
		n.requireDrop(server.buildData())
		n.isLost = nil
		n.requireDelivery(client.buildData(), server.buildData())
		n.advanceTime(day)
		n.requireDelivery(server.buildData())
	})
}

func TestConnectionFollowsItsPort(t *testing.T) {
	for name, move := range map[string]func(n *network){
		"to a stopped host and back": func(n *network) {
			n.hosts[3].crash()
			n.bindPort(n.server, n.hosts[3])
			n.advanceTime(time.Minute)
			n.bindPort(n.server, n.hosts[1])
		},
		"to a host that crashes and back": func(n *network) {
			n.bindPort(n.server, n.hosts[3])
			n.advanceTime(time.Minute)
			n.hosts[3].crash()
			n.bindPort(n.server, n.hosts[1])
		},
		"to a host that starts later": func(n *network) {
			n.hosts[3].crash()
			n.bindPort(n.server, n.hosts[3])
			n.advanceTime(time.Minute)
			n.hosts[3].start()
		},
		"through a stopped host": func(n *network) {
			n.hosts[3].crash()
			n.bindPort(n.server, n.hosts[3])
			n.bindPort(n.server, n.hosts[2])
		},
		"unbound and back": func(n *network) {
			n.bindPort(n.server, nil)
			n.advanceTime(time.Minute)
			n.bindPort(n.server, n.hosts[1])
		},
		"unbound, through a crash, to another host": func(n *network) {
			n.bindPort(n.server, nil)
			n.hosts[1].start()
			n.advanceTime(time.Minute)
			n.bindPort(n.server, n.hosts[2])
		},
		"from a stopped host": func(n *network) {
			n.hosts[1].crash()
			n.bindPort(n.server, n.hosts[2])
			n.hosts[1].start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInEachFamily(t, func(_ *testing.T, n *network) {
				_, server := n.connectWithAllowList()
				move(n)
				n.advanceTime(1100 * time.Millisecond)
				n.requireDelivery(server.buildData())
			})
		})
	}
}

func TestHandoffIsCompleteDespiteLoss(t *testing.T) {
	n := newNetwork(t, families[0])
	n.connectWithAllowList()
	var servers []*socket
	for clientPort := range uint16(900) {
		_, server := n.connect(n.client.bind(1+clientPort), n.server.bind(8001))
		servers = append(servers, server)
	}
	random := rand.New(rand.NewPCG(1, 1))
	n.isLost = func(queuedDatagram) bool { return random.IntN(3) == 0 }
	n.bindPort(n.server, n.hosts[3])
	n.advanceTime(5 * time.Second)
	n.isLost = func(datagram queuedDatagram) bool {
		require.Failf(t, "a complete handoff is repeated", "datagram to %s", datagram.destination)
		return false
	}
	n.advanceTime(11 * time.Minute)
	require.Empty(t, n.hosts[1].connections.List(), "the old host frees the connections after their retention")
	n.isLost = nil
	for _, server := range servers {
		n.requireDelivery(server.buildData())
	}
}

func TestDeletedPortLeavesNoConnection(t *testing.T) {
	runInEachFamily(t, func(t *testing.T, n *network) {
		_, server := n.connectWithAllowList()
		n.deletePort(n.client)
		n.createPort(port{tag: n.client.tag, host: n.hosts[0]})
		n.requireDrop(server.buildData())
		n.advanceTime(time.Second)
		require.Empty(t, n.hosts[0].connections.List())
	})
}

func TestErrorIsJudgedAsTheQuotedConnection(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		n.setRules(rule{protocol: tcp, port: 443, target: n.server})
		client, server := n.connect(n.bindOutside(40000), n.server.bind(443))
		related := []transmission{
			server.buildErrorFrom(n.firstRouter),
			server.buildErrorFrom(n.secondRouter),
			server.buildError(makeAddress(n.outside, 1)).via(n.firstRouter),
			server.buildPeerError(),
			client.buildPeerError(),
		}
		n.requireDelivery(related...)

		_, unconnected := pairSockets(tcp, n.bindOutside(40001), n.server.bind(443))
		quoted := server.buildData().packets[0]
		errorType := server.buildPeerError().packets[0][packet.GetIPHeaderLength(n.server.Address)]
		misaddressed := packet.AppendICMP(nil, n.firstRouter.Address, n.client.Address, errorType, 0, 0, quoted)
		n.requireDrop(unconnected.buildErrorFrom(n.firstRouter), client.wrap(misaddressed))

		n.setRules(rule{protocol: tcp, target: n.firstRouter})
		n.requireDrop(related...)
	})
}

func TestTimeoutFollowsTheTCPState(t *testing.T) {
	type segments = []transmission
	for name, test := range map[string]struct {
		build  func(client, server *socket) segments
		isOpen bool
	}{
		"established":        {func(_, _ *socket) segments { return nil }, true},
		"client half-closed": {func(c, _ *socket) segments { return segments{c.buildSegment(finACK)} }, true},
		"server half-closed": {func(_, s *socket) segments { return segments{s.buildSegment(finACK)} }, true},
		"ignored RST":        {func(c, _ *socket) segments { return segments{c.buildStraySegment(rstACK)} }, true},
		"ignored SYN":        {func(c, _ *socket) segments { return segments{c.buildStraySegment(syn)} }, true},
		"denied reverse SYN": {func(_, s *socket) segments { return segments{s.buildStraySegment(syn)} }, true},
		"data after RST": {
			func(c, _ *socket) segments { return segments{c.buildSegment(rstACK), c.buildData()} }, true,
		},
		"ignored FIN": {func(c, s *socket) segments {
			return segments{c.buildStraySegment(finACK), s.buildSegment(finACK)}
		}, true},
		"closed": {
			func(c, s *socket) segments { return segments{c.buildSegment(finACK), s.buildSegment(finACK)} }, false,
		},
		"reset": {func(c, _ *socket) segments { return segments{c.buildSegment(rstACK)} }, false},
		"reopened": {func(c, s *socket) segments {
			return segments{c.buildSegment(rstACK), c.buildSegment(syn), s.buildSegment(synACK), c.buildData()}
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runInEachFamily(t, func(_ *testing.T, n *network) {
				client, server := n.connectWithAllowList()
				for _, sent := range test.build(client, server) {
					n.sendPackets(sent.sender, sent.packets...)
				}
				if test.isOpen {
					n.advanceTime(4 * day)
					n.requireDelivery(server.buildData())
				} else {
					n.advanceTime(130 * time.Second)
					n.requireDrop(server.buildData())
				}
			})
		})
	}
}

func TestFloodEvictsNoEstablishedConnection(t *testing.T) {
	for name, buildFlood := range map[string]func(client, server *socket) []transmission{
		"SYN": func(c, s *socket) []transmission {
			return []transmission{c.buildSegment(syn), s.buildSegment(synACK)}
		},
		"ACK": func(c, s *socket) []transmission {
			return []transmission{c.buildData(), s.buildSegment(rstACK)}
		},
		"outbound scan": func(_, s *socket) []transmission { return []transmission{s.buildSegment(syn)} },
		"short connections": func(c, s *socket) []transmission {
			return []transmission{
				c.buildSegment(syn), s.buildSegment(synACK), c.buildSegment(finACK), s.buildSegment(finACK),
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, families[0])
			n.connectWithAllowList()
			var servers []*socket
			for clientPort := range uint16(connectionLimit * 9 / 10) {
				_, server := n.connect(n.client.bind(1+clientPort), n.server.bind(8001))
				servers = append(servers, server)
			}
			for clientPort := range uint16(10 * connectionLimit) {
				for _, sent := range buildFlood(pairSockets(tcp, n.client.bind(2000+clientPort), n.server.bind(8001))) {
					n.sendPackets(sent.sender, sent.packets...)
				}
			}
			for _, server := range servers {
				n.requireDelivery(server.buildData())
			}
			n.connect(n.client.bind(50000), n.server.bind(8001))
		})
	}
}

func TestDeniedOpenerIsReplacedOnlyAfterSilence(t *testing.T) {
	for _, protocol := range []uint8{udp, esp} {
		runInEachFamily(t, func(_ *testing.T, n *network) {
			first, second := pairSockets(protocol, n.client.bind(500), n.server.bind(500))
			n.setRules(rule{target: second.port})
			n.requireDelivery(first.buildData())
			for round := range 4 {
				n.setRules(rule{target: first.port})
				n.requireDelivery(second.buildData())
				n.requireDrop(first.buildData())

				n.advanceTime(2 * time.Second)
				if round == 2 {
					second.port.host.restartWithEmptyDisk()
				}
				n.requireDelivery(second.buildData(), first.buildData(), second.buildData(), first.buildData())
				first, second = second, first
			}
		})
	}
}

func TestFirstReplyOfNewAddressOwnerUndoesNoRevocation(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		n.setRules(allowAll)
		client, server := pairSockets(udp, n.client.bind(40000), n.server.bind(53))
		n.requireDelivery(client.buildData(), server.buildData())
		n.deletePort(n.server)
		server.port = n.createPort(port{tag: n.server.tag, host: n.hosts[1]})
		n.requireDelivery(client.buildData())
		n.setRules(allowAll, rule{isDeny: true, protocol: udp, port: 53})
		n.requireDelivery(server.buildData())
		n.requireDrop(client.buildData())
	})
}

func TestDeniedAttemptsDoNotMakeAnOpener(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		n.setRules(rule{target: n.server})
		for _, opener := range []*socket{n.client.bind(500), n.bindOutside(500)} {
			client, server := pairSockets(udp, opener, n.server.bind(500))
			n.requireDrop(server.buildData())
			n.requireDelivery(client.buildData(), server.buildData())
		}
	})
}

func TestPortsPingEachOtherWithOneIdentifier(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		protocol := packet.GetICMPProtocol(n.client.Address)
		for _, ends := range [][2]*port{{n.client, n.server}, {n.server, n.client}} {
			n.setRules(rule{target: ends[1]})
			client, server := pairSockets(protocol, ends[0].bind(0), ends[1].bind(0))
			n.requireDelivery(client.buildData(), server.buildData())
		}
	})
}

func TestReplyReturnsThroughAnotherRouter(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		allowRouter := rule{target: n.firstRouter}
		n.setRules(allowRouter, rule{isDeny: true, target: n.client})
		client, server := pairSockets(tcp, n.client.bind(40000), n.bindOutside(443))
		server.port = n.secondRouter
		n.requireDrop(server.buildStraySegment(synACK))
		n.connect(client, server)
		n.requireDrop(server.buildStraySegment(syn))
		servers := []*socket{server}
		for _, protocol := range []uint8{udp, esp, packet.GetICMPProtocol(n.client.Address)} {
			client, server := pairSockets(protocol, n.client.bind(40000), n.bindOutside(443))
			server.port = n.secondRouter
			n.requireDrop(server.buildData(), server.buildFragments(1))
			n.requireDelivery(client.buildData())
			servers = append(servers, server)
		}
		for _, server := range servers {
			n.requireDelivery(server.buildData(), server.buildFragments(2))
		}
		n.setRules(allowRouter, rule{isEgress: true, isDeny: true, target: n.client})
		for _, server := range servers {
			n.requireDrop(server.buildData(), server.peer.buildData())
		}
	})
}

func TestForwardingPortCannotReplyForAnotherPort(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		_, server := n.connectWithAllowList()
		n.requireDrop(server.buildData().via(n.firstRouter))
	})
}

func TestInboundConnectionSurvivesRouteFailover(t *testing.T) {
	for _, protocol := range []uint8{tcp, udp} {
		runInEachFamily(t, func(_ *testing.T, n *network) {
			allowRouter := rule{target: n.secondRouter}
			n.setRules(allowRouter, rule{protocol: protocol, port: 443},
				rule{isEgress: true, isDeny: true, target: n.server})
			client, server := pairSockets(protocol, n.bindOutside(40000), n.server.bind(443))
			if protocol == tcp {
				n.connect(client, server)
			}
			n.requireDelivery(client.buildData())
			n.routeOutside(n.secondRouter)
			client.port = n.secondRouter
			n.requireDelivery(server.buildData(), client.buildData(), server.buildData())
			n.setRules(allowRouter)
			n.requireDrop(client.buildData())
		})
	}
}

func TestReplayedReturnedPacketIsJudgedByCurrentRules(t *testing.T) {
	runInEachFamily(t, func(t *testing.T, n *network) {
		client, _ := n.connectWithAllowList()
		// capture makes the underlay lose the next data packet to the server's host, and returns it.
		capture := func(send func()) (captured queuedDatagram) {
			n.isLost = func(datagram queuedDatagram) bool {
				isCaptured := datagram.destination == n.server.host.address &&
					len(datagram.Data) > geneve.HeaderLength &&
					datagram.Data[geneve.HeaderLength] != 0
				if isCaptured {
					captured = datagram
				}
				return isCaptured
			}
			send()
			n.isLost = nil
			return captured
		}
		countDeliveries := func(replayed queuedDatagram) int {
			replayed.Data = slices.Clone(replayed.Data)
			n.queue = append(n.queue, replayed)
			n.receivers = nil
			n.deliverDatagrams()
			return len(n.receivers)
		}
		outdated := capture(func() { n.requireDrop(client.buildData()) })
		n.setRules(rule{remote: netip.PrefixFrom(n.client.Address, n.client.Address.BitLen())})
		returned := capture(func() { countDeliveries(outdated) })
		withheld := capture(func() { countDeliveries(outdated) })
		n.setRules(allowAll)
		require.Equal(t, 1, countDeliveries(returned))

		n.setRules()
		require.Zero(t, countDeliveries(returned))
		n.advanceTime(4 * time.Second)
		require.Zero(t, countDeliveries(withheld))
	})
}

func TestDeniedOpenerYieldsToAPeerBehindAnotherRouter(t *testing.T) {
	runInEachFamily(t, func(_ *testing.T, n *network) {
		n.setRules(allowAll, rule{isDeny: true, target: n.firstRouter, protocol: udp, port: 40000})
		client, server := pairSockets(udp, n.bindOutside(40000), n.server.bind(53))
		client.port = n.secondRouter
		n.requireDrop(server.buildData())
		n.requireDelivery(client.buildData())

		// The server's packets now pass only as replies.
		n.routeOutside(n.secondRouter)
		n.setRules(rule{target: n.server})
		n.requireDelivery(server.buildData())
	})
}

package core_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/network/packet"
)

// newOffloadedPair returns the hosts of client and server with a direct path that is confirmed in both directions.
func newOffloadedPair(t testing.TB) (clientHost, serverHost *testHost) {
	clientHost, serverHost = newHost(t, clientHostAddress, client), newHost(t, serverHostAddress, server, otherServer)
	clientHost.applyRules(client.BuildRule(server, serverHostAddress, true))
	serverHost.applyRules(server.BuildRule(client, clientHostAddress, false))
	exchange(clientHost, serverHost)
	return clientHost, serverHost
}

func TestMeterReportsOnlyFlowsAboveTheThreshold(t *testing.T) {
	for _, test := range []struct {
		interval      time.Duration
		expectedRate  uint64
		firstReportAt int
	}{{55 * time.Millisecond, 0, -1}, {5 * time.Millisecond, 200_000, 8}} {
		host := newHost(t, clientHostAddress, client)
		firstReportAt, reportCount := -1, 0
		for index := range 1000 {
			host.send(client, client.BuildUDP(uint16(index), server, 53, 1000-udpOverhead))
			for _, flow := range host.takeReport().Flows {
				require.True(t, flow.Key.EqualVT(client.BuildFlowKey(server)))
				require.InEpsilon(t, test.expectedRate, flow.BytesPerSecond, 0.01)
				if reportCount++; firstReportAt < 0 {
					firstReportAt = index
				}
			}
			host.advance(test.interval)
		}
		require.Equal(t, test.firstReportAt, firstReportAt)
		require.LessOrEqual(t, reportCount, 5, "one report per second")
	}
}

func TestMeterFindsHeavyFlowAndRoutedTotalDuringScan(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	target := agenttest.Port{Address: netip.MustParseAddr("172.16.0.0")}
	for index := range 50000 {
		target.Address = target.Address.Next()
		host.send(client, client.BuildUDP(1, target, 53, 0))
		if index%5000 == 0 {
			host.send(client, client.BuildUDP(1, server, 53, 1000))
		}
	}
	kinds := map[sessionv1.FlowReport_Kind]int{}
	for _, flow := range host.takeReport().Flows {
		kinds[flow.Kind]++
	}
	require.Equal(t,
		map[sessionv1.FlowReport_Kind]int{sessionv1.FlowReport_KIND_UNSPECIFIED: 1, sessionv1.FlowReport_KIND_ROUTED_TOTAL: 1},
		kinds)
}

func TestNewRuleAnswersTheProbeThatRequestedIt(t *testing.T) {
	movedClient := client
	movedClient.Generation++
	for name, test := range map[string]struct {
		ruleDelay   time.Duration
		peer        agenttest.Port
		isConfirmed bool
	}{
		"recent probe":    {20 * time.Millisecond, client, true},
		"expired probe":   {3 * time.Second, client, false},
		"another binding": {20 * time.Millisecond, movedClient, false},
	} {
		t.Run(name, func(t *testing.T) {
			clientHost, serverHost := newHost(t, clientHostAddress, client), newHost(t, serverHostAddress, server)
			clientHost.applyRules(client.BuildRule(server, serverHostAddress, true))
			exchange(clientHost, serverHost)
			clientHost.advance(test.ruleDelay)
			serverHost.advance(test.ruleDelay)

			serverHost.applyRules(server.BuildRule(test.peer, clientHostAddress, false))
			datagrams := serverHost.takeDatagrams()
			require.Len(t, datagrams, 1)
			require.GreaterOrEqual(t, len(datagrams[0].getPayload()), geneve.TenantMTU)
			clientHost.ReceiveDatagram(clientHost.now, packet.Datagram{Data: datagrams[0].data, Source: serverHostAddress}, clientHost)
			require.Equal(t, test.isConfirmed, len(clientHost.pathChanges) == 1, "the client's path after one datagram")

			exchange(clientHost, serverHost)
			isBindingEqual := test.peer.Generation == client.Generation
			require.Equal(t, isBindingEqual, len(clientHost.pathChanges) == 1)
			require.Equal(t, isBindingEqual, len(serverHost.pathChanges) == 1)
		})
	}
}

func TestTrafficSwitchesOnlyAfterPeerConfirms(t *testing.T) {
	for name, peerAddress := range map[string]netip.AddrPort{"two hosts": serverHostAddress, "one host": clientHostAddress} {
		t.Run(name, func(t *testing.T) {
			clientHost := newHost(t, clientHostAddress, client, server)
			serverHost := clientHost
			if peerAddress != clientHostAddress {
				clientHost, serverHost = newHost(t, clientHostAddress, client), newHost(t, serverHostAddress, server)
			}
			clientHost.applyRules(client.BuildRule(server, peerAddress, true))
			clientHost.send(client, request)
			require.Len(t, exchange(clientHost, serverHost), 1)
			flows := serverHost.takeReport().Flows
			require.Len(t, flows, 1)
			require.True(t,
				flows[0].EqualVT(&sessionv1.FlowReport{
					Kind:       sessionv1.FlowReport_KIND_PEER_REQUEST,
					Key:        server.BuildFlowKey(client),
					PeerPortId: client.ID,
				}))

			serverHost.applyRules(server.BuildRule(client, clientHostAddress, false))
			exchange(clientHost, serverHost)
			clientHost.send(client, request)
			require.Empty(t, exchange(clientHost, serverHost))
			require.Equal(t, []portDelivery{{server.ID, core.Delivery{Packet: request, Path: core.PathDirect}}},
				serverHost.takeDeliveries())
			serverHost.send(server, server.BuildUDP(53, client, 40000, 0))
			require.Empty(t, exchange(clientHost, serverHost))
			require.Equal(t, core.PathDirect, clientHost.takeDeliveries()[0].Path)

			clientHost.advance(time.Second)
			require.Equal(t, sessionv1.FlowReport_KIND_RULE, clientHost.takeReport().Flows[0].Kind)
			clientHost.advance(time.Second)
			require.Empty(t, clientHost.takeReport().Flows, "an idle rule is not reported")
		})
	}
}

func TestDestinationReturnsDirectPacketsThatItsRuleDoesNotPermit(t *testing.T) {
	editRule := func(edit func(rule *sessionv1.DirectRule)) *sessionv1.Update {
		rule := server.BuildRule(client, clientHostAddress, false)
		edit(rule)
		return &sessionv1.Update{Rules: []*sessionv1.DirectRule{rule}, PermissionSets: []*sessionv1.Permissions{{Id: 2}}}
	}
	for name, update := range map[string]*sessionv1.Update{
		"rule removed":        {RemovedRules: []*sessionv1.FlowKey{server.BuildFlowKey(client)}},
		"rule not in replace": agenttest.BuildSlice(11, gateways, server),
		"port deleted": {
			Departures: []*sessionv1.Departure{{TenantId: tenantID, PortId: server.ID, Generation: 1, Version: 11}},
		},
		"service denied":        editRule(func(rule *sessionv1.DirectRule) { rule.InboundSetId = 2 }),
		"direction removed":     editRule(func(rule *sessionv1.DirectRule) { rule.InboundSetId = 0 }),
		"source moved":          editRule(func(rule *sessionv1.DirectRule) { rule.PeerGeneration++ }),
		"source address reused": editRule(func(rule *sessionv1.DirectRule) { rule.PeerPortId = 99 }),
	} {
		t.Run(name, func(t *testing.T) {
			clientHost, serverHost := newOffloadedPair(t)
			update.Versions = []uint64{tenantID, 11, 0}
			serverHost.apply(update)
			serverHost.takeDatagrams()
			clientHost.send(client, request)
			returned := exchange(clientHost, serverHost)
			require.Empty(t, serverHost.takeDeliveries())
			require.Len(t, returned, 1)
			require.Equal(t, request, returned[0].getPayload())
			require.EqualValues(t, 11, returned[0].header.Version)
			require.Equal(t, geneve.FlagReturned, returned[0].header.Flags&^geneve.FlagConfirm)
			expected := []core.Path{core.PathDirect, core.PathGateway}
			if name == "service denied" { // The other services of the flow stay direct.
				expected = expected[:1]
			}
			require.Equal(t, expected, clientHost.pathChanges)
		})
	}
}

func TestReplyUsesDirectPathOnlyWhileOpeningDirectionIsAllowed(t *testing.T) {
	clientHost, serverHost := newOffloadedPair(t)
	clientHost.send(client, request)
	exchange(clientHost, serverHost)
	const dns = uint32(packet.ProtocolUDP)<<16 | 53
	for _, test := range []struct {
		opening      []uint32
		gatewayCount int
	}{{[]uint32{dns, 1}, 0}, {nil, 1}} {
		rule := server.BuildRule(client, clientHostAddress, false)
		rule.OutboundSetId = uint64(2 + test.gatewayCount)
		serverHost.apply(&sessionv1.Update{
			PermissionSets: []*sessionv1.Permissions{{Id: rule.OutboundSetId, Reply: test.opening}},
		})
		serverHost.applyRules(rule)
		serverHost.send(server, server.BuildUDP(53, client, 40000, 0))
		require.Len(t, exchange(clientHost, serverHost), test.gatewayCount)
	}
}

func TestNewSessionKeepsConfirmedPaths(t *testing.T) {
	clientHost, _ := newOffloadedPair(t)
	slice := agenttest.BuildSlice(11, gateways, client)
	slice.Rules = []*sessionv1.DirectRule{client.BuildRule(server, serverHostAddress, true)}
	hello := clientHost.startSession(slice)
	require.True(t, hello.Flows[0].EqualVT(&sessionv1.HeldFlow{
		Key: client.BuildFlowKey(server), Initiator: true, PeerPortId: server.ID, Path: sessionv1.RulePath_RULE_PATH_DIRECT,
	}))
	clientHost.send(client, request)
	require.Equal(t, serverHostAddress, clientHost.takeDatagram().destination)
}

func TestRoutedDirectRuleCoversPrefixAndDecrementsTTL(t *testing.T) {
	clientHost, applianceHost := newHost(t, clientHostAddress, client), newHost(t, serverHostAddress, server)
	outbound, inbound := client.BuildRule(server, serverHostAddress, true), server.BuildRule(client, clientHostAddress, false)
	outbound.Key.RemotePrefix = netipcodec.Encode(netip.MustParsePrefix("172.16.0.0/12"))
	outbound.OutboundRouted, inbound.Key.LocalPrefix = true, outbound.Key.RemotePrefix
	clientHost.applyRules(outbound)
	applianceHost.applyRules(inbound)
	exchange(clientHost, applianceHost)

	routed := client.BuildUDP(1, agenttest.Port{Address: netip.MustParseAddr("172.20.1.2")}, 53, 0)
	clientHost.send(client, routed)
	require.Empty(t, exchange(clientHost, applianceHost))
	require.EqualValues(t, packet.DefaultTTL-1, parsePacket(t, applianceHost.takeDeliveries()[0].Packet).TTL)
	routed[8] = 1
	clientHost.send(client, routed, client.BuildUDP(1, agenttest.Port{Address: netip.MustParseAddr("172.32.0.1")}, 53, 0))
	require.Len(t, exchange(clientHost, applianceHost), 2)
}

func TestProbeForAWiderPrefixIsNotConfirmedByANarrowerRule(t *testing.T) {
	clientHost, applianceHost := newHost(t, clientHostAddress, client), newHost(t, serverHostAddress, server)
	buildRules := func(prefix string) (outbound, inbound *sessionv1.DirectRule) {
		outbound, inbound = client.BuildRule(server, serverHostAddress, true), server.BuildRule(client, clientHostAddress, false)
		outbound.Key.RemotePrefix = netipcodec.Encode(netip.MustParsePrefix(prefix))
		outbound.OutboundRouted, inbound.Key.LocalPrefix = true, outbound.Key.RemotePrefix
		return outbound, inbound
	}
	_, narrow := buildRules("172.16.0.0/24")
	outbound, inbound := buildRules("172.16.0.0/16")
	applianceHost.applyRules(narrow)
	clientHost.applyRules(outbound)
	exchange(clientHost, applianceHost)
	require.Empty(t, clientHost.pathChanges, "the appliance's host would reject most of the prefix")
	require.Len(t, applianceHost.takeReport().Flows, 1, "it asks its frontend for the wider rule")

	applianceHost.applyRules(inbound)
	exchange(clientHost, applianceHost)
	clientHost.send(client, client.BuildUDP(1, agenttest.Port{Address: netip.MustParseAddr("172.16.7.5")}, 53, 0))
	require.Empty(t, exchange(clientHost, applianceHost))
	require.Len(t, applianceHost.takeDeliveries(), 1)
}

package core_test

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// gatewayTraffic counts what a host sent while runFlows ran.
type gatewayTraffic struct {
	dataCounts map[netip.AddrPort]int
	// checkCount counts probes and in-band requests for confirmation.
	checkCount int
}

func (g gatewayTraffic) listUsed() []netip.AddrPort { return slices.Collect(maps.Keys(g.dataCounts)) }

// runFlows sends one packet of a new flow every millisecond. The gateways other than silent answer.
func runFlows(host *testHost, duration time.Duration, silent ...netip.AddrPort) gatewayTraffic {
	return runFlowsAtInterval(host, time.Millisecond, duration, silent...)
}

func runFlowsAtInterval(host *testHost, interval, duration time.Duration, silent ...netip.AddrPort) gatewayTraffic {
	traffic := gatewayTraffic{dataCounts: map[netip.AddrPort]int{}}
	for index := range duration / interval {
		host.advance(interval)
		host.send(client, client.BuildUDP(uint16(index), server, 53, 0))
		for _, datagram := range host.takeDatagrams() {
			if datagram.header.Control == geneve.ControlNone {
				traffic.dataCounts[datagram.destination]++
			}
			if datagram.header.Control == geneve.ControlNone && datagram.header.Flags&geneve.FlagConfirm == 0 {
				continue
			}
			if traffic.checkCount++; !slices.Contains(silent, datagram.destination) {
				host.receiveGatewayReply(datagram)
			}
		}
	}
	return traffic
}

func TestFlowsSpreadOverFirstGatewaysWithFewChecks(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	traffic := runFlows(host, 10*time.Second)
	require.ElementsMatch(t, gateways[:2], traffic.listUsed())
	require.InDelta(t, 5000, traffic.dataCounts[gateways[0]], 250)
	require.LessOrEqual(t, traffic.checkCount, 200)
	host.advance(100 * time.Millisecond)
	probes := host.takeDatagrams()
	require.LessOrEqual(t, len(probes), 2, "a probe for each gateway follows the traffic")
	for _, probe := range probes {
		host.receiveGatewayReply(probe)
	}
	host.advance(time.Hour)
	require.Empty(t, host.takeDatagrams(), "an idle host probes nothing")
}

func TestSilentGatewayIsAvoidedUntilItAnswers(t *testing.T) {
	for _, test := range []struct{ silent, expected []netip.AddrPort }{
		{gateways[:1], gateways[1:3]},
		{gateways[:2], gateways[2:]},
		{gateways[:3], gateways[3:]},
		{[]netip.AddrPort{gateways[0], gateways[2]}, []netip.AddrPort{gateways[1], gateways[3]}},
	} {
		host := newHost(t, clientHostAddress, client)
		runFlows(host, time.Second)
		runFlows(host, 250*time.Millisecond, test.silent...)
		require.ElementsMatch(t, test.expected, runFlows(host, 5*time.Second, test.silent...).listUsed())

		host.advance(time.Hour)
		host.apply(&sessionv1.Update{Gateways: agenttest.BuildGatewayPool(gateways...)})
		require.ElementsMatch(t, test.expected, runFlows(host, time.Second, test.silent...).listUsed(),
			"a failure outlasts idle time and a new pool")

		runFlows(host, 1100*time.Millisecond)
		require.ElementsMatch(t, gateways[:2], runFlows(host, time.Second).listUsed())
	}
}

func TestLostAnswersDoNotMoveFlowsToDeadGateways(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	runFlows(host, time.Second, gateways[0], gateways[2], gateways[3])
	require.Equal(t, gateways[1:2], runFlows(host, 5*time.Second, gateways...).listUsed())
}

func TestLostAnswersDoNotMoveFlowsToASuspectedGateway(t *testing.T) {
	for suspectedIndex := range uint32(2) {
		host := newHost(t, clientHostAddress, client)
		runFlows(host, time.Second)
		host.advance(time.Second)
		pool := agenttest.BuildGatewayPool(gateways...)
		pool.SuspectedIndexes = []uint32{suspectedIndex}
		host.apply(&sessionv1.Update{Gateways: pool})
		require.NotContains(t, runFlows(host, 5*time.Second, gateways...).listUsed(), gateways[suspectedIndex])
	}
}

func TestNonPreferredGatewaysAreLastResort(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	pool := agenttest.BuildGatewayPool(gateways...)
	pool.PreferredCount = 1
	host.apply(&sessionv1.Update{Gateways: pool})
	require.Equal(t, gateways[:1], runFlows(host, time.Second).listUsed())
	runFlows(host, 250*time.Millisecond, gateways[0])
	require.Equal(t, gateways[1:2], runFlows(host, time.Second, gateways[0]).listUsed())
}

func TestSparseTrafficIsRarelyConfirmedWhilePoolIsCurrent(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	pool := agenttest.BuildGatewayPool(gateways...)
	pool.CheckIntervalMs = uint32(time.Hour.Milliseconds()) * 24
	host.apply(&sessionv1.Update{Gateways: pool})
	host.apply(&sessionv1.Update{Settings: &sessionv1.Settings{SilenceTimeoutMs: uint32(time.Hour.Milliseconds())}})
	require.Less(t, runFlowsAtInterval(host, time.Second, 1000*time.Second).checkCount, 150)

	runFlowsAtInterval(host, time.Second, 30*time.Second, gateways[0])
	require.ElementsMatch(t, gateways[1:3], runFlowsAtInterval(host, time.Second, time.Minute, gateways[0]).listUsed())
	runFlows(host, 2*time.Second)

	runFlowsAtInterval(host, 10*time.Millisecond, 300*time.Millisecond, gateways[0])
	require.NotContains(t, runFlows(host, time.Second, gateways[0]).listUsed(), gateways[0], "busy traffic leaves within 300 ms")
	runFlows(host, 2*time.Second)

	runFlowsAtInterval(host, 100*time.Millisecond, 100*time.Millisecond) // Answers the probes that follow busy traffic.
	host.advance(time.Hour)
	require.Equal(t, 100, runFlowsAtInterval(host, time.Second, 100*time.Second).checkCount,
		"without a frontend every sparse packet is checked")
}

func TestGatewayThatLosesOnlyLongDatagramsIsAvoided(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	var lastLossIndex int
	for index := range 10000 {
		host.advance(time.Millisecond)
		host.send(client, client.BuildUDP(uint16(index), server, 53, index%3/2*1200))
		for _, datagram := range host.takeDatagrams() {
			isData := datagram.header.Control == geneve.ControlNone
			if isLost := datagram.destination == gateways[0] && len(datagram.data) > 1000; isLost && isData {
				lastLossIndex = index
			} else if !isLost && (!isData || datagram.header.Flags&geneve.FlagConfirm != 0) {
				host.receiveGatewayReply(datagram)
			}
		}
	}
	require.Positive(t, lastLossIndex)
	require.Less(t, lastLossIndex, 2000)
}

func TestReplayedAnswersDoNotKeepDeadGatewayInUse(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	var captured []sentDatagram
	for index := range 2000 {
		host.advance(time.Millisecond)
		host.send(client, client.BuildUDP(uint16(index), server, 53, 0))
		for _, datagram := range host.takeDatagrams() {
			isData := datagram.header.Control == geneve.ControlNone
			isLost := index >= 500 && datagram.destination == gateways[0]
			require.False(t, isLost && isData && index > 1500, "packet %d went to the dead gateway", index)
			if !isLost && (!isData || datagram.header.Flags&geneve.FlagConfirm != 0) {
				host.receiveGatewayReply(datagram)
				captured = append(captured, datagram)
			}
		}
		// The answers of both gateways are replayed with the first one's UDP source.
		for _, replayed := range captured {
			replayed.destination = gateways[0]
			host.receiveGatewayReply(replayed)
		}
	}
}

func TestUndecidedPacketFromAGatewayGoesToAnotherOne(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	for sourcePort := range uint16(16) {
		host.send(client, client.BuildUDP(sourcePort, server, 53, 0))
		sent := host.takeDatagram()
		sent.header.Flags &^= geneve.FlagConfirm
		sent.header.HopCount = 1
		receive := func(source netip.AddrPort) {
			host.ReceiveDatagram(host.now, packet.Datagram{Data: agenttest.Seal(1, sent.header, sent.getPayload()), Source: source}, host)
		}
		receive(serverHostAddress)
		require.Empty(t, host.takeDatagrams(), "only a gateway returns packets")
		receive(sent.destination)
		resent := host.takeDatagram()
		require.ElementsMatch(t, gateways[:2], []netip.AddrPort{sent.destination, resent.destination})
		require.Equal(t, sent.getPayload(), resent.getPayload())
		require.Equal(t, sent.header.Source, resent.header.Source)
		require.EqualValues(t, 2, resent.header.HopCount)
	}
	require.Empty(t, host.takeDeliveries())
}

func TestPacketsBypassAGatewayWhileItsAnswerIsOverdue(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	require.ElementsMatch(t, gateways[:2], runFlows(host, 60*time.Millisecond, gateways[0]).listUsed())
	require.Equal(t, gateways[1:2], runFlows(host, 10*time.Millisecond, gateways[0]).listUsed())
	runFlows(host, 30*time.Millisecond)
	require.ElementsMatch(t, gateways[:2], runFlows(host, 20*time.Millisecond).listUsed(), "the answer to a repetition ends the bypass")
}

func TestPacketsDoNotBypassAGatewayForOneThatIsOverdueToo(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	runFlows(host, 70*time.Millisecond, gateways...)
	require.ElementsMatch(t, gateways[:2], runFlows(host, 20*time.Millisecond, gateways...).listUsed())
}

package core_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/network/geneve"
)

func TestSparseFlowsLoseNothingWhenAGatewayFailsWithTheFrontend(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	pool := agenttest.BuildGatewayPool(gateways...)
	pool.CheckIntervalMs = uint32(time.Hour.Milliseconds()) * 24
	host.apply(&sessionv1.Update{Gateways: pool, Settings: &sessionv1.Settings{SilenceTimeoutMs: uint32(time.Hour.Milliseconds())}})
	runFlowsAtInterval(host, time.Second, 10*time.Second)

	host.advance(time.Second)
	host.HandleFrontendSilence(host.now)
	lostCount := 0
	for sourcePort := range uint16(20) {
		host.send(client, client.BuildUDP(sourcePort, server, 53, 0))
		forwardedCount := 0
		for range 100 {
			for _, datagram := range host.takeDatagrams() {
				isData := datagram.header.Control == geneve.ControlNone
				if datagram.destination != gateways[0] {
					host.receiveGatewayReply(datagram)
				}
				if isData && datagram.destination == gateways[0] {
					lostCount++
				} else if isData {
					forwardedCount++
				}
			}
			host.advance(10 * time.Millisecond)
		}
		require.Equal(t, 1, forwardedCount, "source port %d", sourcePort)
	}
	require.Equal(t, 1, lostCount)
}

// countForwardedPackets returns how many packets have reached a gateway.
func (u *testUnderlay) countForwardedPackets() int { return len(u.data) - len(u.lostData) }

func TestBusyFlowThatStartsBesideASilentFrontendLosesNothing(t *testing.T) {
	u := newTestUnderlay(t)
	u.isLost = func(datagram transit) bool { return datagram.destination == gateways[0] }
	u.clientHost.HandleFrontendSilence(u.clientHost.now)
	u.runFlows(time.Second, 5*time.Millisecond, 4)
	require.NotEmpty(t, u.lostData)
	require.Equal(t, 800, u.countForwardedPackets())
}

func TestPacketToAFallbackGatewayIsForwardedOnce(t *testing.T) {
	for _, suspectedIndexes := range [][]uint32{{0, 1}, {0, 1, 2}} {
		for _, dead := range append(gateways[:3:3], netip.AddrPort{}) {
			u := newTestUnderlay(t)
			u.isLost = func(datagram transit) bool { return datagram.destination == dead }
			pool := agenttest.BuildGatewayPool(gateways[:3]...)
			pool.PreferredCount = 2
			pool.CheckIntervalMs = uint32(time.Hour.Milliseconds()) * 24
			pool.SuspectedIndexes = suspectedIndexes
			u.clientHost.apply(&sessionv1.Update{Gateways: pool})
			u.runFlows(3*time.Second, time.Second, 1)
			assert.Equal(t, 3, u.countForwardedPackets(), "suspected %v, dead %v", suspectedIndexes, dead)
		}
	}
}

func TestFallbackIsNotTheGatewayThatThePoolHasSinceRankedLast(t *testing.T) {
	u := newTestUnderlay(t)
	pool := agenttest.BuildGatewayPool(gateways[:3]...)
	pool.CheckIntervalMs = uint32(time.Hour.Milliseconds()) * 24
	pool.SuspectedIndexes = []uint32{0, 1}
	u.clientHost.apply(&sessionv1.Update{Gateways: pool.CloneVT()})
	u.clientHost.advance(time.Second)
	pool.SuspectedIndexes = nil
	pool.PreferredCount = 2
	u.clientHost.apply(&sessionv1.Update{Gateways: pool})
	u.runFlows(time.Second, time.Second, 1)
	require.Contains(t, gateways[:2], u.data[0].destination)
}

func TestSparseFlowsLoseNothingWhenAFrontendResumesWithoutNewsOfAGateway(t *testing.T) {
	u := newTestUnderlay(t)
	pool := agenttest.BuildGatewayPool(gateways...)
	pool.CheckIntervalMs = uint32(time.Hour.Milliseconds()) * 24
	u.clientHost.apply(&sessionv1.Update{Gateways: pool})
	u.runFlows(2*time.Second, time.Second, 4)

	u.isLost = func(datagram transit) bool { return datagram.destination == gateways[0] }
	u.clientHost.HandleFrontendSilence(u.clientHost.now)
	u.clientHost.apply(&sessionv1.Update{})
	u.runFlows(3*time.Second, time.Second, 4)
	require.NotEmpty(t, u.lostData)
	require.Equal(t, 20, u.countForwardedPackets())
}

func TestIdleHostLosesNothingToADrainedGatewayThatWasItsOnlyOne(t *testing.T) {
	u := newTestUnderlay(t)
	pool := agenttest.BuildGatewayPool(gateways[:3]...)
	pool.CheckIntervalMs = uint32(time.Hour.Milliseconds()) * 24
	u.clientHost.apply(&sessionv1.Update{Gateways: pool.CloneVT()})
	u.isLost = func(datagram transit) bool { return slices.Contains(gateways[:2], datagram.destination) }
	u.runFlows(2*time.Second, 10*time.Millisecond, 1)
	u.runFlows(2*time.Second, time.Second, 0)

	pool.PreferredCount = 2
	u.clientHost.apply(&sessionv1.Update{Gateways: pool})
	u.isLost = func(datagram transit) bool { return datagram.destination == gateways[2] }
	forwardedCount := u.countForwardedPackets()
	u.runFlows(3*time.Second, time.Second, 1)
	require.Equal(t, forwardedCount+3, u.countForwardedPackets())
}

func TestKeptPacketIsResentAfterItsGatewayLeavesThePool(t *testing.T) {
	u := newTestUnderlay(t)
	u.isLost = func(datagram transit) bool { return datagram.destination == gateways[0] }
	pool := agenttest.BuildGatewayPool(gateways[:3]...)
	pool.PreferredCount = 1
	u.clientHost.apply(&sessionv1.Update{Gateways: pool})
	u.clientHost.HandleFrontendSilence(u.clientHost.now)
	u.runFlows(10*time.Millisecond, 10*time.Millisecond, 1)
	require.Len(t, u.lostData, 1)

	u.clientHost.apply(&sessionv1.Update{Gateways: agenttest.BuildGatewayPool(gateways[1:3]...)})
	u.runFlows(time.Second, 10*time.Millisecond, 0)
	require.Equal(t, 1, u.countForwardedPackets())
}

// A host that has just moved has had no tick, and has no standby that would report its frontend's silence.
func TestSparsePacketIsResentBeforeTheFrontendsSilenceTimeout(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	pool := agenttest.BuildGatewayPool(gateways...)
	pool.CheckIntervalMs = uint32(time.Hour.Milliseconds()) * 24
	host.apply(&sessionv1.Update{Gateways: pool, Settings: &sessionv1.Settings{SilenceTimeoutMs: 1750}})
	host.advance(1300 * time.Millisecond)
	host.takeDatagrams()
	host.send(client, client.BuildUDP(1000, server, 53, 0))
	failedGateway := host.takeDatagram().destination
	forwardedCount := 0
	for range 100 {
		host.advance(10 * time.Millisecond)
		for _, datagram := range host.takeDatagrams() {
			if datagram.destination == failedGateway {
				continue
			}
			host.receiveGatewayReply(datagram)
			if datagram.header.Control == geneve.ControlNone {
				forwardedCount++
			}
		}
	}
	require.Equal(t, 1, forwardedCount)
}

// sendSparsePacket sends one packet to a gateway that has failed, and returns how often another one receives it. All answers
// wait for the end of congestion.
func sendSparsePacket(host *testHost, congestion time.Duration) (forwardedCount int) {
	host.takeDatagrams()
	host.send(client, client.BuildUDP(1000, server, 53, 0))
	failedGateway := host.takeDatagram().destination
	for elapsed := time.Duration(0); elapsed < 2*time.Second; elapsed += 10 * time.Millisecond {
		host.advance(10 * time.Millisecond)
		if elapsed < congestion {
			continue
		}
		for _, datagram := range host.takeDatagrams() {
			if datagram.destination == failedGateway {
				continue
			}
			host.receiveGatewayReply(datagram)
			if datagram.header.Control == geneve.ControlNone {
				forwardedCount++
			}
		}
	}
	return forwardedCount
}

func TestSparsePacketIsResentWhileTicksAreLate(t *testing.T) {
	for _, hasLateTickArrived := range []bool{false, true} {
		host := newHost(t, clientHostAddress, client)
		sendTick := startTicks(t, host)
		pool := agenttest.BuildGatewayPool(gateways...)
		pool.CheckIntervalMs = uint32(time.Hour.Milliseconds()) * 24
		host.apply(&sessionv1.Update{Gateways: pool, Settings: &sessionv1.Settings{SilenceTimeoutMs: 1750}})
		sendTick(0)
		host.advance(300 * time.Millisecond)
		if hasLateTickArrived {
			sendTick(0)
		}
		require.Equal(t, 1, sendSparsePacket(host, 0), "hasLateTickArrived: %t", hasLateTickArrived)
	}
}

func TestKeptPacketWaitsUntilAGatewayAnswers(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	pool := agenttest.BuildGatewayPool(gateways...)
	pool.CheckIntervalMs = uint32(time.Hour.Milliseconds()) * 24
	pool.PreferredCount = 1
	host.apply(&sessionv1.Update{Gateways: pool})
	host.advance(time.Second)
	host.HandleFrontendSilence(host.now)
	require.Equal(t, 1, sendSparsePacket(host, 700*time.Millisecond))
}

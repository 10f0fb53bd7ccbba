package core_test

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/network/packet"
)

// minRetransmissionTimeout is that of Linux TCP.
const minRetransmissionTimeout = 200 * time.Millisecond

var window = slices.Repeat([][]byte{request}, 10)

// transit is a datagram on its way.
type transit struct {
	sentDatagram
	source    netip.AddrPort
	arrivesAt core.Time
}

func (d transit) isDirect() bool {
	return !slices.Contains(gateways, d.source) && !slices.Contains(gateways, d.destination)
}

// testUnderlay joins the hosts of client and server, and gateways that answer and relay but forward no data.
type testUnderlay struct {
	clientHost, serverHost *testHost
	// isLost and getDelay may be nil.
	isLost   func(transit) bool
	getDelay func(transit) time.Duration
	inFlight []transit
	// data holds the data packets that hosts have sent, and lostData those of them that were lost.
	data, lostData []transit
}

// newTestUnderlay returns hosts that spread their flows over subpaths, and have a current frontend.
func newTestUnderlay(t *testing.T) *testUnderlay {
	startHost := func(address netip.AddrPort, port agenttest.Port) *testHost {
		h := &testHost{t: t, now: time.Hour, address: address, Machine: core.NewMachine(core.Config{ReplyPort: address.Port()})}
		slice := agenttest.BuildSlice(startVersion, gateways, port)
		slice.Settings.SilenceTimeoutMs = uint32(time.Hour.Milliseconds())
		h.startSession(slice)
		h.SetAttached(h.now, port.ID, true, h)
		return h
	}
	return &testUnderlay{clientHost: startHost(clientHostAddress, client), serverHost: startHost(serverHostAddress, server)}
}

func newOffloadedUnderlay(t *testing.T) *testUnderlay {
	u := newTestUnderlay(t)
	u.clientHost.applyRules(client.BuildRule(server, serverHostAddress, true))
	u.serverHost.applyRules(server.BuildRule(client, clientHostAddress, false))
	u.runFlows(time.Second, 5*time.Millisecond, 1)
	return u
}

func (u *testUnderlay) transmit(datagram transit) {
	datagram.arrivesAt = u.clientHost.now
	isData := datagram.header.Control == geneve.ControlNone
	if isData {
		u.data = append(u.data, datagram)
	}
	if u.isLost != nil && u.isLost(datagram) {
		if isData {
			u.lostData = append(u.lostData, datagram)
		}
		return
	}
	if u.getDelay != nil {
		datagram.arrivesAt += u.getDelay(datagram)
	}
	index, _ := slices.BinarySearchFunc(u.inFlight, datagram.arrivesAt+1, func(queued transit, at core.Time) int {
		return cmp.Compare(queued.arrivesAt, at)
	})
	u.inFlight = slices.Insert(u.inFlight, index, datagram)
}

func (u *testUnderlay) receiveOnGateway(datagram transit) {
	sendControl := func(destination netip.AddrPort, control geneve.ControlType, body []byte) {
		header := datagram.header
		header.Control = control
		header.Flags = 0
		u.transmit(transit{
			source:       datagram.destination,
			sentDatagram: sentDatagram{destination: destination, header: header, data: agenttest.Seal(1, header, body)},
		})
	}
	if datagram.header.Control == geneve.ControlGatewayProbe || datagram.header.Flags&geneve.FlagConfirm != 0 {
		sendControl(datagram.source, geneve.ControlGatewayReply, nil)
	}
	if datagram.header.Control == geneve.ControlRelay {
		receiver, content := geneve.CutRelayAddress(datagram.getPayload())
		sendControl(receiver, geneve.ControlRelay, append(geneve.AppendRelayAddress(nil, datagram.source), content...))
	}
}

// deliverDatagrams passes on datagrams until none is due.
func (u *testUnderlay) deliverDatagrams() {
	hosts := map[netip.AddrPort]*testHost{clientHostAddress: u.clientHost, serverHostAddress: u.serverHost}
	for {
		for _, h := range []*testHost{u.clientHost, u.serverHost} {
			for _, datagram := range h.takeDatagrams() {
				u.transmit(transit{sentDatagram: datagram, source: h.address})
			}
		}
		if len(u.inFlight) == 0 || u.inFlight[0].arrivesAt > u.clientHost.now {
			return
		}
		next := u.inFlight[0]
		u.inFlight = u.inFlight[1:]
		if h := hosts[next.destination]; h != nil {
			h.ReceiveDatagram(h.now, packet.Datagram{Data: bytes.Clone(next.data), Source: next.source}, h)
		} else {
			u.receiveOnGateway(next)
		}
	}
}

// runFlows sends a packet of each of flowCount flows from client once per interval.
func (u *testUnderlay) runFlows(duration, interval time.Duration, flowCount uint16) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		for flow := uint16(0); elapsed%interval == 0 && flow < flowCount; flow++ {
			u.clientHost.send(client, client.BuildUDP(40000+flow, server, 53, 0))
		}
		u.deliverDatagrams()
		u.clientHost.advance(time.Millisecond)
		u.serverHost.advance(time.Millisecond)
	}
}

// measureOutage runs flows of 100 packets/s for 5 s, and returns the time from their start to the last lost packet.
func (u *testUnderlay) measureOutage(flowCount uint16) time.Duration {
	start := u.clientHost.now
	u.runFlows(5*time.Second, 10*time.Millisecond, flowCount)
	require.NotEmpty(u.clientHost.t, u.lostData)
	return u.lostData[len(u.lostData)-1].arrivesAt - start
}

func TestSilentDirectPathFallsBackAndRecovers(t *testing.T) {
	u := newOffloadedUnderlay(t)
	u.isLost = transit.isDirect
	u.runFlows(250*time.Millisecond, 5*time.Millisecond, 1)
	require.Equal(t, []core.Path{core.PathDirect, core.PathGateway}, u.clientHost.pathChanges)
	u.runFlows(10*time.Second, 5*time.Millisecond, 1)
	u.isLost = nil
	u.runFlows(1100*time.Millisecond, 5*time.Millisecond, 1)
	require.Equal(t, []core.Path{core.PathDirect, core.PathGateway, core.PathDirect}, u.clientHost.pathChanges)
}

func TestFlowLeavesADeadPeerSoonWithoutAFrontend(t *testing.T) {
	u := newOffloadedUnderlay(t)
	u.clientHost.apply(&sessionv1.Update{Settings: &sessionv1.Settings{FlowReportIntervalMs: 1000}})
	u.isLost = func(datagram transit) bool { return datagram.destination == serverHostAddress }
	require.Less(t, u.measureOutage(1), 2*time.Second)
}

func TestConnectionLeavesTheDirectPathToADeadBackendSoon(t *testing.T) {
	u := newTestUnderlay(t)
	front := server
	front.Address = balancerSocket.Addr()
	rule := client.BuildRule(front, serverHostAddress, true)
	rule.Key.BackendPortId = server.ID
	u.clientHost.applyRules(rule)
	u.serverHost.applyRules(front.BuildRule(client, clientHostAddress, false))
	u.deliverDatagrams()
	u.clientHost.send(client, buildSegment(clientSocket, balancerSocket, packet.TCPSyn))
	u.clientHost.receiveAnswerOfBackend(server.ID, 11)
	u.isLost = func(datagram transit) bool { return datagram.destination == serverHostAddress }
	for range 200 {
		u.clientHost.send(client, buildSegment(clientSocket, balancerSocket, packet.TCPAck))
		u.runFlows(10*time.Millisecond, time.Second, 0)
	}
	require.Equal(t, []core.Path{core.PathDirect, core.PathGateway}, u.clientHost.pathChanges)
}

func TestReplayedConfirmationsDoNotKeepADirectPathInUse(t *testing.T) {
	u := newOffloadedUnderlay(t)
	var captured []transit
	u.isLost = func(datagram transit) bool {
		if datagram.source == serverHostAddress {
			captured = append(captured, datagram)
		}
		return false
	}
	u.runFlows(time.Second, 5*time.Millisecond, 1)
	u.isLost = transit.isDirect
	for range 100 {
		u.inFlight = append(u.inFlight, captured...)
		u.runFlows(5*time.Millisecond, 5*time.Millisecond, 1)
	}
	require.Equal(t, []core.Path{core.PathDirect, core.PathGateway}, u.clientHost.pathChanges)
}

func TestCongestionOfAHostEndsNoDirectPath(t *testing.T) {
	for _, congested := range []netip.AddrPort{clientHostAddress, serverHostAddress} {
		u := newOffloadedUnderlay(t)
		for _, delay := range []time.Duration{500, 0, 130, 1500, 0} {
			u.getDelay = func(datagram transit) time.Duration {
				if datagram.source != congested {
					return 0
				}
				return delay * time.Millisecond
			}
			u.runFlows(4*time.Second, 25*time.Millisecond, 1)
		}
		random := rand.New(rand.NewPCG(1, 2))
		u.isLost = func(datagram transit) bool { return datagram.destination == congested && random.IntN(2) == 0 }
		u.runFlows(20*time.Second, 10*time.Millisecond, 1)
		require.Equal(t, []core.Path{core.PathDirect}, u.clientHost.pathChanges)
	}
}

func TestFlappingPathChangesAtMostFourTimesAMinute(t *testing.T) {
	u := newOffloadedUnderlay(t)
	var changeCounts []int
	for second := range 200 {
		u.isLost = func(datagram transit) bool { return second%3 == 0 && datagram.isDirect() }
		u.runFlows(time.Second, 20*time.Millisecond, 1)
		changeCounts = append(changeCounts, len(u.clientHost.pathChanges))
		countBeforeWindow := 0
		if second >= 59 {
			countBeforeWindow = changeCounts[second-59]
		}
		require.LessOrEqual(t, changeCounts[second]-countBeforeWindow, 4, "second %d", second)
	}
	require.Greater(t, len(u.clientHost.pathChanges), 8, "the path is tried again")
}

func TestFlowsLeaveOnlyTheSubpathsThatFail(t *testing.T) {
	const flowCount = 128
	for name, newUnderlay := range map[string]func(*testing.T) *testUnderlay{
		"direct": newOffloadedUnderlay, "gateway": newTestUnderlay,
	} {
		for _, failedMask := range []uint16{0x0001, 0x5555, 0xfeff} {
			u := newUnderlay(t)
			countSubpaths := func() int {
				u.runFlows(10*time.Millisecond, 10*time.Millisecond, flowCount)
				u.data = nil
				u.runFlows(10*time.Millisecond, 10*time.Millisecond, flowCount)
				isUsed := map[uint8]bool{}
				for _, datagram := range u.data {
					isUsed[datagram.header.SubpathIndex] = true
				}
				return len(isUsed)
			}
			require.Equal(t, geneve.SubpathCount, countSubpaths(), name)
			u.isLost = func(datagram transit) bool { return failedMask>>datagram.header.SubpathIndex&1 != 0 }
			require.Less(t, u.measureOutage(flowCount), 250*time.Millisecond, "%s, mask %#x", name, failedMask)
			require.Zero(t, u.clientHost.getCounter("direct_fallbacks")+u.clientHost.getCounter("gateway_failures"), name)
			u.isLost = nil
			u.runFlows(1100*time.Millisecond, 10*time.Millisecond, flowCount)
			require.Equal(t, geneve.SubpathCount, countSubpaths(), name)
		}
	}
}

func TestOffloadLosesNothingOnSubpathsThatHaveFailed(t *testing.T) {
	u := newTestUnderlay(t)
	u.isLost = func(datagram transit) bool { return datagram.isDirect() && datagram.header.SubpathIndex%2 == 0 }
	u.clientHost.applyRules(client.BuildRule(server, serverHostAddress, true))
	u.serverHost.applyRules(server.BuildRule(client, clientHostAddress, false))
	u.runFlows(time.Second, 10*time.Millisecond, 64)
	require.Equal(t, []core.Path{core.PathDirect}, u.clientHost.pathChanges)
	require.Empty(t, u.lostData)
}

func TestFirstRetransmissionAvoidsAFailedNextHop(t *testing.T) {
	for _, u := range []*testUnderlay{newOffloadedUnderlay(t), newTestUnderlay(t)} {
		sendWindow := func() netip.AddrPort {
			u.clientHost.send(client, window...)
			u.runFlows(minRetransmissionTimeout, time.Hour, 0)
			return u.data[len(u.data)-1].destination
		}
		nextHop := sendWindow()
		require.Equal(t, nextHop, sendWindow(), "a next hop that works stays in use after a pause")
		u.clientHost.send(client, request) // It is confirmed, so no packet of the next window carries a request.
		u.deliverDatagrams()
		u.isLost = func(datagram transit) bool {
			return datagram.source == clientHostAddress && datagram.destination == nextHop
		}
		sendWindow()
		require.NotEqual(t, nextHop, sendWindow())
	}
}

func TestIdleHostReportsAGatewayOnlyWhileAnotherAnswers(t *testing.T) {
	for _, test := range []struct{ silent, expected []netip.AddrPort }{
		{silent: nil}, {silent: gateways[:1], expected: gateways[:1]}, {silent: gateways},
	} {
		u := newTestUnderlay(t)
		pool := agenttest.BuildGatewayPool(gateways...)
		pool.CheckIntervalMs = 500
		u.clientHost.apply(&sessionv1.Update{Gateways: pool})
		u.isLost = func(datagram transit) bool { return slices.Contains(test.silent, datagram.destination) }
		u.runFlows(time.Second, time.Hour, 0)
		u.isLost = nil
		u.runFlows(time.Second, time.Hour, 0)
		var expected [][]byte
		for _, address := range test.expected {
			expected = append(expected, netipcodec.Encode(address))
		}
		require.Equal(t, expected, u.clientHost.takeReport().FailedGateways)
	}
}

func TestDelayedHostReportsNoGateway(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond} {
		u := newTestUnderlay(t)
		u.getDelay = func(transit) time.Duration { return delay }
		u.runFlows(2*time.Second, 10*time.Millisecond, 1)
		require.Positive(t, u.clientHost.getCounter("gateway_failures"))
		require.Empty(t, u.clientHost.takeReport().FailedGateways, "delay %s", delay)
	}
}

func TestSuspectedGatewayIsAvoidedOnlyUntilItAnswers(t *testing.T) {
	const flowCount = 32
	u := newTestUnderlay(t)
	pool := agenttest.BuildGatewayPool(gateways...)
	pool.SuspectedIndexes = []uint32{0}
	u.isLost = func(datagram transit) bool { return datagram.destination == gateways[0] }
	u.clientHost.apply(&sessionv1.Update{Gateways: pool})
	u.runFlows(5*time.Second, time.Second, flowCount)
	require.Empty(t, u.lostData)

	u.isLost = nil
	pool.SuspectedIndexes = []uint32{0, 1, 2, 3}
	u.clientHost.apply(&sessionv1.Update{Gateways: pool})
	u.runFlows(time.Millisecond, time.Second, 1)
	for _, status := range u.clientHost.Status().Gateways[:2] {
		require.True(t, status.InUse && !status.Failed, status)
	}
}

func TestHostLeavesASlowGatewayButNotWhenAllAreSlow(t *testing.T) {
	for _, test := range []struct {
		slow, expected []netip.AddrPort
		delay          time.Duration
		isReported     bool
	}{
		{slow: gateways[:1], expected: gateways[1:3], delay: 300 * time.Millisecond},
		{slow: gateways[:1], expected: gateways[1:3], delay: 450 * time.Millisecond},
		{slow: gateways[:1], expected: gateways[1:3], delay: 550 * time.Millisecond, isReported: true},
		{slow: gateways, expected: gateways[:2], delay: 300 * time.Millisecond},
		{slow: gateways, expected: gateways[:2], delay: 550 * time.Millisecond},
	} {
		u := newTestUnderlay(t)
		u.getDelay = func(datagram transit) time.Duration {
			if slices.Contains(test.slow, datagram.source) {
				return test.delay
			}
			return 0
		}
		u.runFlows(3*time.Second, 10*time.Millisecond, 16)
		failureCount := u.clientHost.getCounter("gateway_failures")
		u.data = nil
		u.runFlows(10*time.Second, 10*time.Millisecond, 16)
		require.Equal(t, failureCount, u.clientHost.getCounter("gateway_failures"))
		isReported := len(u.clientHost.takeReport().FailedGateways) > 0
		require.Equal(t, test.isReported, isReported, "delay %s", test.delay)
		for _, datagram := range u.data {
			require.Contains(t, test.expected, datagram.destination)
		}
	}
}

func TestStalledHostKeepsItsDirectPath(t *testing.T) {
	clientHost, serverHost := newOffloadedPair(t)
	clientHost.advance(time.Second)
	clientHost.send(client, request)
	clientHost.now += time.Second // No timer runs, and the answer is not read.
	clientHost.send(client, request)
	require.Empty(t, exchange(clientHost, serverHost))
	require.Zero(t, clientHost.getCounter("direct_fallbacks"))
}

func TestFlowLeavesACutPathSoonAfterItsPeerRestarts(t *testing.T) {
	for downtime := time.Second; downtime < 1400*time.Millisecond; downtime += 50 * time.Millisecond {
		u := newOffloadedUnderlay(t)
		u.isLost = func(datagram transit) bool { return datagram.destination == serverHostAddress }
		u.runFlows(downtime, 10*time.Millisecond, 1)
		u.isLost = transit.isDirect
		require.Less(t, u.measureOutage(1), 250*time.Millisecond, "downtime %v", downtime)
	}
}

func TestSuspicionsOfUnusedGatewaysCauseNoProbes(t *testing.T) {
	u := newTestUnderlay(t)
	probeCount := 0
	u.isLost = func(datagram transit) bool {
		if datagram.header.Control == geneve.ControlGatewayProbe {
			probeCount++
		}
		return datagram.destination == gateways[0]
	}
	u.runFlows(5*time.Second, 10*time.Millisecond, 16)
	probeCount = 0
	for index := range 20 {
		pool := agenttest.BuildGatewayPool(gateways...)
		pool.SuspectedIndexes = []uint32{0, 3}[:1+index%2]
		u.clientHost.apply(&sessionv1.Update{Gateways: pool})
		u.runFlows(100*time.Millisecond, 10*time.Millisecond, 16)
	}
	require.Equal(t, 2, probeCount, "the failed gateway is probed once a second")
}

func TestIdleHostReturnsToASuspectedGatewayWhenOnlyThatIsPreferred(t *testing.T) {
	u := newTestUnderlay(t)
	u.runFlows(time.Millisecond, time.Second, 32)
	u.runFlows(time.Second, time.Hour, 0)
	pool := agenttest.BuildGatewayPool(gateways[:2]...)
	pool.SuspectedIndexes = []uint32{0}
	u.isLost = func(datagram transit) bool { return datagram.destination == gateways[0] }
	u.clientHost.apply(&sessionv1.Update{Gateways: pool})
	u.runFlows(time.Second, time.Hour, 0)

	pool = agenttest.BuildGatewayPool(gateways[:2]...)
	pool.PreferredCount = 1
	u.isLost = func(datagram transit) bool { return datagram.destination == gateways[1] }
	u.clientHost.apply(&sessionv1.Update{Gateways: pool})
	u.runFlows(time.Second, time.Hour, 0)
	u.runFlows(time.Millisecond, time.Second, 32)
	require.Zero(t, len(u.lostData))
}

func TestLateAnswersDoNotLengthenTheUseOfADeadNextHop(t *testing.T) {
	const stallDuration = 800 * time.Millisecond
	for name, newUnderlay := range map[string]func(*testing.T) *testUnderlay{
		"direct": newOffloadedUnderlay, "gateway": newTestUnderlay,
	} {
		for _, stallCount := range []int{1, 3} {
			u := newUnderlay(t)
			for range stallCount {
				u.runFlows(time.Second, 10*time.Millisecond, 1)
				// All answers to the first 100 ms of packets arrive together, and nothing else follows.
				stallEnd := u.clientHost.now + stallDuration
				u.getDelay = func(datagram transit) time.Duration {
					if datagram.destination != clientHostAddress {
						return 0
					}
					return max(0, stallEnd-u.clientHost.now)
				}
				u.runFlows(110*time.Millisecond, 10*time.Millisecond, 1)
				u.runFlows(stallDuration-110*time.Millisecond, time.Hour, 0)
			}
			u.isLost = func(transit) bool { return true }
			u.runFlows(time.Millisecond, time.Millisecond, 1)
			u.runFlows(time.Millisecond, time.Millisecond, 1)
			nextHop := u.data[len(u.data)-1].destination
			u.isLost = func(datagram transit) bool {
				return datagram.source == clientHostAddress && datagram.destination == nextHop
			}
			assert.Less(t, u.measureOutage(1), 250*time.Millisecond, "%s, %d stalls", name, stallCount)
		}
	}
}

func TestIdleHostFindsAGatewayWhenAllThatItUsesAreSuspected(t *testing.T) {
	u := newTestUnderlay(t)
	u.runFlows(time.Millisecond, time.Second, 32)
	u.runFlows(time.Second, time.Hour, 0)
	u.isLost = func(datagram transit) bool { return slices.Contains(gateways[:2], datagram.destination) }
	for index := range uint32(2) {
		pool := agenttest.BuildGatewayPool(gateways...)
		pool.SuspectedIndexes = []uint32{index}
		u.clientHost.apply(&sessionv1.Update{Gateways: pool})
		u.runFlows(10*time.Millisecond, time.Hour, 0)
	}
	u.runFlows(time.Millisecond, time.Second, 32)
	assert.Zero(t, len(u.lostData))
}

func TestHostAvoidsTheZoneOfItsSilentFrontendAtOnce(t *testing.T) {
	u := newTestUnderlay(t)
	pool := agenttest.BuildGatewayPool(gateways...)
	pool.FrontendZoneIndexes = []uint32{0, 3}
	u.clientHost.apply(&sessionv1.Update{Gateways: pool})
	u.runFlows(time.Millisecond, time.Second, 32)
	u.runFlows(time.Second, time.Hour, 0)
	u.clientHost.HandleFrontendSilence(u.clientHost.now)
	u.isLost = func(datagram transit) bool { return datagram.destination == gateways[0] }
	u.runFlows(time.Millisecond, time.Second, 32)
	require.Empty(t, u.lostData)

	u.isLost = nil
	u.runFlows(2*time.Second, time.Second, 32)
	require.True(t, u.clientHost.Status().Gateways[0].InUse, "a gateway that answers is used again")
}

// A frontend delays the news about all but a host's leading gateways.
func TestIdleHostReturnsToItsLeadingGatewaysWhenTheyDo(t *testing.T) {
	u := newTestUnderlay(t)
	u.isLost = func(datagram transit) bool { return slices.Contains(gateways[:2], datagram.destination) }
	u.runFlows(time.Second, 10*time.Millisecond, 16)
	u.runFlows(2*time.Second, time.Hour, 0)
	u.isLost = nil
	u.clientHost.apply(&sessionv1.Update{Gateways: agenttest.BuildGatewayPool(gateways...)})
	u.runFlows(10*time.Millisecond, time.Hour, 0)
	for index, status := range u.clientHost.Status().Gateways {
		require.Equal(t, index < 2, status.InUse, status)
	}
}

func TestRepeatedSYNAvoidsTheGatewayThatLostTheFirst(t *testing.T) {
	u := newTestUnderlay(t)
	pool := agenttest.BuildGatewayPool(gateways...)
	pool.CheckIntervalMs = uint32(time.Hour.Milliseconds())
	u.clientHost.apply(&sessionv1.Update{Gateways: pool})
	u.isLost = func(datagram transit) bool { return datagram.destination == u.data[0].destination }
	u.runFlows(2*time.Second, time.Second, 1)
	require.Len(t, u.data, 2)
	require.Len(t, u.lostData, 1)
}

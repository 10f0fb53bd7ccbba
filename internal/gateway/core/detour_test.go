package core

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

var poolAddresses = []netip.AddrPort{
	netip.MustParseAddrPort("192.0.2.101:6081"),
	netip.MustParseAddrPort("192.0.2.102:6081"),
	netip.MustParseAddrPort("192.0.2.103:6081"),
}

// furtherHosts has the addresses of hosts that act like the server's.
var furtherHosts = netip.MustParsePrefix("198.18.0.0/16")

// gatewayPool joins gateways and the server's host.
type gatewayPool struct {
	gateways map[netip.AddrPort]*fixture
	// entryGateway receives the packets of sendPackets.
	entryGateway netip.AddrPort
	// The host receives nothing from cutGateways.
	cutGateways []netip.AddrPort
	// Payloads below minCutLength pass the cut. paddingLength is added to those of sendPackets.
	minCutLength, paddingLength int
	// isHostSilent makes the host answer nothing, like an agent of the first release.
	isHostSilent bool
	// omitsRequests keeps the source host from requesting confirmation, as it may for sparse traffic.
	omitsRequests bool
	// transmitsTimerOutput connects what the gateways send between packets: version queries and held packets.
	transmitsTimerOutput bool
	// The host's answers wait in delayedAnswers unless that is nil.
	delayedAnswers []message
	// lastHops has the gateway of each delivered packet.
	lastHops []netip.AddrPort
}

func newGatewayPool(t *testing.T) *gatewayPool { return newGatewayPoolAt(t, poolAddresses) }

func newGatewayPoolAt(t *testing.T, addresses []netip.AddrPort) *gatewayPool {
	p := &gatewayPool{gateways: map[netip.AddrPort]*fixture{}, entryGateway: addresses[0]}
	for index, address := range addresses {
		p.gateways[address] = newFixture(t, 0)
		p.gateways[address].gateway.config.Port = address.Port()
		peers := slices.Concat(addresses[:index], addresses[index+1:])
		p.gateways[address].gateway.SetPeers(peers, peers...)
	}
	return p
}

func (p *gatewayPool) transmitMessage(source netip.AddrPort, sent message) {
	destination := sent.address
	sent.address = source
	if gateway := p.gateways[destination]; gateway != nil {
		for _, output := range gateway.receive(sent) {
			p.transmitMessage(destination, output)
		}
	}
	isServerHost := destination == serverHost.UnderlayAddress || furtherHosts.Contains(destination.Addr())
	if !isServerHost || slices.Contains(p.cutGateways, source) && len(sent.payload) >= p.minCutLength {
		return
	}
	if sent.header.Flags&geneve.FlagDecided != 0 {
		p.lastHops = append(p.lastHops, source)
	}
	switch {
	case p.isHostSilent:
	case sent.header.Flags&geneve.FlagConfirm != 0:
		sent.header = geneve.Header{Control: geneve.ControlHostReply, GatewayToken: sent.header.GatewayToken}
		if p.delayedAnswers != nil {
			p.delayedAnswers = append(p.delayedAnswers, sent)
			return
		}
		p.transmitMessage(destination, sent)
	case sent.header.Control == geneve.ControlDetour:
		sent.header.HopCount = 0
		p.transmitMessage(destination, sent)
	}
}

// sendPackets sends count packets to entryGateway, and returns the last hops of the delivered ones.
func (p *gatewayPool) sendPackets(count int, interval time.Duration) []netip.AddrPort {
	p.lastHops = nil
	for range count {
		outputs := map[netip.AddrPort][]message{}
		for address, gateway := range p.gateways {
			if messages := gateway.advance(interval); p.transmitsTimerOutput {
				outputs[address] = messages
			}
		}
		for _, address := range slices.SortedFunc(maps.Keys(outputs), netip.AddrPort.Compare) {
			for _, output := range outputs[address] {
				p.transmitMessage(address, output)
			}
		}
		request := newRequest(tenantID)
		request.address = p.entryGateway
		request.payload = packet.AppendUDP(nil, netip.AddrPortFrom(clientAddress, clientPort),
			netip.AddrPortFrom(serverAddress, servicePort), make([]byte, p.paddingLength))
		if !p.omitsRequests {
			request.header.Flags = geneve.FlagConfirm
		}
		request.header.ReplyPort = 6081
		p.transmitMessage(clientHost.UnderlayAddress, request)
	}
	return p.lastHops
}

func TestPacketsTakeThePeerThatReachesTheirHost(t *testing.T) {
	for interval, maxLossCount := range map[time.Duration]int{10 * time.Millisecond: 41, time.Second: 4} {
		p := newGatewayPool(t)
		p.cutGateways = poolAddresses[:2]
		require.GreaterOrEqual(t, len(p.sendPackets(500, interval)), 500-maxLossCount, interval)

		p.cutGateways = nil
		lastHops := p.sendPackets(100, interval)
		require.Len(t, lastHops, 100)
		require.Equal(t, poolAddresses[:1], slices.Compact(lastHops[11:]), "the detour ends")
	}
}

func TestSilentHostGetsItsPacketsWithoutADetour(t *testing.T) {
	p := newGatewayPool(t)
	p.isHostSilent = true
	require.Equal(t, slices.Repeat(poolAddresses[:1], 300), p.sendPackets(300, 10*time.Millisecond))
}

func TestFlowOfAnyRateLeavesADeadLastHop(t *testing.T) {
	for _, milliseconds := range []time.Duration{50, 200, 290, 450, 590, 700, 1000, 4000, 600_000} {
		interval := milliseconds * time.Millisecond
		p := newGatewayPool(t)
		p.omitsRequests = true
		for phase := range 4 {
			p.cutGateways = nil
			lastHops := p.sendPackets(20+phase, interval)
			if phase > 0 && interval > detourConfirmationLifetime {
				lastHops = lastHops[1:] // The first packet has taken both ways.
			}
			require.Len(t, lastHops, 20+phase, interval)
			p.cutGateways = poolAddresses[:2]
			p.sendPackets(max(2, int(1500/milliseconds)+1), interval)
			require.Len(t, p.sendPackets(40, interval), 40, interval)
		}
	}
}

func TestEveryUnreachableHostGetsADetour(t *testing.T) {
	const hostCount = 1000
	p := newGatewayPool(t)
	var requests []message
	for index := range uint64(hostCount) {
		id := (1000 + index) << 8
		scattered := index * index * index % 65519 // Consecutive addresses would not collide in a hash table.
		address := netip.AddrFrom4([4]byte{198, 18, byte(scattered >> 8), byte(scattered)})
		for _, gateway := range p.gateways {
			gateway.PutHost(model.Host{ID: id, UnderlayAddress: netip.AddrPortFrom(address, 6081)})
			gateway.Commit(tenantID,
				gatewaytest.PutRoute(model.Route{ID: 999<<8 | 1, Prefix: furtherHosts, Subnet: true}),
				gatewaytest.PutPort(&statev1.Port{Id: id | 1, HostId: id, Generation: 1, BoundVersion: 1}, address))
		}
		request := newRequest(tenantID)
		request.address = poolAddresses[0]
		request.payload = buildUDP(clientAddress, address)
		request.header.Flags = geneve.FlagConfirm
		request.header.ReplyPort = 6081
		requests = append(requests, request)
	}
	p.cutGateways = poolAddresses[:1]
	for range 6 {
		p.sendPackets(1, 150*time.Millisecond)
		p.lastHops = nil
		for _, request := range requests {
			p.transmitMessage(clientHost.UnderlayAddress, request)
		}
	}
	require.Equal(t, hostCount, len(p.lastHops))
}

func TestLongPacketsLeaveALastHopWithASmallMTU(t *testing.T) {
	for _, lengths := range [][]int{{1300}, {1300, 0}, {0, 0, 1300}} {
		p := newGatewayPool(t)
		p.omitsRequests = true
		p.minCutLength = 1250
		sendRounds := func(count int) (lastHops []netip.AddrPort) {
			for _, p.paddingLength = range slices.Repeat(lengths, count) {
				lastHops = append(lastHops, p.sendPackets(1, 250*time.Millisecond)...)
			}
			return lastHops
		}
		p.cutGateways = []netip.AddrPort{poolAddresses[0], poolAddresses[1+len(lengths)%2]}
		sendRounds(3)
		require.Equal(t, 50*len(lengths), len(sendRounds(50)), lengths)
		p.cutGateways = nil
		sendRounds(2)
		require.Equal(t, poolAddresses[:1], slices.Compact(sendRounds(10)), "the detour ends")
	}
}

func TestLongPacketThatCloselyFollowsShortOnesGetsADetour(t *testing.T) {
	for _, isAnswerDelayed := range []bool{false, true} {
		p := newGatewayPool(t)
		p.omitsRequests = true
		p.minCutLength = 1250
		sendBursts := func(count int) (deliveredCount int) {
			for range count {
				if isAnswerDelayed {
					p.delayedAnswers = []message{}
				}
				p.paddingLength = 0
				p.sendPackets(1, time.Second)
				p.paddingLength = 1300
				deliveredCount += len(p.sendPackets(1, time.Millisecond))
				for _, answer := range p.delayedAnswers {
					p.transmitMessage(serverHost.UnderlayAddress, answer)
				}
			}
			return deliveredCount
		}
		require.Equal(t, 3, sendBursts(3))
		p.cutGateways = poolAddresses[:1]
		sendBursts(5)
		require.Equal(t, 50, sendBursts(50), "isAnswerDelayed %v", isAnswerDelayed)
	}
}

func TestDetourLeavesAPeerThatLags(t *testing.T) {
	p := newGatewayPool(t)
	p.cutGateways = poolAddresses[:1]
	for _, current := range poolAddresses[1:] {
		p.gateways[poolAddresses[0]].gateway.SetPeers(poolAddresses[1:], current)
		p.sendPackets(50, 10*time.Millisecond)
		require.Equal(t, slices.Repeat([]netip.AddrPort{current}, 50), p.sendPackets(50, 10*time.Millisecond))
	}
}

func TestSparseFlowSurvivesTheUnannouncedFailureOfItsDetour(t *testing.T) {
	const interval = 2 * detourConfirmationLifetime
	p := newGatewayPool(t)
	p.cutGateways = poolAddresses[:2]
	p.sendPackets(4, interval)
	require.Equal(t, poolAddresses[2:], p.sendPackets(1, interval))
	p.cutGateways = nil
	delete(p.gateways, poolAddresses[2])
	require.Equal(t, poolAddresses[:1], p.sendPackets(1, interval))
}

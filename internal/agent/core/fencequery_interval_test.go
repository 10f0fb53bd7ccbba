package core_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// cutOffHost has no frontend and no direct rule. Its first gateway permits every packet.
type cutOffHost struct {
	*testHost
	decided geneve.Header
	// answeringGateway is the only one whose state has the fence.
	answeringGateway netip.AddrPort
}

func newCutOffHost(t *testing.T) cutOffHost {
	host := newHost(t, serverHostAddress)
	host.Machine = core.NewMachine(core.Config{HostID: 1 << 8})
	host.startSession(agenttest.BuildSlice(startVersion, gateways, client, server))
	host.SetAttached(host.now, server.ID, true, host)
	host.advance(time.Minute)
	host.send(client, request)
	sent := host.takeDatagram()
	host.receiveGatewayReply(sent)
	decided := sent.header
	decided.Flags, decided.Destination = geneve.FlagDecided, geneve.Binding{PortID: server.ID, Generation: uint64(server.Generation)}
	return cutOffHost{host, decided, gateways[1]}
}

// receivePacket reports whether a packet from the first gateway is delivered. If isFenced, answeringGateway then answers
// the host's fence query.
func (h cutOffHost) receivePacket(isFenced bool) bool {
	h.receive(h.decided, request)
	for _, sent := range h.takeDatagrams() {
		if isFenced && sent.header.Control == geneve.ControlFenceQuery && sent.destination == h.answeringGateway {
			sent.header.Control = geneve.ControlFenceAnswer
			h.ReceiveDatagram(h.now, packet.Datagram{Data: agenttest.Seal(1, sent.header, nil), Source: sent.destination}, h)
		}
	}
	return len(h.takeDeliveries()) > 0
}

func TestFencedHostRefusesAnOutdatedGatewayWithinTheNoticeDelay(t *testing.T) {
	const packetInterval, feedDelay = 50 * time.Millisecond, 900 * time.Millisecond
	// The fence comes at each phase of the host's queries.
	for phase := time.Duration(0); phase < 2*geneve.FenceNoticeDelay; phase += 5 * packetInterval {
		host := newCutOffHost(t)
		fencedAt := host.now + phase
		for ; host.now < fencedAt+geneve.FenceNoticeDelay; host.advance(packetInterval) {
			isKnown := host.now > fencedAt+feedDelay
			require.True(t, host.receivePacket(isKnown) || isKnown, "a packet before the fence, at phase %v", phase)
		}
		require.False(t, host.receivePacket(true), "phase %v", phase)
	}
}

func TestFencedHostWithOutdatedActiveGatewaysAsksTheOthersInTurn(t *testing.T) {
	inactiveGateways := gateways[2:]
	for _, currentGateway := range inactiveGateways {
		host := newCutOffHost(t)
		host.answeringGateway = currentGateway
		for range inactiveGateways {
			host.advance(geneve.FenceQueryInterval)
			host.receivePacket(true)
		}
		require.False(t, host.receivePacket(true), currentGateway)
		host.send(client, request)
		require.Equal(t, currentGateway, host.takeDatagram().destination)
	}
}

// A wait counts such a host, which cannot confirm its fence, so the first packet contradicts no answer.
func TestIdleFencedHostAsksAtItsFirstPacket(t *testing.T) {
	host := newCutOffHost(t)
	require.True(t, host.receivePacket(false))
	host.advance(geneve.FenceNoticeDelay)
	host.receivePacket(true)
	require.False(t, host.receivePacket(true), "the second packet")
}

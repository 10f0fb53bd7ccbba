package core_test

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestFencedHostUsesOnlyTheGatewayThatKnowsItsFence(t *testing.T) {
	host := newHost(t, serverHostAddress)
	host.Machine = core.NewMachine(core.Config{HostID: 1 << 8})
	host.startSession(agenttest.BuildSlice(startVersion, gateways, client, server))
	host.SetAttached(host.now, server.ID, true, host)
	host.advance(time.Minute)
	host.send(client, request)
	decided := host.takeDatagram().header
	decided.Flags, decided.Destination = geneve.FlagDecided, geneve.Binding{PortID: server.ID, Generation: uint64(server.Generation)}
	host.receive(decided, request)
	require.Len(t, host.takeDeliveries(), 1)
	queries := host.takeDatagrams()
	require.Len(t, queries, 3, "a host without direct rules asks too")

	answer := queries[1].header
	answer.Control = geneve.ControlFenceAnswer
	host.ReceiveDatagram(host.now, packet.Datagram{Data: agenttest.Seal(1, answer, nil), Source: queries[1].destination}, host)
	host.receive(decided, request)
	require.Empty(t, host.takeDeliveries())
	for sourcePort := range uint16(16) {
		host.send(client, client.BuildUDP(1000+sourcePort, server, 53, 0))
	}
	packetCounts := map[netip.AddrPort]int{}
	for _, sent := range host.takeDatagrams() {
		if sent.header.Control == geneve.ControlNone {
			packetCounts[sent.destination]++
		}
	}
	require.Equal(t, map[netip.AddrPort]int{queries[1].destination: 1 + 16}, packetCounts)
}

// takeFenceQuery returns the host's next query, which a packet starts.
func (h cutOffHost) takeFenceQuery() geneve.FenceMessage {
	h.advance(geneve.FenceQueryInterval)
	h.receive(h.decided, request)
	h.takeDeliveries()
	return h.takeLastFenceQuery()
}

func (h cutOffHost) takeLastFenceQuery() (query geneve.FenceMessage) {
	for _, sent := range h.takeDatagrams() {
		if sent.header.Control == geneve.ControlFenceQuery {
			query = sent.header.GetFenceMessage()
		}
	}
	require.NotZero(h.t, query.Nonce)
	return query
}

func sealFenceAnswer(control geneve.ControlType, message geneve.FenceMessage) []byte {
	answer := geneve.Header{Control: control}
	answer.SetFenceMessage(message)
	return agenttest.Seal(1, answer, nil)
}

// receiveFenceAnswer passes the answer to query from the second gateway, whose state is of epoch.
func (h cutOffHost) receiveFenceAnswer(control geneve.ControlType, query geneve.FenceMessage, epoch uint64) {
	query.Epoch = epoch
	h.ReceiveDatagram(h.now, packet.Datagram{Data: sealFenceAnswer(control, query), Source: gateways[1]}, h)
}

func TestOnlyAnAuthenticAnswerFencesAHostUntilItHasAFrontend(t *testing.T) {
	host := newCutOffHost(t)
	query := host.takeFenceQuery()
	host.receiveFenceAnswer(geneve.ControlFenceAnswer, geneve.FenceMessage{HostID: 2 * query.HostID, Nonce: query.Nonce}, 0)
	require.True(t, host.receivePacket(false), "the answer names another host")

	forged := sealFenceAnswer(geneve.ControlFenceAnswer, query)
	forged[len(forged)-1]++
	host.ReceiveDatagram(host.now, packet.Datagram{Data: forged, Source: gateways[1]}, host)
	require.True(t, host.receivePacket(false), "the answer has an invalid tag")

	host.receiveFenceAnswer(geneve.ControlFenceAnswer, query, 0)
	require.False(t, host.receivePacket(false))

	host.apply(&sessionv1.Update{Settings: &sessionv1.Settings{SilenceTimeoutMs: 1000}})
	require.True(t, host.receivePacket(false), "a current frontend has not refused the host")
	host.receiveFenceAnswer(geneve.ControlFenceAnswer, query, 0)
	require.True(t, host.receivePacket(false), "a current frontend outranks a gateway")
}

func TestFenceAnswerNeedsTheNonceOfARecentQuery(t *testing.T) {
	host := newCutOffHost(t)
	replayed := host.takeFenceQuery()
	host.advance(time.Second)
	query := host.takeFenceQuery()
	for _, nonce := range []uint64{replayed.Nonce, 0, query.Nonce + 1, math.MaxUint64} {
		host.receiveFenceAnswer(geneve.ControlFenceAnswer, geneve.FenceMessage{HostID: query.HostID, Nonce: nonce}, 0)
		require.True(t, host.receivePacket(false), "nonce %d", nonce)
	}
	host.receiveFenceAnswer(geneve.ControlFenceAnswer, query, 0)
	require.False(t, host.receivePacket(false))
}

func TestFenceAnswerOfTheLatestEpochWins(t *testing.T) {
	type answer struct {
		control geneve.ControlType
		epoch   uint64
	}
	const fence, noFence = geneve.ControlFenceAnswer, geneve.ControlNoFenceAnswer
	for name, test := range map[string]struct {
		answers  [2]answer
		isFenced bool
	}{
		"a restore has undone the fence":      {[2]answer{{fence, 0}, {noFence, 7}}, false},
		"the fence follows a restore":         {[2]answer{{fence, 7}, {noFence, 5}}, true},
		"a gateway of the epoch lacks it yet": {[2]answer{{fence, 7}, {noFence, 7}}, true},
	} {
		for firstIndex := range test.answers {
			host := newCutOffHost(t)
			query := host.takeFenceQuery()
			for _, next := range []answer{test.answers[firstIndex], test.answers[1-firstIndex]} {
				host.receiveFenceAnswer(next.control, query, next.epoch)
			}
			require.Equal(t, test.isFenced, !host.receivePacket(false), "%s; answer %d is first", name, firstIndex)
		}
	}
}

func TestFenceAnswerFromBeforeTheEpochOfTheSliceIsIgnored(t *testing.T) {
	host := newCutOffHost(t)
	slice := agenttest.BuildSlice(startVersion, gateways, client, server)
	slice.Epoch = 7
	host.startSession(slice)
	host.advance(time.Minute)
	query := host.takeFenceQuery()
	require.EqualValues(t, 7, query.Epoch)
	host.receiveFenceAnswer(geneve.ControlFenceAnswer, query, 5)
	require.True(t, host.receivePacket(false))
	host.receiveFenceAnswer(geneve.ControlFenceAnswer, query, 7)
	require.False(t, host.receivePacket(false))
}

func TestFencedHostWithoutTrafficLearnsThatARestoreHasUndoneItsFence(t *testing.T) {
	host := newCutOffHost(t)
	host.receiveFenceAnswer(geneve.ControlFenceAnswer, host.takeFenceQuery(), 0)
	host.advance(time.Minute)
	host.receiveFenceAnswer(geneve.ControlNoFenceAnswer, host.takeLastFenceQuery(), 7)
	require.True(t, host.receivePacket(false))
}

package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/test/knownissues"
)

// outsideMove is a move of client, which has a public address, before its handoff.
type outsideMove struct {
	oldHost, newHost *testHost
	moved            agenttest.Port
}

// startOutsideMove calls useOldHost before the move.
func startOutsideMove(t *testing.T, useOldHost func(oldHost *testHost)) *outsideMove {
	move := &outsideMove{oldHost: newHost(t, clientHostAddress, client)}
	move.oldHost.setExternalAccess(11, addressAccess)
	useOldHost(move.oldHost)
	move.oldHost.takeDatagrams()
	move.newHost, move.moved = receiveMovedClient(t)
	port := move.moved.BuildMessage()
	port.ExternalAccess = addressAccess
	move.newHost.apply(&sessionv1.Update{Ports: []*sessionv1.Port{port}, Versions: []uint64{tenantID, 13, 0}})
	return move
}

func (m *outsideMove) completeHandoff() {
	handOverClient(m.oldHost, m.newHost, geneve.Binding{PortID: m.moved.ID, Generation: uint64(m.moved.Generation)})
}

func (h *testHost) sendToOutside(port agenttest.Port) {
	h.send(port, client.BuildUDP(4000, outsidePeer, 53, 0))
}

func (h *testHost) receiveFromOutside(port agenttest.Port, verdict geneve.Flags) {
	header := buildInboundHeader(13, 4000)
	header.Destination.Generation = uint64(port.Generation)
	header.Flags = header.Flags&^geneve.FlagDecided | verdict
	h.receive(header, outsidePeer.BuildUDP(53, publicClient, 4000, 0))
}

func openFromOutside(oldHost *testHost) { oldHost.receiveFromOutside(client, geneve.FlagDecided) }

func TestRoundTripBeforeTheHandoffDoesNotMakeTheGuestTheOpener(t *testing.T) {
	for _, handoffDelay := range []time.Duration{0, 5 * time.Second} {
		move := startOutsideMove(t, openFromOutside)
		move.newHost.sendToOutside(move.moved)
		move.newHost.receiveFromOutside(move.moved, geneve.FlagDecided)
		require.Len(t, move.newHost.takeDeliveries(), 1)
		move.newHost.advance(handoffDelay)
		move.completeHandoff()
		move.newHost.receiveFromOutside(move.moved, geneve.FlagIfDestinationOpened)
		require.Empty(t, move.newHost.takeDeliveries(), "handoffDelay %v", handoffDelay)
	}
}

func TestRevokedFlowDoesNotResumeWhileItsEntryIsInTransit(t *testing.T) {
	move := startOutsideMove(t, openFromOutside)
	move.newHost.sendToOutside(move.moved)
	move.newHost.receiveFromOutside(move.moved, geneve.FlagIfDestinationOpened)
	move.completeHandoff()
	move.newHost.advance(time.Second)
	require.Empty(t, move.newHost.takeDeliveries())
}

func TestKnownIssueRevokedFlowContinuesUntilALateHandoff(t *testing.T) {
	move := startOutsideMove(t, openFromOutside)
	move.newHost.advance(time.Second)
	move.newHost.sendToOutside(move.moved)
	move.newHost.receiveFromOutside(move.moved, geneve.FlagIfDestinationOpened)
	deliveries := move.newHost.takeDeliveries()
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, deliveries) })
}

func TestGuestsPacketIsNoReplyWhileItsEntryIsInTransit(t *testing.T) {
	move := startOutsideMove(t, func(oldHost *testHost) { oldHost.sendToOutside(client) })
	move.newHost.receiveFromOutside(move.moved, geneve.FlagDecided)
	move.newHost.sendToOutside(move.moved)
	require.Empty(t, exchange(move.newHost))
	move.completeHandoff()
	sent := exchange(move.newHost)
	require.Len(t, sent, 1)
	require.Zero(t, sent[0].header.Flags&geneve.FlagReply)
}

func TestPacketsBeyondTheHoldLimitAreNoRepliesWhileTheirEntryIsInTransit(t *testing.T) {
	move := startOutsideMove(t, func(oldHost *testHost) { oldHost.sendToOutside(client) })
	move.newHost.receiveFromOutside(move.moved, geneve.FlagDecided)
	for range 1100 {
		move.newHost.sendToOutside(move.moved)
	}
	sent := exchange(move.newHost)
	require.NotEmpty(t, sent)
	require.False(t, slices.ContainsFunc(sent, func(datagram sentDatagram) bool { return datagram.header.Flags&geneve.FlagReply != 0 }))
}

func TestHostWithoutConnectionsEndsTheWaitForItsHandoff(t *testing.T) {
	move := startOutsideMove(t, func(*testHost) {})
	move.newHost.sendToOutside(move.moved)
	move.newHost.receiveFromOutside(move.moved, geneve.FlagIfDestinationOpened)
	require.Empty(t, move.newHost.takeDeliveries())
	move.completeHandoff()
	require.Len(t, move.newHost.takeDeliveries(), 1)
}

func TestFormerHostFindsAnUnboundPortWithinTheWaitOfItsNextHost(t *testing.T) {
	oldHost := startOutsideMove(t, openFromOutside).oldHost
	oldHost.startSession(agenttest.BuildSlice(12, gateways))
	oldHost.advance(time.Minute)
	for range 10 {
		oldHost.takeDatagrams()
		oldHost.advance(300 * time.Millisecond)
		require.True(t, slices.ContainsFunc(oldHost.takeDatagrams(), func(sent sentDatagram) bool {
			return sent.header.Control == geneve.ControlPortQuery
		}))
	}
}

func TestGuestReplacesARevokedOutsideOpenerOnlyAfterAPause(t *testing.T) {
	// The rules deny the outside from version 13, or from a later one that the host has not applied.
	for name, test := range map[string]struct {
		run        func(h *testHost)
		isAnswered bool
	}{
		"pause": {func(h *testHost) { h.applyVersion(13, 0); h.advance(time.Second); h.sendToOutside(client) }, true},
		"backoff of retransmissions": {func(h *testHost) {
			h.applyVersion(13, 0)
			for delay := time.Second; delay < time.Minute; delay *= 2 {
				denyOutside(h)
				h.advance(delay)
				h.sendToOutside(client)
			}
		}, false},
		"backoff after a restart": {func(h *testHost) {
			h.applyVersion(13, 0)
			h.save()
			denyOutside(h)
			h.restart()
			h.advance(2 * time.Second)
			h.sendToOutside(client)
		}, false},
		"no pause":                 {func(h *testHost) { h.applyVersion(13, 0); h.advance(900 * time.Millisecond); h.sendToOutside(client) }, false},
		"no packet of the guest":   {func(h *testHost) { h.applyVersion(13, 0); h.advance(time.Second) }, false},
		"packet before the denial": {func(h *testHost) { h.advance(time.Second); h.sendToOutside(client) }, false},
		"pause before the denial": {func(h *testHost) {
			h.advance(time.Second)
			h.sendToOutside(client)
			h.applyVersion(13, 0)
			h.advance(100 * time.Millisecond)
			h.sendToOutside(client)
		}, false},
		"stall as the pause": {func(h *testHost) { h.applyVersion(13, 0); h.now += 2 * time.Second; h.sendToOutside(client) }, false},
		"restart as the pause": {func(h *testHost) {
			h.applyVersion(13, 0)
			h.save()
			h.now += 5 * time.Second
			h.restart()
			h.sendToOutside(client)
		}, false},
		"failed uplink as the pause": {func(h *testHost) {
			h.applyVersion(13, 0)
			for range 20 {
				h.advance(100 * time.Millisecond)
				h.sendToOutside(client)
			}
		}, false},
	} {
		h := newHost(t, clientHostAddress, client)
		h.setExternalAccess(11, addressAccess)
		openFromOutside(h)
		h.sendToOutside(client)
		h.takeDeliveries()
		test.run(h)
		denyOutside(h)
		require.Equal(t, test.isAnswered, len(h.takeDeliveries()) == 1, name)
	}
}

func TestKnownIssueGuestDoesNotReplaceAnOutsideOpenerThatWasDenied(t *testing.T) {
	h := newHost(t, clientHostAddress, client)
	h.setExternalAccess(13, addressAccess)
	openFromOutside(h)
	h.takeDeliveries()
	denyOutside(h)
	h.advance(time.Minute)
	h.sendToOutside(client)
	denyOutside(h)
	deliveries := h.takeDeliveries()
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Len(t, deliveries, 1) })
}

func denyOutside(h *testHost) { h.receiveFromOutside(client, geneve.FlagIfDestinationOpened) }

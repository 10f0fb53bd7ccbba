package core_test

import (
	"fmt"
	"net/netip"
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

// receiveOlderFlow is receiveFromOutside for a flow that an uplink has marked.
func (m *outsideMove) receiveOlderFlow(verdict geneve.Flags) {
	header := buildInboundHeader(13, 4000)
	header.Destination, header.OpenerPortID = m.moved.Binding(), geneve.UnknownOpener
	header.Flags = header.Flags&^geneve.FlagDecided | verdict
	m.newHost.receive(header, outsidePeer.BuildUDP(53, publicClient, 4000, 0))
}

func openFromGuest(oldHost *testHost) { oldHost.sendToOutside(client); openFromOutside(oldHost) }

func TestOutsideSendsNoReplyOnAnOlderFlowUntilALateHandoffShowsItsOpener(t *testing.T) {
	for expectedCount, open := range []func(*testHost){openFromOutside, openFromGuest} {
		move := startOutsideMove(t, open)
		for range 5 {
			move.newHost.advance(time.Second)
			move.newHost.sendToOutside(move.moved)
			move.receiveOlderFlow(geneve.FlagIfDestinationOpened)
			require.Empty(t, move.newHost.takeDeliveries())
		}
		move.completeHandoff()
		move.receiveOlderFlow(geneve.FlagIfDestinationOpened)
		require.Len(t, move.newHost.takeDeliveries(), expectedCount)
	}
}

func TestGuestSendsNoReplyOnAnOlderFlowUntilALateHandoffShowsItsOpener(t *testing.T) {
	for expectedFlags, open := range map[geneve.Flags]func(*testHost){geneve.FlagReply: openFromOutside, 0: openFromGuest} {
		move := startOutsideMove(t, open)
		sendPacket := func() geneve.Flags {
			move.newHost.sendToOutside(move.moved)
			return exchange(move.newHost)[0].header.Flags & geneve.FlagReply
		}
		move.newHost.advance(time.Second)
		move.receiveOlderFlow(geneve.FlagDecided | geneve.FlagOpeningDenied)
		require.Len(t, move.newHost.takeDeliveries(), 1)
		require.Zero(t, sendPacket())
		move.completeHandoff()
		require.Equal(t, expectedFlags, sendPacket())
	}
}

// secondFaults precede the handoff.
var secondFaults = map[string]func(t *testing.T, m *outsideMove){
	"restart": func(_ *testing.T, m *outsideMove) { m.newHost.save(); m.newHost.restart() },
	"second move": func(t *testing.T, m *outsideMove) {
		second := m.newHost
		m.moved.Generation++
		m.newHost = newHost(t, netip.MustParseAddrPort("192.0.2.77:6081"))
		m.newHost.advance(time.Hour)
		port := m.moved.BuildMessage()
		port.ExternalAccess = addressAccess
		m.newHost.apply(&sessionv1.Update{Ports: []*sessionv1.Port{port}, Versions: []uint64{tenantID, 13, 0}})
		m.newHost.SetAttached(m.newHost.now, m.moved.ID, true, m.newHost)
		m.handOverFrom(second)
	},
}

func (m *outsideMove) handOverFrom(former *testHost) {
	former.startSession(agenttest.BuildSlice(14, gateways))
	location := geneve.EncodeLocation(m.newHost.address)
	former.receive(geneve.Header{
		Control: geneve.ControlPortAnswer, TenantID: tenantID, Version: 14, Source: geneve.Binding{PortID: client.ID}, Destination: m.moved.Binding(),
	}, location[:])
	exchange(former, m.newHost)
}

func TestSecondFaultBeforeALateHandoffDoesNotConfirmTheGuestAsOpener(t *testing.T) {
	for name, injectFault := range secondFaults {
		for _, sendsBeforeFault := range []bool{false, true} {
			for expectedCount, open := range []func(*testHost){openFromOutside, openFromGuest} {
				t.Run(fmt.Sprint(name, sendsBeforeFault, expectedCount), func(t *testing.T) {
					move := startOutsideMove(t, open)
					move.newHost.advance(20 * time.Second)
					if sendsBeforeFault {
						move.newHost.sendToOutside(move.moved)
					}
					injectFault(t, move)
					for range 2 {
						move.newHost.advance(20 * time.Second)
						move.newHost.sendToOutside(move.moved)
						move.receiveOlderFlow(geneve.FlagIfDestinationOpened)
						require.Empty(t, move.newHost.takeDeliveries())
					}
					move.handOverFrom(move.oldHost)
					move.receiveOlderFlow(geneve.FlagIfDestinationOpened)
					require.Len(t, move.newHost.takeDeliveries(), expectedCount)
				})
			}
		}
	}
}

func TestSecondFaultBeforeALateHandoffDoesNotConfirmTheOutsideAsOpener(t *testing.T) {
	for name, injectFault := range secondFaults {
		t.Run(name, func(t *testing.T) {
			move := startOutsideMove(t, openFromGuest)
			move.newHost.advance(20 * time.Second)
			move.receiveOlderFlow(geneve.FlagDecided | geneve.FlagOpeningDenied)
			injectFault(t, move)
			move.newHost.advance(20 * time.Second)
			move.newHost.takeDatagrams()
			move.newHost.sendToOutside(move.moved)
			require.Zero(t, exchange(move.newHost)[0].header.Flags&geneve.FlagReply)
		})
	}
}

func TestSecondFaultDoesNotExtendTheWaitForAHandoff(t *testing.T) {
	for name, injectFault := range secondFaults {
		t.Run(name, func(t *testing.T) {
			move := startOutsideMove(t, openFromGuest)
			move.newHost.advance(9 * time.Minute)
			injectFault(t, move)
			move.newHost.advance(61 * time.Second)
			move.newHost.sendToOutside(move.moved)
			move.receiveOlderFlow(geneve.FlagIfDestinationOpened)
			require.Len(t, move.newHost.takeDeliveries(), 1)
			move.newHost.advance(3 * time.Minute)
			require.Empty(t, move.newHost.connections.List())
		})
	}
}

// queryOpener returns the reports that answer a packet from the outside with a query.
func (h *testHost) queryOpener(port agenttest.Port, verdict geneve.Flags) (reports []geneve.Header) {
	header := buildInboundHeader(13, 4000)
	header.Destination, header.Token = port.Binding(), 0x800
	header.Flags = header.Flags&^geneve.FlagDecided | verdict
	h.receive(header, outsidePeer.BuildUDP(53, publicClient, 4000, 0))
	for _, sent := range h.takeDatagrams() {
		if sent.header.Control == geneve.ControlOpenerReport && sent.destination == gateways[0] {
			reports = append(reports, sent.header)
		}
	}
	return reports
}

func TestHostReportsOnlyAPermittedOpenerThatNoHandoffCanCorrect(t *testing.T) {
	const onlyOutsideOpens, onlyGuestOpens = geneve.FlagDecided | geneve.FlagOpeningDenied, geneve.FlagIfDestinationOpened
	for name, test := range map[string]struct {
		open                  func(*testHost)
		denial, expectedFlags geneve.Flags
	}{"outside": {openFromOutside, onlyGuestOpens, geneve.FlagReply}, "guest": {openFromGuest, onlyOutsideOpens, 0}} {
		move := startOutsideMove(t, test.open)
		move.newHost.advance(time.Second)
		move.newHost.sendToOutside(move.moved)
		require.Empty(t, move.newHost.queryOpener(move.moved, geneve.FlagDecided), name)
		move.completeHandoff()
		require.Empty(t, move.newHost.queryOpener(move.moved, test.denial), name)
		reports := move.newHost.queryOpener(move.moved, geneve.FlagDecided)
		require.Len(t, reports, 1, name)
		require.Equal(t, test.expectedFlags, reports[0].Flags, name)
		require.EqualValues(t, 0x800, reports[0].Token, name)
	}
}

func TestNewFlowIsAnsweredAfterAMoveFromADeadHost(t *testing.T) {
	move := startOutsideMove(t, func(*testHost) {})
	move.newHost.advance(time.Second)
	move.newHost.sendToOutside(move.moved)
	move.newHost.receiveFromOutside(move.moved, geneve.FlagIfDestinationOpened)
	require.Len(t, move.newHost.takeDeliveries(), 1)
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

func TestGuestDoesNotResumeARevokedOutsideFlow(t *testing.T) {
	// The rules deny the outside from version 13.
	for name, run := range map[string]func(h *testHost){
		"backoff of retransmissions": func(h *testHost) {
			for delay := time.Second; delay < time.Minute; delay *= 2 {
				denyOutside(h)
				h.advance(delay)
				h.sendToOutside(client)
			}
		},
		"backoff after a denial at the uplink": func(h *testHost) { h.advance(2 * time.Second) },
		"backoff after a restart":              func(h *testHost) { h.save(); denyOutside(h); h.restart(); h.advance(2 * time.Second) },
		"no pause":                             func(h *testHost) { h.advance(900 * time.Millisecond) },
		"stall":                                func(h *testHost) { h.now += 2 * time.Second },
		"restart":                              func(h *testHost) { h.save(); h.now += 5 * time.Second; h.restart() },
		"stall between the outside's packets": func(h *testHost) {
			for range 20 {
				h.advance(100 * time.Millisecond)
				h.sendToOutside(client)
			}
			h.now += 2 * time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, clientHostAddress, client)
			h.setExternalAccess(11, addressAccess)
			openFromOutside(h)
			h.sendToOutside(client)
			require.Len(t, h.takeDeliveries(), 1)
			h.applyVersion(13, 0)
			run(h)
			h.sendToOutside(client)
			denyOutside(h)
			require.Empty(t, h.takeDeliveries())
		})
	}
}

func TestFlowThroughANATAdmitsNoReplyToThePublicAddress(t *testing.T) {
	natAddress := agenttest.Port{Address: publicClient.Address.Next()}
	access := blockAccess.CloneVT()
	access.NatAddress = natAddress.Address.AsSlice()
	h := newHost(t, clientHostAddress, client)
	h.setExternalAccess(10, addressAccess)
	openFromOutside(h)
	require.Len(t, h.takeDeliveries(), 1)
	h.setExternalAccess(11, access)
	natPort := h.sendQueries(4000, 1)
	access.PublicAddresses = addressAccess.PublicAddresses
	h.setExternalAccess(12, access)
	require.Equal(t, natPort, h.sendQueries(4000, 1))

	h.receiveFromOutside(client, geneve.FlagDecided)
	require.Len(t, h.takeDeliveries(), 1, "the rules permit this packet by itself")
	denyOutside(h)
	require.Empty(t, h.takeDeliveries())

	reply := buildNATReplyHeader(natPort)
	reply.Version = 13
	h.receive(reply, outsidePeer.BuildUDP(53, natAddress, natPort, 0))
	require.Len(t, h.takeDeliveries(), 1)

	h.setExternalAccess(13, addressAccess)
	denyOutside(h)
	require.Empty(t, h.takeDeliveries(), "the guest has sent only through its former NAT")
	require.Zero(t, h.sendQueries(4000, 1))
	denyOutside(h)
	require.Len(t, h.takeDeliveries(), 1, "without the NAT, the guest has sent from the public address")
}

func TestKnownIssueGuestDoesNotReplaceAnOutsideOpener(t *testing.T) {
	h := newHost(t, clientHostAddress, client)
	h.setExternalAccess(13, addressAccess)
	openFromOutside(h)
	h.takeDeliveries()
	h.advance(time.Minute)
	h.sendToOutside(client)
	denyOutside(h)
	deliveries := h.takeDeliveries()
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Len(t, deliveries, 1) })
}

func denyOutside(h *testHost) { h.receiveFromOutside(client, geneve.FlagIfDestinationOpened) }

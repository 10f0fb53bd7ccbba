package core

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
)

func TestGatewayThatReachesNoUplinkReturnsAPacketOnce(t *testing.T) {
	f := newOutsideFixture(t, 0)
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{Address: ownGateway, Peers: peerGateways})
	for range uplinkSilence/uplinkProbeInterval + 1 {
		f.answerProbes(nil)
	}
	outbound := newOutbound(clientOffset, externalAddress, firstNATPort)
	returned := f.requireOne(f.receive(outbound))
	require.Equal(t, outbound.address, returned.address)
	require.EqualValues(t, firstNATPort, returned.header.NATPort)
	outbound.header.HopCount = returned.header.HopCount + 1
	require.Contains(t, peerGateways, f.requireOne(f.receive(outbound)).address)
}

func TestUplinkWithoutADefaultRouteSendsOnlyIfNoPeerHasOne(t *testing.T) {
	const serving = uplinkIsOpen | uplinkIsServing
	f := newOutsideFixture(t, 0)
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{IsOpen: true, LacksRoute: [2]bool{true, false}, Address: ownGateway, Peers: peerGateways})
	f.answerProbes(map[netip.AddrPort]uint64{peerGateways[0]: serving | uplinkLacksRoute, peerGateways[1]: serving | uplinkLacksRoute<<1})
	require.Equal(t, peerGateways[1], f.requireOne(f.receive(newOutbound(serverOffset, externalAddress, 0))).address)
	f.answerProbes(map[netip.AddrPort]uint64{peerGateways[1]: serving | uplinkLacksRoute})
	require.Empty(t, f.receive(newOutbound(serverOffset, externalAddress, 0)))
	require.Len(t, f.uplink.packets, 1)
}

func TestUplinkLearnsOfACurrentPeerThroughAHost(t *testing.T) {
	host, peer := clientHost.UnderlayAddress, peerGateways[0]
	f, peerFixture := newOutsideFixture(t, 0), newOutsideFixture(t, 0)
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{IsOpen: true, Address: ownGateway, Peers: peerGateways[:1], Hosts: []netip.AddrPort{host}})
	relayProbes := func(peerStatus UplinkStatus) {
		peerFixture.gateway.SetUplinkStatus(peerFixture.now, peerStatus)
		for _, probe := range f.advance(uplinkProbeInterval) {
			if probe.address == host && probe.header.Control == geneve.ControlUplinkProbe {
				require.Equal(t, geneve.AppendRelayAddress(nil, peer), probe.payload)
				probe.payload = geneve.AppendRelayAddress(nil, ownGateway)
				answer := peerFixture.requireOne(peerFixture.receive(probe))
				require.Equal(t, probe.payload, answer.payload)
				answer.payload = geneve.AppendRelayAddress(nil, peer)
				f.receive(answer)
			}
		}
		f.advance(uplinkProbeInterval)
	}
	current := UplinkStatus{IsOpen: true, IsCurrent: true}
	for _, unsuitable := range []UplinkStatus{{IsOpen: true}, {IsCurrent: true}} {
		relayProbes(current)
		require.True(t, f.gateway.HasCurrentUplinkPeer())
		require.Empty(t, f.gateway.uplinks.selection.Load().working)
		relayProbes(unsuitable)
		require.False(t, f.gateway.HasCurrentUplinkPeer())
	}
	relayProbes(current)
	f.advance(relayedAnswerLifetime)
	require.False(t, f.gateway.HasCurrentUplinkPeer())
}

func TestUplinkWhosePeerAnswersLateProbesNoHost(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, time.Second, 4 * time.Second, 10 * time.Second} {
		f, peerFixture := newOutsideFixture(t, 0), newOutsideFixture(t, 0)
		hosts := []netip.AddrPort{clientHost.UnderlayAddress}
		f.gateway.SetUplinkStatus(f.now, UplinkStatus{IsOpen: true, Address: ownGateway, Peers: peerGateways[:1], Hosts: hosts})
		delayCount := int(roundTrip / uplinkProbeInterval)
		var answers []message
		for interval := range delayCount + 30 {
			probes := f.advance(uplinkProbeInterval)
			if interval > delayCount {
				require.Len(t, probes, 1, "round trip %s", roundTrip)
				require.False(t, f.gateway.IsUplinkIsolated(f.now))
			}
			answers = append(answers, peerFixture.requireOne(peerFixture.receive(probes[0])))
			if interval >= delayCount {
				f.receive(answers[interval-delayCount])
			}
		}
	}
}

const (
	staleBits   = uplinkIsOpen | uplinkIsServing
	currentBits = staleBits | uplinkIsCurrent
)

// listOutboundReceivers returns the gateways to which the outbound flows are passed.
func (f *outsideFixture) listOutboundReceivers() (receivers []netip.AddrPort) {
	for index := range uint8(geneve.SubpathCount) {
		outbound := newOutbound(serverOffset, externalAddress, 0)
		outbound.header.SubpathIndex = index
		for _, sent := range f.receive(outbound) {
			receivers = append(receivers, sent.address)
		}
	}
	slices.SortFunc(receivers, netip.AddrPort.Compare)
	return slices.Compact(receivers)
}

func TestOutboundPacketsPreferACurrentUplink(t *testing.T) {
	for name, test := range map[string]struct {
		status   UplinkStatus
		peerBits [2]uint64
		expected []netip.AddrPort
	}{
		"stale peer":                   {UplinkStatus{}, [2]uint64{staleBits, currentBits}, peerGateways[1:]},
		"closed peer":                  {UplinkStatus{}, [2]uint64{staleBits, currentBits &^ uplinkIsOpen}, peerGateways[:1]},
		"stale peers":                  {UplinkStatus{}, [2]uint64{staleBits, staleBits}, peerGateways},
		"current peer without a route": {UplinkStatus{}, [2]uint64{staleBits, currentBits | uplinkLacksRoute}, peerGateways[:1]},
		"stale uplink":                 {UplinkStatus{IsOpen: true}, [2]uint64{staleBits, currentBits}, peerGateways[1:]},
		"all stale":                    {UplinkStatus{IsOpen: true}, [2]uint64{staleBits, staleBits}, nil},
		"current uplink":               {UplinkStatus{IsOpen: true, IsCurrent: true}, [2]uint64{currentBits, currentBits}, nil},
	} {
		f := newOutsideFixture(t, 0)
		test.status.Address, test.status.Peers = ownGateway, peerGateways
		f.gateway.SetUplinkStatus(f.now, test.status)
		f.answerProbes(map[netip.AddrPort]uint64{peerGateways[0]: test.peerBits[0], peerGateways[1]: test.peerBits[1]})
		require.Equal(t, test.expected, f.listOutboundReceivers(), name)
		require.Equal(t, test.expected == nil, len(f.uplink.packets) > 0, name)
	}
}

func TestStaleOrDrainingUplinkOwnsNoFragment(t *testing.T) {
	listOwners := func(isCurrent, isServing bool, peerBits uint64) (owners []netip.AddrPort) {
		f := newOutsideFixture(t, 0)
		f.gateway.SetServing(isServing)
		f.gateway.SetUplinkStatus(f.now, UplinkStatus{IsOpen: true, IsCurrent: isCurrent, Address: ownGateway, Peers: peerGateways[:1]})
		f.answerProbes(map[netip.AddrPort]uint64{peerGateways[0]: peerBits})
		for source, count := externalAddress, 0; count < 32; source, count = source.Next(), count+1 {
			first, _ := buildFragments(t, source, publicAddress, 1)
			owners = append(owners, f.requireOne(f.receiveInbound(first)).address)
		}
		slices.SortFunc(owners, netip.AddrPort.Compare)
		return slices.Compact(owners)
	}
	require.Equal(t, []netip.AddrPort{serverHost.UnderlayAddress}, listOwners(true, true, staleBits))
	require.Equal(t, peerGateways[:1], listOwners(false, true, currentBits))
	require.Equal(t, peerGateways[:1], listOwners(true, false, currentBits))
	require.Len(t, listOwners(true, true, currentBits), 2)
}

func TestReplayedAnswerKeepsNoUplinkInUse(t *testing.T) {
	f, peer := newOutsideFixture(t, 0), newOutsideFixture(t, 0)
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{Address: ownGateway, Peers: peerGateways})
	f.advance(0)
	// exchangeProbes returns the answer of each peer to the next probe.
	exchangeProbes := func() (answers []message) {
		for _, probe := range f.advance(uplinkProbeInterval) {
			answers = append(answers, peer.requireOne(peer.receive(probe)))
		}
		require.Len(t, answers, len(peerGateways))
		for index := range answers {
			answers[index].address = peerGateways[index]
		}
		return answers
	}
	recorded := exchangeProbes()
	f.receive(recorded...)
	require.Equal(t, peerGateways, f.listOutboundReceivers())
	for range uplinkSilence/uplinkProbeInterval + 1 {
		live := exchangeProbes()[1]
		forged := live
		forged.address = peerGateways[0]
		f.receive(recorded[0], forged, live)
	}
	require.Equal(t, peerGateways[1:], f.listOutboundReceivers())
}

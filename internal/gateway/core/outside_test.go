package core

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestInboundPacketKeepsItsPublicAddressForTheHost(t *testing.T) {
	f := newOutsideFixture(t, 0)
	for address, id := range map[netip.Addr]uint64{publicAddress: tenantID, otherPublicAddress: otherTenantID} {
		sent := f.requireOne(f.receiveInbound(buildUDP(externalAddress, address)))
		require.Equal(t, serverHost.UnderlayAddress, sent.address)
		require.Equal(t, id, sent.header.TenantID)
		require.Equal(t, id+serverOffset, sent.header.Destination.PortID)
		require.True(t, sent.header.NeedsTranslation)
		require.NotZero(t, sent.header.Flags&geneve.FlagDecided)
		require.Equal(t, buildUDP(externalAddress, address)[12:], sent.payload[12:])
	}
	f.requireInboundDrop(packet.DropNoPublicAddress, buildUDP(externalAddress, otherPublicAddress.Next()))
	f.requireInboundDrop(packet.DropMalformed, nil)
}

func TestReusedAddressNeverReachesAStaleFormerTenant(t *testing.T) {
	f := newOutsideFixture(t, 0)
	inbound, outbound := buildUDP(externalAddress, publicAddress), newOutbound(serverOffset, externalAddress, 0)
	returned := f.requireOne(f.receiveInbound(inbound))
	returned.header.Flags = returned.header.Flags&^geneve.VerdictFlags | geneve.FlagReturned

	// The shard of the former tenant lags, so that tenant keeps its mapping throughout.
	f.putReservation(reservationID, external.Reservation{Prefix: netip.PrefixFrom(publicAddress, 32), TenantID: tenantID, ReleaseVersion: 1})
	f.requireInboundDrop(packet.DropNoPublicAddress, inbound)
	f.requireOutboundDrop(packet.DropNoPublicAddress, outbound)

	f.CommitRegistryResources(resource.NewDeletion(external.ReservationKind, reservationID))
	f.giveAddress(otherTenantID, 9<<8, publicAddress)
	require.EqualValues(t, otherTenantID, f.requireOne(f.receiveInbound(inbound)).header.TenantID)
	f.requireOutboundDrop(packet.DropNoPublicAddress, outbound)
	f.requireOutboundDrop(packet.DropNoPublicAddress, returned)
}

func TestClosedUplinkSelectsNoTenant(t *testing.T) {
	f := newOutsideFixture(t, 0)
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{})
	inbound := buildUDP(externalAddress, publicAddress)
	f.requireInboundDrop(packet.DropNoUplink, inbound)
	f.requireOutboundDrop(packet.DropNoUplink, message{
		address: peerGateways[0], header: geneve.Header{Control: geneve.ControlOutsideFragment}, payload: inbound,
	})
	f.requireOutboundDrop(packet.DropNoUplink, newOutbound(serverOffset, externalAddress, 0))
}

func TestOutsidePeersAreRestricted(t *testing.T) {
	f := newOutsideFixture(t, 0)
	for peer, reason := range map[netip.Addr]packet.DropReason{
		netip.MustParseAddr("192.168.0.1"): packet.DropOutsideAddress, netip.MustParseAddr("100.64.0.1"): packet.DropOutsideAddress,
		otherPublicAddress: packet.DropBetweenTenants, otherPublicAddress.Next(): packet.DropBetweenTenants,
	} {
		f.requireInboundDrop(reason, buildUDP(peer, publicAddress))
		f.requireOutboundDrop(reason, newOutbound(serverOffset, peer, 0))
	}
	// The pool lists the tenant's subnet as a private destination, but the server's answer would stay in the tenant.
	f.requireInboundDrop(packet.DropSpoofedSource, buildUDP(clientAddress, publicAddress))

	f.putPool(true)
	for index, peer := range []netip.Addr{netip.MustParseAddr("10.1.0.1"), natAddress, otherPublicAddress} {
		f.requireOne(f.receiveInbound(buildUDP(peer, publicAddress)))
		f.receive(newOutbound(serverOffset, peer, 0))
		require.Len(t, f.uplink.packets, index+1)
	}
}

func TestOutboundSourceIsTranslatedWithinTheBlock(t *testing.T) {
	f := newOutsideFixture(t, 0)
	const lastPort = firstNATPort + natPortCount - 1
	require.Empty(t, f.receive(newOutbound(serverOffset, externalAddress, 0), newOutbound(clientOffset, externalAddress, lastPort)))
	require.Equal(t, [][]byte{
		buildUDP(publicAddress, externalAddress),
		packet.AppendUDP(nil, netip.AddrPortFrom(natAddress, lastPort), netip.AddrPortFrom(externalAddress, servicePort), []byte("data")),
	}, f.uplink.packets)

	f.requireOutboundDrop(packet.DropNoTranslation, newOutbound(clientOffset, externalAddress, firstNATPort-1))
	f.requireOutboundDrop(packet.DropNoTranslation, newOutbound(clientOffset, externalAddress, lastPort+1))
	f.requireOutboundDrop(packet.DropNATExhausted, newOutbound(clientOffset, externalAddress, 0))
	f.Commit(tenantID, putEgressDenial())
	f.requireOutboundDrop(packet.DropFirewall, newOutbound(clientOffset, externalAddress, lastPort))
}

// A route that has just been deleted had sent the packet to a port, whose binding replaced the NAT port in the header.
func TestReturnedPacketGoesBackForItsNATPort(t *testing.T) {
	f := newOutsideFixture(t, 0)
	returned := newOutbound(clientOffset, externalAddress, 0)
	returned.address, returned.header.Destination = routerHost.UnderlayAddress, getBinding(routerOffset)
	returned.header.Flags |= geneve.FlagReturned
	sent := f.requireOne(f.receive(returned))
	require.Equal(t, clientHost.UnderlayAddress, sent.address)
	require.Zero(t, sent.header.Flags&(geneve.FlagReturned|geneve.VerdictFlags))
	require.Zero(t, sent.header.Destination)
	require.Empty(t, f.uplink.packets)

	// If the host finds no port, the packet does not loop.
	f.requireOutboundDrop(packet.DropNATExhausted, sent)
}

func TestBlockAcceptsOnlyRepliesThatTheRulesStillAllow(t *testing.T) {
	f := newOutsideFixture(t, 0)
	buildReply := func(natPort uint16) []byte {
		return packet.AppendUDP(nil, netip.AddrPortFrom(externalAddress, servicePort), netip.AddrPortFrom(natAddress, natPort), nil)
	}
	sent := f.requireOne(f.receiveInbound(buildReply(firstNATPort)))
	require.Equal(t, getBinding(clientOffset), sent.header.Destination)
	require.Equal(t, geneve.FlagIfDestinationOpened, sent.header.Flags&geneve.VerdictFlags)

	f.requireInboundDrop(packet.DropNoPublicAddress, buildReply(firstNATPort+natPortCount))
	f.requireInboundDrop(packet.DropFirewall, packet.AppendTCP(
		nil, netip.AddrPortFrom(externalAddress, 1), netip.AddrPortFrom(natAddress, firstNATPort), packet.TCPSyn, nil))
	f.Commit(tenantID, putEgressDenial())
	f.requireInboundDrop(packet.DropFirewall, buildReply(firstNATPort))
}

func TestOutboundPacketsLeaveASilentUplink(t *testing.T) {
	const serving = uplinkIsOpen | uplinkIsServing
	f := newOutsideFixture(t, 0)
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{Address: ownGateway, Peers: peerGateways})
	listUsedPeers := func() (peers []netip.AddrPort) {
		for index := range uint8(geneve.SubpathCount) {
			outbound := newOutbound(clientOffset, externalAddress, firstNATPort)
			outbound.header.SubpathIndex = index
			sent := f.requireOne(f.receive(outbound))
			require.Equal(t, outbound.payload, sent.payload)
			require.EqualValues(t, firstNATPort, sent.header.NATPort)
			peers = append(peers, sent.address)
		}
		slices.SortFunc(peers, netip.AddrPort.Compare)
		return slices.Compact(peers)
	}
	f.answerProbes(map[netip.AddrPort]uint64{peerGateways[0]: serving, peerGateways[1]: serving})
	require.Equal(t, peerGateways, listUsedPeers())
	for range uplinkSilence/uplinkProbeInterval + 1 {
		f.answerProbes(map[netip.AddrPort]uint64{peerGateways[1]: serving})
	}
	require.Equal(t, peerGateways[1:], listUsedPeers())
	// A draining uplink is used only while there is no other.
	f.answerProbes(map[netip.AddrPort]uint64{peerGateways[1]: uplinkIsOpen})
	require.Equal(t, peerGateways[1:], listUsedPeers())
	f.answerProbes(map[netip.AddrPort]uint64{peerGateways[0]: serving, peerGateways[1]: uplinkIsOpen})
	require.Equal(t, peerGateways[:1], listUsedPeers())
}

func TestPacketFromALaggingUplinkGoesToAnother(t *testing.T) {
	f := newOutsideFixture(t, 0)
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{Address: ownGateway, Peers: peerGateways})
	f.advance(0)
	for index, lagging := range peerGateways {
		outbound := newOutbound(serverOffset, externalAddress, 0)
		outbound.address = lagging
		require.Equal(t, peerGateways[1-index], f.requireOne(f.receive(outbound)).address)
	}
}

// buildFragments returns the two fragments of a datagram from source to servicePort of destination.
func buildFragments(t *testing.T, source, destination netip.Addr, id uint16) (first, last []byte) {
	data := packet.AppendUDP(nil, netip.AddrPortFrom(source, 1), netip.AddrPortFrom(destination, servicePort), make([]byte, 2000))
	binary.BigEndian.PutUint32(data[4:], uint32(id)<<16)
	packet.SetIPv4Checksum(data)
	var info packet.Info
	require.NoError(t, info.Parse(data))
	first, offset := packet.AppendIPv4Fragment(nil, data, &info, 0, 1200)
	last, _ = packet.AppendIPv4Fragment(nil, data, &info, offset, 1200)
	return first, last
}

func TestInboundFragmentWaitsForItsFirst(t *testing.T) {
	f := newOutsideFixture(t, 0)
	first, last := buildFragments(t, externalAddress, publicAddress, 1)
	require.Empty(t, f.receiveInbound(last))
	sent := f.receiveInbound(first)
	require.Len(t, sent, 2)
	for _, fragment := range sent {
		require.EqualValues(t, servicePort, fragment.header.Service.Port)
	}
	require.Zero(t, f.gateway.fragments.byteCount)

	require.Empty(t, f.receiveInbound(last))
	f.requireDrop(packet.DropFragmentTimeout, func() []message { return f.advance(fragmentTimeout + 2*uplinkProbeInterval) })
	require.Zero(t, f.gateway.fragments.byteCount)
}

func TestFragmentFloodLeavesRoomForOtherTenants(t *testing.T) {
	f := newOutsideFixture(t, 0)
	otherFirst, otherLast := buildFragments(t, externalAddress, otherPublicAddress, 1)
	f.receiveInbound(otherLast)
	for id := range uint16(20_000) {
		_, last := buildFragments(t, externalAddress, publicAddress, id)
		f.receiveInbound(last)
	}
	require.InEpsilon(t, fragmentLimitBytes/2, f.gateway.fragments.byteCount, 0.01)
	require.Len(t, f.receiveInbound(otherFirst), 2)
}

func TestUplinksAgreeOnTheOwnerOfAFragment(t *testing.T) {
	addresses := []netip.AddrPort{ownGateway, peerGateways[0]}
	var uplinks []*outsideFixture
	for index, address := range addresses {
		f := newOutsideFixture(t, 0)
		f.gateway.SetUplinkStatus(f.now, UplinkStatus{IsOpen: true, Address: address, Peers: addresses[1-index:][:1]})
		f.answerProbes(map[netip.AddrPort]uint64{addresses[1-index]: uplinkIsOpen | uplinkIsServing})
		uplinks = append(uplinks, f)
	}
	for source, count := externalAddress, 0; count < 16; source, count = source.Next(), count+1 {
		first, last := buildFragments(t, source, publicAddress, 1)
		var delivered []message
		for index, fragment := range [][]byte{last, first} {
			for _, sent := range uplinks[index].receiveInbound(fragment) {
				if sent.header.Control == geneve.ControlOutsideFragment {
					require.True(t, bytes.Equal(fragment, sent.payload))
					delivered = append(delivered, uplinks[1-index].receive(sent)...)
				} else {
					delivered = append(delivered, sent)
				}
			}
		}
		require.Len(t, delivered, 2, "source %s", source)
	}
}

func TestInboundFloodSparesOtherTenantsAndTheTenantsOwnHosts(t *testing.T) {
	const capacity, roundCount = 10_000, 500
	f := newOutsideFixture(t, capacity)
	flood := slices.Repeat([][]byte{buildUDP(externalAddress, publicAddress)}, 60)
	var sent []message
	for range roundCount {
		sent = slices.Concat(sent, f.receiveInbound(append(flood, buildUDP(externalAddress, otherPublicAddress))...),
			f.receive(newRequest(tenantID)), f.advance(time.Millisecond))
	}
	var otherCount, internalCount, floodCount int
	for _, delivered := range append(sent, f.advance(50*time.Millisecond)...) {
		switch {
		case delivered.header.TenantID == otherTenantID:
			otherCount++
		case delivered.header.Source.PortID != geneve.ExternalPortID:
			internalCount++
		default:
			floodCount++
		}
	}
	require.Equal(t, []int{roundCount, roundCount}, []int{otherCount, internalCount})
	require.Less(t, floodCount, capacity)
}

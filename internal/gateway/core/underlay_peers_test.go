package core

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/packet"
)

func (f *outsideFixture) requirePeerAllowed(peer netip.Addr, isAllowed bool) {
	f.t.Helper()
	inbound, outbound := buildUDP(peer, publicAddress), newOutbound(serverOffset, peer, 0)
	if !isAllowed {
		f.requireInboundDrop(packet.DropOutsideAddress, inbound)
		f.requireOutboundDrop(packet.DropOutsideAddress, outbound)
		return
	}
	f.requireOne(f.receiveInbound(inbound))
	f.uplink.packets = nil
	f.receive(outbound)
	require.Len(f.t, f.uplink.packets, 1)
}

func (f *outsideFixture) applyRegistryChange(change *statev1.RegistryChange) {
	change.Version = f.State.Registry.Version() + 1
	require.NoError(f.t, f.State.Registry.Apply(change))
}

func (f *outsideFixture) putHostAt(id uint64, address netip.Addr) {
	host := model.Host{ID: id, UnderlayAddress: netip.AddrPortFrom(address, uint16(id))}
	f.applyRegistryChange(&statev1.RegistryChange{PutHosts: []*statev1.Host{host.Encode()}})
}

func TestHostIsNoOutsidePeer(t *testing.T) {
	f := newOutsideFixture(t, 0)
	const firstID, secondID = 100 << 8, 101 << 8
	global, listedPrivate := netip.MustParseAddr("11.0.0.1"), netip.MustParseAddr("10.1.0.1")
	f.putHostAt(firstID, global)
	f.putHostAt(secondID, global)
	f.requirePeerAllowed(global, false)
	f.requirePeerAllowed(listedPrivate, true)

	f.putHostAt(firstID, listedPrivate)
	f.requirePeerAllowed(global, false)
	f.requirePeerAllowed(listedPrivate, false)

	f.applyRegistryChange(&statev1.RegistryChange{DeleteHostIds: []uint64{secondID}})
	f.requirePeerAllowed(global, true)
}

func TestServerIsNoOutsidePeer(t *testing.T) {
	f := newOutsideFixture(t, 0)
	list := &model.ServerList{Servers: []*statev1.ListedServer{{Address: "11.0.0.1:1"}}}
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{IsOpen: true, ServerAddresses: policy.CollectServerAddresses(list, &feedv1.Membership{
		ControllerFeedAddresses: []string{"11.0.0.2:1"}, OtherControllerAddresses: []string{"11.0.0.3:1"},
		Gateways:  []*feedv1.Member{{Info: &feedv1.MemberInfo{Address: "11.0.0.4:1"}}},
		Frontends: []*feedv1.Member{{Info: &feedv1.MemberInfo{Address: "11.0.0.5:1", FeedAddress: "11.0.0.6:1"}}},
	})})
	for octet := byte(1); octet <= 7; octet++ {
		f.requirePeerAllowed(netip.AddrFrom4([4]byte{11, 0, 0, octet}), octet == 7)
	}
}

func BenchmarkCheckOutsidePeer(b *testing.B) {
	f := newOutsideFixture(b, 0)
	makeAddress := func(firstOctet byte, index uint64) netip.Addr {
		return netip.AddrFrom4([4]byte{firstOctet, byte(index >> 16), byte(index >> 8), byte(index)})
	}
	for index := range uint64(200_000) {
		f.putHostAt((100+index)<<8, makeAddress(11, index))
	}
	list := &model.ServerList{Servers: []*statev1.ListedServer{{Address: "13.0.0.1:1"}}}
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{ServerAddresses: policy.CollectServerAddresses(list, nil)})
	mapping := &external.Mapping{ReservationID: reservationID}
	for index := uint64(0); b.Loop(); index++ {
		if reason := f.gateway.checkOutsidePeer(f.State, tenantID, mapping, makeAddress(12, index%4096)); reason != packet.DropNone {
			b.Fatal(reason)
		}
	}
}

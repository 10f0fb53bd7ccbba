package core

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/network/packet"
)

const (
	poolID             = 1 << 8
	reservationID      = 2 << 8
	natReservationID   = 3 << 8
	otherReservationID = 4 << 8

	firstNATPort = 2048
	natPortCount = 64
)

var (
	publicAddress      = netip.MustParseAddr("203.0.113.1")
	natAddress         = netip.MustParseAddr("203.0.113.2")
	otherPublicAddress = netip.MustParseAddr("203.0.113.3")

	ownGateway   = netip.MustParseAddrPort("192.0.2.101:6081")
	peerGateways = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.102:6081"), netip.MustParseAddrPort("192.0.2.103:6081")}
)

// outsideFixture is an open uplink. In tenantID, the server has publicAddress and the client a block of natAddress. The server
// of otherTenantID has otherPublicAddress. Both tenants allow UDP to servicePort from everywhere.
type outsideFixture struct {
	*fixture
	uplink recordingUplink
}

type recordingUplink struct{ packets [][]byte }

func (u *recordingUplink) Send(data []byte, _ bool) {
	u.packets = append(u.packets, slices.Clone(data))
}

func (*recordingUplink) Flush() {}

func newOutsideFixture(t testing.TB, capacity int) *outsideFixture {
	f := &outsideFixture{fixture: newFixture(t, capacity)}
	f.createTenant(otherTenantID)
	f.putPool(false)
	defaultPrefix := netipcodec.Encode(netip.MustParsePrefix("0.0.0.0/0"))
	for _, id := range []uint64{tenantID, otherTenantID} {
		f.Commit(id, &statev1.Mutation{Kind: &statev1.Mutation_DeleteRoutePrefix{DeleteRoutePrefix: defaultPrefix}})
	}
	f.giveAddress(tenantID, reservationID, publicAddress)
	f.giveAddress(otherTenantID, otherReservationID, otherPublicAddress)
	f.putReservation(natReservationID, external.Reservation{Prefix: netip.PrefixFrom(natAddress, 32), TenantID: tenantID})
	f.putMapping(tenantID, clientOffset, external.Mapping{
		ReservationID: natReservationID, Public: natAddress, Private: clientAddress, NATID: 1, FirstPort: firstNATPort, PortCount: natPortCount,
	})
	f.forwarder.SetUplink(&f.uplink)
	f.gateway.SetUplinkStatus(f.now, UplinkStatus{IsOpen: true, Address: ownGateway})
	return f
}

func (f *outsideFixture) putPool(allowsBetweenTenants bool) {
	f.CommitRegistryResources(resource.NewPut(external.PoolKind, poolID, &external.Pool{
		Name: "default", Prefix: netip.MustParsePrefix("203.0.113.0/24"), AllowsBetweenTenants: allowsBetweenTenants,
		PrivateDestinations: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/15")},
	}))
}

func (f *outsideFixture) putReservation(id uint64, reservation external.Reservation) {
	reservation.PoolID = poolID
	f.CommitRegistryResources(resource.NewPut(external.ReservationKind, id, &reservation))
}

func (f *outsideFixture) putMapping(id, portOffset uint64, mapping external.Mapping) {
	f.Commit(id, resource.WrapMutation(resource.NewPut(external.AccessKind, id+portOffset, &external.Access{Mappings: []external.Mapping{mapping}})))
}

// giveAddress reserves address for the tenant with this id, and maps it to its server.
func (f *outsideFixture) giveAddress(id, reservationID uint64, address netip.Addr) {
	f.putReservation(reservationID, external.Reservation{Prefix: netip.PrefixFrom(address, 32), TenantID: id})
	f.putMapping(id, serverOffset, external.Mapping{ReservationID: reservationID, Public: address, Private: serverAddress})
}

// receiveInbound passes IP packets from the outside as one batch, and returns what the gateway has sent to the underlay.
func (f *outsideFixture) receiveInbound(packets ...[]byte) []message {
	var datagrams []packet.Datagram
	for _, data := range packets {
		datagrams = append(datagrams, packet.Datagram{Data: append(make([]byte, geneve.HeaderLength), data...)})
	}
	f.forwarder.ReceiveInbound(f.now, datagrams, false)
	for _, datagram := range datagrams {
		clear(datagram.Data) // The gateway must not retain its input.
	}
	return f.advance(0)
}

// newOutbound returns a packet from a port of tenantID to servicePort of destination.
func newOutbound(portOffset uint64, destination netip.Addr, natPort uint16) message {
	outbound := newRequest(tenantID)
	outbound.header.Source, outbound.header.NATPort = getBinding(portOffset), natPort
	outbound.payload = buildUDP(clientAddress, destination)
	if portOffset == serverOffset {
		outbound.address, outbound.payload = serverHost.UnderlayAddress, buildUDP(serverAddress, destination)
	}
	return outbound
}

// requireDrop checks that run sends nothing, and counts one drop with reason.
func (f *outsideFixture) requireDrop(reason packet.DropReason, run func() []message) {
	f.t.Helper()
	countDrops := func() (count uint64) {
		for key, keyCount := range f.getDropCounts() {
			if key.Reason == reason {
				count += keyCount
			}
		}
		return count
	}
	dropCount, outboundCount := countDrops(), len(f.uplink.packets)
	require.Empty(f.t, run())
	require.Len(f.t, f.uplink.packets, outboundCount)
	require.Equal(f.t, dropCount+1, countDrops(), "%s: drops: %v", reason, f.getDropCounts())
}

func (f *outsideFixture) requireInboundDrop(reason packet.DropReason, data []byte) {
	f.t.Helper()
	f.requireDrop(reason, func() []message { return f.receiveInbound(data) })
}

func (f *outsideFixture) requireOutboundDrop(reason packet.DropReason, outbound message) {
	f.t.Helper()
	f.requireDrop(reason, func() []message { return f.receive(outbound) })
}

// answerProbes advances by one probe interval, and answers the probes to the peers in statusBits.
func (f *outsideFixture) answerProbes(statusBits map[netip.AddrPort]uint64) {
	for _, probe := range f.advance(uplinkProbeInterval) {
		if bits, found := statusBits[probe.address]; found {
			f.receive(message{address: probe.address, header: geneve.Header{Control: geneve.ControlUplinkProbe, Flags: geneve.FlagReply, Version: bits}})
		}
	}
}

func putEgressDenial() *statev1.Mutation {
	return gatewaytest.PutRule(&statev1.Rule{Id: tenantID + 7<<8, Egress: true, Deny: true, RemoteExternal: true})
}

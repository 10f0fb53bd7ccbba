package core

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

var unownedAddress = netip.MustParseAddr("203.0.113.9")

// staleFixture is an uplink whose state was last known to be current at currentAt.
type staleFixture struct {
	*outsideFixture
	currentAt time.Time
}

func newStaleFixture(t *testing.T) *staleFixture {
	f := &staleFixture{outsideFixture: newOutsideFixture(t, 0)}
	// Without this rule, a denied packet would reach its host as a possible reply.
	for _, id := range []uint64{tenantID, otherTenantID} {
		f.Commit(id, gatewaytest.PutRule(&statev1.Rule{Id: id + 7<<8, Egress: true, Deny: true, RemoteExternal: true}))
	}
	f.currentAt = f.now.Add(-time.Millisecond)
	f.gateway.config.ReadStaleness = func() time.Duration { return f.now.Sub(f.currentAt) }
	return f
}

// confirmState makes the state current, and returns what the gateway has sent since the last call of advance.
func (f *staleFixture) confirmState() []message {
	sent := f.advance(time.Millisecond)
	f.currentAt = f.now
	return append(sent, f.advance(denialPollInterval)...)
}

func TestInboundPacketWaitsForTheMissedChangeThatPermitsIt(t *testing.T) {
	t.Run("rule", func(t *testing.T) {
		f := newStaleFixture(t)
		f.Commit(tenantID, putServiceRule(tenantID, denyAction))
		require.Empty(t, f.receiveInbound(buildUDP(externalAddress, publicAddress)))
		// The gateway passes through other versions that deny the packet.
		f.Commit(tenantID, putServiceRule(tenantID, denyAction))
		require.Empty(t, f.advance(time.Second))
		f.Commit(tenantID, putServiceRule(tenantID, allowAction))
		sent := f.requireOne(f.confirmState())
		require.Equal(t, serverHost.UnderlayAddress, sent.address)
		require.Equal(t, buildUDP(externalAddress, publicAddress)[12:], sent.payload[12:])
		require.Empty(t, f.getDropCounts())
	})
	t.Run("address", func(t *testing.T) {
		f := newStaleFixture(t)
		first, last := buildFragments(t, externalAddress, unownedAddress, 1)
		require.Empty(t, f.receiveInbound(buildUDP(externalAddress, unownedAddress), last, first))
		f.giveAddress(otherTenantID, 9<<8, unownedAddress)
		sent := f.confirmState()
		require.Len(t, sent, 3)
		for _, delivered := range sent {
			require.EqualValues(t, otherTenantID, delivered.header.TenantID)
		}
		require.EqualValues(t, 3, f.forwarder.Counters.Inbound.Load())
	})
	t.Run("returned by a host", func(t *testing.T) {
		f := newStaleFixture(t)
		returned := f.requireOne(f.receiveInbound(buildUDP(externalAddress, publicAddress)))
		returned.header.Flags = returned.header.Flags&^geneve.VerdictFlags | geneve.FlagReturned
		f.Commit(tenantID, putServiceRule(tenantID, denyAction))
		require.Empty(t, f.receive(returned))
		f.Commit(tenantID, putServiceRule(tenantID, allowAction))
		f.requireOne(f.confirmState())
	})
}

func TestDeniedInboundPacketIsDroppedOnceWithItsReason(t *testing.T) {
	for address, reason := range map[netip.Addr]packet.DropReason{publicAddress: packet.DropFirewall, unownedAddress: packet.DropNoPublicAddress} {
		f := newStaleFixture(t)
		f.Commit(tenantID, putServiceRule(tenantID, denyAction))
		f.receiveInbound(buildUDP(externalAddress, address))
		f.requireDrop(reason, f.confirmState)

		// Without a controller, the timeout ends the wait, and permitted packets do not wait.
		f.receiveInbound(buildUDP(externalAddress, address))
		f.requireOne(f.receiveInbound(buildUDP(externalAddress, otherPublicAddress)))
		f.requireDrop(reason, func() []message { return f.advance(HoldTimeout + 2*denialPollInterval) })

		f.receiveInbound(buildUDP(externalAddress, address))
		f.now = f.now.Add(HoldTimeout + 2*maxScanDelay)
		f.requireDrop(packet.DropExpired, f.confirmState)
		require.Zero(t, f.forwarder.denials.memory)
		require.Empty(t, f.forwarder.denials.byteCounts)
	}
}

func TestDeferredPacketStaysInItsTenant(t *testing.T) {
	f := newStaleFixture(t)
	f.Commit(tenantID, putServiceRule(tenantID, denyAction))
	f.receiveInbound(buildUDP(externalAddress, publicAddress))
	f.CommitRegistryResources(resource.NewDeletion(external.ReservationKind, reservationID))
	f.giveAddress(otherTenantID, 9<<8, publicAddress)
	f.Commit(tenantID, putServiceRule(tenantID, allowAction))
	f.requireDrop(packet.DropNoPublicAddress, f.confirmState)
}

func TestDeferredPacketWithoutATenantReachesNoLaterReservation(t *testing.T) {
	f := newStaleFixture(t)
	f.receiveInbound(buildUDP(externalAddress, unownedAddress))
	f.advance(time.Millisecond)
	f.giveAddress(otherTenantID, 9<<8, unownedAddress)
	f.putReservation(9<<8, external.Reservation{
		Prefix: netip.PrefixFrom(unownedAddress, 32), TenantID: otherTenantID, ReserveUnixNs: f.now.UnixNano(),
	})
	f.requireDrop(packet.DropNoPublicAddress, f.confirmState)
	f.requireOne(f.receiveInbound(buildUDP(externalAddress, unownedAddress)))
}

func TestSlowClockDropsNoPacketOfANewAddressInAPoolWithAQuarantine(t *testing.T) {
	f := newStaleFixture(t)
	f.CommitRegistryResources(resource.NewPut(external.PoolKind, poolID, &external.Pool{
		Prefix: netip.MustParsePrefix("203.0.113.0/24"), Quarantine: HoldTimeout + maxScanDelay,
	}))
	f.receiveInbound(buildUDP(externalAddress, unownedAddress))
	f.giveAddress(otherTenantID, 9<<8, unownedAddress)
	f.putReservation(9<<8, external.Reservation{
		Prefix: netip.PrefixFrom(unownedAddress, 32), TenantID: otherTenantID, ReserveUnixNs: f.now.Add(time.Minute).UnixNano(),
	})
	f.requireOne(f.confirmState())
}

func TestReleaseIsNotAcknowledgedWhileAnEarlierPacketIsDeferred(t *testing.T) {
	f := newStaleFixture(t)
	registry := f.gateway.config.State.Registry
	arrivalVersion := registry.Version()
	f.receiveInbound(buildUDP(externalAddress, unownedAddress))
	releaseVersion := arrivalVersion + 1
	f.putReservation(9<<8, external.Reservation{Prefix: netip.PrefixFrom(unownedAddress, 32), TenantID: tenantID, ReleaseVersion: releaseVersion})
	require.Equal(t, releaseVersion, registry.Version())
	f.advance(HoldTimeout / 2)
	f.receiveInbound(buildUDP(externalAddress, unownedAddress))
	require.Equal(t, arrivalVersion, f.forwarder.LimitAcknowledgedVersion(releaseVersion))

	// Only the first packet has timed out, so steady traffic does not block the acknowledgement.
	f.requireDrop(packet.DropNoPublicAddress, func() []message { return f.advance(HoldTimeout/2 + 2*denialPollInterval) })
	require.Equal(t, releaseVersion, f.forwarder.LimitAcknowledgedVersion(releaseVersion+1))
	f.requireDrop(packet.DropNoPublicAddress, f.confirmState)
	require.Equal(t, releaseVersion+1, f.forwarder.LimitAcknowledgedVersion(releaseVersion+1))
}

func TestPassedFragmentStaysInItsTenant(t *testing.T) {
	f := newOutsideFixture(t, 0)
	first, _ := buildFragments(t, externalAddress, publicAddress, 1)
	f.CommitRegistryResources(resource.NewDeletion(external.ReservationKind, reservationID))
	f.giveAddress(otherTenantID, 9<<8, publicAddress)
	f.requireOutboundDrop(packet.DropNoPublicAddress, message{
		address: peerGateways[0], header: geneve.Header{Control: geneve.ControlOutsideFragment, TenantID: tenantID}, payload: first,
	})
}

func TestFloodOfDeniedPacketsLeavesCapacityForOtherDestinations(t *testing.T) {
	f := newStaleFixture(t)
	f.Commit(tenantID, putServiceRule(tenantID, denyAction))
	f.Commit(otherTenantID, putServiceRule(otherTenantID, denyAction))
	for _, flooded := range []netip.Addr{publicAddress, unownedAddress.Next()} {
		f.receiveInbound(slices.Repeat([][]byte{buildUDP(externalAddress, flooded)}, 50_000)...)
	}
	require.InEpsilon(t, denialLimitBytes*3/4, f.forwarder.denials.memory.byteCount, 0.01)
	f.receiveInbound(buildUDP(externalAddress, otherPublicAddress), buildUDP(externalAddress, unownedAddress))
	f.Commit(otherTenantID, putServiceRule(otherTenantID, allowAction))
	f.putReservation(9<<8, external.Reservation{Prefix: netip.PrefixFrom(unownedAddress, 32), TenantID: otherTenantID})
	f.putMapping(otherTenantID, clientOffset, external.Mapping{ReservationID: 9 << 8, Public: unownedAddress, Private: clientAddress})
	require.Len(t, f.confirmState(), 2)
	var dropCount uint64
	for _, count := range f.getDropCounts() {
		dropCount += count
	}
	require.EqualValues(t, 100_000, dropCount)
}

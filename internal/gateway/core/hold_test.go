package core

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

var (
	staleGatewayAddress = netip.MustParseAddrPort("192.0.2.101:6081")
	peerGatewayAddress  = netip.MustParseAddrPort("192.0.2.102:6081")
)

func newRequestAtVersion(version uint64) message {
	request := newRequest(tenantID)
	request.header.Version = version
	return request
}

func TestPacketWaitsForItsVersion(t *testing.T) {
	f := newFixture(t, 0)
	require.False(t, f.gateway.NotifyStateChange())
	require.Empty(t, f.receive(newRequestAtVersion(3)))
	f.requireOne(f.receive(newRequestAtVersion(1)))
	f.Commit(tenantID)
	require.Empty(t, f.advance(time.Second))

	f.Commit(tenantID)
	require.True(t, f.gateway.NotifyStateChange())
	require.EqualValues(t, 3, f.requireOne(f.advance(holdScanSpacingPerTenant)).header.Version)
	require.Zero(t, f.forwarder.Poll(f.now))
}

func TestHeldPacketIsDecidedAtTheNewVersion(t *testing.T) {
	f := newFixture(t, 0)
	require.Empty(t, f.receive(newRequestAtVersion(2)))
	f.Commit(tenantID, putServiceRule(tenantID, denyAction))
	require.Empty(t, f.advance(holdScanInterval))
	require.Equal(
		t,
		map[packet.DropKey]uint64{{TenantID: tenantID, Reason: packet.DropFirewall, RuleID: tenantID + ruleOffset}: 1},
		f.getDropCounts(),
	)
}

func TestFutureTenantWaitsAndDeletedTenantDrops(t *testing.T) {
	f := newFixture(t, 0)
	require.Empty(t, f.receive(newRequest(otherTenantID), newRequestAtVersion(9)))
	f.createTenant(otherTenantID)
	f.DeleteTenant(tenantID)
	require.EqualValues(t, otherTenantID, f.requireOne(f.advance(holdScanInterval)).header.TenantID)
	require.Empty(t, f.receive(newRequestAtVersion(9)))
	require.Equal(t, map[packet.DropKey]uint64{{TenantID: tenantID, Reason: packet.DropTenantDeleted}: 2}, f.getDropCounts())
}

func TestHoldIsBoundedPerTenantAndInTime(t *testing.T) {
	f := newFixture(t, 0)
	flood := newRequestAtVersion(2)
	flood.payload = append(flood.payload, make([]byte, 1200)...)
	const floodCount = HoldLimitBytes / 1200
	require.Empty(t, f.receive(slices.Repeat([]message{flood}, floodCount)...))
	require.InDelta(t, HoldLimitBytes/2, f.gateway.hold.memory.byteCount, 2*geneve.MaxDatagramLength)
	heldCount := uint64(f.gateway.GetHeldCount())

	require.Empty(t, f.receive(newRequest(otherTenantID)))
	f.createTenant(otherTenantID)
	f.requireOne(f.advance(HoldTimeout + 2*holdScanInterval))
	require.Equal(t, map[packet.DropKey]uint64{
		{TenantID: tenantID, Reason: packet.DropHoldOverflow}: floodCount - heldCount,
		{TenantID: tenantID, Reason: packet.DropHoldTimeout}:  heldCount,
	}, f.getDropCounts())
	require.Zero(t, f.gateway.hold.memory)
	require.Zero(t, f.forwarder.Poll(f.now))
}

// gatewayPair is a stale gateway and its peer, joined without delay.
type gatewayPair struct {
	stale, peer *fixture
	// delivered is what either sent to hosts.
	delivered []message
}

func newGatewayPair(t *testing.T) *gatewayPair {
	pair := &gatewayPair{stale: newFixture(t, 0), peer: newFixture(t, 0)}
	pair.stale.gateway.SetPeers([]netip.AddrPort{peerGatewayAddress})
	return pair
}

func (p *gatewayPair) route(sent []message) {
	for _, output := range sent {
		switch output.address {
		case peerGatewayAddress:
			p.route(p.peer.receive(message{staleGatewayAddress, output.header, output.payload}))
		case staleGatewayAddress:
			p.route(p.stale.receive(message{peerGatewayAddress, output.header, output.payload}))
		default:
			p.delivered = append(p.delivered, output)
		}
	}
}

func (p *gatewayPair) advance(duration time.Duration) {
	for range duration / time.Millisecond {
		p.route(p.stale.advance(time.Millisecond))
	}
}

func TestPacketsPassToAPeerThatHasTheVersion(t *testing.T) {
	pair := newGatewayPair(t)
	pair.route(pair.stale.receive(newRequestAtVersion(2)))
	pair.advance(100 * time.Millisecond)
	require.Zero(t, pair.stale.forwarder.Counters.Passed.Load(), "the peer lacks the version too")

	pair.peer.Commit(tenantID)
	pair.advance(maxQueryDelay)
	header := pair.stale.requireOne(pair.delivered).header
	require.EqualValues(t, 2, header.Version)
	require.EqualValues(t, 2, header.HopCount)

	// While the peer answers and packets keep coming, they are not held.
	for count := 2; count < 50; count++ {
		pair.route(pair.stale.receive(newRequestAtVersion(2)))
		require.Len(t, pair.delivered, count)
		pair.advance(30 * time.Millisecond)
	}

	pair.peer.gateway.SetServing(false)
	pair.advance(peerAnswerLifetime + holdScanInterval)
	require.Empty(t, pair.stale.receive(newRequestAtVersion(2)))
	require.Empty(t, pair.stale.getDropCounts())
}

func TestVersionAnswerFromAnotherAddressIsIgnored(t *testing.T) {
	f := newGatewayPair(t).stale
	answer := message{
		address: clientHost.UnderlayAddress,
		header:  geneve.Header{Control: geneve.ControlVersionAnswer, TenantID: tenantID, Version: 2},
	}
	require.Empty(t, f.receive(newRequestAtVersion(2)))
	require.Empty(t, f.receive(answer))
	require.Empty(t, f.advance(holdScanInterval))
}

func TestGatewayThatReachesNoPeerReturnsHeldPacketsToTheirSender(t *testing.T) {
	pair := newGatewayPair(t)
	request := newRequestAtVersion(2)
	pair.route(pair.stale.receive(request))
	pair.advance(2 * isolatedHoldTimeout)
	require.Empty(t, pair.delivered, "the peer answers, so another gateway would not help")

	pair.peer.gateway.SetServing(false)
	pair.advance(isolatedHoldTimeout + 2*holdScanInterval)
	returned := pair.stale.requireOne(pair.delivered)
	require.Equal(t, request.address, returned.address)
	require.Equal(t, request.payload, returned.payload)
	require.EqualValues(t, 2, returned.header.Version)
	require.EqualValues(t, 1, returned.header.HopCount)
	require.Zero(t, returned.header.Flags)
	require.Empty(t, pair.stale.getDropCounts())
}

func TestUnverifiedGatewayHoldsAPacketUntilItsVerification(t *testing.T) {
	f := newFixture(t, 0)
	f.State.IsUnverified = true
	require.Empty(t, f.receive(newRequestAtVersion(1)))
	require.Empty(t, f.advance(unverifiedHoldTimeout/2))
	f.State.IsUnverified = false
	require.NotZero(t, f.requireOne(f.advance(holdScanInterval)).header.Flags&geneve.FlagDecided)
	require.Empty(t, f.getDropCounts())
}

func TestProvisionalGatewayDecidesNoPacketWithALaterRemovalStamp(t *testing.T) {
	f := newFixture(t, 0)
	start := &model.ProvisionalStart{Epoch: 1, RemovalCount: 2}
	f.State.Provisional = start
	send := func(epoch, removalCount uint64, hopCount uint8) []message {
		request := newRequestAtVersion(1)
		request.header.HopCount = hopCount
		request.header.GatewayToken = (&model.ServerList{ConfirmedRemovalCount: removalCount}).GetRemovalStamp(epoch)
		return f.receive(request)
	}
	for _, stamp := range [][2]uint64{{1, 0}, {1, 1}, {1, 2}} {
		require.NotZero(t, f.requireOne(send(stamp[0], stamp[1], 0)).header.Flags&geneve.FlagDecided, stamp)
	}
	laterStamp := (&model.ServerList{ConfirmedRemovalCount: 3}).GetRemovalStamp(1)
	require.True(t, checkRemovalStamp(f.State, &geneve.Header{TenantID: tenantID, GatewayToken: laterStamp}), "an earlier epoch's version")
	require.False(t, checkRemovalStamp(f.State, &geneve.Header{TenantID: tenantID, Version: 1, GatewayToken: laterStamp, Flags: geneve.FlagReply}))
	start.Epoch = 1000 // The tenant's version is now that of one which was created after the restore.
	require.Empty(t, send(1000, 3, 1))
	start.Epoch = 1
	returned := geneve.Header{TenantID: tenantID, Version: 1, Flags: geneve.FlagReturned, HopCount: 2}
	returned.GatewayToken = (&model.ServerList{ConfirmedRemovalCount: 3}).GetRemovalStamp(1)
	require.False(t, checkRemovalStamp(f.State, &returned))
	start.RemovalCount = 0
	require.True(t, checkRemovalStamp(f.State, &returned), "an agent of release 5 may have returned it")
	start.RemovalCount = 2
	require.Empty(t, send(1, 3, 1))
	require.False(t, start.IsRefuted())
	require.Empty(t, send(1, 3, 0))
	require.True(t, start.IsRefuted())
}

func TestGatewayThatStaysUnverifiedReturnsAPacketUndecided(t *testing.T) {
	f := newFixture(t, 0)
	f.gateway.hold.setPeers([]netip.AddrPort{peerGatewayAddress})
	require.Empty(t, f.receive(newRequestAtVersion(2)))
	f.gateway.hold.recordAnswer(f.now, peerGatewayAddress, tenantID, 2)
	f.State.IsUnverified = true
	request := newRequestAtVersion(1)
	require.Empty(t, f.receive(request))
	returned := slices.DeleteFunc(f.advance(unverifiedHoldTimeout+holdScanInterval), func(sent message) bool {
		return sent.header.Control != geneve.ControlNone
	})
	require.Len(t, returned, 2)
	for _, sent := range returned {
		require.Equal(t, request.address, sent.address)
		require.Zero(t, sent.header.Flags&geneve.FlagDecided)
	}
	require.Empty(t, f.getDropCounts())
}

package core

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/session/sessioncodec"
	"fathom.example/fathom/internal/session/sessiontick"
)

// tickedHostCount makes testTenant large, and fills three racks.
const tickedHostCount = 3 * sessiontick.MaxMemberCount

// newTickedCluster is newSpreadCluster with hosts that accept ticks.
func newTickedCluster(t testing.TB, hostCount int) *testCluster {
	c := newSpreadCluster(t, hostCount)
	for _, host := range c.hosts {
		host.acceptsTicks = true
		host.connect()
	}
	c.advanceTime(time.Second)
	return c
}

func (c *testCluster) findHost(address netip.AddrPort) *testHost {
	return c.hosts[address.Port()-firstHostPort]
}

// deliverDatagram plays the relay of a bundle, and returns the receipts at once.
func (c *testCluster) deliverDatagram(datagram Datagram) {
	relay := c.findHost(datagram.Destination)
	switch kind, _ := sessiontick.GetKind(datagram.Data); kind {
	case sessiontick.KindTick:
		relay.receiveTick(datagram.Data)
		return
	case sessiontick.KindHint:
		relay.receiveHint(datagram.Data)
		return
	}
	bundle, isAuthentic := relay.tickKey.OpenBundle(datagram.Data)
	require.True(c.t, isAuthentic)
	if !relay.losesTicks && !relay.failsAsRelay {
		bundle.VisitTicks(func(_ int, address netip.AddrPort, tick []byte) {
			member := c.findHost(address)
			if member == relay || !bundle.IsPadded || !member.underlay.losesPadded && !relay.underlay.losesPadded {
				member.receiveTick(tick)
			}
		})
	}
}

func (h *testHost) receiveTick(datagram []byte) {
	var tick sessiontick.Tick
	require.True(h.cluster.t, h.tickKey.Open(datagram, &tick))
	if h.losesTicks {
		return
	}
	h.tickCount++
	h.suspectedGateways = tick.SuspectedGateways
	if tick.CheckUnderlay {
		h.underlay.startCheck(h.cluster.now)
	}
	require.Equal(h.cluster.t, h.sequence, tick.Sequence)
	for pair := range slices.Chunk(tick.Versions, 2) {
		require.Contains(h.cluster.t, h.appliedVersions, pair[0])
		h.appliedVersions[pair[0]] = max(h.appliedVersions[pair[0]], pair[1])
		h.highestVersions[pair[0]] = h.appliedVersions[pair[0]]
	}
	receipts := sessiontick.AppendReceipts(nil, tick.Number, tick.Receipt)
	if h.lateReceipts != nil {
		h.lateReceipts.add(h.cluster.now, receipts, tick.ReceiptDelay)
	} else if !h.isSilent && !h.losesReceipts {
		require.True(h.cluster.t, h.cluster.loop.HandleDatagram(h.cluster.now, receipts))
	}
}

func (h *testHost) getReportedVersion(tenantID uint64) uint64 {
	return h.session.tenants.Get(tenantID).reportedVersion
}

func TestTicksCostTheSameAtAnyChangeRate(t *testing.T) {
	const intervalCount = 10
	c := newTickedCluster(t, tickedHostCount)
	interval := c.loop.groups.interval
	for _, changesPerInterval := range []time.Duration{1, 30} {
		before := c.loop.counters
		for range intervalCount {
			result := c.writeUnrelatedChange()
			for range changesPerInterval {
				c.writeUnrelatedChange()
				c.advanceTime(interval / changesPerInterval)
			}
			for _, host := range c.hosts {
				require.GreaterOrEqual(t, host.getReportedVersion(result.TenantID), result.Version)
			}
		}
		after := c.loop.counters
		require.EqualValues(t, intervalCount*tickedHostCount, after.TickCount-before.TickCount)
		require.LessOrEqual(t, after.DatagramCount-before.DatagramCount, uint64(intervalCount*tickedHostCount/32))
		require.Equal(t, before.VersionUpdateCount+before.HeartbeatCount, after.VersionUpdateCount+after.HeartbeatCount)
	}
}

func TestFailedRelayCostsOneInterval(t *testing.T) {
	c := newTickedCluster(t, tickedHostCount)
	c.loop.groups.all[0].members[0].Transport.(*testHost).failsAsRelay = true
	result := c.writeUnrelatedChange()
	c.advanceTime(c.loop.groups.interval)
	require.Less(t, c.countCurrentHosts(result), len(c.hosts))
	for range 2 * tickRetryPeriod {
		c.advanceTime(c.loop.groups.interval)
		require.Equal(t, len(c.hosts), c.countCurrentHosts(result))
		result = c.writeUnrelatedChange()
	}
}

func TestHostWithoutReceiptsUsesItsConnectionWithinABudget(t *testing.T) {
	const duration = 6 * time.Second
	for _, losesTicks := range []bool{true, false} {
		c := newTickedCluster(t, tickedHostCount)
		host := c.hosts[5]
		host.losesTicks = losesTicks
		host.losesReceipts = true
		host.updates = nil
		host.tickCount = 0
		for range duration / (100 * time.Millisecond) {
			result := c.writeUnrelatedChange()
			c.advanceTime(100 * time.Millisecond)
			require.Greater(t, host.getReportedVersion(result.TenantID)+10, result.Version)
		}
		require.LessOrEqual(t, len(host.updates), int(duration/connectionVersionInterval))
		require.LessOrEqual(t, host.tickCount, maxMissedTickCount+int(duration/c.loop.groups.interval)/tickRetryPeriod)

		host.losesTicks = false
		host.losesReceipts = false
		c.advanceTime(tickRetryPeriod * c.loop.groups.interval)
		require.True(t, host.session.usesTicks())
	}
}

func TestTicksDoNotHideADeadConnection(t *testing.T) {
	c := newTickedCluster(t, 1)
	host := c.hosts[0]
	host.updates = nil
	c.advanceTime(connectionCheckInterval)
	require.NotEmpty(t, host.updates)
	require.NotZero(t, host.getLastUpdate().Sequence)
}

func TestForgedAndRepeatedReceiptsReportNothing(t *testing.T) {
	c := newTickedCluster(t, 1)
	host := c.hosts[0]
	result, err := c.tryWrite(testTenant, newCreatePort(&fathomv1.CreatePort{Name: "unbound"}))
	require.NoError(t, err)
	output, _ := c.loop.Poll(c.now)
	var tick sessiontick.Tick
	require.True(t, host.tickKey.Open(output.Datagrams[0].Data, &tick))
	for _, forged := range [][]byte{
		sessiontick.AppendReceipts(nil, tick.Number, sessiontick.Receipt{Token: tick.Receipt.Token + 1}),
		sessiontick.AppendReceipts(nil, tick.Number, sessiontick.Receipt{Index: 200, Token: tick.Receipt.Token}),
		sessiontick.AppendReceipts(nil, tick.Number+1, tick.Receipt),
		output.Datagrams[0].Data,
	} {
		require.False(t, c.loop.HandleDatagram(c.now, forged))
	}
	require.Less(t, host.getReportedVersion(result.TenantID), result.Version)

	c.now += time.Second
	c.frontend.RunTimers(c.now, 0)
	late := sessiontick.AppendReceipts(nil, tick.Number, tick.Receipt)
	require.True(t, c.loop.HandleDatagram(c.now, late))
	require.Equal(t, result.Version, host.getReportedVersion(result.TenantID))
	require.False(t, c.loop.HandleDatagram(c.now, late))
}

func TestHostWithMoreVersionsThanATickHoldsGetsThemOnItsConnection(t *testing.T) {
	c := newTickedCluster(t, 1)
	const tenantCount = sessiontick.MaxVersionCount + 1
	for index := range tenantCount {
		c.write(fmt.Sprint("tenant-", index), newCreateTenant(), parseOperation(`create_port: {name: "web", host: "host-0"}`))
	}
	c.loop.versions.immediateBudget.charge(c.now, time.Hour)
	c.advanceTime(time.Second)
	expected := map[uint64]uint64{}
	for index := range tenantCount {
		result := c.write(fmt.Sprint("tenant-", index), parseOperation(`create_port: {name: "unbound"}`))
		expected[result.TenantID] = result.Version
	}
	c.advanceTime(c.loop.groups.interval)
	require.Subset(t, c.hosts[0].appliedVersions, expected)
}

func TestTickWaitsForTheRemovalOfAStaleRule(t *testing.T) {
	h := newHeavyTenant(t, 1)
	host := h.hosts[0]
	host.acceptsTicks = true
	host.connect()
	h.advanceTime(time.Second)
	result, err := h.tryWrite(testTenant, newTCPDenial("telnet", "23"))
	require.NoError(t, err)
	h.loop.rules.withdrawRules(host.session, func(*directRule) bool { return true })
	for _, datagram := range h.loop.ticks.tickGroup(host.session.member.group) {
		h.deliverDatagram(datagram)
	}
	require.Len(t, host.rules, 1)
	require.Less(t, host.appliedVersions[result.TenantID], result.Version)

	h.deliverMessages()
	require.Empty(t, host.rules)
	require.Equal(t, result.Version, host.appliedVersions[result.TenantID])
}

func TestTicksNameASuspectedGatewayForItsLifetime(t *testing.T) {
	c := newTickedCluster(t, 2)
	c.setMembership(&feedv1.Membership{Gateways: newServingMembers("gateway", 3)})
	encoded := c.frontend.membership.gateways[0].address
	c.hosts[0].sendReport(&sessionv1.Report{FailedGateways: [][]byte{encoded}})
	c.advanceTime(sessioncodec.SuspicionLifetime / 2)
	require.Equal(t, []uint64{sessioncodec.HashGateway(encoded)}, c.hosts[1].suspectedGateways)
	c.advanceTime(sessioncodec.SuspicionLifetime)
	require.Empty(t, c.hosts[1].suspectedGateways)
}

package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/model"
)

// listOtherHosts returns the claim of each host that settlement does not cover.
func listOtherHosts(settlement *queryv1.Settlement) map[uint64]*queryv1.HostClaims {
	byHost := map[uint64]*queryv1.HostClaims{}
	for _, claims := range settlement.Others {
		for _, host := range claims.Hosts {
			byHost[host.HostId] = &queryv1.HostClaims{Claim: claims.Claim, Hosts: []*queryv1.HostClaim{host}}
		}
	}
	return byHost
}

func TestSteadySettlementNamesNoHost(t *testing.T) {
	for _, c := range []*testCluster{newSpreadCluster(t, tickedHostCount), newTickedCluster(t, tickedHostCount)} {
		require.Len(t, c.frontend.PublishSettlement().CoveredHostIds, len(c.hosts))
		c.writeUnrelatedChange()
		require.NotEqual(t, c.state.Positions.Indexes, c.frontend.PublishSettlement().Shared.Indexes)
		c.advanceTime(time.Second)
		expected := &queryv1.Settlement{Shared: &queryv1.Claim{Indexes: c.state.Positions.Indexes}}
		require.True(t, expected.EqualVT(c.frontend.PublishSettlement()))
	}
}

func TestLateHostLeavesTheSharedClaimBeforeThatPassesIt(t *testing.T) {
	c := newTickedCluster(t, tickedHostCount)
	before := c.frontend.PublishSettlement().Shared
	late := c.hosts[9]
	late.isSilent = true
	result := c.writeUnrelatedChange()
	c.advanceTime(c.loop.groups.interval)
	settlement := c.frontend.PublishSettlement()
	require.Equal(t, c.state.Positions.Indexes, settlement.Shared.Indexes)
	require.Len(t, listOtherHosts(settlement), 1)
	require.Equal(t, before.Indexes, listOtherHosts(settlement)[late.id].Claim.Indexes)
	require.Empty(t, c.frontend.PublishSettlement().Others)

	late.disconnect()
	require.True(t, listOtherHosts(c.frontend.PublishSettlement())[late.id].Hosts[0].IsDisconnected)
	complete := c.frontend.DescribeSettlement()
	require.Len(t, complete.CoveredHostIds, len(c.hosts)-1)
	shard := model.ShardOfID(result.TenantID)
	require.Less(t, listOtherHosts(complete)[late.id].Claim.Indexes[shard], complete.Shared.Indexes[shard])
}

func TestUpdateSettlesAHostWhoseTickPrecededItsPortChange(t *testing.T) {
	c := newTickedCluster(t, tickedHostCount)
	c.now = c.loop.groups.getNextTickTime()
	changed := (*Session)(c.loop.groups.schedule.getMin().members[0])
	hostIndex := slices.IndexFunc(c.hosts, func(host *testHost) bool { return host.session == changed })
	counters := c.measureCounters(func() { c.createPort("added", hostIndex, "10.0.200.1") })
	require.Equal(t, c.state.Positions.Indexes, changed.settlement.settled.snapshot.Indexes)
	require.Empty(t, changed.settlement.settled.exceptions)
	require.EqualValues(t, 1, counters.SliceUpdateCount+counters.VersionUpdateCount+counters.HeartbeatCount)
}

func TestSettlementDoesNotExceedTheStablePosition(t *testing.T) {
	c := newTickedCluster(t, 2)
	stable := c.state.Positions.Clone()
	c.isStableFrozen = true
	c.writeUnrelatedChange()
	c.advanceTime(time.Second)
	require.Equal(t, stable.Indexes, c.frontend.PublishSettlement().Shared.Indexes)
}

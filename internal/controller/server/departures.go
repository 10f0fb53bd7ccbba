package server

import (
	"context"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/notify"
)

const departurePruneInterval = time.Second

// newSettlementCheck returns a function that reports whether a host has saved the changes of its ports up to a position.
// It first asks the frontends that publish no claims.
func (v *versionWaiter) newSettlementCheck(ctx context.Context) func(hostID uint64, shard int, epoch, index uint64) bool {
	request := &queryv1.Request{Query: &queryv1.Request_SettledHosts{SettledHosts: &queryv1.SettledHostsRequest{}}}
	answered := map[uint64]*queryv1.Claim{}
	for answer := range v.members.queryListedMembers(ctx, v.listFrontendsWithoutClaims(), request) {
		settled := answer.response.GetSettledHosts()
		claim := &queryv1.Claim{Epoch: settled.GetEpoch(), Indexes: settled.GetIndexes()}
		for _, hostID := range settled.GetHostIds() {
			answered[hostID] = claim
		}
	}
	return func(hostID uint64, shard int, epoch, index uint64) bool {
		return hasReached(answered[hostID], shard, epoch, index) ||
			v.claims.hasClaim(hostID, func(claim hostClaim) bool { return hasReached(claim.getClaim(), shard, epoch, index) })
	}
}

// pruneDepartures forgets the departures that their host has saved, and those of fenced and deleted hosts, until ctx ends.
func (v *versionWaiter) pruneDepartures(ctx context.Context) {
	hasDepartures := func(tenants *tenantShard) bool { return tenants.Departures.Len() > 0 }
	for notify.Sleep(ctx, departurePruneInterval) == nil {
		if !slices.ContainsFunc(v.shards.tenantShards[1:], hasDepartures) {
			continue
		}
		isSettled := v.newSettlementCheck(ctx)
		for _, tenants := range v.shards.tenantShards[1:] {
			epoch := v.shards.node.ShardStatus(tenants.index).Applied.Epoch
			tenants.Departures.Prune(func(hostID, index uint64) bool {
				return isSettled(hostID, tenants.index, epoch, index) || v.shards.isHostRetired(hostID)
			})
		}
	}
}

package shards

// These functions give the external tests, which can import package apitest, the single steps of the background tasks.

import (
	"context"
	"time"

	"fathom.example/fathom/internal/controller/raftnode"
)

func RepairShardAsFollower(ctx context.Context, set *Set, tenants *TenantShard) error {
	return bindingRepairer{set}.repairShard(ctx, tenants, raftnode.ReplicaStatus{IsLeader: false})
}

func ListDeletedHosts(set *Set, tenants *TenantShard) []uint64 {
	return listDeletedHosts(set.System.System, tenants.Tenants)
}

func CompareStatesAtInterval(ctx context.Context, set *Set, reportInterval time.Duration) error {
	return stateComparer{set}.compareStates(ctx, reportInterval)
}

func ProposeStateReport(set *Set, shardIndex int) {
	stateComparer{set}.proposeStateReport(shardIndex)
}

func NewReferenceChecker(set *Set) raftnode.ReferenceChecker {
	return &hostReferenceChecker{shards: set}
}

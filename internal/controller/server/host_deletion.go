package server

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
)

// findLastDeparture returns the host's latest departure in a shard, or nil.
func (s *Shards) findLastDeparture(shardIndex int, encodedBarrier []byte) *commandv1.Departure {
	var command commandv1.TenantCommand
	_ = command.UnmarshalVT(encodedBarrier) // The shard has just applied it.
	return s.tenantShards[shardIndex].Departures.FindLast(command.GetHostBarrier().GetHostId())
}

// checkHostIsEmpty returns the refusal of a host's deletion, given the shards' answers to its barrier. Waits do not count
// a deleted host, so one that may have run must have confirmed that its ports left, or be fenced.
func (s *hostService) checkHostIsEmpty(ctx context.Context, host model.Host, answers []*commandv1.ShardAnswer) error {
	var portCount uint64
	for _, answer := range answers {
		portCount += answer.GetHostPortCount()
	}
	if portCount > 0 {
		return newError(connect.CodeFailedPrecondition, "name %q: the host still has %d ports", host.Name, portCount)
	}
	epoch, previousEpochHostIDs := s.shards.system.ListPreviousEpochHosts()
	mayHoldDiscardedState := slices.Contains(previousEpochHostIDs, host.ID)
	if host.Fenced || !mayHoldDiscardedState && s.areAllFrontendsLinked() && !s.claims.mayHaveConnected(host.ID) {
		return nil
	}
	isUnconfirmed := func(answer *commandv1.ShardAnswer) bool {
		last := answer.GetLastDeparture()
		return last != nil && !s.claims.hasSaved(host.ID, model.ShardOfID(last.TenantId), epoch, last.Index)
	}
	deadline := time.Now().Add(reconnectTimeout)
	for slices.ContainsFunc(answers, isUnconfirmed) || mayHoldDiscardedState && !s.claims.hasSaved(host.ID, model.SystemShard, epoch, 0) {
		if time.Now().After(deadline) || notify.Sleep(ctx, pendingListLifetime) != nil {
			return newError(connect.CodeFailedPrecondition,
				"name %q: the host has not confirmed that its ports have left; if it is shut down, fence it first", host.Name)
		}
	}
	return nil
}

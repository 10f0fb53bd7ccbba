package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/replication/feed"
)

// maxStaleness is how long a controller may be out of touch with a shard's
// quorum before it fails that shard's calls, so that clients try another.
const maxStaleness = 600 * time.Millisecond

var errApplyBacklog = errors.New("the controller is behind in applying writes; retry later")

// NewSourceConfig connects a feed source to the local shards.
func (s *Shards) NewSourceConfig() feed.SourceConfig {
	return feed.SourceConfig{
		CaptureShard: s.CaptureShard,
		GetStaleness: s.getStaleness,
		CheckServing: s.checkFeedServing,
		ReadBarrier:  s.waitForShard,
		IsMainLeader: s.isMainLeader,
		WaitForRound: func() { s.node.WaitForRound() },
	}
}

// isMainLeader reports whether this controller leads more than three quarters of the shards. Spread leaders have fewer.
func (s *Shards) isMainLeader() bool {
	ledCount := 0
	for shardIndex := range s.tenantShards {
		if s.node.ShardStatus(shardIndex).IsLeader {
			ledCount++
		}
	}
	return 4*ledCount > 3*len(s.tenantShards)
}

// getStaleness returns the time since this controller's replica of a shard was known to be current.
func (s *Shards) getStaleness(shardIndex int) time.Duration {
	return min(time.Since(s.node.ShardStatus(shardIndex).LastQuorumContact), feed.UnknownStaleness)
}

// GetClusterStaleness returns the highest staleness of any local replica.
func (s *Shards) GetClusterStaleness() (staleness time.Duration) {
	for shardIndex := range s.listPlacedShards() {
		staleness = max(staleness, s.getStaleness(shardIndex))
	}
	return staleness
}

// checkServing returns an error while a shard's local state must not be exposed, even as stale.
func (s *Shards) checkServing(shardIndex int) error {
	status := s.node.ShardStatus(shardIndex)
	if tenants := s.tenantShards[shardIndex]; status.IsServing && tenants != nil &&
		tenants.repairedEpoch.Load() != status.Applied.Epoch {
		status = raftnode.ReplicaStatus{WaitReason: "checking that the host of each port exists"}
	}
	if !status.IsServing {
		return newError(
			connect.CodeUnavailable, "%s is not serving shard %d: %s", s.controllerName, shardIndex, status.WaitReason,
		)
	}
	return nil
}

// CheckAllServing returns an error unless every local replica is serving.
func (s *Shards) CheckAllServing() error {
	for shardIndex := range s.listPlacedShards() {
		if err := s.checkServing(shardIndex); err != nil {
			return err
		}
	}
	return nil
}

// getStalenessLimit does not count the time that a confirmation spends in the network.
func (s *Shards) getStalenessLimit(shardIndex int) time.Duration {
	return maxStaleness + s.node.ShardStatus(shardIndex).ConfirmationDelay
}

// checkQuorumContact returns an error if the shard's staleness exceeds its limit.
func (s *Shards) checkQuorumContact(shardIndex int) error {
	if err := s.checkServing(shardIndex); err != nil {
		return err
	}
	if s.getStaleness(shardIndex) > s.getStalenessLimit(shardIndex) {
		return s.newStalenessError(shardIndex)
	}
	return nil
}

// checkWritable is checkQuorumContact, but ignores a leader's apply backlog. No other controller would be faster, and
// the proposer bounds that backlog without refusing the tenants that did not cause it.
func (s *Shards) checkWritable(shardIndex int) error {
	err := s.checkQuorumContact(shardIndex)
	if errors.Is(err, errApplyBacklog) && s.node.ShardStatus(shardIndex).IsLeader {
		return nil
	}
	return err
}

// newStalenessError distinguishes an apply backlog, which is an overload, from the loss of a quorum.
func (s *Shards) newStalenessError(shardIndex int) error {
	if time.Since(s.node.ShardStatus(shardIndex).LastQuorumConfirmation) > s.getStalenessLimit(shardIndex) {
		return newError(connect.CodeUnavailable, "%s has no contact with a quorum of shard %d", s.controllerName,
			shardIndex)
	}
	return newError(connect.CodeResourceExhausted, "%s, shard %d: %w", s.controllerName, shardIndex, errApplyBacklog)
}

// isTransient reports whether err is a failure of checkQuorumContact or waitForShard, which a retry may not meet.
func isTransient(err error) bool {
	return connect.CodeOf(err) == connect.CodeUnavailable || errors.Is(err, errApplyBacklog)
}

// waitForShard makes the following reads of a shard's local state linearizable.
func (s *Shards) waitForShard(ctx context.Context, shardIndex int) error {
	if err := s.checkQuorumContact(shardIndex); err != nil {
		return err
	}
	return s.readBarrier(ctx, shardIndex)
}

// readBarrier is waitForShard without the early failure of a replica that has had no recent contact with a quorum.
func (s *Shards) readBarrier(ctx context.Context, shardIndex int) error {
	readContext, cancel := context.WithTimeout(ctx, s.getStalenessLimit(shardIndex))
	defer cancel()
	_, err := s.node.ReadBarrier(readContext, shardIndex)
	switch {
	case err == nil:
		return nil
	case ctx.Err() == nil && readContext.Err() != nil:
		return s.newStalenessError(shardIndex)
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("read shard %d: %w", shardIndex, err))
}

// checkFeedServing also withdraws a leaving replica, so that its subscribers go elsewhere before its log ends.
func (s *Shards) checkFeedServing(shardIndex int) error {
	if status := s.node.ShardStatus(shardIndex); status.Placement == raftnode.Leaving && !status.IsLeader {
		return newError(connect.CodeUnavailable, "shard %d is moving from %s", shardIndex, s.controllerName)
	}
	return cmp.Or(s.checkServing(shardIndex), s.checkPolicyMerged(shardIndex))
}

package shards

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/replication/feed"
)

// MaxStaleness is how long a controller may be out of touch with a shard's
// quorum before it fails that shard's calls, so that clients try another.
const MaxStaleness = 600 * time.Millisecond

const (
	// maxAwaitedStaleness replaces MaxStaleness while isAwaitingQuorum is true.
	maxAwaitedStaleness = 2 * time.Second
	// catchUpTimeout is the time in which a replica must apply what it has missed, once its quorum confirms it again.
	catchUpTimeout = 400 * time.Millisecond
)

// QuorumCheckInterval is the period at which a call in progress checks whether its shard still has a quorum.
const QuorumCheckInterval = 100 * time.Millisecond

// GetStaleness returns the time since this controller's replica of a shard was known to be current.
func (s *Set) GetStaleness(shardIndex int) time.Duration {
	return min(time.Since(s.Node.ShardStatus(shardIndex).LastQuorumContact), feed.UnknownStaleness)
}

// GetClusterStaleness returns the highest staleness of any local replica.
func (s *Set) GetClusterStaleness() (staleness time.Duration) {
	for shardIndex := range s.listPlacedShards() {
		staleness = max(staleness, s.GetStaleness(shardIndex))
	}
	return staleness
}

// CheckServing returns an error while a shard's local state must not be exposed, even as stale.
func (s *Set) CheckServing(shardIndex int) error {
	status := s.Node.ShardStatus(shardIndex)
	if tenants := s.Tenants[shardIndex]; status.IsServing && tenants != nil &&
		tenants.repairedEpoch.Load() != status.Applied.Epoch {
		status = raftnode.ReplicaStatus{WaitReason: "checking that the host of each port exists"}
	}
	if !status.IsServing {
		return apierror.New(
			connect.CodeUnavailable, "%s is not serving shard %d: %s", s.ControllerName, shardIndex, status.WaitReason,
		)
	}
	return nil
}

// getStalenessLimit does not count the time that a confirmation spends in the network.
func (s *Set) getStalenessLimit(shardIndex int) time.Duration {
	return MaxStaleness + s.Node.ShardStatus(shardIndex).ConfirmationDelay
}

// CheckQuorumContact returns an error if the shard's staleness exceeds its limit.
func (s *Set) CheckQuorumContact(shardIndex int) error {
	if err := s.CheckServing(shardIndex); err != nil {
		return err
	}
	if s.GetStaleness(shardIndex) > s.getStalenessLimit(shardIndex) {
		return s.newStalenessError(shardIndex)
	}
	return nil
}

// isAwaitingQuorum reports whether the replica is stale because of a stall or an election, and not because this controller
// is cut off or has an apply backlog. Every replica waits for that, so no other controller would serve a retry sooner.
func isAwaitingQuorum(status raftnode.ReplicaStatus, now time.Time) bool {
	isInterrupted := now.Sub(status.LastQuorumConfirmation) > raftnode.DefaultElectionTimeout || now.Sub(status.QuorumReturnTime) < catchUpTimeout
	return isInterrupted && status.IsQuorumReachable && now.Sub(status.LastQuorumContact) < maxAwaitedStaleness
}

// checkProgress is CheckQuorumContact for a call that waits for the quorum anyway, and so exposes no stale state.
func (s *Set) checkProgress(shardIndex int) error {
	err := s.CheckQuorumContact(shardIndex)
	if err != nil && isAwaitingQuorum(s.Node.ShardStatus(shardIndex), time.Now()) {
		return s.CheckServing(shardIndex)
	}
	return err
}

// CheckWritable is checkProgress, but ignores a leader's apply backlog. No other controller would be faster, and
// the proposer bounds that backlog without refusing the tenants that did not cause it.
func (s *Set) CheckWritable(shardIndex int) error {
	err := s.checkProgress(shardIndex)
	if errors.Is(err, apierror.ErrApplyBacklog) && s.Node.ShardStatus(shardIndex).IsLeader {
		return nil
	}
	return err
}

// hasLostQuorum reports whether no quorum of the shard has confirmed this replica recently. An apply backlog does not count.
func (s *Set) hasLostQuorum(shardIndex int) bool {
	return time.Since(s.Node.ShardStatus(shardIndex).LastQuorumConfirmation) > s.getStalenessLimit(shardIndex)
}

const lostQuorumFormat = "%s has no contact with a quorum of shard %d"

// newStalenessError distinguishes an apply backlog, which is an overload, from the loss of a quorum.
func (s *Set) newStalenessError(shardIndex int) error {
	if s.hasLostQuorum(shardIndex) {
		return apierror.New(connect.CodeUnavailable, lostQuorumFormat, s.ControllerName, shardIndex)
	}
	return apierror.New(connect.CodeResourceExhausted, "%s, shard %d: %w", s.ControllerName, shardIndex, apierror.ErrApplyBacklog)
}

// RunWithQuorum calls run with a context that also ends when this controller loses contact with the shard's quorum.
// The node would wait for seconds, during which another controller could serve the client's retry. The result wraps
// the error of run, and so keeps its outcome.
func (s *Set) RunWithQuorum(ctx context.Context, shardIndex int, run func(context.Context) error) error {
	runContext, stopPolling := apicall.CancelOnCondition(ctx, QuorumCheckInterval, func() bool {
		return s.hasLostQuorum(shardIndex) && !isAwaitingQuorum(s.Node.ShardStatus(shardIndex), time.Now())
	})
	defer stopPolling()
	err := run(runContext)
	hasTimedOut := runContext.Err() != nil || errors.Is(err, raftnode.ErrUnavailable) && s.hasLostQuorum(shardIndex)
	if err != nil && hasTimedOut && ctx.Err() == nil {
		return apierror.New(connect.CodeUnavailable, lostQuorumFormat+": %w", s.ControllerName, shardIndex, err)
	}
	return err
}

// IsTransient reports whether err is a failure of CheckQuorumContact or WaitForShard, which a retry may not meet.
func IsTransient(err error) bool {
	return connect.CodeOf(err) == connect.CodeUnavailable || errors.Is(err, apierror.ErrApplyBacklog)
}

// WaitForShard makes the following reads of a shard's local state linearizable.
func (s *Set) WaitForShard(ctx context.Context, shardIndex int) error {
	if err := s.checkProgress(shardIndex); err != nil {
		return err
	}
	return s.ReadBarrier(ctx, shardIndex)
}

// ReadBarrier is WaitForShard without the early failure of a replica that has had no recent contact with a quorum.
func (s *Set) ReadBarrier(ctx context.Context, shardIndex int) error {
	readContext, stopPolling := s.limitRead(ctx, shardIndex)
	defer stopPolling()
	_, err := s.Node.ReadBarrier(readContext, shardIndex)
	switch {
	case err == nil:
		return nil
	case ctx.Err() == nil && readContext.Err() != nil:
		return s.newStalenessError(shardIndex)
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("read shard %d: %w", shardIndex, err))
}

// limitRead returns a context that ends after the shard's staleness limit, or later for as long as isAwaitingQuorum is true.
func (s *Set) limitRead(ctx context.Context, shardIndex int) (readContext context.Context, stopPolling func()) {
	deadline := time.Now().Add(s.getStalenessLimit(shardIndex))
	return apicall.CancelOnCondition(ctx, QuorumCheckInterval, func() bool {
		now := time.Now()
		return !now.Before(deadline) && !isAwaitingQuorum(s.Node.ShardStatus(shardIndex), now)
	})
}

// Consistency is a function that makes a shard's local state fit to be read.
type Consistency func(ctx context.Context, shardIndex int) error

// AcceptStale is the consistency of diagnostics, which need no quorum. WaitForShard is that of all other reads.
// While there is a quorum, it includes every acknowledged write.
func (s *Set) AcceptStale(ctx context.Context, shardIndex int) error {
	// Without a quorum the read is omitted or fails, and the response states its staleness.
	if s.CheckQuorumContact(shardIndex) == nil {
		ctx, cancel := context.WithTimeout(ctx, s.getStalenessLimit(shardIndex))
		defer cancel()
		_ = s.ReadBarrier(ctx, shardIndex)
	}
	return s.CheckServing(shardIndex)
}

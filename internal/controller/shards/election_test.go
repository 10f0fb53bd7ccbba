package shards

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/raftnode"
)

func TestOnlyAStallOrElectionOfAReachableQuorumExcusesStaleness(t *testing.T) {
	now := time.Now()
	isExcused := func(isReachable bool, staleness, confirmationAge, returnAge time.Duration) bool {
		return isAwaitingQuorum(raftnode.ReplicaStatus{
			IsQuorumReachable: isReachable, LastQuorumContact: now.Add(-staleness),
			LastQuorumConfirmation: now.Add(-confirmationAge), QuorumReturnTime: now.Add(-returnAge),
		}, now)
	}
	const staleness = MaxStaleness + time.Millisecond
	require.True(t, isExcused(true, staleness, staleness, time.Hour))
	require.True(t, isExcused(true, staleness, 0, catchUpTimeout/2), "the replica applies the successor's first entries")
	require.False(t, isExcused(false, staleness, staleness, time.Hour), "the controller is cut off")
	require.False(t, isExcused(true, staleness, 0, catchUpTimeout), "the replica has a backlog")
	require.False(t, isExcused(true, maxAwaitedStaleness, 0, 0), "a replica that returns has a backlog")
	require.False(t, isExcused(true, maxAwaitedStaleness, maxAwaitedStaleness, time.Hour), "the stall lasts")
}

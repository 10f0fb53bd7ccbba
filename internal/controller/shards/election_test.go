package shards

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/raftnode"
)

func TestOnlyARecentElectionExcusesStaleness(t *testing.T) {
	now := time.Now()
	isExcused := func(leaderName string, leaderAge, staleness time.Duration) bool {
		return isRecoveringFromElection(raftnode.ReplicaStatus{
			LeaderName: leaderName, LeaderChangeTime: now.Add(-leaderAge), LastQuorumContact: now.Add(-staleness),
		}, now)
	}
	const staleness = MaxStaleness + time.Millisecond
	require.True(t, isExcused("successor", newLeaderTimeout/2, staleness))
	require.False(t, isExcused("", newLeaderTimeout/2, staleness), "the election has not ended")
	require.False(t, isExcused("successor", newLeaderTimeout, staleness), "the successor makes no progress")
	require.False(t, isExcused("successor", 0, 2*MaxStaleness), "a replica that returns has a backlog")
}

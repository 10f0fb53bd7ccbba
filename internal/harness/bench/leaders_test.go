package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestLeadersAreAwaitedOnlyIfOneControllerCanLeadAllShards(t *testing.T) {
	buildShards := func(leaders ...string) (shards []*fathomv1.ShardStatus) {
		for _, leader := range leaders {
			shards = append(shards, &fathomv1.ShardStatus{Leader: leader, Replicas: []string{"a", "b", "c"}})
		}
		return shards
	}
	require.NoError(t, checkLeadersGathered(buildShards("a", "a"), 3))
	require.Error(t, checkLeadersGathered(buildShards("a", "b"), 3))
	require.Error(t, checkLeadersGathered(buildShards("", ""), 3))
	require.NoError(t, checkLeadersGathered(buildShards("a", "b"), 6))
}

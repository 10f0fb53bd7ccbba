package shards_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
)

// The leader may run an earlier release.
func TestFollowerUnbindsPortsOfDeletedHosts(t *testing.T) {
	controllers := apitest.StartControllers(t, 3)
	apitest.CommitFirstEntry(t, controllers[0])
	commitPort(t, controllers[0], model.MakeID(1, model.SystemShard))

	follower := controllers[slices.IndexFunc(controllers, func(s *shards.Set) bool { return !s.Node.ShardStatus(1).IsLeader })]
	tenants := follower.Tenants[1]
	require.Eventually(t, func() bool { return len(shards.ListDeletedHosts(follower, tenants)) == 1 }, apitest.Timeout, time.Millisecond)
	require.Eventually(t, func() bool {
		err := shards.RepairShardAsFollower(t.Context(), follower, tenants)
		return err == nil && len(shards.ListDeletedHosts(follower, tenants)) == 0
	}, apitest.Timeout, time.Millisecond)
}

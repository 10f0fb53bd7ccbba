package shards_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
)

func TestStalenessIncludesRemoteShards(t *testing.T) {
	controllers := apitest.StartControllers(t, raftnode.DefaultReplicaCount+1)
	var index int
	require.Eventually(t, func() bool {
		index = slices.IndexFunc(controllers, func(set *shards.Set) bool { return !set.IsLocal(1) })
		return index >= 0
	}, apitest.Timeout, time.Millisecond)
	set := controllers[index]
	for _, response := range []connect.AnyResponse{
		connect.NewResponse(&fathomv1.GetHostResponse{}),
		connect.NewResponse(&fathomv1.GetStatusResponse{}),
		connect.NewResponse(&fathomv1.ListTenantUsageResponse{}),
	} {
		call := shards.AddShardStaleness(func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
			_, _ = set.Queries.QueryAllShards(ctx, new(commandv1.ShardQuery))
			return response, nil
		})
		// The remote replica's staleness is positive between two heartbeats.
		require.Eventually(t, func() bool {
			_, err := call(t.Context(), nil)
			return err == nil && response.Any().(interface{ GetStalenessMs() uint64 }).GetStalenessMs() > 0
		}, apitest.Timeout, time.Millisecond)
	}
}

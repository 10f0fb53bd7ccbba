package server

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
)

func TestStalenessIncludesRemoteShards(t *testing.T) {
	controllers := startControllers(t, raftnode.DefaultReplicaCount+1)
	var index int
	require.Eventually(t, func() bool {
		index = slices.IndexFunc(controllers, func(shards *Shards) bool { return !shards.isLocal(1) })
		return index >= 0
	}, clusterTimeout, time.Millisecond)
	shards := controllers[index]
	for _, response := range []connect.AnyResponse{
		connect.NewResponse(&fathomv1.GetHostResponse{}),
		connect.NewResponse(&fathomv1.GetStatusResponse{}),
		connect.NewResponse(&fathomv1.ListTenantUsageResponse{}),
	} {
		call := addShardStaleness(func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
			shards.lookUpNames(ctx, []uint64{model.MakeID(1, 1)}, nil)
			return response, nil
		})
		// The remote replica's staleness is positive between two heartbeats.
		require.Eventually(t, func() bool {
			_, err := call(t.Context(), nil)
			return err == nil && response.Any().(interface{ GetStalenessMs() uint64 }).GetStalenessMs() > 0
		}, clusterTimeout, time.Millisecond)
	}
}

package client

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestWaitByTenantIDGoesToTheLeader(t *testing.T) {
	c := startFakeCluster(t, savedAnswer).client
	leaderAddresses := append([]string{""}, c.Config().Endpoints...)
	c.router.mergeLeaderAddresses(nil, leaderAddresses)
	for _, target := range c.transport.endpoints {
		c.router.streams[target.address], c.router.endpointByAddress[target.address] = newWriteStream(), target
	}
	for attempt := range 20 {
		shard := 1 + attempt/10
		call := c.interceptUnary(func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
			require.Equal(t, leaderAddresses[shard], ctx.Value(endpointKey{}).(*endpoint).address)
			return connect.NewResponse(&fathomv1.WaitForVersionResponse{}), nil
		})
		_, err := call(t.Context(), connect.NewRequest(&fathomv1.WaitForVersionRequest{TenantId: 7<<8 | uint64(shard)}))
		require.NoError(t, err)
	}
}

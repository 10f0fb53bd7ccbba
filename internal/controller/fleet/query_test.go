package fleet

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

func TestFrontendIsQueriedBeforeItsReadinessIsKnown(t *testing.T) {
	authority := authtest.NewAuthority(t)
	controller := linktest.StartController(t, authority, 1, feed.SourceConfig{CaptureShard: func(int) (feed.ShardSnapshot, error) {
		return feed.ShardSnapshot{}, errors.New("no snapshot is available")
	}})
	config := controller.NewGatewayConfig(t, "frontend-1", linktest.NopSink{})
	config.Credentials = authtest.IssueCredentials(t, authority, auth.RoleFrontend, "frontend-1")
	config.GetInfo = func() *feedv1.MemberInfo { return &feedv1.MemberInfo{} }
	config.HandleQuery = func(context.Context, []byte) ([]byte, error) {
		health := &queryv1.HostHealthResponse{ConnectedHostIds: []uint64{1}}
		return (&queryv1.Response{Result: &queryv1.Response_HostHealth{HostHealth: health}}).MarshalVT()
	}
	linktest.StartTask(t, link.NewClient(config).Run)

	querier := NewQuerier(controller.Hub, nil)
	require.Eventually(t, func() bool {
		health := querier.QueryHostHealth(t.Context(), nil)
		return health.GetState(1) == HostConnected && health.GetState(2) == HostDisconnected
	}, 20*time.Second, 10*time.Millisecond)
}

func TestMemberIsQueriedUntilItsSilenceReachesTheQueryTimeout(t *testing.T) {
	member := link.Member{State: feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE, LastContact: time.Unix(1, 0)}
	require.True(t, mayAnswer(member, member.LastContact.Add(QueryTimeout/2)))
	require.False(t, mayAnswer(member, member.LastContact.Add(QueryTimeout)))
}

package follower

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/replication/link/linktest"
)

func TestReadinessNamesAnUnreachableControllerAndTheCause(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	f := NewFollower(Config{
		Credentials: authtest.IssueCredentials(t, authtest.NewAuthority(t), auth.RoleGateway, "gateway"),
		Controllers: []string{listener.Addr().String()},
		Observer:    model.NopObserver{},
		GetInfo:     func() *feedv1.MemberInfo { return &feedv1.MemberInfo{} },
	})
	linktest.StartTask(t, func(ctx context.Context) { assert.NoError(t, f.Run(ctx)) })
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		err := f.CheckReadiness()
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		require.ErrorContains(t, err, "controller "+listener.Addr().String())
	}, testTimeout, time.Millisecond)
}

package link_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

func TestMemberThatDrainsAtOnceLeavesTheMembership(t *testing.T) {
	controller := startEmptyController(t)
	config := controller.NewGatewayConfig(t, "gateway-1", linktest.NopSink{})
	config.HandleQuery = echoQuery
	var isDraining atomic.Bool
	config.GetInfo = func() *feedv1.MemberInfo { return &feedv1.MemberInfo{IsReady: true, IsDraining: isDraining.Load()} }
	client := link.NewClient(config)
	stopClient := linktest.StartTask(t, client.Run)
	requireWorkingLink(t, controller.Hub, config, client)

	isDraining.Store(true)
	stopClient()
	require.Eventually(t, func() bool { return len(controller.ListMembers(auth.RoleGateway)) == 0 },
		testTimeout, time.Millisecond)
	require.True(t, controller.ListLinkedServers()[0].IsStopped)
}

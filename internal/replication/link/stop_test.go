package link_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
	"fathom.example/fathom/internal/replication/witness"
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

func TestProgressSurvivesARestart(t *testing.T) {
	controller := startEmptyController(t)
	directory := t.TempDir()
	require.NoError(t, controller.NewGatewayConfig(t, "gateway-1", linktest.NopSink{}).Credentials.Save(directory))
	newClient := func() *link.Client {
		config := controller.NewGatewayConfig(t, "gateway-1", linktest.NopSink{})
		var err error
		config.Credentials, err = auth.LoadCredentials(directory, auth.RoleGateway)
		require.NoError(t, err)
		return link.NewClient(config)
	}
	client := newClient()
	client.Acknowledge(model.Positions{Indexes: []uint64{0, 7}})
	linktest.StartTask(t, client.Run)()

	linktest.StartTask(t, newClient().Run)
	require.Eventually(t, func() bool {
		witnesses := controller.ListWitnesses()
		return len(witnesses) == 1 && witness.GetShardProgress(witnesses[0].Progress, 0, 1).GetMaxIndex() == 7
	}, testTimeout, time.Millisecond)
}

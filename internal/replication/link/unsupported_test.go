package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

func TestMemberOfAnUnsupportedReleaseIsRefusedUntilItsUpgrade(t *testing.T) {
	controller := startEmptyController(t)
	config := controller.NewGatewayConfig(t, "gateway-1", linktest.NopSink{})
	conn, err := wire.NewEndpoint(config.Credentials, link.Protocol, auth.RoleController).Dial(t.Context(), controller.Address)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.WriteMessage(&feedv1.Hello{}))
	info := &feedv1.MemberInfo{IsReady: true, Release: "fourth", FeatureVersion: uint32(feature.Version4)}
	require.NoError(t, conn.WriteMessage(&feedv1.Request{Info: info}))
	for err == nil {
		err = conn.ReadMessageWithTimeout(new(feedv1.Frame), testTimeout)
	}
	require.Empty(t, controller.ListMembers(auth.RoleGateway))
	require.Equal(t, []string{"gateway gateway-1 is refused, because it runs release fourth with feature version 4: " +
		"expected at least feature version 5; upgrade it"}, controller.DescribeRefusedReleases())

	linktest.StartTask(t, link.NewClient(config).Run)
	require.Eventually(t, func() bool { return controller.HasResponsiveMember(auth.RoleGateway) }, testTimeout, time.Millisecond)
	require.Empty(t, controller.DescribeRefusedReleases())
}

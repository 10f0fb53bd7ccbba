package admin

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/controller/waits"
	"fathom.example/fathom/internal/controller/writes"
	"fathom.example/fathom/internal/model/feature"
)

// startWithHost returns the service of a cluster of version that has the host "host", and an operator's context.
func startWithHost(t *testing.T, version feature.Version) (context.Context, *Hosts) {
	set := apitest.StartControllerAtVersion(t, version)
	pipeline := writes.NewPipeline(writes.Config{Shards: set, Usage: new(usage.Meter)})
	ctx := apitest.NewCallContext(t.Context(), token.InitialID)
	enrollment := &fathomv1.EnrollHostsRequest{
		RequestId: "1", Hosts: []*fathomv1.HostEnrollment{{Name: "host", UnderlayAddress: "127.0.2.1:1000"}},
	}
	apitest.RetryCall(t, func() error {
		command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_EnrollHosts{EnrollHosts: enrollment}}
		_, err := pipeline.WriteSystem(ctx, enrollment, "host", command, nil)
		return err
	})
	return ctx, NewHosts(Config{Shards: set, Writes: pipeline, Waiter: waits.NewWaiter(set, nil, waits.NewClaimTable())})
}

func TestStoppedNeedsFence(t *testing.T) {
	t.Parallel()
	ctx, service := startWithHost(t, feature.Latest)
	_, err := service.UpdateHost(ctx, &fathomv1.UpdateHostRequest{RequestId: "2", Name: "host", Stopped: true})
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	require.ErrorContains(t, err, "stopped true: needs fence")
}

func TestStoppedHostNeedsNoConfirmation(t *testing.T) {
	t.Parallel()
	ctx, service := startWithHost(t, feature.OldestSupported)
	apitest.RetryCall(t, func() error {
		_, err := service.UpdateHost(ctx, &fathomv1.UpdateHostRequest{RequestId: "2", Name: "host", Fence: true, Stopped: true})
		return err
	})
	host, err := service.shards.System.FindHost("host")
	require.NoError(t, err)
	require.True(t, host.HasStopped())
}

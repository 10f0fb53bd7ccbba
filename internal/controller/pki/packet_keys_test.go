package pki

import (
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/controller/writes"
	"fathom.example/fathom/internal/model/feature"
)

// A running 'key rotate' learns of a fence only from NewestKeyExposed.
func TestFenceDuringARotationIsNoticed(t *testing.T) {
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	pipeline := writes.NewPipeline(writes.Config{Shards: set, Usage: new(usage.Meter)})
	ctx := apitest.NewCallContext(t.Context(), token.InitialID)
	enrollment := &fathomv1.EnrollHostsRequest{
		RequestId: "1", Hosts: []*fathomv1.HostEnrollment{{Name: "host", UnderlayAddress: "127.0.2.1:1000"}},
	}
	var status *fathomv1.PacketKeyStatus
	readStatus := func() (err error) {
		status, err = (&Manager{shards: set}).readRotationStatus(ctx)
		return err
	}
	apitest.RetryCall(t, readStatus)
	require.Equal(t, new(false), status.NewestKeyExposed)
	apitest.RetryCall(t, func() error {
		command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_EnrollHosts{EnrollHosts: enrollment}}
		_, err := pipeline.WriteSystem(ctx, enrollment, "host", command, nil)
		if err == nil {
			fence := &fathomv1.UpdateHostRequest{RequestId: "2", Name: "host", Fence: true}
			command = &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_UpdateHost{UpdateHost: fence}}
			_, err = pipeline.WriteSystem(ctx, fence, "host", command, nil)
		}
		return err
	})
	apitest.RetryCall(t, readStatus)
	require.True(t, status.GetNewestKeyExposed())
}

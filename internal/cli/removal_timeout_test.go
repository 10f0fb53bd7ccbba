package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/notify"
)

// endlessRemoval is a cluster whose controller "leaving" never finishes leaving.
type endlessRemoval struct {
	fathomv1connect.ClusterServiceClient
	fathomv1connect.DiagnosticServiceClient
}

func (endlessRemoval) RemoveController(ctx context.Context, _ *fathomv1.RemoveControllerRequest) (*fathomv1.RemoveControllerResponse, error) {
	_ = notify.Sleep(ctx, client.MaxTimeout)
	return nil, context.DeadlineExceeded
}

func (endlessRemoval) GetStatus(context.Context, *fathomv1.GetStatusRequest) (*fathomv1.GetStatusResponse, error) {
	return &fathomv1.GetStatusResponse{Controllers: []*fathomv1.Controller{{Name: "leaving", Leaving: true}}}, nil
}

func TestRemovalWaitsForATimeoutAboveThatOfACall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &session{
			client: &client.Client{ClusterServiceClient: endlessRemoval{}, DiagnosticServiceClient: endlessRemoval{}},
			flags:  pflag.NewFlagSet("", pflag.ContinueOnError),
		}
		s.flags.DurationVar(&s.timeout, "timeout", 0, "")
		require.NoError(t, s.flags.Set("timeout", "10m"))
		startTime := time.Now()
		require.Error(t, s.removeController(t.Context(), "leaving"))
		require.Equal(t, s.timeout, time.Since(startTime))
	})
}

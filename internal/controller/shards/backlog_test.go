package shards_test

import (
	"context"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

func TestWriteIsUnavailableDuringAnApplyBacklogOfTheSystemShard(t *testing.T) {
	t.Parallel()
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	command := apicall.MustMarshal(&commandv1.SystemCommand{FeatureVersion: uint32(feature.Latest)})
	var proposalErr error
	// No entry is applied until this reader returns.
	set.System.Read(func(machine.SystemState) {
		apitest.RetryCall(t, func() error {
			ctx, cancel := context.WithTimeout(t.Context(), shards.QuorumCheckInterval)
			defer cancel()
			_, proposalErr = set.Propose(ctx, model.SystemShard, command)
			if proposalErr != nil && strings.Contains(proposalErr.Error(), apierror.ErrApplyBacklog.Error()) {
				return nil
			}
			return apierror.New(connect.CodeUnavailable, "expected an apply backlog, got %v", proposalErr)
		})
	})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(proposalErr))
}

package server

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestStreamedWriteAboveTheCallLimitIsNotForwarded(t *testing.T) {
	const tenantID = 7
	var forwarder forwarder
	require.True(t, forwarder.streamedWriteCounts.Acquire(tenantID, maxTenantCalls, maxTenantCalls))
	ctx := context.WithValue(t.Context(), callerKey{}, caller{&fathomv1.Token{TenantId: tenantID}})
	var failure *fathomv1.WriteError
	forwarder.startWrite(ctx, 1, &fathomv1.WriteRequest{}, func(result *commandv1.Result) { failure = result.GetError() })
	require.Equal(t, connect.CodeResourceExhausted, connect.Code(failure.GetCode()))
	require.Equal(t, fathomv1.Outcome_OUTCOME_NOT_SAVED, failure.GetOutcome())
}

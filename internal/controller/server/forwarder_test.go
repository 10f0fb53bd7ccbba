package server

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

func TestStreamedWriteAboveTheByteLimitIsNotForwarded(t *testing.T) {
	const tenantID = 7
	var forwarder forwarder
	ctx := context.WithValue(t.Context(), callerKey{}, caller{&fathomv1.Token{TenantId: tenantID}})
	require.NotNil(t, forwarder.streamedWrites.addWrite(getCaller(ctx), maxForwardingBytes))
	var failure *fathomv1.WriteError
	forwarder.startWrite(ctx, 1, &fathomv1.WriteRequest{}, func(result *commandv1.Result) { failure = result.GetError() })
	require.Equal(t, connect.CodeResourceExhausted, connect.Code(failure.GetCode()))
	require.Equal(t, fathomv1.Outcome_OUTCOME_NOT_SAVED, failure.GetOutcome())
}

func TestForwardedWaitKeepsItsDeadline(t *testing.T) {
	for timeoutMs, expectedMs := range map[uint32]uint32{20_000: 15_000, 1000: 0, 600_001: 600_001} {
		reduced := reduceWaitTimeout(&fathomv1.WaitForVersionRequest{TimeoutMs: timeoutMs}, 5*time.Second)
		require.Equal(t, expectedMs, reduced.(*fathomv1.WaitForVersionRequest).TimeoutMs)
	}
}

func TestCallsAreForwardedToTheRaftPortOfABuildThatServesThem(t *testing.T) {
	for version, expected := range map[feature.Version]string{
		feature.Version3: "https://192.0.2.1:7440", feature.Latest: "http://192.0.2.1:7441",
	} {
		metadata, err := json.Marshal(Metadata{FeatureVersion: version, APIAddress: "192.0.2.1:7440"})
		require.NoError(t, err)
		require.Equal(t, expected, getForwardingURL(raftnode.Member{PeerAddress: "192.0.2.1:7441", Metadata: metadata}))
	}
}

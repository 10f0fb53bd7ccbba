package server

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/test/knownissues"
)

func newTestPipeline(shards *Shards) *writePipeline {
	pipeline := newWritePipeline(shards, nil, newMetrics(prometheus.NewRegistry(), shards), new(usage.Meter))
	pipeline.replicaSize.maxMiB = DefaultMaxReplicaMiB
	return pipeline
}

func newCallContext(ctx context.Context, tokenID uint64) context.Context {
	return context.WithValue(newConnectionContextFunc(nil)(ctx, nil), callerKey{}, caller{&fathomv1.Token{Id: tokenID}})
}

func newTenantCreation(name string) *fathomv1.WriteRequest {
	creation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{}}}
	return &fathomv1.WriteRequest{Tenant: name, RequestId: name, Operations: []*fathomv1.Operation{creation}}
}

// retryCall repeats call, which fails while a loaded machine keeps a controller from its quorum.
func retryCall(t *testing.T, call func() error) {
	t.Helper()
	check := func(collect *assert.CollectT) { assert.NoError(collect, call()) }
	require.EventuallyWithT(t, check, clusterTimeout, 10*time.Millisecond)
}

func startControllerAtVersion(t *testing.T, version feature.Version) *Shards {
	shards := startControllers(t, 1)[0]
	retryCall(t, func() error {
		_, err := shards.propose(t.Context(), model.SystemShard, mustMarshal(&commandv1.SystemCommand{
			FeatureVersion: uint32(version),
			Kind:           &commandv1.SystemCommand_InitialPacketKey{InitialPacketKey: newPacketKeySecret()},
		}))
		return err
	})
	return shards
}

func TestWriteThatARevocationOvertakesIsNotSaved(t *testing.T) {
	require.EqualValues(t, connect.CodeUnauthenticated, runOvertakenWrite(t, feature.Latest).GetError().GetCode())
}

func TestKnownIssueWriteThatARevocationOvertakesIsSavedBeforeFinalization(t *testing.T) {
	result := runOvertakenWrite(t, feature.Version3)
	knownissues.ExpectFailure(t, func(t require.TestingT) {
		require.EqualValues(t, connect.CodeUnauthenticated, result.GetError().GetCode(), result)
	})
}

// A running 'key rotate' learns of a fence only from NewestKeyExposed.
func TestKnownIssueFenceDuringARotationIsNotNoticedBeforeFinalization(t *testing.T) {
	shards := startControllerAtVersion(t, feature.Version3)
	pipeline := newTestPipeline(shards)
	ctx := newCallContext(t.Context(), token.InitialID)
	enrollment := &fathomv1.EnrollHostsRequest{
		RequestId: "1", Hosts: []*fathomv1.HostEnrollment{{Name: "host", UnderlayAddress: "127.0.2.1:1000"}},
	}
	var status *fathomv1.PacketKeyStatus
	retryCall(t, func() error {
		command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_EnrollHosts{EnrollHosts: enrollment}}
		_, err := pipeline.writeSystem(ctx, enrollment, "host", command, nil)
		if err == nil {
			fence := &fathomv1.UpdateHostRequest{RequestId: "2", Name: "host", Fence: true}
			_, err = (&hostService{shards: shards, writes: pipeline}).UpdateHost(ctx, fence)
		}
		if err == nil {
			status, err = (&clusterService{shards: shards}).GetPacketKeyStatus(ctx, nil)
		}
		return err
	})
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.True(t, status.GetNewestKeyExposed()) })
}

func TestKnownIssueByteOrderMarkMakesAnotherRequestIDBeforeFinalization(t *testing.T) {
	normalized, err := normalizeRequestID("\uFEFFboot", feature.Version3)
	require.NoError(t, err)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, "boot", normalized) })
}

// runOvertakenWrite returns the result of a write that reaches the log after the revocation of its token has returned.
func runOvertakenWrite(t *testing.T, version feature.Version) *commandv1.Result {
	shards := startControllerAtVersion(t, version)
	pipeline := newTestPipeline(shards)
	service := &clusterService{shards: shards, writes: pipeline}
	ctx := newCallContext(t.Context(), token.InitialID)
	var created *fathomv1.TokenWriteResponse
	retryCall(t, func() (err error) {
		created, err = service.CreateToken(ctx, &fathomv1.CreateTokenRequest{RequestId: "1", Name: "leaked", Operator: true})
		return err
	})
	var results chan *commandv1.Result
	var sends []func()
	require.Eventually(t, func() bool {
		attemptResults := make(chan *commandv1.Result, 1)
		results = attemptResults
		done := func(result *commandv1.Result) { attemptResults <- result }
		pipeline.startWrite(ctx, caller{created.Token}, newTenantCreation("acme"), done)
		for len(sends)+len(results) == 0 {
			sends = pipeline.proposers[1].prepareProposals(nil)
		}
		return len(sends) == 1
	}, clusterTimeout, time.Millisecond)

	retryCall(t, func() error {
		_, err := service.RevokeToken(ctx, &fathomv1.RevokeTokenRequest{RequestId: "2", Name: "leaked"})
		return err
	})
	sends[0]()
	return <-results
}

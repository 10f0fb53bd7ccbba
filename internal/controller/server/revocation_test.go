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
func retryCall(t testing.TB, call func() error) {
	t.Helper()
	check := func(collect *assert.CollectT) { assert.NoError(collect, call()) }
	require.EventuallyWithT(t, check, clusterTimeout, 10*time.Millisecond)
}

func startControllerAtVersion(t testing.TB, version feature.Version) *Shards {
	shards := startControllers(t, 1)[0]
	raiseFeatureVersion(t, shards, version)
	return shards
}

func raiseFeatureVersion(t testing.TB, shards *Shards, version feature.Version) {
	retryCall(t, func() error {
		_, err := shards.propose(t.Context(), model.SystemShard, mustMarshal(&commandv1.SystemCommand{
			FeatureVersion: uint32(version),
			Kind:           &commandv1.SystemCommand_InitialPacketKey{InitialPacketKey: newPacketKeySecret()},
		}))
		return err
	})
}

func TestWriteThatARevocationOvertakesIsNotSaved(t *testing.T) {
	const previous, latest = feature.Version4, feature.Latest
	for _, versions := range [][2]feature.Version{{latest, latest}, {previous, previous}, {previous, latest}} {
		result := runOvertakenWrite(t, versions[0], versions[1])
		assert.EqualValues(t, connect.CodeUnauthenticated, result.GetError().GetCode(), versions)
	}
}

// A running 'key rotate' learns of a fence only from NewestKeyExposed.
func TestFenceDuringARotationIsNoticed(t *testing.T) {
	shards := startControllerAtVersion(t, feature.Latest)
	pipeline := newTestPipeline(shards)
	ctx := newCallContext(t.Context(), token.InitialID)
	enrollment := &fathomv1.EnrollHostsRequest{
		RequestId: "1", Hosts: []*fathomv1.HostEnrollment{{Name: "host", UnderlayAddress: "127.0.2.1:1000"}},
	}
	var status *fathomv1.PacketKeyStatus
	readStatus := func() (err error) {
		status, err = (&clusterService{shards: shards}).readRotationStatus(ctx)
		return err
	}
	retryCall(t, readStatus)
	require.Equal(t, new(false), status.NewestKeyExposed)
	retryCall(t, func() error {
		command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_EnrollHosts{EnrollHosts: enrollment}}
		_, err := pipeline.writeSystem(ctx, enrollment, "host", command, nil)
		if err == nil {
			fence := &fathomv1.UpdateHostRequest{RequestId: "2", Name: "host", Fence: true}
			_, err = (&hostService{shards: shards, writes: pipeline}).UpdateHost(ctx, fence)
		}
		return err
	})
	retryCall(t, readStatus)
	require.True(t, status.GetNewestKeyExposed())
}

// runOvertakenWrite returns the result of a write that reaches the log after the revocation of its token has returned.
func runOvertakenWrite(t *testing.T, writeVersion, revocationVersion feature.Version) *commandv1.Result {
	shards := startControllerAtVersion(t, writeVersion)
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

	raiseFeatureVersion(t, shards, revocationVersion)
	retryCall(t, func() error {
		_, err := service.RevokeToken(ctx, &fathomv1.RevokeTokenRequest{RequestId: "2", Name: "leaked"})
		return err
	})
	sends[0]()
	return <-results
}

func TestSystemCommandThatARevocationOvertakesIsNotSaved(t *testing.T) {
	shards := startControllerAtVersion(t, feature.Latest)
	service := &clusterService{shards: shards, writes: newTestPipeline(shards)}
	ctx := newCallContext(t.Context(), token.InitialID)
	var lateErr error
	retryCall(t, func() error {
		created, err := service.CreateToken(ctx, &fathomv1.CreateTokenRequest{RequestId: "1", Name: "leaked", Operator: true})
		if err == nil {
			_, err = service.RevokeToken(ctx, &fathomv1.RevokeTokenRequest{RequestId: "2", Name: "leaked"})
		}
		if err == nil {
			// This call has passed its authentication before the revocation.
			late := &fathomv1.CreateTokenRequest{RequestId: "3", Name: "late", Operator: true}
			if _, lateErr = service.CreateToken(newCallContext(t.Context(), created.Token.Id), late); isTransient(lateErr) {
				return lateErr
			}
		}
		return err
	})
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(lateErr))
}

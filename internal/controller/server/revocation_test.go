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

func TestWriteThatARevocationOvertakesIsNotSaved(t *testing.T) {
	shards := startControllers(t, 1)[0]
	commitFirstEntry(t, shards)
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
	require.EqualValues(t, connect.CodeUnauthenticated, (<-results).GetError().GetCode())
}

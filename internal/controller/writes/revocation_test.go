package writes

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

func newTestPipeline(set *shards.Set) *Pipeline {
	return NewPipeline(Config{Shards: set, Usage: new(usage.Meter)})
}

func createOperatorToken(ctx context.Context, pipeline *Pipeline, name, requestID string) (*fathomv1.Token, error) {
	request := &fathomv1.CreateTokenRequest{RequestId: requestID, Name: name, Operator: true}
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_CreateToken{CreateToken: &commandv1.CreateToken{Name: name}}}
	result, err := pipeline.WriteSystem(ctx, request, name, command, nil)
	return result.GetToken().GetToken(), err
}

func TestWriteThatARevocationOvertakesIsNotSaved(t *testing.T) {
	const previous, latest = feature.OldestSupported, feature.Latest
	for _, versions := range [][2]feature.Version{{latest, latest}, {previous, previous}, {previous, latest}} {
		result := runOvertakenWrite(t, versions[0], versions[1])
		assert.EqualValues(t, connect.CodeUnauthenticated, result.GetError().GetCode(), versions)
	}
}

// runOvertakenWrite returns the result of a write that reaches the log after the revocation of its token has returned.
func runOvertakenWrite(t *testing.T, writeVersion, revocationVersion feature.Version) *commandv1.Result {
	set := apitest.StartControllerAtVersion(t, writeVersion)
	pipeline := newTestPipeline(set)
	ctx := apitest.NewCallContext(t.Context(), token.InitialID)
	var created *fathomv1.Token
	apitest.RetryCall(t, func() (err error) {
		created, err = createOperatorToken(ctx, pipeline, "leaked", "1")
		return err
	})
	var results chan *commandv1.Result
	var sends []func()
	require.Eventually(t, func() bool {
		attemptResults := make(chan *commandv1.Result, 1)
		results = attemptResults
		done := func(result *commandv1.Result) { attemptResults <- result }
		pipeline.StartWrite(ctx, access.Caller{Token: created}, apitest.NewTenantCreation("acme"), done)
		for len(sends)+len(results) == 0 {
			sends = pipeline.proposers[1].prepareProposals(nil)
		}
		return len(sends) == 1
	}, apitest.Timeout, time.Millisecond)

	apitest.RaiseFeatureVersion(t, set, revocationVersion)
	apitest.RetryCall(t, func() error {
		request := &fathomv1.RevokeTokenRequest{RequestId: "2", Name: "leaked"}
		command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_RevokeTokenName{RevokeTokenName: request.Name}}
		if _, err := pipeline.WriteSystem(ctx, request, request.Name, command, nil); err != nil {
			return err
		}
		return access.EnforceRevocation(ctx, set, created)
	})
	sends[0]()
	return <-results
}

package admin

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/pki"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/controller/writes"
	"fathom.example/fathom/internal/model/feature"
)

func TestSystemCommandThatARevocationOvertakesIsNotSaved(t *testing.T) {
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	pipeline := writes.NewPipeline(writes.Config{Shards: set, Usage: new(usage.Meter)})
	service := &Cluster{shards: set, writes: pipeline, issuer: &pki.Issuer{Shards: set}}
	ctx := apitest.NewCallContext(t.Context(), token.InitialID)
	var lateErr error
	apitest.RetryCall(t, func() error {
		created, err := service.CreateToken(ctx, &fathomv1.CreateTokenRequest{RequestId: "1", Name: "leaked", Operator: true})
		if err == nil {
			_, err = service.RevokeToken(ctx, &fathomv1.RevokeTokenRequest{RequestId: "2", Name: "leaked"})
		}
		if err == nil {
			// This call has passed its authentication before the revocation.
			late := &fathomv1.CreateTokenRequest{RequestId: "3", Name: "late", Operator: true}
			if _, lateErr = service.CreateToken(apitest.NewCallContext(t.Context(), created.Token.Id), late); shards.IsTransient(lateErr) {
				return lateErr
			}
		}
		return err
	})
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(lateErr))
}

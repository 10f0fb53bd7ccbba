package server

import (
	"testing"

	"connectrpc.com/grpchealth"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/model/feature"
)

func TestHealthServiceIsNotServingWhileAuditRecordsAreCopied(t *testing.T) {
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	set.System.Audit.RecordSkipped(audit.Progress{ShardIndex: 1, Index: 1000, FeatureVersion: feature.Latest})
	apitest.RetryCall(t, set.CheckReadiness)
	response, err := healthChecker{set}.Check(t.Context(), &grpchealth.CheckRequest{})
	require.NoError(t, err)
	require.Equal(t, grpchealth.StatusNotServing, response.Status)
}

package server

import (
	"testing"

	"connectrpc.com/grpchealth"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/model/feature"
)

func TestHealthServiceIsNotServingWhileAuditRecordsAreCopied(t *testing.T) {
	shards := startControllerAtVersion(t, feature.Latest)
	shards.system.Audit.RecordSkipped(audit.Progress{ShardIndex: 1, Index: 1000, FeatureVersion: feature.Latest})
	retryCall(t, shards.CheckReadiness)
	response, err := healthChecker{shards}.Check(t.Context(), &grpchealth.CheckRequest{})
	require.NoError(t, err)
	require.Equal(t, grpchealth.StatusNotServing, response.Status)
}

package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/client"
)

// throttlingController has two pages of one audit record each, and refuses the second call.
type throttlingController struct {
	fathomv1connect.ClusterServiceClient
	callCount int
}

func (c *throttlingController) ListAllAuditRecords(
	_ context.Context, request *fathomv1.ListAllAuditRecordsRequest,
) (*fathomv1.ListAuditRecordsResponse, error) {
	if c.callCount++; c.callCount == 2 {
		return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("retry later"))
	}
	response := &fathomv1.ListAuditRecordsResponse{Records: []*fathomv1.AuditRecord{{}}}
	if request.PageToken == "" {
		response.NextPageToken = "second"
	}
	return response, nil
}

func TestExportRepeatsAThrottledPage(t *testing.T) {
	var stdout strings.Builder
	s := &session{client: &client.Client{ClusterServiceClient: &throttlingController{}}, stdout: &stdout}
	require.NoError(t, s.exportAuditRecords(t.Context(), &fathomv1.ListAllAuditRecordsRequest{}))
	require.Equal(t, 2, strings.Count(stdout.String(), "\n"))
}

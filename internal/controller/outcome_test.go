package controller_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/network/apicodec"
)

func assertOutcome(t *testing.T, response jsonResponse, expected fathomv1.Outcome) {
	t.Helper()
	assert.Equal(t, expected.String(), response.header.Get("Fathom-Outcome"), response.fields)
	assert.Equal(t, expected.String(), response.fields["outcome"], response.fields)
	assert.Len(t, response.fields["details"], 1, response.fields)
}

func testUndecodableCalls(t *testing.T, c *testCluster) {
	caller := newHTTPClient(t, c.client.Config())
	longID := strings.Repeat("x", apicodec.MaxMessageSize)
	for _, procedure := range []string{
		fathomv1connect.NetworkServiceWriteProcedure,
		fathomv1connect.HostServiceUpdateHostProcedure,
		fathomv1connect.ClusterServiceRevokeTokenProcedure,
	} {
		for _, body := range []string{`{"requestid": "1"}`, `{"request_id": "` + longID + `"}`} {
			assertOutcome(t, caller.postJSON(t, procedure, strings.NewReader(body)), fathomv1.Outcome_OUTCOME_REFUSED)
		}
	}
	for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithGRPCWeb()} {
		service := fathomv1connect.NewNetworkServiceClient(caller, caller.baseURL, protocol)
		var failure *connect.Error
		require.ErrorAs(t, getError(service.Write(t.Context(), &fathomv1.WriteRequest{RequestId: longID})), &failure)
		requireError(t, failure, connect.CodeResourceExhausted, "is larger than")
		assert.Equal(t, "OUTCOME_REFUSED", failure.Meta().Get("Fathom-Outcome"))
		assert.Len(t, failure.Details(), 1)
	}

	// The retry of a saved write is not refused for a fault of that attempt.
	const creation = `{"tenant": "undecodable", "request_id": "1", "operations": [{"create_tenant": {}}]}`
	saved := caller.postJSON(t, fathomv1connect.NetworkServiceWriteProcedure, strings.NewReader(creation))
	require.Equal(t, http.StatusOK, saved.statusCode, saved.fields)
	caller.header = http.Header{"Connect-Timeout-Ms": {"1.5"}}
	retried := caller.postJSON(t, fathomv1connect.NetworkServiceWriteProcedure, strings.NewReader(creation))
	assertOutcome(t, retried, fathomv1.Outcome_OUTCOME_NOT_SAVED)
}

func testRequestIDSpellings(t *testing.T, c *testCluster) {
	c.mustWrite(t, "spelling", newTenantCreation("10.0.0.0/24"))
	results := map[string]struct{}{}
	for _, requestID := range []string{"spelling", "\uFEFFspelling", " spelling\r\n"} {
		write := newWrite("spelling", newPortCreation("web", ""))
		write.RequestId = requestID
		written, err := c.client.Write(t.Context(), write)
		assert.NoError(t, err)
		request := &fathomv1.CreateTokenRequest{RequestId: requestID, Name: "spelling", Tenant: "spelling"}
		created, err := c.client.CreateToken(t.Context(), request)
		assert.NoError(t, err)
		results[fmt.Sprint(written.GetVersion(), created.GetVersion())] = struct{}{}
	}
	require.Len(t, results, 1)
}

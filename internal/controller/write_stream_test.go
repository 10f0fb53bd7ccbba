package controller_test

import (
	"bytes"
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/network/apicodec"
)

// createPortsInStream sends one message that creates portCount ports, and returns the failures by sequence.
func createPortsInStream(t require.TestingT, stream *writeStream, tenant string, portCount int) []*fathomv1.WriteError {
	batch := &fathomv1.StreamWritesRequest{}
	for index := range portCount {
		write := newWrite(tenant, newPortCreation(formatPortName(index), ""))
		write.RequestId = fmt.Sprint(index)
		batch.Writes = append(batch.Writes, &fathomv1.StreamedWrite{Sequence: uint64(index), Request: write})
	}
	require.NoError(t, stream.Send(batch))
	failures := make([]*fathomv1.WriteError, portCount)
	for resultCount := 0; resultCount < portCount; {
		response, err := stream.Receive()
		require.NoError(t, err)
		for _, result := range response.Results {
			failures[result.Sequence] = result.Error
		}
		resultCount += len(response.Results)
	}
	return failures
}

func testStreamedWritesAreNoCalls(t *testing.T, c *testCluster) {
	const tenant = "streamed-burst"
	c.mustWrite(t, tenant, newTenantCreation("10.0.0.0/16"))
	caller := c.createHTTPClient(t, &fathomv1.CreateTokenRequest{Name: tenant, Tenant: tenant})
	stream := openWriteStream(t.Context(), t, fathomv1connect.NewNetworkServiceClient(caller, caller.baseURL))
	defer func() { _ = stream.CloseRequest() }()
	for _, failure := range createPortsInStream(t, stream, tenant, 2000) {
		require.NotContains(t, failure.GetMessage(), "concurrent calls")
	}
	require.NotEmpty(t, c.listPorts(t, tenant))
}

// misspellingCodec misspells a field of the first write in each message.
type misspellingCodec struct{ apicodec.JSON }

func (c misspellingCodec) Marshal(message any) ([]byte, error) {
	encoded, err := c.JSON.Marshal(message)
	return bytes.Replace(encoded, []byte("create_port"), []byte("create_prt"), 1), err
}

func testUndecodableStreamedWrite(t *testing.T, c *testCluster) {
	const tenant = "undecodable-stream"
	c.mustWrite(t, tenant, newTenantCreation("10.0.0.0/24"))
	caller := newHTTPClient(t, c.client.Config())
	service := fathomv1connect.NewNetworkServiceClient(caller, caller.baseURL, connect.WithCodec(misspellingCodec{"json"}))
	stream := openWriteStream(t.Context(), t, service)
	defer func() { _ = stream.CloseRequest() }()
	for range 2 {
		waitUntil(t, func(collect *assert.CollectT) {
			failures := createPortsInStream(collect, stream, tenant, 2)
			require.Equal(collect, fathomv1.Outcome_OUTCOME_REFUSED, failures[0].GetOutcome())
			require.Contains(collect, failures[0].GetMessage(), "create_prt")
			require.Nil(collect, failures[1])
		})
	}
}

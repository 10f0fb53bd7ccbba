package controller_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/network/auth"
)

// stalenessPattern matches the errors of a controller that a loaded machine has kept from its quorum for 600 ms.
var stalenessPattern = regexp.MustCompile("has no contact with a quorum|is behind in applying writes")

// httpClient is a connect.HTTPClient of one controller. It repeats a call only after the HTTP status 503.
type httpClient struct {
	transport *http.Transport
	baseURL   string
	token     string
	// header is added to each request.
	header http.Header
	// beforeBody, if set, is called when the controller has accepted the headers of a request, and asks for its body.
	beforeBody func()
}

// newHTTPClient uses the token and the first endpoint of config.
func newHTTPClient(t testing.TB, config client.Config) *httpClient {
	trust, err := auth.ParseTrust([]byte(config.CACertificate))
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: trust.NewAPIClientConfig(), ForceAttemptHTTP2: true}
	transport.ExpectContinueTimeout = testTimeout
	t.Cleanup(transport.CloseIdleConnections)
	return &httpClient{transport: transport, baseURL: "https://" + config.Endpoints[0], token: config.Token}
}

// createHTTPClient creates the token of request, and returns a client that uses it.
func (c *testCluster) createHTTPClient(t testing.TB, request *fathomv1.CreateTokenRequest) *httpClient {
	created, err := c.client.CreateToken(t.Context(), request)
	require.NoError(t, err)
	config := c.client.Config()
	config.Token = created.Secret
	return newHTTPClient(t, config)
}

func (h *httpClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+h.token)
	for name, values := range h.header {
		request.Header.Set(name, values[0])
	}
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(50 * time.Millisecond) {
		attempt := request.Clone(request.Context())
		if request.GetBody != nil {
			attempt.Body, _ = request.GetBody()
		}
		if h.beforeBody != nil {
			attempt.Header.Set("Expect", "100-continue")
			attempt.Body = delayedBody{attempt.Body, h.beforeBody}
		}
		response, err := h.transport.RoundTrip(attempt)
		if err != nil || response.StatusCode != http.StatusServiceUnavailable || request.GetBody == nil ||
			time.Now().After(deadline) {
			return response, err
		}
		response.Body.Close()
	}
}

type delayedBody struct {
	io.ReadCloser
	beforeRead func()
}

func (b delayedBody) Read(buffer []byte) (int, error) {
	b.beforeRead()
	return b.ReadCloser.Read(buffer)
}

type writeStream = connect.BidiStreamForClientSimple[fathomv1.StreamWritesRequest, fathomv1.StreamWritesResponse]

// openWriteStream returns a stream that the controller has accepted.
func openWriteStream(ctx context.Context, t testing.TB, service fathomv1connect.NetworkServiceClient) (stream *writeStream) {
	waitUntil(t, func(collect *assert.CollectT) {
		var err error
		stream, err = service.StreamWrites(ctx)
		require.NoError(collect, err)
		require.NoError(collect, getError(stream.Receive()))
	})
	return stream
}

// sendStreamedWrite returns the first result of write that does not match stalenessPattern.
func sendStreamedWrite(t testing.TB, stream *writeStream, write *fathomv1.WriteRequest) *fathomv1.StreamedResult {
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the controller was stale for %s", testTimeout)
		err := stream.Send(&fathomv1.StreamWritesRequest{Writes: []*fathomv1.StreamedWrite{{Request: write}}})
		var response *fathomv1.StreamWritesResponse
		for err == nil && len(response.GetResults()) == 0 {
			response, err = stream.Receive()
		}
		require.NoError(t, err)
		if result := response.Results[0]; !stalenessPattern.MatchString(result.GetError().GetMessage()) {
			return result
		}
	}
}

type jsonResponse struct {
	statusCode int
	header     http.Header
	fields     map[string]any
}

// postJSON may be called in any goroutine.
func (h *httpClient) postJSON(t testing.TB, procedure string, body io.Reader) (decoded jsonResponse) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, h.baseURL+procedure, body)
	if !assert.NoError(t, err) {
		return decoded
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := h.Do(request)
	if !assert.NoError(t, err) {
		return decoded
	}
	defer response.Body.Close()
	decoded = jsonResponse{statusCode: response.StatusCode, header: response.Header}
	assert.NoError(t, json.NewDecoder(response.Body).Decode(&decoded.fields))
	return decoded
}

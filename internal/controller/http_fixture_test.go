package controller_test

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/network/auth"
)

// httpClient makes each call once, to one controller. It is a connect.HTTPClient.
type httpClient struct {
	transport *http.Transport
	baseURL   string
	token     string
	// header is added to each request.
	header http.Header
}

// newHTTPClient uses the token and the first endpoint of config.
func newHTTPClient(t testing.TB, config client.Config) *httpClient {
	trust, err := auth.ParseTrust([]byte(config.CACertificate))
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: trust.NewAPIClientConfig(), ForceAttemptHTTP2: true}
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
	return h.transport.RoundTrip(request)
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

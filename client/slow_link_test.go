package client

import (
	"context"
	"io"
	"net"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/network/auth"
)

const (
	slowChunkSize     = 1000
	slowChunkInterval = 10 * time.Millisecond
)

// slowListener accepts connections that carry one chunk in each direction per slowChunkInterval, after a long queue.
type slowListener struct{ net.Listener }

func (l slowListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	serverEnd, linkEnd := net.Pipe()
	go copySlowly(socket, linkEnd)
	go copySlowly(linkEnd, socket)
	return serverEnd, nil
}

func copySlowly(destination io.WriteCloser, source io.Reader) {
	defer destination.Close()
	queue := make(chan []byte, 1000)
	go func() {
		defer close(queue)
		for {
			chunk := make([]byte, slowChunkSize)
			count, err := source.Read(chunk)
			if err != nil {
				return
			}
			queue <- chunk[:count]
		}
	}()
	for chunk := range queue {
		if _, err := destination.Write(chunk); err == nil {
			time.Sleep(slowChunkInterval)
		}
	}
}

// echoService returns a tenant with the requested name, and fails each first attempt of a wait.
type echoService struct {
	fathomv1connect.UnimplementedNetworkServiceHandler
	waitTimeouts chan uint32
}

func (echoService) GetTenant(_ context.Context, request *fathomv1.GetTenantRequest) (*fathomv1.Tenant, error) {
	return &fathomv1.Tenant{Name: request.Name}, nil
}

func (s echoService) WaitForVersion(
	_ context.Context, request *fathomv1.WaitForVersionRequest,
) (*fathomv1.WaitForVersionResponse, error) {
	if s.waitTimeouts <- request.TimeoutMs; len(s.waitTimeouts) == 1 {
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	}
	return &fathomv1.WaitForVersionResponse{}, nil
}

func connectOverSlowLink(t *testing.T, service echoService) *Client {
	authority, err := auth.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(auth.RoleController, "controller", netip.MustParseAddr("127.0.0.1"))
	require.NoError(t, err)
	_, handler := fathomv1connect.NewNetworkServiceHandler(service)
	server := httptest.NewUnstartedServer(handler)
	server.Listener, server.EnableHTTP2, server.TLS = slowListener{server.Listener}, true, credentials.NewAPIServerConfig()
	server.StartTLS()
	t.Cleanup(server.Close)
	c, err := New(Config{
		Endpoints: []string{server.Listener.Addr().String()}, CACertificate: string(authority.EncodePEM()), Token: "token",
		Timeout: MaxTimeout, FailoverTimeout: 2 * time.Second,
	})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestTransfersMayOutlastTheFailoverTimeout(t *testing.T) {
	t.Parallel()
	name := strings.Repeat("a", 300*slowChunkSize)
	c := connectOverSlowLink(t, echoService{})
	// The first call lets the client learn that the server accepts large frames.
	_, err := c.GetTenant(t.Context(), &fathomv1.GetTenantRequest{})
	require.NoError(t, err)
	tenant, err := c.GetTenant(t.Context(), &fathomv1.GetTenantRequest{Name: name})
	require.NoError(t, err)
	require.Len(t, tenant.Name, len(name))
	require.Nil(t, c.transport.endpoints[0].failureTime.Load())
}

func TestRetryOfAWaitHasTheRemainingTimeout(t *testing.T) {
	service := echoService{waitTimeouts: make(chan uint32, 100)}
	request := &fathomv1.WaitForVersionRequest{TimeoutMs: 60_000}
	_, err := connectOverSlowLink(t, service).WaitForVersion(t.Context(), request)
	require.NoError(t, err)
	require.EqualValues(t, 60_000, <-service.waitTimeouts)
	require.Less(t, <-service.waitTimeouts, uint32(60_000))
	require.EqualValues(t, 60_000, request.TimeoutMs)
}

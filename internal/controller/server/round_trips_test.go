package server

import (
	"context"
	"fmt"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/controller/writes"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/replication/link"
)

// With one read barrier for each message, the call would outlast apitest.Timeout.
func TestStreamOfADistantControllerNeedsNoReadBarrierPerMessage(t *testing.T) {
	t.Parallel()
	set := apitest.StartDistantFollower(t)
	service := &networkService{
		shards:        set,
		Pipeline:      writes.NewPipeline(writes.Config{Shards: set, Hub: &link.Hub{}, Usage: new(usage.Meter)}),
		authenticator: access.NewAuthenticator(set, nil, authtest.NewAuthority(t).Trust, 0),
		forwarder:     &callForwarder{shards: set},
	}
	go service.Pipeline.Run(t.Context())
	ctx, cancel := context.WithTimeout(t.Context(), apitest.Timeout)
	defer cancel()
	_, handler := fathomv1connect.NewNetworkServiceHandler(service)
	server := httptest.NewUnstartedServer(renewConnections(handler))
	server.EnableHTTP2 = true
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(apitest.NewCallContext(ctx, token.InitialID), chargedBodyKey{}, &chargedBody{})
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	stream, err := fathomv1connect.NewNetworkServiceClient(server.Client(), server.URL).StreamWrites(ctx)
	require.NoError(t, err)
	for index := range apitest.DistantStepCount {
		write := &fathomv1.StreamedWrite{Request: apitest.NewTenantCreation(fmt.Sprint("tenant-", index))}
		require.NoError(t, stream.Send(&fathomv1.StreamWritesRequest{Writes: []*fathomv1.StreamedWrite{write}}))
	}
	require.NoError(t, stream.CloseRequest())
	for resultCount := 0; resultCount < apitest.DistantStepCount; {
		response, err := stream.Receive()
		require.NoError(t, err)
		resultCount += len(response.Results)
	}
}

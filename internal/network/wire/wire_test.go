package wire

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestEndpointAdmitsOnlyMatchingPeers(t *testing.T) {
	protocol := Protocol{Name: "fathom-test/1", MaxFrameSize: 100}
	authority := authtest.NewAuthority(t)
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := NewEndpoint(authtest.IssueCredentials(t, authority, auth.RoleFrontend, "frontend-1"), protocol,
		auth.RoleHost)
	server.AnswerRevokedPeers(func(_ context.Context, conn *Conn) {
		if conn.ReadMessage(&feedv1.Answer{}) == nil {
			_ = conn.WriteMessage(&feedv1.Answer{Body: []byte("revoked")})
		}
	})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = server.Serve(t.Context(), listener, func(_ context.Context, conn *Conn) {
			var request feedv1.Answer
			if conn.ReadMessage(&request) == nil {
				_ = conn.WriteMessage(&feedv1.Answer{Body: []byte(conn.Peer.String())})
			}
		})
	})
	exchange := func(client *Endpoint, bodySize int) (string, error) {
		conn, err := client.Dial(t.Context(), listener.Addr().String())
		if err != nil {
			return "", err
		}
		defer conn.Close()
		if err := conn.WriteMessage(&feedv1.Answer{Body: make([]byte, bodySize)}); err != nil {
			return "", err
		}
		var response feedv1.Answer
		err = conn.ReadMessage(&response)
		return string(response.Body), err
	}
	host := authtest.IssueCredentials(t, authority, auth.RoleHost, "256")

	peer, err := exchange(NewEndpoint(host, protocol, auth.RoleFrontend), 50)
	require.NoError(t, err)
	require.Equal(t, "host/256", peer)

	_, err = exchange(NewEndpoint(host, protocol, auth.RoleFrontend), 101)
	require.Error(t, err, "oversized frame")

	gateway := authtest.IssueCredentials(t, authority, auth.RoleGateway, "gateway-2")
	policy := authority.GetPolicy().CloneVT()
	policy.Version = 1
	policy.Revocations = []*certificatev1.Revocation{
		{Identity: "host/256", Version: 1}, {Identity: "gateway/gateway-2", Version: 1},
	}
	require.NoError(t, authority.SignPolicy(policy))
	require.NoError(t, authority.UpdatePolicy(policy))
	peer, err = exchange(NewEndpoint(host, protocol, auth.RoleFrontend), 1)
	require.NoError(t, err)
	require.Equal(t, "revoked", peer)

	host = authtest.IssueCredentials(t, authority, auth.RoleHost, "256")
	for name, client := range map[string]*Endpoint{
		"client role": NewEndpoint(authtest.IssueCredentials(t, authority, auth.RoleGateway, "gateway-1"),
			protocol, auth.RoleFrontend),
		"role of a revoked client": NewEndpoint(gateway, protocol, auth.RoleFrontend),
		"server role":              NewEndpoint(host, protocol, auth.RoleController),
		"foreign cluster": NewEndpoint(authtest.IssueCredentials(t, authtest.NewAuthority(t), auth.RoleHost, "256"),
			protocol, auth.RoleFrontend),
		"protocol version": NewEndpoint(host, Protocol{Name: "fathom-test/2", MaxFrameSize: 100}, auth.RoleFrontend),
	} {
		_, err := exchange(client, 1)
		require.Error(t, err, name)
	}
}

func TestClosingTheStreamUnregistersThePeer(t *testing.T) {
	protocol := Protocol{Name: "fathom-test/1", MaxFrameSize: 100}
	authority := authtest.NewAuthority(t)
	host := authtest.IssueCredentials(t, authority, auth.RoleHost, "256")
	frontend := authtest.IssueCredentials(t, authority, auth.RoleFrontend, "frontend-1")
	clientSocket, serverSocket := net.Pipe()
	defer clientSocket.Close()
	go func() { _, _ = NewEndpoint(host, protocol, auth.RoleFrontend).StartClient(t.Context(), clientSocket) }()
	conn, err := NewEndpoint(frontend, protocol, auth.RoleHost).StartServer(t.Context(), serverSocket)
	require.NoError(t, err)

	require.Equal(t, []uint64{256}, frontend.Inspect().ConnectedHostIds)
	require.NoError(t, conn.Stream().Close())
	require.Empty(t, frontend.Inspect().ConnectedHostIds)
}

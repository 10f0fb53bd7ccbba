package renewal

import (
	"context"
	"crypto/x509"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/network/wire"
)

func TestRenewalTriesAnotherServer(t *testing.T) {
	authority := authtest.NewAuthority(t)
	credentials := authtest.IssueCredentials(t, authority, auth.RoleFrontend, "frontend")
	var hasFailed atomic.Bool
	endpoint := wire.NewEndpoint(credentials, wire.Protocol{Name: "unused"})
	AddService(endpoint, credentials, func(_ context.Context, current *x509.Certificate) ([]byte, error) {
		if !hasFailed.Swap(true) {
			return nil, errors.New("no controller is reachable")
		}
		return authority.RenewCertificate(current)
	})
	var addresses []string
	for range 2 {
		listener, err := wire.Listen("127.0.0.1:0")
		require.NoError(t, err)
		addresses = append(addresses, listener.Addr().String())
		go func() { _ = endpoint.Serve(t.Context(), listener, nil) }()
	}
	_, err := Client{Credentials: credentials}.RenewCertificate(t.Context(), addresses, credentials.Certificate())
	require.NoError(t, err)
}

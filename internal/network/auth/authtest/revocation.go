package authtest

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/network/auth"
)

// PrepareRevocation registers a gateway as a peer of all credentials of authority, and returns a policy that revokes it.
func PrepareRevocation(t testing.TB, authority *auth.Authority) (*auth.Peer, *certificatev1.Policy) {
	gateway := IssueCredentials(t, authority, auth.RoleGateway, "revoked")
	policy := authority.GetPolicy().CloneVT()
	policy.Version++
	policy.Revocations = []*certificatev1.Revocation{{Identity: gateway.Identity().String(), Version: policy.Version}}
	require.NoError(t, authority.SignPolicy(policy))
	return gateway.RegisterPeer(gateway.Identity(), gateway.Certificate(), io.NopCloser(nil)), policy
}

package auth_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestRevocationOutlastsAPolicyThatLacksIt(t *testing.T) {
	authority := authtest.NewAuthority(t)
	gateway := authtest.IssueCredentials(t, authority, auth.RoleGateway, "revoked")
	controller := authtest.IssueCredentials(t, authority, auth.RoleController, "kept")
	directory := t.TempDir()
	require.NoError(t, authtest.IssueCredentials(t, authority, auth.RoleFrontend, "frontend").Save(directory))
	frontend, err := auth.LoadCredentials(directory, auth.RoleFrontend)
	require.NoError(t, err)
	updateAndRestart := func(version uint64, revoked ...*auth.Credentials) {
		policy := authority.GetPolicy().CloneVT()
		policy.Version = version
		for _, credentials := range revoked {
			policy.Revocations = append(policy.Revocations,
				&certificatev1.Revocation{Identity: credentials.Identity().String(), Version: 1, Time: time.Now().Unix()})
		}
		require.NoError(t, authority.SignPolicy(policy))
		require.NoError(t, frontend.UpdatePolicy(policy))
		require.NoError(t, frontend.SavePolicy())
		frontend, err = auth.LoadCredentials(directory, auth.RoleFrontend)
		require.NoError(t, err)
	}
	updateAndRestart(1, gateway, controller)
	for _, version := range []uint64{100, 101} {
		updateAndRestart(version)
		require.True(t, frontend.Trust().IsRevoked(gateway.Identity(), gateway.Certificate()))
		require.False(t, frontend.Trust().IsRevoked(controller.Identity(), controller.Certificate()))
		replaced := frontend.Inspect().ReplacedPolicies
		require.Len(t, replaced, 1)
		require.NoError(t, authority.VerifyPolicy(replaced[0]))
	}
	updateAndRestart(102, gateway, controller)
	require.Empty(t, frontend.Inspect().ReplacedPolicies)
}

// Package authtest creates authorities and credentials for tests.
package authtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth"
)

// NewAuthority returns the authority of a new cluster.
func NewAuthority(t testing.TB) *auth.Authority {
	authority, err := auth.NewAuthority()
	require.NoError(t, err)
	return authority
}

// IssueCredentials returns new credentials signed by authority.
func IssueCredentials(t testing.TB, authority *auth.Authority, role auth.Role, name string) *auth.Credentials {
	credentials, err := authority.IssueCredentials(role, name)
	require.NoError(t, err)
	return credentials
}

package auth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestAuthority(t *testing.T) *Authority {
	authority, err := NewAuthority()
	require.NoError(t, err)
	return authority
}

func saveCredentials(t *testing.T, authority *Authority, directory string, role Role, name string) *Credentials {
	credentials, err := authority.IssueCredentials(role, name)
	require.NoError(t, err)
	require.NoError(t, credentials.Save(directory))
	return credentials
}

func TestSavedAuthorityIssuesForSameCluster(t *testing.T) {
	directory := t.TempDir()
	authority := newTestAuthority(t)
	require.NoError(t, authority.Save(directory))
	loaded, err := LoadAuthority(directory)
	require.NoError(t, err)
	certificate := saveCredentials(t, loaded, directory, RoleHost, "256").Certificate()

	identity, err := authority.VerifyCertificate(certificate, RoleHost)
	require.NoError(t, err)
	require.Equal(t, Identity{authority.ClusterID(), RoleHost, "256"}, identity)
	_, err = authority.VerifyCertificate(certificate, RoleController)
	require.ErrorContains(t, err, "host/256")
	_, err = newTestAuthority(t).VerifyCertificate(certificate, RoleHost)
	require.ErrorContains(t, err, "not valid in cluster")
}

func TestIssueRefusesInvalidIdentity(t *testing.T) {
	_, err := newTestAuthority(t).IssueCredentials(RoleGateway, "a/b")
	require.ErrorContains(t, err, `name "a/b"`)
	_, err = newTestAuthority(t).IssueCredentials("root", "a")
	require.ErrorContains(t, err, `role "root"`)
}

func TestLoadedCredentialsAcceptRenewalOfSameIdentityOnly(t *testing.T) {
	directory := t.TempDir()
	authority := newTestAuthority(t)
	saveCredentials(t, authority, directory, RoleGateway, "gateway-1")
	_, err := LoadCredentials(directory, RoleFrontend)
	require.ErrorContains(t, err, "expected role frontend")
	loaded, err := LoadCredentials(directory, RoleGateway)
	require.NoError(t, err)

	renewed := saveCredentials(t, authority, directory, RoleGateway, "gateway-1")
	require.Equal(t, renewed.Certificate().Raw, loaded.Certificate().Raw)

	saveCredentials(t, authority, directory, RoleGateway, "gateway-2")
	loaded.reloadedAt = time.Time{}
	require.Equal(t, renewed.Certificate().Raw, loaded.Certificate().Raw)
}

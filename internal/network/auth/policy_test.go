package auth_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

// issueWithoutPolicy returns credentials as the commands write them, with the authorities but no policy.
func issueWithoutPolicy(t *testing.T, authority *auth.Authority) *auth.Credentials {
	trust, err := auth.ParseTrust(authority.EncodePEM())
	require.NoError(t, err)
	keyDER, publicKeyDER, err := auth.GenerateKey()
	require.NoError(t, err)
	certificate, err := authority.IssueCertificate(auth.RoleGateway, "gateway", publicKeyDER)
	require.NoError(t, err)
	credentials, err := auth.NewCredentials(trust, certificate, keyDER)
	require.NoError(t, err)
	return credentials
}

func TestCredentialsIgnoreAPolicyOlderThanTheirCertificate(t *testing.T) {
	authority := authtest.NewAuthority(t)
	_, older := authtest.PrepareRevocation(t, authority)
	require.NoError(t, authority.UpdatePolicy(older))
	_, current := authtest.PrepareRevocation(t, authority)
	require.NoError(t, authority.UpdatePolicy(current))

	credentials := issueWithoutPolicy(t, authority)
	require.NoError(t, credentials.UpdatePolicy(older))
	require.Zero(t, credentials.Trust().GetPolicy().Version)
	require.NoError(t, credentials.UpdatePolicy(current))
	require.Equal(t, current.Version, credentials.Trust().GetPolicy().Version)
}

func TestPolicyIsSavedAgainAfterTheCredentialsAreReplaced(t *testing.T) {
	authority := authtest.NewAuthority(t)
	_, policy := authtest.PrepareRevocation(t, authority)
	require.NoError(t, authority.UpdatePolicy(policy))
	directory := t.TempDir()
	require.NoError(t, authtest.IssueCredentials(t, authority, auth.RoleGateway, "gateway").Save(directory))
	running, err := auth.LoadCredentials(directory, auth.RoleGateway)
	require.NoError(t, err)

	require.NoError(t, issueWithoutPolicy(t, authority).Save(directory))
	running.Certificate()
	require.NoError(t, running.SavePolicy())
	saved, err := auth.LoadTrust(directory)
	require.NoError(t, err)
	require.Equal(t, policy.Version, saved.GetPolicy().Version)
}

func TestFailedWriteOfAnAuthorityKeyIsRepeated(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, authtest.NewAuthority(t).Save(directory))
	authority, err := auth.LoadAuthority(directory)
	require.NoError(t, err)
	_, keyDER, err := auth.GenerateAuthority(authority.ClusterID())
	require.NoError(t, err)
	keyPath := filepath.Join(directory, auth.AuthorityKeyFile)
	require.NoError(t, os.Remove(keyPath))
	require.NoError(t, os.Mkdir(keyPath, 0o700))
	require.Error(t, authority.AddKey(keyDER))

	require.NoError(t, os.Remove(keyPath))
	require.NoError(t, authority.AddKey(keyDER))
	require.FileExists(t, keyPath)
}

func TestAuthorityNoticesThatItLacksTheNewestKey(t *testing.T) {
	authority := authtest.NewAuthority(t)
	certificate, keyDER, err := auth.GenerateAuthority(authority.ClusterID())
	require.NoError(t, err)
	_, policy := authtest.PrepareRevocation(t, authority)
	policy.Authorities = append(policy.Authorities, certificate)
	require.NoError(t, authority.SignPolicy(policy))
	require.NoError(t, authority.UpdatePolicy(policy))
	require.ErrorContains(t, authority.CheckNewestKey(), "lacks the key")
	require.NoError(t, authority.AddKey(keyDER))
	require.NoError(t, authority.CheckNewestKey())
}

func TestCertificateOfTheAddedAuthorityIsNotOutdatedAfterALostActivation(t *testing.T) {
	authority := authtest.NewAuthority(t)
	certificate, keyDER, err := authority.GenerateNextAuthority()
	require.NoError(t, err)
	require.NoError(t, authority.AddKey(keyDER))
	authorities := [][]byte{authority.GetPolicy().Authorities[0], certificate}
	setSigningIndex := func(signingIndex uint32) {
		policy := authority.GetPolicy().CloneVT()
		policy.Version, policy.Authorities, policy.SigningIndex = policy.Version+1, authorities, signingIndex
		require.NoError(t, authority.SignPolicy(policy))
		require.NoError(t, authority.UpdatePolicy(policy))
	}
	previous := authtest.IssueCredentials(t, authority, auth.RoleGateway, "previous")
	setSigningIndex(1)
	require.NotEmpty(t, previous.Inspect().Outdated)
	renewed := authtest.IssueCredentials(t, authority, auth.RoleGateway, "renewed")
	setSigningIndex(0)
	require.False(t, renewed.IsOutdated())
	require.Empty(t, renewed.Inspect().Outdated)
}

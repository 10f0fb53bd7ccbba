package auth

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSavedPolicyHasAFormatVersion(t *testing.T) {
	policy := newTestAuthority(t).Trust.GetPolicy().CloneVT()
	policy.Version = 7
	trust, err := newTrust(policy)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, trust.save(directory))
	loaded, err := LoadTrust(directory)
	require.NoError(t, err)
	require.True(t, policy.EqualVT(loaded.GetPolicy()))

	content, err := os.ReadFile(filepath.Join(directory, AuthorityCertificateFile))
	require.NoError(t, err)
	require.Contains(t, string(content), "-----BEGIN FATHOM CERTIFICATE POLICY V1-----")
	_, err = ParseTrust(bytes.ReplaceAll(content, []byte("POLICY V1"), []byte("POLICY V2")))
	require.ErrorContains(t, err, `"FATHOM CERTIFICATE POLICY V2" has an unsupported format version`)
}

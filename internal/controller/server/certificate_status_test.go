package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestPolicyThatIsNewerThanARestoredShardIsSaved(t *testing.T) {
	shards := startControllers(t, 1)[0]
	commitFirstEntry(t, shards)
	issuer := &Issuer{Shards: shards, Authority: authtest.NewAuthority(t)}
	policy := issuer.Authority.GetPolicy().CloneVT()
	policy.Version = 7
	require.NoError(t, issuer.Authority.SignPolicy(policy))
	require.NoError(t, issuer.Authority.UpdatePolicy(policy))

	(&certificateInspector{issuer: issuer}).restoreLocalPolicy(t.Context())
	require.EqualValues(t, 7, issuer.adoptPolicy().GetVersion())
}

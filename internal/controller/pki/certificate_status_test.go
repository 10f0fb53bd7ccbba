package pki

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestPolicyThatIsNewerThanARestoredShardIsSaved(t *testing.T) {
	set := apitest.StartControllers(t, 1)[0]
	apitest.CommitFirstEntry(t, set)
	issuer := &Issuer{Shards: set, Authority: authtest.NewAuthority(t)}
	policy := issuer.Authority.GetPolicy().CloneVT()
	policy.Version = 7
	require.NoError(t, issuer.Authority.SignPolicy(policy))
	require.NoError(t, issuer.Authority.UpdatePolicy(policy))

	(&certificateInspector{issuer: issuer}).restoreLocalPolicy(t.Context())
	require.EqualValues(t, 7, issuer.AdoptPolicy().GetVersion())
}

func TestPolicyThatIsNewerThanARestoredShardIsSavedWithTheAddedKey(t *testing.T) {
	set := apitest.StartControllerAtVersion(t, feature.Latest)
	issuer := &Issuer{Shards: set, Authority: authtest.NewAuthority(t)}
	policy := issuer.Authority.GetPolicy().CloneVT()
	require.Nil(t, issuer.Authority.FindAddedKey(policy), "a backup must not get the key of the first authority")
	certificate, key, err := issuer.Authority.GenerateNextAuthority()
	require.NoError(t, err)
	policy.Version, policy.Authorities = 7, append(policy.Authorities, certificate)
	require.NoError(t, errors.Join(issuer.Authority.SignPolicy(policy), issuer.Authority.AddKey(key), issuer.Authority.UpdatePolicy(policy)))

	require.Eventually(t, func() bool {
		(&certificateInspector{issuer: issuer}).restoreLocalPolicy(t.Context())
		return issuer.AdoptPolicy().GetVersion() == policy.Version
	}, apitest.Timeout, time.Millisecond)
	set.System.Read(func(state machine.SystemState) { assert.Equal(t, key, state.AuthorityKey) })
}

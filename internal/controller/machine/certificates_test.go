package machine

import (
	"encoding/pem"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
)

func TestRecoveryKeepsTheRetirementOfAnAuthorityFromALowerPolicyVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		setAuthority := func(s *testSystem, version uint64) [][]byte {
			certificate, _, err := auth.GenerateAuthority("cluster")
			require.NoError(t, err)
			policy := &certificatev1.Policy{Version: version, Authorities: [][]byte{certificate}}
			s.applyCommand(&commandv1.SystemCommand{Kind: &commandv1.SystemCommand_SetCertificatePolicy{
				SetCertificatePolicy: &commandv1.SetCertificatePolicy{Policy: policy},
			}})
			return policy.Authorities
		}
		lost := newTestSystem(t, feature.Latest)
		survivor := lost.clone()
		setAuthority(survivor, 1000)
		time.Sleep(time.Minute)
		expected := setAuthority(lost, 3)
		survivor.prepareRecovery(lost.History)
		require.Equal(t, expected, survivor.getKeySet().CertificatePolicy.Authorities)
	})
}

// generateAuthorityAfter returns a certificate from generate, whose clock is clockOffset ahead of that of other calls.
func generateAuthorityAfter(t *testing.T, clockOffset time.Duration, generate func() (_, _ []byte, _ error)) (certificate []byte) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(clockOffset)
		var err error
		certificate, _, err = generate()
		require.NoError(t, err)
	})
	return certificate
}

// generateUnorderedAuthority does what 'ca add' of a2b6ac0 does.
func generateUnorderedAuthority() (certificate, key []byte, _ error) {
	return auth.GenerateAuthority("cluster")
}

// recoverAuthorities returns the authorities after a recovery that imports a policy of a lower version with lostAuthorities.
func recoverAuthorities(t *testing.T, survivingAuthorities, lostAuthorities [][]byte) [][]byte {
	policy, _ := recoverPolicies(t, newPolicy(1000, survivingAuthorities...), newPolicy(3, lostAuthorities...))
	return policy.Authorities
}

func TestRecoveryKeepsAnAuthorityThatWasAddedWithASlowClock(t *testing.T) {
	retired := generateAuthorityAfter(t, time.Hour, generateUnorderedAuthority)
	trust, err := auth.ParseTrust(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: retired}))
	require.NoError(t, err)
	current := [][]byte{generateAuthorityAfter(t, 0, trust.GenerateNextAuthority)}
	require.Equal(t, current, recoverAuthorities(t, [][]byte{retired}, current))
	require.Equal(t, current, recoverAuthorities(t, current, [][]byte{retired}))
}

func TestRecoveryOrdersPoliciesThatShareAnAuthorityWithoutAClock(t *testing.T) {
	retired := generateAuthorityAfter(t, time.Hour, generateUnorderedAuthority)
	current := [][]byte{generateAuthorityAfter(t, 0, generateUnorderedAuthority)}
	require.Equal(t, current, recoverAuthorities(t, [][]byte{retired, current[0]}, current))
	require.Equal(t, current, recoverAuthorities(t, current, [][]byte{retired, current[0]}))
}

func newPolicy(version uint64, authorities ...[]byte) *certificatev1.Policy {
	return &certificatev1.Policy{Version: version, Authorities: authorities}
}

// recoverPolicies returns the policy after a recovery of the first of policies that imports the others, and whether the
// order of their authorities was ambiguous.
func recoverPolicies(t *testing.T, policies ...*certificatev1.Policy) (_ *certificatev1.Policy, isAmbiguous bool) {
	survivor := newTestSystem(t, feature.Latest)
	systems := []*testSystem{survivor}
	var lost []*History
	for range policies[1:] {
		systems = append(systems, survivor.clone())
		lost = append(lost, systems[len(systems)-1].History)
	}
	for index, system := range systems {
		system.applyCommand(&commandv1.SystemCommand{Kind: &commandv1.SystemCommand_SetCertificatePolicy{
			SetCertificatePolicy: &commandv1.SetCertificatePolicy{Policy: policies[index]},
		}})
	}
	isAmbiguous = survivor.IsAuthorityOrderAmbiguous(lost...)
	survivor.prepareRecovery(lost...)
	return survivor.getKeySet().CertificatePolicy, isAmbiguous
}

func TestPolicyWithBothAuthoritiesOrdersThoseWithOne(t *testing.T) {
	retired, current := generateAuthorityAfter(t, time.Hour, generateUnorderedAuthority), generateAuthorityAfter(t, 0, generateUnorderedAuthority)
	for _, retiredVersion := range []uint64{1, 1000} {
		policies := []*certificatev1.Policy{newPolicy(retiredVersion, retired), newPolicy(2, retired, current), newPolicy(4, current)}
		for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			policy, isAmbiguous := recoverPolicies(t, policies[order[0]], policies[order[1]], policies[order[2]])
			require.EqualValues(t, 4, policy.Version, "order %v", order)
			require.False(t, isAmbiguous, "order %v", order)
		}
	}
}

func TestAuthorityOrderIsAmbiguousIfTimesAndVersionsDisagree(t *testing.T) {
	retired, current := generateAuthorityAfter(t, time.Hour, generateUnorderedAuthority), generateAuthorityAfter(t, 0, generateUnorderedAuthority)
	_, isAmbiguous := recoverPolicies(t, newPolicy(1, retired), newPolicy(4, current))
	require.True(t, isAmbiguous)
	_, isAmbiguous = recoverPolicies(t, newPolicy(1, retired), newPolicy(4, retired), newPolicy(3, retired, current))
	require.False(t, isAmbiguous, "with one oldest authority")
}

// Times and versions are those of an ordinary replacement in the other direction. See journal/decisions/known-limits.md.
func TestRecoveryKeepsARetiredAuthorityThatHasTheLaterTimeAndTheHigherVersion(t *testing.T) {
	retired, current := generateAuthorityAfter(t, time.Hour, generateUnorderedAuthority), generateAuthorityAfter(t, 0, generateUnorderedAuthority)
	policy, isAmbiguous := recoverPolicies(t, newPolicy(1000, retired), newPolicy(3, current))
	require.Equal(t, [][]byte{retired}, policy.Authorities)
	require.False(t, isAmbiguous)
}

package machine

import (
	"bytes"
	"encoding/pem"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/test/knownissues"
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
	setPolicy := func(s *testSystem, policy *certificatev1.Policy) {
		s.applyCommand(&commandv1.SystemCommand{Kind: &commandv1.SystemCommand_SetCertificatePolicy{
			SetCertificatePolicy: &commandv1.SetCertificatePolicy{Policy: policy},
		}})
	}
	lost := newTestSystem(t, feature.Latest)
	survivor := lost.clone()
	setPolicy(survivor, &certificatev1.Policy{Version: 1000, Authorities: survivingAuthorities})
	setPolicy(lost, &certificatev1.Policy{Version: 3, Authorities: lostAuthorities})
	survivor.prepareRecovery(lost.History)
	return survivor.getKeySet().CertificatePolicy.Authorities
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

// See journal/bugs/restore/recovery-trusts-retired-authority.md.
func TestKnownIssueRecoveryRetiresAnAuthorityThatAnEarlierReleaseAddedWithASlowClock(t *testing.T) {
	retired := generateAuthorityAfter(t, time.Hour, generateUnorderedAuthority)
	current := [][]byte{generateAuthorityAfter(t, 0, generateUnorderedAuthority)}
	authorities := recoverAuthorities(t, [][]byte{retired}, current)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.True(t, slices.EqualFunc(current, authorities, bytes.Equal)) })
}

package machine

import (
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

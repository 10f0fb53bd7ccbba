package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
)

func TestPolicyDoesNotRevokeAnEmergencyTokenThatALaterEpochHasRevived(t *testing.T) {
	set := &shards.Set{System: shards.SystemShard{System: machine.NewOfflineSystem().System}}
	isRevoked := func(policyVersion uint64) bool {
		revocation := &certificatev1.Revocation{Identity: FormatTokenIdentity(token.InitialID), Version: policyVersion}
		return IsRevokedByPolicy(set, &certificatev1.Policy{Revocations: []*certificatev1.Revocation{revocation}}, token.InitialID)
	}
	require.True(t, isRevoked(2))
	set.System.PreviewEpoch(1000, [][]byte{apicall.MustMarshal(&commandv1.Revocations{RecoveryUnixMs: 1})})
	require.True(t, isRevoked(2), "another survivor's log may have the revocation")
	set.System.PreviewEpoch(2000, nil)
	require.False(t, isRevoked(2))
	set.System.StartEpoch(raftnode.Position{Epoch: 2000, Index: 1})
	require.False(t, isRevoked(2))
	require.True(t, isRevoked(2001))
}

package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/requestlog"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
)

const rotationStepCount = 3

func TestRestoreImportsNoTokenThatAnEarlierReleaseWouldWiden(t *testing.T) {
	for version, expectedNames := range map[feature.Version][]string{
		feature.Version1: {"replacement"},
		feature.Version2: {"replacement", "scheduler"},
	} {
		s := newTestSystem(t, version)
		backup := s.clone()
		s.version = feature.Latest
		s.runCommand(`create_token {name: "replacement"}`)
		s.runCommand(`create_token {name: "scheduler" access: "scheduler"}`)
		s.runCommand(`create_token {name: "cni" access: "host" host_id: %d}`, s.enrollHost(1))
		s.runCommand(`revoke_token_name: %q`, token.InitialName)
		var names []string
		for _, valid := range backup.prepareRestore(s.History).listValidTokens() {
			names = append(names, valid.Name)
		}
		require.Equal(t, expectedNames, names)
	}
}

func TestIndependentRotationsGiveANewKey(t *testing.T) {
	first := newTestSystem(t, feature.Latest)
	second := first.prepareRestore().startPendingEpoch()
	first.advanceKeys(rotationStepCount)
	second.advanceKeys(rotationStepCount)
	merged := first.prepareRestore(second.History).startPendingEpoch()
	keys := merged.getKeySet().Keys
	require.Len(t, keys, 1)
	require.EqualValues(t, 3, keys[0].Id)
	require.NotContains(t, [][]byte{first.getKeySet().Keys[0].Secret, second.getKeySet().Keys[0].Secret}, keys[0].Secret)
	require.True(t, keys[0].EqualVT(second.prepareRestore(merged.History).getKeySet().Keys[0]), "a later restore keeps it")
}

// cloneWithoutLedger returns the state as an earlier release stores it.
func (s *testSystem) cloneWithoutLedger() *testSystem {
	clone := s.clone()
	clone.ledger = new(commandv1.RevocationLedger)
	return clone
}

func TestRevocationsOfAReleaseWithoutTheLedgerOutlastARestore(t *testing.T) {
	for _, isSameEpoch := range []bool{true, false} {
		s := newTestSystem(t, feature.Version3)
		deletedID := s.enrollHost(1)
		older := s.clone()
		healthyID := s.enrollHost(2)
		backup := s.clone()
		if !isSameEpoch {
			s = older.prepareRestore().startPendingEpoch()
		}
		s.deleteHost(deletedID)
		s.advanceKeys(rotationStepCount)
		stored := s.cloneWithoutLedger()
		if isSameEpoch {
			stored.requests = requestlog.New(nil, 1)
		}

		restored := backup.prepareRestore(stored.History)
		deleted, _ := restored.registry.Replica().Host(deletedID)
		healthy, _ := restored.registry.Replica().Host(healthyID)
		require.True(t, deleted.Fenced)
		require.False(t, healthy.Fenced)
		require.True(t, s.getKeySet().Keys[0].EqualVT(restored.getKeySet().Keys[0]))

		rolledBack := older.prepareRestore().startPendingEpoch()
		require.True(t, s.getKeySet().Keys[0].EqualVT(stored.prepareRestore(rolledBack.History).getKeySet().Keys[0]))
	}
}

func TestRecoveryKeepsTheKeyOfASurvivorThatIsAhead(t *testing.T) {
	ahead := newTestSystem(t, feature.Latest)
	prepared := ahead.clone()
	ahead.advanceKeys(rotationStepCount)
	lost := ahead.clone()
	ahead.advanceKeys(rotationStepCount)
	prepared.prepareRecovery()
	ahead.ApplyEpochPayload(prepared.buildPayload(lost.History))
	require.EqualValues(t, 3, ahead.getKeySet().SendingKeyId)
}

func TestPendingEpochShowsItsEmergencyToken(t *testing.T) {
	s := newTestSystem(t, feature.Latest)
	waiting := s.clone()
	s.runCommand(`create_token {name: "replacement"}`)
	s.runCommand(`revoke_token_name: %q`, token.InitialName)
	snapshot := encodeSnapshot(t, waiting)
	waiting.PreviewEpoch(1, [][]byte{waiting.buildPayload(s.History)})
	waiting.Read(func(state SystemState) {
		require.Equal(t, "replacement", state.Tokens.GetOldestPermanentOperator().Name)
	})
	require.Equal(t, snapshot, encodeSnapshot(t, waiting), "the replicated state")
}

func TestOlderPayloadUndoesNothing(t *testing.T) {
	s := newTestSystem(t, feature.Latest)
	survivor := s.clone()
	var payloads [][]byte
	for _, names := range [][2]string{{"second", token.InitialName}, {"third", "second"}} {
		s.runCommand(`create_token {name: %q}`, names[0])
		s.runCommand(`revoke_token_name: %q`, names[1])
		s.advanceKeys(rotationStepCount)
		payloads = append([][]byte{survivor.buildPayload(s.History)}, payloads...)
	}
	survivor.LoadPendingEpoch(1, payloads)
	require.Len(t, survivor.listValidTokens(), 1)
	require.EqualValues(t, 3, survivor.getKeySet().SendingKeyId)
}

func TestImportedAuthorityHasItsKey(t *testing.T) {
	s := newTestSystem(t, feature.Latest)
	survivor := s.clone()
	certificate, key, err := auth.GenerateAuthority("cluster")
	require.NoError(t, err)
	s.applyCommand(&commandv1.SystemCommand{Kind: &commandv1.SystemCommand_SetCertificatePolicy{
		SetCertificatePolicy: &commandv1.SetCertificatePolicy{
			Policy: &certificatev1.Policy{Version: 2, Authorities: [][]byte{certificate}}, AuthorityKey: key,
		},
	}})
	survivor.prepareRecovery(s.History)
	require.Equal(t, key, survivor.authorityKey)
}

func TestRecoveryFencesAHostThatOnlyAnotherSurvivorHas(t *testing.T) {
	lost := newTestSystem(t, feature.Latest)
	prepared := lost.clone()
	hostID := lost.enrollHost(1)
	ahead := lost.clone()
	lost.deleteHost(hostID)
	ahead.ApplyEpochPayload(prepared.buildPayload(lost.History))
	host, _ := ahead.registry.Replica().Host(hostID)
	require.True(t, host.Fenced)
}

func TestPayloadOfAnAbandonedRestoreLeavesAnOperatorInAnOlderBackup(t *testing.T) {
	s := newTestSystem(t, feature.Version3)
	older := s.clone()
	s.runCommand(`create_token {name: "replacement"}`)
	s.runCommand(`revoke_token_name: %q`, token.InitialName)
	older.ApplyEpochPayload(s.clone().buildPayload(s.History))
	require.Equal(t, "replacement", older.tokens.GetOldestPermanentOperator().GetName())
}

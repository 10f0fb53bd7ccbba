package machine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/requestlog"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
)

// deleteInLaterEpoch returns the state that an earlier release keeps of a restore of backup and a deletion of the host.
func deleteInLaterEpoch(backup *testSystem, hostID uint64) *History {
	current := backup.prepareRestore().startPendingEpoch()
	current.deleteHost(hostID)
	stored := current.cloneWithoutLedger()
	stored.requests = requestlog.New(nil, 1)
	return stored.History
}

func (s *testSystem) listFencedHosts() (hostIDs []uint64) {
	for host := range s.registry.Replica().Hosts() {
		if host.Fenced {
			hostIDs = append(hostIDs, host.ID)
		}
	}
	return hostIDs
}

// listUnexplainedHosts returns the hosts for which a restore of s needs the operator's confirmation.
func (s *testSystem) listUnexplainedHosts(discarded ...*History) []string {
	revocations, err := s.CollectRevocations(discarded...)
	require.NoError(s.t, err)
	return s.ListUnexplainedHosts(revocations, discarded...)
}

func TestRestoreNamesAHostWhoseDeletionLeftNoRecord(t *testing.T) {
	backup := newTestSystem(t, feature.Version3)
	deletedID := backup.enrollHost(1)
	backup.enrollHost(2)
	fencedID := backup.enrollHost(3)
	backup.runCommand(`update_host {name: "host-3" fence: true}`)
	require.Equal(t, []string{"host-1"}, backup.listUnexplainedHosts(deleteInLaterEpoch(backup, deletedID)))
	require.Empty(t, backup.listUnexplainedHosts(deleteInLaterEpoch(backup, fencedID)), "the backup does not trust it")

	recorded := backup.prepareRestore().startPendingEpoch()
	recorded.deleteHost(deletedID)
	require.Empty(t, backup.listUnexplainedHosts(deleteInLaterEpoch(backup, deletedID), recorded.History), "a ledger has it")
}

func TestRestoreExplainsAnAbsentHostByTheOrderOfTheStates(t *testing.T) {
	s := newTestSystem(t, feature.Version3)
	earlier := s.clone()
	hostID := s.enrollHost(1)
	backup := s.clone()
	require.Empty(t, backup.listUnexplainedHosts(earlier.History), "it was not enrolled yet")

	s.deleteHost(hostID)
	continued := s.cloneWithoutLedger()
	continued.requests = requestlog.New(nil, 1)
	require.Empty(t, backup.listUnexplainedHosts(continued.History))
	require.Equal(t, []uint64{hostID}, backup.prepareRestore(continued.History).listFencedHosts())
}

func TestRestoreOfANewerBackupNeedsAConfirmationOnlyBelowVersion4(t *testing.T) {
	for version, expected := range map[feature.Version][]string{feature.Version3: {"host-1"}, feature.Version4: nil} {
		backup := newTestSystem(t, version)
		older := backup.clone()
		backup.enrollHost(1)
		current := older.prepareRestore().startPendingEpoch()
		current.version = feature.Version4
		current.enrollHost(2)
		require.Equal(t, expected, backup.listUnexplainedHosts(current.History), "version %d", version)
		require.Empty(t, backup.prepareRestore(current.History).listFencedHosts())
	}
}

func TestRestoreNamesAHostWhoseImportedDeletionAnEarlierReleaseDropped(t *testing.T) {
	lost := newTestSystem(t, feature.Version3)
	survivor := lost.clone()
	hostID := lost.enrollHost(1)
	backup := lost.clone()
	lost.deleteHost(hostID)
	survivor.prepareRecovery(lost.History)
	survivor.startPendingEpoch()
	require.Equal(t, []uint64{hostID}, backup.prepareRestore(survivor.clone().History).listFencedHosts())

	require.Equal(t, []string{"host-1"}, backup.listUnexplainedHosts(survivor.cloneWithoutLedger().History))
}

func TestRestoreNamesATokenWhoseImportedRevocationAnEarlierReleaseDropped(t *testing.T) {
	lost := newTestSystem(t, feature.Version3)
	lost.runCommand(`create_token {name: "shared"}`)
	survivor := lost.clone()
	tokenID := lost.runCommand(`create_token {name: "leaked"}`).Token.Token.Id
	backup := lost.clone()
	lost.runCommand(`revoke_token_name: "leaked"`)
	survivor.prepareRecovery(lost.History)
	survivor.startPendingEpoch()
	listUnexplainedTokens := func(discarded *testSystem) []string {
		revocations, err := backup.CollectRevocations(discarded.History)
		require.NoError(t, err)
		return backup.ListUnexplainedTokens(revocations, discarded.History)
	}
	require.True(t, backup.prepareRestore(survivor.clone().History).tokens.Find(tokenID).Revoked)
	require.Empty(t, listUnexplainedTokens(survivor.clone()))

	require.False(t, backup.prepareRestore(survivor.cloneWithoutLedger().History).tokens.Find(tokenID).Revoked)
	require.Equal(t, []string{"leaked"}, listUnexplainedTokens(survivor.cloneWithoutLedger()))
}

func TestHostThatARestoreWithASlowClockDiscardsIsRetired(t *testing.T) {
	s := newTestSystem(t, feature.Latest)
	backup := s.clone()
	*s.clock = s.clock.Add(time.Hour)
	hostID := s.enrollHost(1)
	*s.clock = s.clock.Add(-time.Minute)
	restored := backup.prepareRestore().startPendingEpoch()
	state := model.State{Registry: restored.registry.Replica(), Positions: model.Positions{Epoch: restored.position.Epoch}}
	require.False(t, state.Registry.IsDeleted(hostID), "the ID counter is behind the host's ID")
	require.True(t, state.IsHostRetired(hostID, s.position.Epoch))
}

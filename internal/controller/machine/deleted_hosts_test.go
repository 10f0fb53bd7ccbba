package machine

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/audit"
	"fathom.example/fathom/internal/controller/requestlog"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/test/knownissues"
)

// deleteInLaterEpoch returns the state that an earlier release keeps of a restore of backup and a deletion of the host.
func deleteInLaterEpoch(backup *testSystem, hostID uint64, store *audit.Store) *History {
	current := backup.prepareRestore().startPendingEpoch()
	current.Audit = store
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

func TestRestoreInfersADeletionFromALaterHost(t *testing.T) {
	s := newTestSystem(t, feature.Version3)
	deletedID := s.enrollHost(1)
	s.enrollHost(2)
	older := s.clone()
	s.enrollHost(3) // The restore of the older backup discards it.
	require.Equal(t, []uint64{deletedID}, s.prepareRestore(deleteInLaterEpoch(older, deletedID, nil)).listFencedHosts())
}

func TestRestoreFindsADeletionInTheAuditStore(t *testing.T) {
	backup := newTestSystem(t, feature.Version3)
	hostID := backup.enrollHost(1)
	dataDirectory := t.TempDir()
	store, err := audit.Open(nil, filepath.Join(dataDirectory, "audit"))
	require.NoError(t, err)
	stored := deleteInLaterEpoch(backup, hostID, store)
	require.NoError(t, store.Close())
	require.NoError(t, stored.LoadAuditedDeletions(dataDirectory))
	require.Equal(t, []uint64{hostID}, backup.prepareRestore(stored).listFencedHosts())

	revived := backup.prepareRestore().startPendingEpoch()
	require.NoError(t, revived.LoadAuditedDeletions(dataDirectory))
	require.Empty(t, backup.prepareRestore(revived.History).listFencedHosts())
}

// See journal/restore-revives-deleted-host.md.
func TestKnownIssueRestoreRevivesAHostWhoseDeletionLeftNoRecord(t *testing.T) {
	backup := newTestSystem(t, feature.Version3)
	hostID := backup.enrollHost(1)
	fencedIDs := backup.prepareRestore(deleteInLaterEpoch(backup, hostID, nil)).listFencedHosts()
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []uint64{hostID}, fencedIDs) })
}

// See journal/epoch-fields-in-a-mixed-cluster.md.
func TestKnownIssueSnapshotOfAnEarlierReleaseLacksTheRevocationsOfARecovery(t *testing.T) {
	lost := newTestSystem(t, feature.Version3)
	survivor := lost.clone()
	hostID := lost.enrollHost(1)
	backup := lost.clone()
	lost.deleteHost(hostID)
	survivor.prepareRecovery(lost.History)
	survivor.startPendingEpoch()
	require.Equal(t, []uint64{hostID}, backup.prepareRestore(survivor.clone().History).listFencedHosts())

	fencedIDs := backup.prepareRestore(survivor.cloneWithoutLedger().History).listFencedHosts()
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []uint64{hostID}, fencedIDs) })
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

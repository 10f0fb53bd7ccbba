package listing

import (
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

const ownProcessID = 2

// fixture is gateway "own" with a replica whose list the test changes.
type fixture struct {
	*Member
	t *testing.T
}

func newFixture(t *testing.T, saved Removal) fixture {
	config := Config{Role: model.RoleGateway, Name: "own", Address: "own:1", ProcessID: ownProcessID, Saved: saved}
	return fixture{NewMember(config, model.NewState(2, model.Options{})), t}
}

// applyList makes the list active, with processID in the entry of the fixture's gateway, or without that entry for 0.
func (f fixture) applyList(index, removalIndex, processID uint64) {
	change := &statev1.ServerListChange{Index: index, Baseline: removalIndex, RemovalIndex: removalIndex}
	entries := []*statev1.ListedServer{{Role: model.RoleGateway, Name: "own", Address: "own:1", ProcessId: processID}}
	if change.PutServers = entries; processID == 0 {
		change.PutServers, change.DeletedServers = nil, entries
	}
	require.NoError(f.t, f.state.Registry.Apply(&statev1.RegistryChange{Version: f.state.Registry.Version() + 1, ServerList: change}))
	f.HandleListChange()
}

func TestReadThatBeganOnAnInactiveListIsVoidOnAnActiveOne(t *testing.T) {
	f := newFixture(t, Removal{Index: 5})
	f.Update(true)
	barrier, isUseful := f.StartRead()
	require.True(t, isUseful)
	f.applyList(6, 5, 1)
	f.CompleteBarrier(barrier, model.Positions{})
	require.True(t, f.state.IsUnverified)

	f.applyList(7, 5, ownProcessID)
	barrier, isUseful = f.StartRead()
	require.True(t, isUseful)
	f.CompleteBarrier(barrier, model.Positions{})
	require.False(t, f.state.IsUnverified)
}

func TestReadIsVoidAfterARemovalAndAReturn(t *testing.T) {
	f := newFixture(t, Removal{Index: 5})
	f.applyList(6, 5, ownProcessID)
	barrier, _ := f.StartRead()
	f.applyList(7, 7, 0)
	f.Update(true)
	f.applyList(8, 7, ownProcessID)
	f.CompleteBarrier(barrier, model.Positions{})
	require.True(t, f.state.IsUnverified)
}

func TestRemovedServerServesUntilItReachesAQuorum(t *testing.T) {
	f := newFixture(t, Removal{})
	f.Update(false)
	require.False(t, f.state.IsUnverified, "before the list is active")
	f.applyList(5, 5, 0)
	require.Nil(t, f.Update(false).Request)
	require.False(t, f.state.IsUnverified)
	require.True(t, f.state.IsUnlisted)
	require.NotNil(t, f.Update(true).Request)
	require.True(t, f.state.IsUnverified)
}

func TestServerThatCannotSaveJoinsButConfirmsNothing(t *testing.T) {
	f := newFixture(t, Removal{})
	f.applyList(6, 5, 0)
	require.Zero(t, f.Update(true).Request.ListIndex, "before an attempt to save")
	removal, isUnsaved := f.GetUnsavedRemoval()
	require.True(t, isUnsaved)
	f.RecordSave(removal, false)
	require.EqualValues(t, 6, f.Update(true).Request.ListIndex)
	f.applyList(7, 5, ownProcessID)
	require.Zero(t, f.Update(true).ListIndex)
	require.True(t, f.Update(true).IsSaveFailing)

	f.RecordSave(removal, true)
	require.EqualValues(t, 7, f.Update(true).ListIndex)
}

func TestServerWithAnEmptyDiskAsksAPeerOnlyOnceItIsListed(t *testing.T) {
	f := newFixture(t, Removal{})
	f.applyList(6, 5, 1)
	f.RecordSave(Removal{Index: 5}, true)
	_, request := f.StartPeerBarrier()
	require.Nil(t, request)
	f.applyList(9, 8, ownProcessID)
	_, request = f.StartPeerBarrier()
	require.EqualValues(t, 8, request.GetRemovalIndex())
}

func TestSavedRemovalOfALaterEpochNeedsOnlyARead(t *testing.T) {
	f := newFixture(t, Removal{Epoch: 9, Index: 5})
	f.Update(true)
	require.True(t, f.state.IsUnverified)
	barrier, _ := f.StartRead()
	f.CompleteBarrier(barrier, model.Positions{})
	require.False(t, f.state.IsUnverified)
}

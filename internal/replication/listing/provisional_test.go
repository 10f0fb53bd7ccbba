package listing

import (
	"testing"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

const previousProcessID = ownProcessID + 1

func (f fixture) applyRemovalCounts(processID, removalCount, confirmedCount uint64) {
	index := f.getList().Index + 1
	change := &statev1.ServerListChange{
		Index: index, Baseline: index, RemovalIndex: removalCount, RemovalCount: removalCount, ConfirmedRemovalCount: confirmedCount,
		PutServers: []*statev1.ListedServer{
			{Role: model.RoleGateway, Name: "own", Address: "own:1", ProcessId: processID},
			{Role: model.RoleGateway, Name: "other", Address: "other:1", ProcessId: 1},
		},
	}
	require.NoError(f.t, f.state.Registry.Apply(&statev1.RegistryChange{Version: f.state.Registry.Version() + 1, ServerList: change}))
	f.HandleListChange()
}

func (f fixture) startFromPeer(peerRemovalCount uint64) *feedv1.PeerBarrierRequest {
	barrier, request := f.StartPeerBarrier()
	barrier.PeerRemovalCount = peerRemovalCount
	f.CompleteBarrier(barrier, f.state.Positions)
	return request
}

func newProvisionalFixture(t *testing.T) fixture {
	f := newFixture(t, Removal{Index: 1})
	f.applyRemovalCounts(previousProcessID, 1, 1)
	f.startFromPeer(1)
	require.False(t, f.state.IsUnverified)
	return f
}

func TestRemovalThatThePreviousProcessConfirmedVoidsAStartFromAPeer(t *testing.T) {
	for name, refute := range map[string]func(fixture){
		"in the list":              func(f fixture) { f.applyRemovalCounts(previousProcessID, 2, 2) },
		"with the process's entry": func(f fixture) { f.applyRemovalCounts(ownProcessID, 2, 2) },
		"in a packet":              func(f fixture) { f.state.Provisional.Refute(); f.Update(false) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newProvisionalFixture(t)
			refute(f)
			require.True(t, f.state.IsUnverified)
			require.EqualValues(t, 2, f.startFromPeer(1).RemovalCount)
			require.True(t, f.state.IsUnverified)
			f.startFromPeer(2)
			require.False(t, f.state.IsUnverified)
		})
	}
}

func TestRemovalThatTheProcessItselfConfirmsLeavesItVerified(t *testing.T) {
	f := newProvisionalFixture(t)
	f.applyRemovalCounts(previousProcessID, 2, 1)
	f.applyRemovalCounts(ownProcessID, 2, 1)
	f.applyRemovalCounts(ownProcessID, 2, 2)
	require.False(t, f.state.IsUnverified)
	require.Nil(t, f.state.Provisional)
}

func TestProvisionalPeerPassesItsRemovalCountOn(t *testing.T) {
	f := newProvisionalFixture(t)
	f.applyRemovalCounts(previousProcessID, 2, 1)
	require.EqualValues(t, 1, f.state.GetVerifiedRemovalCount())
	_, err := f.AnswerPeerBarrier(model.RoleGateway, "other", &feedv1.PeerBarrierRequest{Address: "other:1", RemovalCount: 2})
	require.ErrorContains(t, err, "removal number 2")
}

func TestStartFromAnInactiveListIsProvisional(t *testing.T) {
	f := newFixture(t, Removal{})
	f.Update(false)
	require.False(t, f.state.IsUnverified)
	f.state.Provisional.Refute()
	f.Update(false)
	f.Update(false)
	require.True(t, f.state.IsUnverified)
}

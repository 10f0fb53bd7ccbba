package listing

import (
	"testing"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

// applySuspension lists the fixture's server and gateway "other", and records a suspension at index 7.
func (f fixture) applySuspension(index uint64, own *statev1.Suspension) {
	change := &statev1.ServerListChange{Index: index, Baseline: 5, RemovalIndex: 7, SuspensionIndex: 7, PutServers: []*statev1.ListedServer{
		{Role: f.config.Role, Name: "own", Address: "own:1", ProcessId: ownProcessID, Suspension: own},
		{Role: model.RoleGateway, Name: "other", Address: "other:1", ProcessId: 1},
	}}
	require.NoError(f.t, f.state.Registry.Apply(&statev1.RegistryChange{Version: f.state.Registry.Version() + 1, ServerList: change}))
	f.HandleListChange()
}

func TestSuspensionVoidsOnlyAFrontendsStartFromAPeer(t *testing.T) {
	for role, isUnverified := range map[string]bool{model.RoleFrontend: true, model.RoleGateway: false} {
		f := newFixture(t, Removal{Index: 5})
		f.config.Role = role
		barrier, _ := f.StartPeerBarrier()
		f.CompleteBarrier(barrier, f.state.Positions)
		require.False(t, f.state.IsUnverified)
		f.applySuspension(7, nil)
		require.Equal(t, isUnverified, f.state.IsUnverified, role)
	}
}

func TestSuspendedGatewayAnswersNoPeerAndReadsAfterItsReturnHasBegun(t *testing.T) {
	f := newFixture(t, Removal{Index: 5})
	f.applySuspension(7, &statev1.Suspension{})
	barrier, _ := f.StartRead()
	f.applySuspension(8, &statev1.Suspension{ReturnIndex: 8})
	f.CompleteBarrier(barrier, model.Positions{})
	require.Zero(t, f.Update(true).ReadReturnIndex)
	request := &feedv1.PeerBarrierRequest{Address: "other:1"}
	_, err := f.AnswerPeerBarrier(model.RoleGateway, "other", request)
	require.ErrorContains(t, err, "suspended")

	barrier, isUseful := f.StartRead()
	require.True(t, isUseful)
	f.CompleteBarrier(barrier, model.Positions{})
	require.EqualValues(t, 8, f.Update(true).ReadReturnIndex)
	f.applySuspension(9, nil)
	_, err = f.AnswerPeerBarrier(model.RoleGateway, "other", request)
	require.NoError(t, err)
}

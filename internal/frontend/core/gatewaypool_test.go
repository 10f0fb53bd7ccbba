package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
)

// A restore empties the server list.
func TestHostsAreResolversWhileTheServerListIsInactive(t *testing.T) {
	f := &trackedFlow{offloadedFlow: newOffloadedFlow(t)}
	f.setMembership(&feedv1.Membership{Gateways: []*feedv1.Member{
		{Name: "gateway", State: feedv1.MemberState_MEMBER_STATE_SERVING, Info: &feedv1.MemberInfo{Address: trackedGatewayAddress}},
	}})
	f.advanceTime(2 * TimerInterval)
	pool := f.hosts[0].getLastUpdate().Gateways
	require.NotEmpty(t, pool.GetAddresses())
	require.False(t, f.state.Registry.Servers().IsActive())
	require.True(t, pool.AnswersNames)
}

// A wait of release 5 may have skipped such a gateway.
func TestPoolOmitsAGatewayThatRelease5HasSuspended(t *testing.T) {
	members := []*feedv1.Member{{Name: "a", State: feedv1.MemberState_MEMBER_STATE_SERVING, Info: &feedv1.MemberInfo{Address: "192.0.2.1:6081"}}}
	entry := &statev1.ListedServer{Role: model.RoleGateway, Name: "a", Address: "192.0.2.1:6081"}
	m := membership{servers: &model.ServerList{Baseline: 1, Servers: []*statev1.ListedServer{entry}}}
	require.Len(t, m.selectPoolMembers(members), 1)
	entry.Suspension = &statev1.Suspension{ReturnIndex: 2}
	require.Empty(t, m.selectPoolMembers(members))
}

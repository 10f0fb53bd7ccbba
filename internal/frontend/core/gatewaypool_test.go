package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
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

func TestPoolEndsWithEveryOtherListedGatewayUnlessItIsRevoked(t *testing.T) {
	servers := &model.ServerList{Baseline: 1}
	for index, name := range []string{"absent", "serving", "starting"} {
		servers.Servers = append(servers.Servers, &statev1.ListedServer{Role: model.RoleGateway, Name: name, Address: fmt.Sprintf("192.0.2.%d:6081", index)})
	}
	var m membership
	m.updateServerList(0, servers, nil)
	require.Empty(t, m.gateways, "without a membership, hosts keep their pools")
	m.update(0, &feedv1.Membership{Gateways: []*feedv1.Member{
		{Name: "serving", State: feedv1.MemberState_MEMBER_STATE_SERVING, Info: &feedv1.MemberInfo{Address: "192.0.2.1:6081"}},
		{Name: "starting", State: feedv1.MemberState_MEMBER_STATE_STARTING, Info: &feedv1.MemberInfo{Address: "192.0.2.2:6081"}},
	}}, "frontend", 1)
	pool, _ := m.orderGateways(1)
	require.Len(t, pool.Addresses, 3)
	require.EqualValues(t, 1, pool.PreferredCount)
	require.Equal(t, m.gateways[0].address, pool.Addresses[0])

	m.update(0, &feedv1.Membership{Gateways: []*feedv1.Member{
		{Name: "serving", State: feedv1.MemberState_MEMBER_STATE_DRAINING, Info: &feedv1.MemberInfo{Address: "192.0.2.1:6081"}},
	}}, "frontend", 1)
	drainingPool, _ := m.orderGateways(1)
	require.Equal(t, pool.Addresses, drainingPool.Addresses)
	require.EqualValues(t, 1, drainingPool.PreferredCount)

	policy := &certificatev1.Policy{Version: 1, Revocations: []*certificatev1.Revocation{{Identity: "gateway/absent", Version: 1}}}
	require.Equal(t, partGateways, m.updateServerList(0, servers, policy))
	require.Len(t, m.gateways, 2)

	// Only a membership from well after the revocation shows a new certificate.
	others := m.latest
	for _, now := range []time.Duration{revocationDelay / 2, revocationDelay} {
		m.update(now, &feedv1.Membership{Gateways: []*feedv1.Member{
			{Name: "absent", State: feedv1.MemberState_MEMBER_STATE_DRAINING, Info: &feedv1.MemberInfo{Address: "192.0.2.0:6081"}},
		}}, "frontend", 1)
		m.update(now, others, "frontend", 1)
		require.Equal(t, now == revocationDelay, len(m.gateways) == 3)
	}
}

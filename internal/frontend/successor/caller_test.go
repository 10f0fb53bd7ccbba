package successor

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/session/sessioncall"
)

const (
	hostCount       = 300
	maxPendingCount = 10
	serving         = feedv1.MemberState_MEMBER_STATE_SERVING
	unresponsive    = feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE
)

var addresses = []string{"192.0.2.1:7100", "192.0.2.2:7100", "192.0.2.3:7100"}

// testFrontend has hosts whose UDP port equals the counter of their ID.
type testFrontend struct {
	*Caller
	sessions map[uint64]bool
}

func newTestFrontend(t *testing.T, address string) testFrontend {
	change := &statev1.RegistryChange{
		Version:    1,
		PacketKeys: &statev1.PacketKeySet{Keys: []*statev1.PacketKey{{Id: 1, Secret: []byte("secret")}}, SendingKeyId: 1},
	}
	for counter := uint64(1); counter <= hostCount; counter++ {
		host := model.Host{
			ID: model.MakeID(counter, 0), UnderlayAddress: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(counter)),
		}
		change.PutHosts = append(change.PutHosts, host.Encode())
	}
	state := model.NewState(2, model.Options{})
	require.NoError(t, state.Registry.Apply(change))
	sessions := map[uint64]bool{}
	return testFrontend{sessions: sessions, Caller: NewCaller(Config{
		Address:         address,
		State:           state,
		HasSession:      func(hostID uint64) bool { return sessions[hostID] },
		IsCongested:     func() bool { return false },
		MaxPendingCount: maxPendingCount,
	})}
}

func (f testFrontend) setStates(states ...feedv1.MemberState) {
	var membership feedv1.Membership
	for index, state := range states {
		member := &feedv1.Member{State: state, Info: &feedv1.MemberInfo{Address: addresses[index]}}
		membership.Frontends = append(membership.Frontends, member)
	}
	f.SetMembership(0, &membership)
}

func (f testFrontend) listCalledHosts(now time.Duration) (hostIDs []uint64) {
	for _, call := range f.Poll(now) {
		hostIDs = append(hostIDs, model.MakeID(uint64(call.Destination.Port()), 0))
	}
	return hostIDs
}

func TestSurvivorsCallEachHostOnceAtTheRateOfArrivals(t *testing.T) {
	calledHosts := map[uint64]bool{}
	for _, address := range addresses[:2] {
		frontend := newTestFrontend(t, address)
		frontend.setStates(serving, serving, unresponsive)
		for hostIDs := frontend.listCalledHosts(0); len(hostIDs) > 0; hostIDs = frontend.listCalledHosts(0) {
			require.LessOrEqual(t, len(hostIDs), maxPendingCount)
			require.Empty(t, frontend.Poll(0), "no called host has arrived")
			for _, hostID := range hostIDs {
				require.NotContains(t, calledHosts, hostID)
				calledHosts[hostID] = true
				frontend.sessions[hostID] = true
			}
		}
		require.Empty(t, frontend.Poll(roundInterval))
	}
	require.Len(t, calledHosts, hostCount)
}

func TestUrgentHostIsCalledFirstAndSilentHostsBlockNobody(t *testing.T) {
	frontend := newTestFrontend(t, addresses[0])
	urgentID := model.MakeID(hostCount, 0)
	frontend.MarkUrgent(0, urgentID)
	frontend.setStates(serving, unresponsive)
	require.Equal(t, urgentID, frontend.listCalledHosts(0)[0])
	laterID := model.MakeID(hostCount-1, 0)
	frontend.MarkUrgent(0, laterID)
	require.Equal(t, []uint64{laterID}, frontend.listCalledHosts(0))
	require.Len(t, frontend.Poll(answerTimeout), maxPendingCount)
}

func TestMinorityOfFrontendsCallsExceptInOverload(t *testing.T) {
	frontend := newTestFrontend(t, addresses[0])
	frontend.setStates(serving, unresponsive, unresponsive)
	require.Len(t, frontend.Poll(0), maxPendingCount)
	frontend.setStates(serving, feedv1.MemberState_MEMBER_STATE_LAGGING, unresponsive)
	require.Empty(t, frontend.Poll(answerTimeout))
	frontend.setStates(serving, unresponsive, unresponsive)
	frontend.config.IsCongested = func() bool { return true }
	require.Empty(t, frontend.Poll(answerTimeout))
	frontend.setStates(serving, serving, unresponsive)
	require.Len(t, frontend.Poll(answerTimeout), maxPendingCount)
}

func TestCallsEnd(t *testing.T) {
	frontend := newTestFrontend(t, addresses[0])
	frontend.setStates(serving, unresponsive)
	require.Empty(t, frontend.Poll(campaignDuration))
	frontend.setStates(feedv1.MemberState_MEMBER_STATE_LAGGING, unresponsive)
	require.Empty(t, frontend.Poll(0))
	frontend.setStates(serving, serving)
	require.Empty(t, frontend.Poll(0))
}

func TestEveryHostLearnsOfSuspectedGatewaysBeforeItIsCalled(t *testing.T) {
	frontend := newTestFrontend(t, addresses[0])
	frontend.setStates(serving, unresponsive)
	require.Len(t, frontend.Poll(0), maxPendingCount)
	membership := frontend.membership.CloneVT()
	membership.Gateways = []*feedv1.Member{{State: unresponsive, Info: &feedv1.MemberInfo{Address: "192.0.2.9:6081"}}}
	frontend.SetMembership(0, membership)
	notices := append(frontend.Poll(0), frontend.Poll(0)...)
	require.Len(t, notices, hostCount)
	keys := &sessionv1.PacketKeys{Keys: []*sessionv1.PacketKey{{Secret: []byte("secret")}}}
	notice := sessioncall.Open(keys, model.MakeID(uint64(notices[0].Destination.Port()), 0), notices[0].Data)
	require.Equal(t, []string{"192.0.2.9:6081"}, notice.GetSuspectedGateways())
	require.Empty(t, notice.Address)
	require.Empty(t, frontend.Poll(0))
}

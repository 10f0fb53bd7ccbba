package link

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

func TestGatewayThatReportsWithoutApplyingBlocksNoWait(t *testing.T) {
	head := model.Positions{Indexes: []uint64{9}}
	// waitAfter returns the outcome of a wait for head, when each gateway has reported its one of indexes for duration.
	waitAfter := func(duration time.Duration, indexes map[string]uint64) ([]string, error) {
		hub := NewHub(HubConfig{})
		hub.isWarm = true
		now := time.Now()
		hub.tracker.recordHead(now.Add(-duration), head)
		for name, index := range indexes {
			identity := auth.Identity{Role: auth.RoleGateway, Name: name}
			hub.members[identity] = &memberRecord{link: &memberLink{}, awaited: head, Member: Member{
				Identity: identity, Info: &feedv1.MemberInfo{IsReady: true}, LastContact: now,
				Acknowledged: model.Positions{Indexes: []uint64{index}},
			}}
		}
		hub.updateStates(now, head)
		hub.updateEnforced()
		expired, cancel := context.WithCancel(t.Context())
		cancel()
		return hub.WaitForGateways(expired, 0, 0, head.Indexes[0])
	}
	pendingNames, err := waitAfter(2*time.Second, map[string]uint64{"current": 9, "stalled": 8})
	require.NoError(t, err)
	require.Equal(t, []string{"stalled"}, pendingNames)

	_, err = waitAfter(500*time.Millisecond, map[string]uint64{"current": 9, "slow": 8})
	require.Error(t, err, "a short lag")
	_, err = waitAfter(2*time.Second, map[string]uint64{"stalled": 8, "also-stalled": 8})
	require.Error(t, err, "no gateway has the index")
	_, err = waitAfter(2*time.Second, map[string]uint64{"current": 9, "stalled": 8, "also-stalled": 8})
	require.Error(t, err, "hosts still use one of the stalled gateways")
}

func TestAvoidedGatewayIsAwaitedWhileItsLagIsShort(t *testing.T) {
	gateways := []*memberRecord{
		{Member: Member{State: feedv1.MemberState_MEMBER_STATE_SERVING}},
		{Member: Member{State: feedv1.MemberState_MEMBER_STATE_LAGGING, Lag: gatewaySilenceTimeout}},
	}
	require.Equal(t, gateways, selectAwaitedGateways(gateways))
}

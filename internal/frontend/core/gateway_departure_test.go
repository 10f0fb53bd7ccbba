package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// setGatewayStates applies a membership with one gateway for each of states.
func (m *membership) setGatewayStates(now time.Duration, states ...feedv1.MemberState) {
	latest := &feedv1.Membership{}
	for index, state := range states {
		info := &feedv1.MemberInfo{Address: fmt.Sprintf("192.0.2.%d:7100", index+1)}
		latest.Gateways = append(latest.Gateways, &feedv1.Member{Info: info, State: state})
	}
	m.update(now, latest, "frontend-1", 1)
	m.monitor.advanceTime(now, m.gateways, 1)
}

func TestTicksNameAGatewayThatLeavesWhileAnotherServes(t *testing.T) {
	const serving = feedv1.MemberState_MEMBER_STATE_SERVING
	for _, state := range []feedv1.MemberState{
		feedv1.MemberState_MEMBER_STATE_DRAINING, feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE,
	} {
		m := new(membership)
		m.setGatewayStates(time.Minute, serving, serving, feedv1.MemberState_MEMBER_STATE_LAGGING)
		require.Empty(t, m.listTickSuspicions())

		m.setGatewayStates(time.Hour, serving, state, serving)
		require.Equal(t, []uint64{m.gateways[1].hash}, m.listTickSuspicions(), state)
		m.setGatewayStates(time.Hour+departureAnnouncementTime, serving, state)
		require.Empty(t, m.listTickSuspicions(), "after the lifetime")
		m.setGatewayStates(2*time.Hour, state, state)
		require.Empty(t, m.listTickSuspicions(), "no gateway serves")
	}
}

func TestHostsTicksNameADrainingGateway(t *testing.T) {
	c := newTickedCluster(t, 1)
	c.setMembership(&feedv1.Membership{Gateways: newServingMembers("gateway", 3)})
	encoded := c.frontend.membership.gateways[0].address
	gateways := newServingMembers("gateway", 3)
	gateways[0].State = feedv1.MemberState_MEMBER_STATE_DRAINING
	c.setMembership(&feedv1.Membership{Gateways: gateways})
	c.advanceTime(sessioncodec.SuspicionLifetime / 2)
	require.Equal(t, []uint64{sessioncodec.HashGateway(encoded)}, c.hosts[0].suspectedGateways)
}

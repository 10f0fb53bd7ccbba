package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/auth"
)

func TestResumedControllerOffersNoMembershipFromBeforeItsStall(t *testing.T) {
	hub := NewHub(HubConfig{})
	identity := auth.Identity{Role: auth.RoleGateway, Name: "gateway-1"}
	hub.members[identity] = &memberRecord{Member: Member{Identity: identity, State: feedv1.MemberState_MEMBER_STATE_SERVING}}
	updatedAt := time.Now()
	hub.publishMembership(&feedv1.Membership{})
	hub.statusUpdatedAt.Store(&updatedAt)
	require.Len(t, hub.getStatus(updatedAt.Add(stallThreshold)).Membership.GetGateways(), 1)

	status := hub.getStatus(updatedAt.Add(2 * time.Second))
	require.Nil(t, status.Membership)
	require.Zero(t, status.responsiveMemberCount)
}

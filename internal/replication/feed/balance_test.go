package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestMembersAreAssignedEvenly(t *testing.T) {
	membership := &feedv1.Membership{
		ControllerFeedAddresses: []string{"b", "a"},
		Gateways:                []*feedv1.Member{{Name: "gateway-1"}, {Name: "gateway-2"}, {Name: "gateway-3"}},
		Frontends:               []*feedv1.Member{{Name: "frontend-1"}},
	}
	for name, expected := range map[string]string{"gateway-1": "a", "gateway-2": "b", "gateway-3": "a", "frontend-1": "b", "unknown": ""} {
		require.Equal(t, expected, getAssignedController(membership, name), name)
	}
}

func TestSubscriberMovesToItsAssignedControllerWithoutASnapshot(t *testing.T) {
	authority := authtest.NewAuthority(t)
	first, assigned := startSource(t, authority, 0, 0), startSource(t, authority, 0, 0)
	for _, source := range []*testSource{first, assigned} {
		source.appendValues(1, "shared")
		source.SetStatus(model.FeedStatus{Membership: &feedv1.Membership{ControllerFeedAddresses: []string{assigned.address}, Gateways: []*feedv1.Member{{Name: "gateway"}}}})
	}
	assigned.appendValues(1, "only on the assigned source")
	subscriber, sink := newTestSubscriber(t, authority, first)
	startInBackground(t, subscriber.Run)
	require.Eventually(t, func() bool { return subscriber.CheckReadiness() == nil }, testTimeout, time.Millisecond)
	require.Equal(t, 1, waitForValues(t, sink, assigned))
}

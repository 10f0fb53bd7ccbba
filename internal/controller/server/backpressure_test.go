package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/replication/link"
)

func TestComputeMajorityLag(t *testing.T) {
	now := time.Now()
	current := link.Member{State: feedv1.MemberState_MEMBER_STATE_SERVING, LastContact: now}
	lagging := link.Member{State: feedv1.MemberState_MEMBER_STATE_LAGGING, Lag: time.Second, LastContact: now}
	paused := link.Member{
		State:       feedv1.MemberState_MEMBER_STATE_LAGGING,
		Lag:         time.Second,
		LastContact: now.Add(-time.Second),
	}
	starting := link.Member{State: feedv1.MemberState_MEMBER_STATE_STARTING, Lag: time.Minute, LastContact: now}
	for name, test := range map[string]struct {
		members     []link.Member
		expectedLag time.Duration
	}{
		"no members":    {nil, 0},
		"half lag":      {[]link.Member{lagging, current}, 0},
		"most lag":      {[]link.Member{lagging, current, lagging}, time.Second},
		"most paused":   {[]link.Member{paused, current, paused}, 0},
		"most starting": {[]link.Member{starting, current, starting}, 0},
	} {
		require.Equal(t, test.expectedLag, computeMajorityLag(test.members, now), name)
	}
}

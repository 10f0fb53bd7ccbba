package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/member"
)

func TestComputeMajorityLag(t *testing.T) {
	now := time.Now()
	current := member.Member{State: feedv1.MemberState_MEMBER_STATE_SERVING, LastContact: now}
	lagging := member.Member{State: feedv1.MemberState_MEMBER_STATE_LAGGING, Lag: time.Second, LastContact: now}
	paused := member.Member{State: feedv1.MemberState_MEMBER_STATE_LAGGING, Lag: time.Second, LastContact: now.Add(-time.Second)}
	starting := member.Member{State: feedv1.MemberState_MEMBER_STATE_STARTING, Lag: time.Minute, LastContact: now}
	for name, test := range map[string]struct {
		members     []member.Member
		expectedLag time.Duration
	}{
		"no members":    {nil, 0},
		"half lag":      {[]member.Member{lagging, current}, 0},
		"most lag":      {[]member.Member{lagging, current, lagging}, time.Second},
		"most paused":   {[]member.Member{paused, current, paused}, 0},
		"most starting": {[]member.Member{starting, current, starting}, 0},
	} {
		require.Equal(t, test.expectedLag, computeMajorityLag(test.members, now), name)
	}
}

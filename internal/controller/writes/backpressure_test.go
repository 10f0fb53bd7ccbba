package writes

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/replication/link"
)

func TestComputePoolLag(t *testing.T) {
	now := time.Now()
	current := link.Member{State: feedv1.MemberState_MEMBER_STATE_SERVING, LastContact: now}
	lagging := link.Member{State: feedv1.MemberState_MEMBER_STATE_LAGGING, Lag: time.Second, LastContact: now}
	paused := link.Member{
		State:       feedv1.MemberState_MEMBER_STATE_LAGGING,
		Lag:         time.Second,
		LastContact: now.Add(-time.Second),
	}
	starting := link.Member{State: feedv1.MemberState_MEMBER_STATE_STARTING, Lag: time.Minute, LastContact: now}
	createSilentMember := func(silence time.Duration) link.Member {
		return link.Member{
			State: feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE, Info: &feedv1.MemberInfo{IsReady: true},
			Lag: time.Second + silence, LastContact: now.Add(-silence),
		}
	}
	setZone := func(member link.Member, zone string) link.Member {
		member.Info = &feedv1.MemberInfo{Zone: zone}
		return member
	}
	createPool := func(laggingCount, currentCount int) []link.Member {
		return append(slices.Repeat([]link.Member{lagging}, laggingCount), slices.Repeat([]link.Member{current}, currentCount)...)
	}
	for name, test := range map[string]struct {
		members     []link.Member
		expectedLag time.Duration
	}{
		"no members":        {nil, 0},
		"the only one lags": {createPool(1, 0), time.Second},
		"one of two lags":   {createPool(1, 1), 0},
		"a third lags":      {createPool(15, 30), 0},
		"over a third lags": {createPool(16, 29), time.Second},
		"most paused":       {[]link.Member{paused, current, paused}, 0},
		"briefly silent":    {[]link.Member{createSilentMember(time.Second)}, time.Second},
		"long silent":       {[]link.Member{createSilentMember(maxCountedSilence)}, 0},
		"most starting":     {[]link.Member{starting, current, starting}, 0},
		"one zone lags":     {[]link.Member{setZone(lagging, "a"), setZone(lagging, "a"), setZone(current, "b")}, 0},
		"two zones lag":     {[]link.Member{setZone(lagging, "a"), setZone(lagging, "b"), setZone(current, "c")}, time.Second},
	} {
		require.Equal(t, test.expectedLag, computePoolLag(test.members, now), name)
	}
}

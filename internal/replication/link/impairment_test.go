package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

func TestOnlyALastingOutlierIsImpaired(t *testing.T) {
	for _, test := range []struct {
		name     string
		shares   []float32
		duration time.Duration
		expected []int
	}{
		{"cut from its hosts", []float32{0, 1, 0}, severeOutlierTimeout, []int{1}},
		{"brief loss", []float32{0, 0.1, 0}, severeOutlierTimeout, nil},
		{"lasting loss", []float32{0, 0.1}, outlierTimeout, []int{1}},
		{"slow hosts everywhere", []float32{0.3, 0.9, 0.4}, time.Minute, nil},
		{"the only frontend", []float32{1}, time.Minute, nil},
		{"more than a third", []float32{1, 1, 0, 0, 0}, outlierTimeout, []int{0}},
	} {
		frontends := make([]*memberRecord, len(test.shares))
		for index, share := range test.shares {
			info := &feedv1.MemberInfo{LateUpdateShare: share}
			frontends[index] = &memberRecord{Member: Member{Info: info, State: feedv1.MemberState_MEMBER_STATE_SERVING}}
		}
		start := time.Unix(0, 0)
		markImpairedFrontends(start, frontends)
		markImpairedFrontends(start.Add(test.duration), frontends)
		var impaired []int
		for index, frontend := range frontends {
			if frontend.State == feedv1.MemberState_MEMBER_STATE_IMPAIRED {
				impaired = append(impaired, index)
			}
		}
		require.Equal(t, test.expected, impaired, test.name)
	}
}

func TestImpairedFrontendServesWhileNoOtherDoes(t *testing.T) {
	now := time.Unix(0, 0)
	for peerState, expected := range map[feedv1.MemberState]feedv1.MemberState{
		feedv1.MemberState_MEMBER_STATE_SERVING:      feedv1.MemberState_MEMBER_STATE_IMPAIRED,
		feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE: feedv1.MemberState_MEMBER_STATE_SERVING,
	} {
		impaired := &memberRecord{Member: Member{State: feedv1.MemberState_MEMBER_STATE_SERVING}}
		impaired.impairment.start(now)
		markImpairedFrontends(now, []*memberRecord{impaired, {Member: Member{State: peerState}}})
		require.Equal(t, expected, impaired.State, "peer %s", peerState)
	}
}

func TestFrontendIsNotImpairedJustAfterItsStart(t *testing.T) {
	started := &memberRecord{Member: Member{State: feedv1.MemberState_MEMBER_STATE_STARTING}}
	frontends := []*memberRecord{started, {Member: Member{State: feedv1.MemberState_MEMBER_STATE_SERVING}}}
	start := time.Unix(0, 0)
	markImpairedFrontends(start, frontends)
	started.State = feedv1.MemberState_MEMBER_STATE_SERVING
	started.Info = &feedv1.MemberInfo{LateUpdateShare: 1}
	for _, elapsed := range []time.Duration{0, startupGrace / 2, startupGrace, startupGrace + outlierTimeout} {
		require.Equal(t, feedv1.MemberState_MEMBER_STATE_SERVING, started.State)
		markImpairedFrontends(start.Add(elapsed), frontends)
	}
	require.Equal(t, feedv1.MemberState_MEMBER_STATE_IMPAIRED, started.State)
}

package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateUpdateShareIgnoresTheLoopsOwnStall(t *testing.T) {
	for tickInterval, expectedShare := range map[time.Duration]float32{TickInterval: 0.25, 200 * time.Millisecond: 0} {
		loop := &Loop{}
		for index := range 40 {
			session := &Session{sentSequence: 1}
			loop.lateness.recordUpdate(0, session)
			if index%4 != 0 {
				session.acknowledgedSequence = 1
			}
		}
		for now := tickInterval; now <= 200*time.Millisecond; now += tickInterval {
			loop.lateness.tick(now, Counters{})
		}
		frontend := &Frontend{loops: []*Loop{loop}}
		require.InDelta(t, expectedShare, frontend.GetLateUpdateShare(), 0.001)
	}
}

package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

// The relays of an overloaded machine pass ticks on seconds late, while its gateways answer much sooner.
func TestKnownIssueStarvedHostProbesInEachGapOfItsTicks(t *testing.T) {
	const gap, gapCount = 3 * time.Second, 20
	l := newDelayedLink(t)
	l.roundTrip, l.packetInterval = 300*time.Millisecond, 7*time.Hour
	l.run(gap * gapCount)
	routineCount, probeCount := l.probeCount, 0
	for range gapCount {
		l.isFrontendDead = true
		l.run(gap - linkTickInterval)
		probeCount += l.probeCount
		l.isFrontendDead = false
		l.run(linkTickInterval)
		probeCount += l.probeCount
	}
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, probeCount, routineCount+4) })
}

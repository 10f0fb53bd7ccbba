package host

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

func TestMovesOfAnOutageAreSpreadUnlessAWaitNeedsTheHost(t *testing.T) {
	s := newSessionWithStandbyDelay(t)
	_, err := s.instance.machine.ApplyUpdate(time.Second, &sessionv1.Update{Settings: &sessionv1.Settings{StandbyDelayMs: 19000}}, nil)
	require.NoError(t, err)
	s.health.isOutage = true
	var moveTimes []time.Duration
	for range 1000 {
		s.health.outageDelay = s.drawOutageDelay()
		moveTimes = append(moveTimes, s.getMoveTime())
	}
	slices.Sort(moveTimes)
	require.InDelta(t, probeTimeout+maxOutageMoveDelay/2, moveTimes[500], float64(maxOutageMoveDelay/5))
	require.LessOrEqual(t, moveTimes[999], probeTimeout+maxOutageMoveDelay)
	s.health.isAwaited = true
	require.Zero(t, s.getMoveTime())
}

package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstStandbyYieldsOnlyToQueuedHandshakes(t *testing.T) {
	s := newSessionWithStandbyDelay(t)
	delay := s.getStandbyDelay()
	for handshakeTime, expectedYieldTime := range map[time.Duration]time.Duration{0: 0, delay / 8: delay / 2, time.Minute: delay} {
		s.current = &connection{handshakeTime: handshakeTime}
		for range 100 {
			require.InDelta(t, expectedYieldTime+delay/2, s.drawFirstStandbyDelay(), float64(delay/2))
		}
	}
}

package backoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerFollowsSilenceAndRoundTrip(t *testing.T) {
	pacer := Pacer{Min: 100, Max: 900, GrowthFactor: 1}
	var attemptTimes []time.Duration
	for now := time.Duration(0); now <= 3400; now++ {
		if pacer.StartAttempt(now) == 0 {
			attemptTimes = append(attemptTimes, now)
		}
	}
	require.Equal(t, []time.Duration{0, 100, 200, 400, 800, 1600, 2500, 3400}, attemptTimes)

	pacer.RecordAnswer(5000)
	require.EqualValues(t, 4000, pacer.StartAttempt(4400), "a round trip may exceed Max")
	pacer.RecordAnswer(3)
	require.Zero(t, pacer.StartAttempt(4400))
	require.EqualValues(t, 100, pacer.StartAttempt(4400))

	pacer.RecordAnswer(5000)
	require.Zero(t, pacer.StartAttempt(20_000))
	require.EqualValues(t, 100, pacer.StartAttempt(20_000), "an idle sender forgets its round trip")
}

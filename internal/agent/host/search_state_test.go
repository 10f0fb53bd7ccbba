package host

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessionfailure"
)

func newRefusalError(reason sessionv1.Refusal_Reason) error {
	return sessionfailure.RefusalError{Refusal: &sessionv1.Refusal{Reason: reason}}
}

func TestOnlyACompletedHandshakeCountsAsOverload(t *testing.T) {
	var state searchState
	for range 10 {
		state.recordFailedAttempt(errUnreachable)
		state.recordFailedAttempt(errHandshakeTimeout)
	}
	require.Zero(t, state.getOverloadDelay(0))
	state.recordFailedAttempt(newRefusalError(sessionv1.Refusal_REASON_BEHIND))
	require.Equal(t, overloadDelays.Min, state.getOverloadDelay(0))
}

func TestShortSessionsDelayAttemptsOnlyIfTheySuggestOverload(t *testing.T) {
	for name, test := range map[string]struct {
		leaveReason            searchReason
		err                    error
		isLagging, isRestarted bool
		isOverload             bool
	}{
		"drain":                        {leaveReason: reasonRedirected, err: net.ErrClosed},
		"crash":                        {err: io.EOF, isRestarted: true},
		"closed by the same processes": {err: io.EOF, isOverload: true},
		"crash of a lagging frontend":  {err: io.EOF, isRestarted: true, isLagging: true, isOverload: true},
		"redirect by a lagging one":    {leaveReason: reasonRedirected, err: net.ErrClosed, isLagging: true, isOverload: true},
		"silent":                       {leaveReason: reasonSilent, err: net.ErrClosed, isRestarted: true, isOverload: true},
		"stale":                        {leaveReason: reasonStale, err: net.ErrClosed, isRestarted: true, isOverload: true},
		"behind":                       {err: newRefusalError(sessionv1.Refusal_REASON_BEHIND), isRestarted: true, isOverload: true},
		"full":                         {err: newRefusalError(sessionv1.Refusal_REASON_UNAVAILABLE), isOverload: true},
		"invalid update":               {err: sessionfailure.ErrProtocol, isRestarted: true, isOverload: true},
	} {
		t.Run(name, func(t *testing.T) {
			var state searchState
			for index := range 10 {
				conn := &connection{address: []string{"a", "b"}[index%2], startTime: 1, leaveReason: test.leaveReason}
				if test.isRestarted {
					conn.startTime += int64(index)
				}
				state.recordSessionEnd(sessionEnd{conn: conn, duration: time.Second, err: test.err, wasLagging: test.isLagging})
			}
			var expected time.Duration
			if test.isOverload {
				expected = overloadDelays.Max
			}
			require.Equal(t, expected, state.getOverloadDelay(0))
		})
	}
}

func TestOneDrainingFrontendPerSearchIsNoOverload(t *testing.T) {
	var state searchState
	for range 10 {
		state.resetBackoff()
		state.recordFailedAttempt(newRefusalError(sessionv1.Refusal_REASON_UNAVAILABLE))
	}
	require.Zero(t, state.getOverloadDelay(0))
	state.recordFailedAttempt(newRefusalError(sessionv1.Refusal_REASON_UNAVAILABLE))
	require.Equal(t, overloadDelays.Min, state.getOverloadDelay(0))
}

func TestOverloadDelayShrinksDuringASessionAndOverShortOnes(t *testing.T) {
	var state searchState
	for range 100 {
		state.recordOverload()
	}
	require.Equal(t, overloadDelays.Max/2, state.getOverloadDelay(stableSessionDuration))
	require.Zero(t, state.getOverloadDelay(25*time.Second))
	for range 25 {
		state.recordSessionEnd(sessionEnd{conn: &connection{leaveReason: reasonRedirected}, duration: time.Second})
	}
	require.Zero(t, state.getOverloadDelay(0))
}

package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessionfailure"
)

func TestOnlyACompletedHandshakeCountsAsOverload(t *testing.T) {
	var state searchState
	for range 10 {
		state.recordFailedAttempt(errUnreachable)
		state.recordFailedAttempt(errHandshakeTimeout)
	}
	require.Zero(t, state.getOverloadDelay())
	state.recordFailedAttempt(sessionfailure.RefusalError{Refusal: &sessionv1.Refusal{}})
	require.Equal(t, overloadDelays.Min, state.getOverloadDelay())
}

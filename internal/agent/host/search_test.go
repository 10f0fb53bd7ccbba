package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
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

func TestDelayBetweenProbesOfAStaleStandbyDoesNotOverflow(t *testing.T) {
	s := &session{instance: &instance{host: &Host{runtime: &Runtime{startedAt: time.Now()}}, machine: core.NewMachine(core.Config{})}}
	s.standby.conn = &connection{}
	for staleCount := range 100 {
		plan := &attempt{delay: time.Second}
		s.adaptPlanToSilence(plan, nil, staleCount)
		require.GreaterOrEqual(t, plan.delay, probeTimeout)
	}
}

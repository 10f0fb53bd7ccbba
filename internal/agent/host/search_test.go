package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/session/sessionfailure"
	"fathom.example/fathom/test/knownissues"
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

func TestStaleFrontendAndStandbyCauseDialsOfSeveralOthers(t *testing.T) {
	s := &session{instance: &instance{host: &Host{}, machine: core.NewMachine(core.Config{})}}
	_, err := s.instance.machine.ApplyUpdate(time.Second, &sessionv1.Update{Settings: &sessionv1.Settings{StandbyDelayMs: 200}}, nil)
	require.NoError(t, err)
	s.standby.conn = &connection{address: "standby"}
	var earlyAddresses, laterAddresses []string
	for staleCount := 1; staleCount <= 7; staleCount++ {
		plan := &attempt{delay: time.Minute}
		s.adaptPlanToStaleness(plan, []string{"standby", "a", "b", "c", "d", "e"}, staleCount)
		if plan.skipsStandby && plan.delay < time.Second {
			earlyAddresses = append(earlyAddresses, plan.address)
		} else if plan.skipsStandby {
			laterAddresses = append(laterAddresses, plan.address)
		}
	}
	require.Equal(t, []string{"a", "b", "c"}, earlyAddresses)
	require.Equal(t, []string{"d", "e"}, laterAddresses)
	knownissues.ExpectFailure(t, func(t require.TestingT) {
		require.Empty(t, laterAddresses, "the only fresh frontend may be among these")
	})
}

package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
)

func TestDelayBetweenProbesOfAStaleStandbyDoesNotOverflow(t *testing.T) {
	s := &session{instance: &instance{host: &Host{runtime: &Runtime{startedAt: time.Now()}}, machine: core.NewMachine(core.Config{})}}
	s.standby.conn = &connection{}
	for staleCount := range 100 {
		plan := &attempt{delay: time.Second}
		s.adaptPlanToSilence(plan, nil, staleCount)
		require.GreaterOrEqual(t, plan.delay, probeTimeout)
	}
}

func newSessionWithStandbyDelay(t *testing.T) *session {
	s := &session{instance: &instance{host: &Host{runtime: &Runtime{startedAt: time.Now()}}, machine: core.NewMachine(core.Config{})}}
	settings := &sessionv1.Settings{StandbyDelayMs: 200, SilenceTimeoutMs: uint32(time.Hour.Milliseconds())}
	_, err := s.instance.machine.ApplyUpdate(time.Second, &sessionv1.Update{Settings: settings}, nil)
	require.NoError(t, err)
	s.health.lastFrameAt = s.instance.host.runtime.getTime()
	return s
}

func TestStaleFrontendAndStandbyCauseDialsOfSeveralOthers(t *testing.T) {
	s := newSessionWithStandbyDelay(t)
	s.standby.conn = &connection{address: "standby"}
	staleCount := 0
	for _, maxDelay := range []time.Duration{200 * time.Millisecond, 4200 * time.Millisecond, 16200 * time.Millisecond} {
		var addresses []string
		for len(addresses) < 5 {
			staleCount++
			plan := &attempt{delay: time.Minute}
			s.adaptPlanToStaleness(plan, []string{"standby", "a", "b", "c", "d", "e"}, staleCount)
			require.Less(t, plan.delay, maxDelay)
			if plan.skipsStandby {
				addresses = append(addresses, plan.address)
			}
		}
		require.Equal(t, []string{"a", "b", "c", "d", "e"}, addresses)
	}
	require.Equal(t, 5+10+10, staleCount, "after the first pass, every second attempt needs no handshake")
}

func TestSilentFrontendThatTheHostLeftIsDialedLast(t *testing.T) {
	s := newSessionWithStandbyDelay(t)
	s.search.lastAddress = "a"
	for failureCount, expected := range []string{"b", "c", "a"} {
		s.search.failureCount = failureCount
		plan := &attempt{}
		s.adaptPlanToSilence(plan, []string{"a", "b", "c"}, 0)
		require.Equal(t, expected, plan.address)
	}
}

func TestLateOrStaleFrontendIsStillASession(t *testing.T) {
	s := newSessionWithStandbyDelay(t)
	s.current = &connection{address: "a", hasSlice: true}
	s.instance.session = s
	agent := s.instance.host
	agent.running.Store(s.instance)
	s.health.probedAt = agent.runtime.getTime() - time.Minute
	require.True(t, s.isSilent())
	require.Equal(t, SessionStatus{Frontend: "a"}, agent.GetSessionStatus(), "the heartbeat's timeout has not passed")
	s.health.staleness = s.getMaxStaleness() + 1
	require.Equal(t, SessionStatus{Frontend: "a", IsUnresponsive: true}, agent.GetSessionStatus())
}

func TestOnlyALargeFleetDialsLessOftenInALongOutage(t *testing.T) {
	require.Equal(t, time.Second, getRetryDelay(100, 30))
	require.Equal(t, time.Second, getRetryDelay(outageFailureCount-1, 110))
	require.Equal(t, maxOutageDelay, getRetryDelay(outageFailureCount, 110))
}

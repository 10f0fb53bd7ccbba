package host

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newStaleSession(t *testing.T) *session {
	s := newSessionWithStandbyDelay(t)
	s.instance.host.config.Frontends = []string{"current", "a", "b"}
	s.current = &connection{address: "current"}
	s.health.staleness = time.Minute
	return s
}

func (s *session) expireProbe() {
	s.withLock(func() { s.health.probedAt = s.instance.host.runtime.getTime() - probeTimeout })
}

func TestHangingAttemptIsHedgedOnceTheStaleFrontendIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStaleSession(t)
		dialedAddresses := make(chan string, 1+maxHedgeCount)
		s.instance.host.config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			dialedAddresses <- address
			<-ctx.Done()
			return nil, ctx.Err()
		}
		plan := &attempt{reason: reasonStale, address: "a"}
		require.True(t, s.beginDial(plan))
		go func() { _, _ = s.reachFirstFrontend(t.Context(), plan) }()
		time.Sleep(dialHedgeDelay + 2*silencePollInterval)
		require.Equal(t, "a", <-dialedAddresses)
		require.Empty(t, dialedAddresses, "staleness alone starts no second handshake")

		s.expireProbe()
		time.Sleep(2 * silencePollInterval)
		require.Len(t, dialedAddresses, 1)
		require.Equal(t, "b", <-dialedAddresses)
	})
}

func TestSilentFrontendGetsNoTimeToReportThatItIsFresh(t *testing.T) {
	s := newStaleSession(t)
	plan := &attempt{reason: reasonStale}
	require.Equal(t, maxStalenessReportDelay, s.getComparisonDelay(plan, &connection{}))
	s.expireProbe()
	require.Zero(t, s.getComparisonDelay(plan, &connection{}))
}

func TestOnlyAStaleStandbyDelaysTheNextDial(t *testing.T) {
	s := newStaleSession(t)
	stale := &connection{greetingStaleness: time.Minute}
	require.Equal(t, maxStalenessReportDelay, s.getComparisonDelay(&attempt{reason: reasonStale}, stale))
	require.Zero(t, s.getComparisonDelay(&attempt{reason: reasonStale, skipsStandby: true}, stale))
}

package host

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// dialHedgeDelay is how long a handshake may take before one with the next frontend starts beside it.
	dialHedgeDelay = 500 * time.Millisecond
	// silencePollInterval is how often a hanging attempt checks whether a stale frontend has fallen silent too.
	silencePollInterval = 25 * time.Millisecond
	// maxHedgeCount bounds the handshakes that start beside one attempt.
	maxHedgeCount = 2
	// earlyDialSpeedup is the factor by which the handshakes after a silence are denser than those of standby connections.
	earlyDialSpeedup = 16
)

// mayDialEarly reports whether a handshake would add to no overload: the frontends have room for standby connections, and
// neither the host is slow nor has the current frontend last reported lag from load, which it does as exactly the limit. It
// requires host.mutex, as does drawEarlyDialDelay.
func (s *session) mayDialEarly() bool {
	return s.isStandbyOffered() && s.health.staleness != s.getMaxStaleness() && s.getProbeTimeout() < 2*probeTimeout
}

func (s *session) isStandbyOffered() bool {
	return s.getStandbyDelay() != 0 && !s.instance.host.config.SkipsStandby
}

func (s *session) drawEarlyDialDelay() time.Duration {
	return rand.N(s.getStandbyDelay()/earlyDialSpeedup + 1)
}

// reachFirstFrontend returns the first connection that is greeted. While the planned one hangs, it also dials
// plan.hedgeAddresses, because frontends can fail together. It fails once all that it has started have failed.
func (s *session) reachFirstFrontend(ctx context.Context, plan *attempt) (first *connection, err error) {
	type result struct {
		conn *connection
		err  error
	}
	results := make(chan result, 1+maxHedgeCount)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialFrontend := func(address string) {
		conn, err := s.connect(ctx, address, plan.handshakeTimeout)
		results <- result{conn, addFrontendAddress(err, address)}
	}
	if plan.standby != nil {
		go func() {
			results <- result{plan.standby, addFrontendAddress(probeStandby(ctx, plan.standby, plan.standbyTimeout), plan.address)}
		}()
	} else {
		go dialFrontend(plan.address)
	}
	timer := time.NewTimer(plan.hedgeDelay)
	defer timer.Stop()
	for runningCount, addresses := 1, plan.hedgeAddresses; runningCount > 0; {
		select {
		case <-timer.C:
			var reason searchReason
			s.withLock(func() { reason = s.getSearchReason() })
			if reason == reasonStale && plan.reason == reasonStale {
				timer.Reset(silencePollInterval) // Every election makes all frontends stale.
			} else if reason != reasonNone && len(addresses) > 0 && ctx.Err() == nil {
				go dialFrontend(addresses[0])
				addresses = addresses[1:]
				runningCount++
				timer.Reset(max(dialHedgeDelay, plan.hedgeDelay))
			}
		case finished := <-results:
			runningCount--
			s.stopForwardingIfFenced(finished.err)
			switch {
			case first == nil && finished.err == nil:
				first, err = finished.conn, nil
				cancel()
			case first == nil:
				err = finished.err
			case finished.err == nil:
				finished.conn.Close()
			}
		}
	}
	return first, err
}

// addFrontendAddress returns nil if err is nil.
func addFrontendAddress(err error, address string) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("frontend %s: %w", address, err)
}

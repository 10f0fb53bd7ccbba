package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/session/sessiondatagram"
	"fathom.example/fathom/internal/session/sessionfailure"
)

const (
	// dialTimeout is below the kernel's first SYN retransmission, so a healed partition is noticed by a new attempt.
	dialTimeout = 900 * time.Millisecond
	// The time allowed for the handshake and the Greeting doubles between these bounds with each timeout.
	// The minimum exceeds the time that a connection waits in the listen backlog of a busy frontend.
	minHandshakeTimeout = 3 * time.Second
	maxHandshakeTimeout = 8 * time.Second
	// The time between the starts of two attempts doubles between these bounds, and is jittered.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
	// An attempt that reached a frontend and failed, or whose session was short, cost that frontend a handshake and
	// suggests overload. The time to the next attempt then doubles between these bounds. One doubling is undone for
	// each stableSessionDuration that a session lasts.
	minOverloadRetryDelay = 250 * time.Millisecond
	maxOverloadRetryDelay = 4 * time.Second
	stableSessionDuration = 5 * time.Second
	// minSilentRetryDelay lets a host that was itself stalled read the frames that arrived meanwhile.
	minSilentRetryDelay = 100 * time.Millisecond
	// Each session tolerates a random multiple of Settings.max_staleness_ms, from 1 to maxStalenessFactor, so that a
	// lagging frontend loses hosts in proportion to its lag and not all at once.
	maxStalenessFactor = 4
	// When the frontend is stale the others usually are too, so attempts to find a fresher one are much rarer.
	minStaleRetryDelay = time.Second
	maxStaleRetryDelay = 30 * time.Second
	fencedRetryDelay   = 10 * time.Second
)

// searchReason says why the host needs another connection.
type searchReason uint8

const (
	reasonNone searchReason = iota
	reasonDisconnected
	reasonSilent
	reasonRedirected
	reasonStale
)

// searchState is the progress of the search for a frontend.
type searchState struct {
	// isRunning is true from the start of a search until it is abandoned or the session adopts its connection.
	isRunning bool
	// reason is that of the planned attempt. wake interrupts its delay when the reason changes.
	reason searchReason
	wake   chan struct{}
	// failureCount and timeoutCount count attempts since the host last had a slice from a frontend.
	failureCount, timeoutCount int
	// overloadCount counts recent handshakes that led to no lasting session.
	overloadCount int
	// lastAddress is the frontend that the host used last. It is tried after all others.
	lastAddress string
	isFenced    bool
}

func (state *searchState) resetBackoff() { state.failureCount, state.timeoutCount = 0, 0 }

// recordHandshake records a handshake whose session lasted for sessionDuration, which is 0 if the handshake failed.
func (state *searchState) recordHandshake(sessionDuration time.Duration) {
	if sessionDuration >= stableSessionDuration {
		state.overloadCount = max(0, state.overloadCount-int(sessionDuration/stableSessionDuration))
	} else if state.getOverloadDelay() < maxOverloadRetryDelay {
		state.overloadCount++
	}
}

func (state *searchState) getOverloadDelay() time.Duration {
	if state.overloadCount == 0 {
		return 0
	}
	return computeBackoff(minOverloadRetryDelay, maxOverloadRetryDelay, state.overloadCount-1)
}

func (state *searchState) recordSessionEnd(address string, hasSlice bool, err error) {
	var refusal sessionfailure.RefusalError
	state.isFenced = errors.As(err, &refusal) && refusal.Reason == sessionv1.Refusal_REASON_FENCED
	if hasSlice {
		state.lastAddress = address
	} else {
		state.failureCount++
	}
}

// getSearchReason requires host.mutex.
func (s *session) getSearchReason(now core.Time) searchReason {
	switch {
	case s.current == nil:
		return reasonDisconnected
	case now-s.health.lastFrameAt >= s.getSilenceTimeout():
		return reasonSilent
	case s.health.redirectAddress != "":
		return reasonRedirected
	case float64(s.health.staleness) > s.health.stalenessFactor*float64(s.getMaxStaleness()):
		return reasonStale
	}
	return reasonNone
}

// startSearch makes sure that a search is running. host.mutex must be held.
func (s *session) startSearch() {
	if s.ctx.Err() != nil {
		return
	}
	if !s.search.isRunning {
		s.search.isRunning, s.search.wake = true, make(chan struct{}, 1)
		s.goroutines.Go(s.runSearch)
	} else if s.getSearchReason(s.instance.host.runtime.getTime()) != s.search.reason {
		select {
		case s.search.wake <- struct{}{}:
		default:
		}
	}
}

// attempt is the plan for one connection attempt.
type attempt struct {
	reason           searchReason
	address          string
	delay            time.Duration
	handshakeTimeout time.Duration
}

// runSearch tries frontends until one is acceptable or the current connection has recovered.
func (s *session) runSearch() {
	host := s.instance.host
	var lastDuration time.Duration
	var lastErr error
	for staleCount := 0; s.ctx.Err() == nil; {
		var plan attempt
		var wake chan struct{}
		s.withLock(func() { plan, wake = s.planAttempt(staleCount, lastErr), s.search.wake })
		if plan.reason == reasonNone {
			return
		}
		select {
		case <-s.ctx.Done():
			return
		case <-wake:
			continue
		case <-time.After(plan.delay - lastDuration):
		}
		if host.runtime.dials.Wait(s.ctx) != nil {
			return
		}
		var reason searchReason
		s.withLock(func() { reason = s.getSearchReason(host.runtime.getTime()) })
		if reason != plan.reason {
			continue
		}
		startedAt := time.Now()
		conn, staleness, err := s.connect(plan)
		if s.concludeAttempt(plan, conn, staleness, err) {
			return
		}
		host.runtime.logger.Debug("frontend not used", "host_id", host.id, "frontend", plan.address, "staleness", staleness, "error", err)
		if lastDuration, lastErr = time.Since(startedAt), err; plan.reason == reasonStale {
			staleCount++
		}
	}
}

// planAttempt selects the next frontend, or ends the search if it has no reason any more. staleCount is the number
// of attempts that found no fresher frontend, and lastErr the result of the last attempt. host.mutex must be held.
func (s *session) planAttempt(staleCount int, lastErr error) attempt {
	plan := attempt{reason: s.getSearchReason(s.instance.host.runtime.getTime())}
	s.search.reason = plan.reason
	if plan.reason == reasonNone {
		s.search.isRunning = false
		s.search.resetBackoff()
		return plan
	}
	candidates := s.rankFrontends()
	plan.address = candidates[(s.search.failureCount+staleCount)%len(candidates)]
	plan.delay = computeBackoff(minRetryDelay, maxRetryDelay, s.search.failureCount)
	plan.handshakeTimeout = computeBackoff(minHandshakeTimeout, maxHandshakeTimeout, s.search.timeoutCount)
	if !errors.Is(lastErr, errUnreachable) {
		plan.delay = max(plan.delay, s.search.getOverloadDelay())
	}
	switch {
	case s.search.isFenced:
		plan.delay = fencedRetryDelay
	case plan.reason == reasonRedirected:
		plan.address = s.health.redirectAddress
	case plan.reason == reasonStale:
		plan.delay = max(plan.delay, computeBackoff(minStaleRetryDelay, maxStaleRetryDelay, 2*staleCount))
	case plan.reason == reasonSilent:
		plan.delay = max(plan.delay, minSilentRetryDelay)
	}
	plan.delay = plan.delay/4 + rand.N(plan.delay*3/4)
	return plan
}

func computeBackoff(initial, limit time.Duration, doublingCount int) time.Duration {
	return min(initial<<min(doublingCount, 16), limit)
}

// rankFrontends returns the known frontends in this host's rendezvous order, but with the one in use, or else the one
// used last, at the end. host.mutex must be held.
func (s *session) rankFrontends() []string {
	host := s.instance.host
	addresses := slices.Concat(host.config.Frontends, s.instance.machine.Frontends())
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	avoided := s.search.lastAddress
	if s.current != nil {
		avoided = s.current.address
	}
	weights := make(map[string]uint64, len(addresses))
	var digest xxhash.Digest
	for _, address := range addresses {
		if address != avoided {
			digest.ResetWithSeed(host.id)
			_, _ = digest.WriteString(address) // It never fails.
			weights[address] = digest.Sum64()
		}
	}
	slices.SortFunc(addresses, func(a, b string) int { return cmp.Compare(weights[b], weights[a]) })
	return addresses
}

// concludeAttempt hands conn to the session if it is better than the current connection, and returns true if so.
func (s *session) concludeAttempt(plan attempt, conn *connection, staleness time.Duration, err error) (isAccepted bool) {
	s.withLock(func() {
		reason := s.getSearchReason(s.instance.host.runtime.getTime())
		if plan.reason == reasonRedirected {
			s.health.redirectAddress = "" // One attempt: a host that cannot connect there stays.
		}
		isFresh := staleness <= s.getMaxStaleness()/2
		isAccepted = err == nil && (reason == reasonDisconnected || reason == reasonSilent ||
			reason == reasonRedirected && (isFresh || staleness <= s.health.staleness) || reason == reasonStale && isFresh)
		switch {
		case isAccepted:
			if s.current != nil {
				s.current.Close()
			}
			s.replacements <- conn
		case err == nil:
			conn.Close()
		case plan.reason != reasonStale:
			s.search.recordSessionEnd(plan.address, false, err)
			if !errors.Is(err, errUnreachable) {
				s.search.recordHandshake(0)
			}
			if errors.Is(err, errHandshakeTimeout) {
				s.search.timeoutCount++
			}
		}
	})
	return isAccepted
}

var (
	errUnreachable      = errors.New("frontend is unreachable")
	errHandshakeTimeout = errors.New("no Greeting within the handshake timeout")
)

// connect opens a connection and returns it with the staleness in its Greeting.
func (s *session) connect(plan attempt) (*connection, time.Duration, error) {
	host := s.instance.host
	dialCtx, cancelDial := context.WithTimeout(s.ctx, dialTimeout)
	defer cancelDial()
	socket, err := host.config.Dial(dialCtx, plan.address)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	ctx, cancel := context.WithTimeoutCause(s.ctx, plan.handshakeTimeout, errHandshakeTimeout)
	defer cancel()
	stopTimeout := context.AfterFunc(ctx, func() { socket.Close() })
	var message sessionv1.FrontendMessage
	conn, err := host.endpoint.StartClient(ctx, socket)
	if err == nil {
		err = conn.ReadMessage(&message)
	}
	switch {
	case !stopTimeout() || ctx.Err() != nil:
		err = context.Cause(ctx)
	case err != nil:
	case message.Refusal != nil:
		err = sessionfailure.RefusalError{Refusal: message.Refusal}
		s.recordFailure(plan.address, err)
	case message.Greeting == nil:
		err = fmt.Errorf("first message from %s is not a Greeting", plan.address)
	default:
		greeted := &connection{Conn: conn, address: plan.address}
		// Without a valid key the session uses no datagrams.
		greeted.codec, _ = sessiondatagram.NewCodec(message.Greeting.DatagramKey, host.id, sessiondatagram.Host)
		return greeted, time.Duration(message.Greeting.StalenessMs) * time.Millisecond, nil
	}
	socket.Close()
	return nil, 0, err
}

func newDefaultDial(localAddress netip.Addr) func(context.Context, string) (net.Conn, error) {
	dialer := wire.NewDialer(localAddress)
	return func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}
}

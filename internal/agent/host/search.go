package host

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/session/sessionorder"
)

var (
	// retryDelays separates the starts of two attempts.
	retryDelays = backoff.Exponential{Min: 20 * time.Millisecond, Max: time.Second}
	// When the frontend is stale the others usually are too, so attempts to find a fresher one are much rarer.
	staleDelays = backoff.Exponential{Min: time.Second, Max: 30 * time.Second}
	// standbyRetryDelays separates the probes of a stale standby frontend while the current one lags or is silent.
	standbyRetryDelays = backoff.Exponential{Min: probeTimeout, Max: 4 * time.Second}
	// handshakeTimeouts starts above the time that a connection waits in the listen backlog of a busy frontend.
	handshakeTimeouts = backoff.Exponential{Min: 3 * time.Second, Max: 8 * time.Second}
)

const (
	// maxStalenessReportDelay exceeds the interval of heartbeats.
	maxStalenessReportDelay = 1200 * time.Millisecond
	// A host avoids the zone of its silent frontend until maxZoneAvoidanceCount dials have failed without a refusal.
	maxZoneAvoidanceCount = 2
	// maxSlowAnswerDelay bounds the extra time that a silent frontend gets because the standby was slow too.
	maxSlowAnswerDelay = 500 * time.Millisecond
	// outageProbeTimeout is the age of an unanswered probe from which a host leaves for a stale frontend in an outage.
	outageProbeTimeout = 2 * probeTimeout
	fencedRetryDelay   = 10 * time.Second
)

// While all frontends start, the hosts' dials compete with their snapshots, and a larger fleet has larger ones. So after
// outageFailureCount failures in succession, the delay is outageDelayPerFrontend for each frontend, up to maxOutageDelay.
const (
	outageFailureCount     = 12
	outageDelayPerFrontend = 30 * time.Millisecond
	maxOutageDelay         = 3 * time.Second
)

func getRetryDelay(failureCount, frontendCount int) time.Duration {
	delay := retryDelays.GetDelay(failureCount)
	if failureCount < outageFailureCount {
		return delay
	}
	return max(delay, min(time.Duration(frontendCount)*outageDelayPerFrontend, maxOutageDelay))
}

// searchReason says why the host needs another connection.
type searchReason uint8

const (
	reasonNone searchReason = iota
	reasonDisconnected
	reasonSilent
	reasonRedirected
	reasonStale
)

// reasonNames has the values of the label of fathom_agent_moves_total.
var reasonNames = [...]string{"none", "disconnected", "silent", "redirected", "stale"}

// getSearchReason requires host.mutex.
func (s *session) getSearchReason() searchReason {
	switch {
	case s.current == nil:
		return reasonDisconnected
	case s.isSilent():
		return reasonSilent
	case s.health.redirectAddress != "":
		return reasonRedirected
	case s.health.staleness > s.getMaxStaleness():
		return reasonStale
	}
	return reasonNone
}

// startSearch makes sure that a search is running for the current reason. host.mutex must be held.
func (s *session) startSearch() {
	planned := s.search.attempt
	switch {
	case s.ctx.Err() != nil:
	case !s.search.isRunning:
		s.search.isRunning = true
		s.goroutines.Go(s.runSearch)
	case planned != nil && !planned.isDialing && planned.reason != s.getSearchReason():
		planned.cancel()
	}
}

// attempt is one connection attempt, with the delay before it.
type attempt struct {
	reason           searchReason
	address          string
	delay            time.Duration
	handshakeTimeout time.Duration
	cancel           context.CancelFunc
	// isDialing is guarded by host.mutex.
	isDialing bool
	// standby, if set by beginDial, is used instead of a new connection.
	standby        *connection
	standbyTimeout time.Duration
	// skipsStandby is true if address is dialed although the host has a standby connection.
	skipsStandby bool
	// If that or address has not answered after hedgeDelay, hedgeAddresses are dialed too. beginDial sets both.
	hedgeAddresses []string
	hedgeDelay     time.Duration
}

// runSearch tries frontends until one is acceptable or the current connection has recovered.
func (s *session) runSearch() {
	var lastDialAt time.Time
	var staleCount int
	for isFinished := false; !isFinished && s.ctx.Err() == nil; {
		ctx, cancel := context.WithCancel(s.ctx)
		plan := &attempt{cancel: cancel}
		s.withLock(func() { s.planAttempt(plan, staleCount, lastDialAt) })
		isFinished = plan.reason == reasonNone
		if !isFinished && notify.Sleep(ctx, plan.delay) == nil && s.beginDial(plan) {
			lastDialAt = time.Now()
			isFinished = s.runAttempt(ctx, plan)
			if plan.reason == reasonStale || plan.standby != nil {
				staleCount++
			}
		}
		cancel()
	}
}

// planAttempt selects the next frontend, or ends the search if it has no reason any more.
// staleCount is the number of attempts that found no fresher frontend, or that used the standby connection in vain.
// host.mutex must be held.
func (s *session) planAttempt(plan *attempt, staleCount int, lastDialAt time.Time) {
	state := &s.search
	plan.reason = s.getSearchReason()
	if plan.reason == reasonNone {
		state.isRunning = false
		state.attempt = nil
		state.resetBackoff()
		if s.current.hasSlice {
			s.lastError = nil
		}
		return
	}
	state.attempt = plan
	plan.handshakeTimeout = handshakeTimeouts.GetDelay(state.timeoutCount)
	candidates := s.orderFrontends()
	plan.address = candidates[(state.failureCount+staleCount)%len(candidates)]
	delay := max(getRetryDelay(state.failureCount, len(candidates)), state.getOverloadDelay(s.getSessionAge()))
	switch {
	case state.fence.GetAwaitsConfirmation():
		delay = retryDelays.GetDelay(state.failureCount) // Such a refusal is no sign of overload, and waits need the answer.
	case state.fence != nil:
		delay = fencedRetryDelay
	case plan.reason == reasonRedirected:
		plan.address = s.health.redirectAddress
	case s.standby.conn != nil && (staleCount == 0 || plan.reason == reasonDisconnected):
		return
	case plan.reason == reasonStale:
		delay = max(delay, staleDelays.GetDelay(2*staleCount))
	}
	plan.delay = delay/4 + rand.N(delay*3/4)
	if !lastDialAt.IsZero() {
		plan.delay -= time.Since(lastDialAt)
	}
	switch otherAddresses := candidates[:len(candidates)-1]; {
	case plan.reason == reasonSilent:
		s.adaptPlanToSilence(plan, otherAddresses, staleCount)
	case plan.reason == reasonStale && len(otherAddresses) > 1:
		s.adaptPlanToStaleness(plan, otherAddresses, staleCount)
	}
}

// adaptPlanToStaleness finds further frontends, because several may be cut from the controllers together. The first pass over
// them is as dense as the dials of standby connections. Later passes alternate with the standby, and each has a longer delay.
// host.mutex must be held.
func (s *session) adaptPlanToStaleness(plan *attempt, otherAddresses []string, staleCount int) {
	if staleCount == 0 {
		return
	}
	earlyCount := min(staleCount, len(otherAddresses)-1)
	laterCount := staleCount - earlyCount
	switch {
	case !s.mayDialEarly():
	case laterCount == 0:
		plan.delay = rand.N(s.getStandbyDelay())
	default:
		passIndex := 1 + (laterCount-1)/(2*(len(otherAddresses)-1))
		plan.delay = min(plan.delay, s.getStandbyDelay()+rand.N(staleDelays.GetDelay(2*passIndex)))
	}
	if standby := s.standby.conn; standby != nil && laterCount%2 == 0 {
		otherAddresses = slices.DeleteFunc(otherAddresses, func(address string) bool { return address == standby.address })
		plan.address = otherAddresses[(earlyCount-1+laterCount/2)%len(otherAddresses)]
		plan.skipsStandby = true
	}
}

// adaptPlanToSilence takes the frontends other than the silent one. host.mutex must be held.
func (s *session) adaptPlanToSilence(plan *attempt, otherAddresses []string, staleCount int) {
	isEarly := s.mayDialEarly() && s.getLastResortDelay() > 0
	switch {
	case s.standby.conn != nil && isEarly:
		// The standby frontend was stale, as all are for a moment if the leader failed with the silent one.
		plan.delay = probeTimeout
	case s.standby.conn != nil:
		plan.delay = min(max(plan.delay, s.getLastResortDelay()), standbyRetryDelays.GetDelay(staleCount))
	case isEarly && len(otherAddresses) > 0:
		// The frontend that the host left last may still be silent.
		if index := slices.Index(otherAddresses, s.search.lastAddress); index >= 0 {
			otherAddresses = append(slices.Delete(otherAddresses, index, index+1), s.search.lastAddress)
		}
		plan.address = otherAddresses[s.search.failureCount%len(otherAddresses)]
		plan.delay = max(plan.delay, s.drawEarlyDialDelay())
	default:
		plan.delay = max(plan.delay, s.getLastResortDelay())
	}
}

// listFrontendZones returns the zone of each known frontend by its address. host.mutex must be held.
func (s *session) listFrontendZones() map[string]string {
	host := s.instance.host
	learned := s.instance.machine.GetFrontendList()
	zoneByAddress := map[string]string{}
	for _, address := range slices.Concat(host.config.Frontends, learned.GetAddresses()) {
		zoneByAddress[address] = ""
	}
	for index := range min(len(learned.GetAddresses()), len(learned.GetZones())) {
		zoneByAddress[learned.Addresses[index]] = learned.Zones[index]
	}
	return zoneByAddress
}

// orderFrontends puts the frontend in use, or else the one used last, at the end. host.mutex must be held.
func (s *session) orderFrontends() []string {
	avoidedAddress := s.search.lastAddress
	if s.current != nil {
		avoidedAddress = s.current.address
	}
	addresses := sessionorder.OrderFrontends(s.instance.host.rackKey, s.listFrontendZones(), avoidedAddress, s.listDegradedFrontends()...)
	// A slow frontend answers, so it precedes the failed ones.
	lastAddresses := append(s.listFailedFrontends(), avoidedAddress)
	isLast := func(address string) bool { return slices.Contains(lastAddresses, address) }
	leading := slices.DeleteFunc(slices.Clone(addresses), isLast)
	return append(leading, slices.DeleteFunc(addresses, func(address string) bool { return !isLast(address) })...)
}

// listDegradedFrontends returns the addresses that the host tries only after all others. host.mutex must be held.
func (s *session) listDegradedFrontends() []string {
	return append(s.listFailedFrontends(), s.instance.machine.GetFrontendList().GetSlowAddresses()...)
}

// listFailedFrontends returns the addresses that will probably not answer. host.mutex must be held.
func (s *session) listFailedFrontends() []string {
	addresses := s.instance.machine.GetFrontendList().GetAddresses()
	failed := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return !s.hasFailed(address) })
	silentAddress := s.search.silentAddress
	if s.current != nil && s.isSilent() {
		silentAddress = s.current.address
	}
	// A paused frontend accepts connections, so a dial into a silent zone costs the whole handshake timeout.
	if silentAddress != "" && s.search.failureCount-s.search.refusalCount < maxZoneAvoidanceCount {
		zoneByAddress := s.listFrontendZones()
		for address, zone := range zoneByAddress {
			if zone != "" && zone == zoneByAddress[silentAddress] {
				failed = append(failed, address)
			}
		}
	}
	return failed
}

// beginDial returns false if the reason for plan has ended during its delay.
func (s *session) beginDial(plan *attempt) (isNeeded bool) {
	s.withLock(func() {
		isNeeded = s.getSearchReason() == plan.reason
		plan.isDialing = isNeeded
		if isNeeded && plan.reason != reasonRedirected && !plan.skipsStandby {
			plan.standby = s.takeStandby()
		}
		s.planHedges(plan)
	})
	return isNeeded
}

// planHedges requires host.mutex. Without a standby connection, a host whose session has ended makes one handshake at a
// time, because all hosts may be connecting.
func (s *session) planHedges(plan *attempt) {
	plan.hedgeDelay = dialHedgeDelay
	if plan.standby != nil {
		plan.address = plan.standby.address
		plan.standbyTimeout = s.extendTimeout(standbyTimeout, 2)
		plan.hedgeDelay = probeTimeout/2 + s.drawEarlyDialDelay()
	}
	// The standby has just reported the outage, so it works, and a late answer means congestion.
	if plan.standby != nil && s.health.isOutage {
		plan.standbyTimeout = max(plan.standbyTimeout, outageStandbyTimeout)
		plan.hedgeDelay += outageStandbyTimeout * 3 / 4
	}
	// A host that has waited until its last resort dials anyway, and must not lose as much time again to one frontend.
	isLastResort := plan.reason == reasonSilent && plan.standby == nil && s.isStandbyOffered() && !s.mayDialEarly()
	if isLastResort {
		plan.hedgeDelay = s.extendTimeout(2*dialHedgeDelay, handshakeRoundTripCount)
	}
	if isLastResort || s.mayDialEarly() && (plan.reason == reasonSilent || plan.reason == reasonStale || plan.standby != nil) {
		candidates := s.orderFrontends()
		others := slices.DeleteFunc(candidates[:len(candidates)-1], func(address string) bool { return address == plan.address })
		plan.hedgeAddresses = others[:min(len(others), maxHedgeCount)]
	}
}

// runAttempt hands a new connection to the session if it is better than the current one, and returns true if so.
func (s *session) runAttempt(ctx context.Context, plan *attempt) (isAccepted bool) {
	conn, err := s.reachFrontend(ctx, plan)
	s.withLock(func() {
		isAccepted = err == nil && s.ctx.Err() == nil && s.isImprovement(conn)
		s.search.attempt = nil
		reason := s.getSearchReason()
		if err != nil && ctx.Err() == nil {
			s.lastError = err
		}
		// A redirect gets one attempt, so a host that cannot connect there stays.
		if plan.reason == reasonRedirected {
			s.health.redirectAddress = ""
		}
		switch {
		case isAccepted:
			if s.current != nil || s.search.lastAddress != "" {
				s.instance.host.runtime.moves.WithLabelValues(reasonNames[reason]).Inc()
			}
			if s.current != nil {
				s.current.leaveReason = reason
				s.current.Close()
			}
			if s.standby.conn != nil && s.standby.conn.address == conn.address {
				s.takeStandby().Close()
			}
			s.standby.followsRedirect = reason == reasonRedirected
			s.replacements <- conn
		case err == nil && (plan.standby != nil || plan.reason == reasonSilent && s.mayDialEarly()) && s.standby.conn == nil:
			s.standby.conn = conn
			if conn != plan.standby {
				s.scheduleStandby() // Its frontend keeps it only after a probe.
			}
		case err == nil:
			conn.Close()
		case plan.standby != nil:
			s.scheduleStandby()
		case plan.reason != reasonStale && ctx.Err() == nil:
			s.search.recordFailedAttempt(err)
		}
	})
	if !isAccepted {
		host := s.instance.host
		host.runtime.logger.Debug("frontend not used", "host_id", host.id, "frontend", plan.address, "error", err)
	}
	return isAccepted
}

// reachFrontend returns a connection whose Greeting has just arrived.
func (s *session) reachFrontend(ctx context.Context, plan *attempt) (conn *connection, err error) {
	conn, err = s.reachFirstFrontend(ctx, plan)
	if err == nil {
		var delay time.Duration
		s.withLock(func() { delay = s.getComparisonDelay(plan, conn) })
		if delay > 0 {
			_ = notify.Sleep(ctx, delay)
		}
	}
	return conn, err
}

// getComparisonDelay returns the time before conn is compared with the current connection. After an election both frontends
// are fresh again, and only the current one has not said so yet. The delay after a stale standby keeps an election from
// causing dials. A slow answer from the standby suggests that the cause of a silence is the host's own, unless an outage
// explains both. host.mutex must be held.
func (s *session) getComparisonDelay(plan *attempt, conn *connection) time.Duration {
	if plan.reason == reasonSilent && !s.health.isOutage {
		return min(2*conn.answerTime, maxSlowAnswerDelay)
	}
	if plan.reason != reasonStale || s.getSearchReason() != reasonStale || plan.skipsStandby && !s.isFresh(conn) {
		return 0
	}
	return min(s.getSilenceTimeout(), maxStalenessReportDelay)
}

// isFresh requires host.mutex, as does isImprovement.
func (s *session) isFresh(conn *connection) bool {
	return conn.greetingStaleness <= s.getMaxStaleness()/2
}

func (s *session) isImprovement(conn *connection) bool {
	isFresh := s.isFresh(conn)
	switch s.getSearchReason() {
	case reasonNone:
		return false
	case reasonRedirected:
		return isFresh || conn.greetingStaleness <= s.health.staleness
	case reasonStale:
		return isFresh
	case reasonSilent:
		// In an outage, an election and the arriving hosts make the other frontends stale for a while.
		isOutageConfirmed := s.health.isOutage && s.instance.host.runtime.getTime()-s.health.probedAt >= outageProbeTimeout
		return isFresh || isOutageConfirmed || s.getLastResortDelay() <= 0
	default:
		return true
	}
}

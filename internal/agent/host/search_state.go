package host

import (
	"errors"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/session/sessionfailure"
)

// A completed handshake that led to no lasting session cost a frontend its work, and suggests overload unless a redirect or
// a restart explains it. overloadDelays then applies as well as retryDelays. See journal/decisions/session-backoff.md.
var overloadDelays = backoff.Exponential{Min: 250 * time.Millisecond, Max: 4 * time.Second}

// stableSessionDuration is the time in sessions that undoes one doubling of overloadDelays.
const stableSessionDuration = 5 * time.Second

// searchState is the progress of the search for a frontend.
type searchState struct {
	// isRunning is true from the start of a search until it is abandoned or the session adopts its connection.
	isRunning bool
	// attempt is nil between two attempts.
	attempt *attempt
	// failureCount and timeoutCount count attempts since the host last had a slice from a frontend.
	failureCount, timeoutCount int
	// refusalCount is the part of failureCount that frontends have refused.
	refusalCount int
	// silentAddress is the frontend that the host has left for its silence since it last had a slice, or "".
	silentAddress string
	// hasSeenUnavailable is true if one of those attempts ended with REASON_UNAVAILABLE.
	hasSeenUnavailable bool
	// overloadPenalty grows by stableSessionDuration with each sign of overload, and shrinks by the duration of other sessions.
	overloadPenalty time.Duration
	// wasLastAttemptUnprocessed is true if that attempt ended before a frontend had worked for it.
	wasLastAttemptUnprocessed bool
	// closerStartTimes has, by address, the start time of the frontend process that last closed a short session.
	closerStartTimes map[string]int64
	// lastAddress is the frontend that the host used last. It is tried after all others.
	lastAddress string
	// fence is the refusal with REASON_FENCED that ended the last attempt or session, or nil.
	fence *sessionv1.Refusal
}

// sessionEnd describes a session that has ended.
type sessionEnd struct {
	conn     *connection
	duration time.Duration
	err      error
	// wasLagging is true if the frontend's last report of its staleness was at or above the limit.
	wasLagging bool
}

func (state *searchState) resetBackoff() {
	state.failureCount = 0
	state.timeoutCount = 0
	state.refusalCount = 0
	state.silentAddress = ""
	state.hasSeenUnavailable = false
}

// getOverloadDelay takes the age of the current session, or 0 if there is none.
func (state *searchState) getOverloadDelay(sessionAge time.Duration) time.Duration {
	penalty := state.overloadPenalty - sessionAge
	if penalty <= 0 || state.wasLastAttemptUnprocessed {
		return 0
	}
	return overloadDelays.GetDelay(int((penalty - 1) / stableSessionDuration))
}

func (state *searchState) recordOverload() {
	state.wasLastAttemptUnprocessed = false
	if state.getOverloadDelay(0) < overloadDelays.Max {
		state.overloadPenalty += stableSessionDuration
	}
}

func (state *searchState) countFailure(err error) {
	state.failureCount++
	if _, isRefused := errors.AsType[sessionfailure.RefusalError](err); isRefused {
		state.refusalCount++
	}
}

func (state *searchState) recordFailedAttempt(err error) {
	state.countFailure(err)
	state.fence = findFencedRefusal(err)
	state.wasLastAttemptUnprocessed = true
	switch {
	case errors.Is(err, errHandshakeTimeout):
		state.timeoutCount++
	case errors.Is(err, errUnreachable):
	case state.excuseUnavailability(err):
		state.wasLastAttemptUnprocessed = false
	default:
		state.recordOverload()
	}
}

func (state *searchState) recordSessionEnd(end sessionEnd) {
	if end.duration >= stableSessionDuration || state.excuseShortSession(end) {
		state.wasLastAttemptUnprocessed = false
		state.overloadPenalty = max(0, state.overloadPenalty-end.duration)
	} else {
		state.recordOverload()
	}
	state.fence = findFencedRefusal(end.err)
	if end.conn.hasSlice {
		state.lastAddress = end.conn.address
	} else {
		state.countFailure(end.err)
	}
	if end.conn.leaveReason == reasonSilent {
		state.silentAddress = end.conn.address
	}
}

// excuseShortSession returns true if end is no sign of overload. Frontends pace their redirects, and a host is excused only
// once for each process that closes its session, so neither exception lets hosts repeat handshakes at their own pace.
func (state *searchState) excuseShortSession(end sessionEnd) bool {
	conn := end.conn
	switch _, isRefused := errors.AsType[sessionfailure.RefusalError](end.err); {
	case end.wasLagging || conn.leaveReason == reasonSilent || conn.leaveReason == reasonStale:
		return false
	case conn.leaveReason == reasonRedirected:
		return true
	case isRefused:
		return state.excuseUnavailability(end.err)
	case errors.Is(end.err, sessionfailure.ErrProtocol) || errors.Is(end.err, wire.ErrFrameTooLarge):
		return false
	case conn.startTime == state.closerStartTimes[conn.address]:
		return false // This includes a frontend that sends no start time.
	}
	if state.closerStartTimes == nil {
		state.closerStartTimes = map[string]int64{}
	}
	state.closerStartTimes[conn.address] = conn.startTime
	return true
}

// excuseUnavailability returns true for the first REASON_UNAVAILABLE of a search. One frontend may be draining, but
// further refusals suggest that the frontends are full.
func (state *searchState) excuseUnavailability(err error) bool {
	refusal, _ := errors.AsType[sessionfailure.RefusalError](err)
	if refusal.GetReason() != sessionv1.Refusal_REASON_UNAVAILABLE || state.hasSeenUnavailable {
		return false
	}
	state.hasSeenUnavailable = true
	return true
}

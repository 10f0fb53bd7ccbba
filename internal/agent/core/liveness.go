package core

import (
	"time"

	"fathom.example/fathom/internal/network/geneve"
)

const (
	// confirmInterval is the age of the last confirmed request at which a busy subpath carries a new one.
	confirmInterval = 100 * time.Millisecond
	// Traffic with longer gaps than maxBusyPacketGap is sparse. An answer to each of its packets would double what
	// gateways send, so it may carry a request in only one of sparseConfirmPacketCount packets.
	maxBusyPacketGap         = 150 * time.Millisecond
	sparseConfirmPacketCount = 10
	// sparseAnswerTimeout applies to the request of a sparse packet until another packet follows. Nothing is lost while none
	// does, and the next hop still times out before TCP repeats a SYN.
	sparseAnswerTimeout = 500 * time.Millisecond
	// A TCP sender whose window is lost sends nothing for at least 200 ms, so no packet can carry a request. A subpath
	// is therefore probed when a run of unconfirmed packets is followed by tailProbeDelay of silence, and has timed out
	// before the first retransmission.
	tailProbeDelay       = 55 * time.Millisecond
	tailProbePacketCount = 3
	// A request is repeated when its answer is overdue, and again after half of that time. The subpath times out when
	// the answer to the second repetition is overdue. Each step starts when the previous one has run, so a host that
	// was stalled has time to read an answer that is already in its socket.
	timeoutStep = 3
	// unusedSubpathProbeInterval is how often the flows that avoid a subpath cause a probe of it.
	unusedSubpathProbeInterval = time.Second
)

// probePadding is all zeros.
var probePadding [geneve.MaxTenantMTU]byte

// subpath is the route that datagrams with one outer source port take to a next hop, and their answers back. In a
// network with equal-cost multipath routing it can fail while others work.
type subpath struct {
	// requestedAt and requestedLength describe the last request; confirmedAt and confirmedLength the last answered one.
	requestedAt, confirmedAt         Time
	requestedLength, confirmedLength int
	// unansweredSince is the time of the first request after confirmedAt, or 0. Repetitions are at least as long as that
	// request, so that a subpath that loses only long datagrams is not confirmed by short ones.
	unansweredSince Time
	// step counts the times that the answer was overdue. The next time is stepAt.
	step     int
	stepAt   Time
	isFailed bool

	// sentAt and sentLength describe the last data packet.
	sentAt     Time
	sentLength int
	// uncheckedCount counts the packets since the last request; runLength only those since a silence of tailProbeDelay.
	uncheckedCount, runLength int
	// skippedAt and skippedLength describe a long packet that carried no request because a shorter one was unanswered.
	skippedAt     Time
	skippedLength int
}

// getDeadline returns the time of the subpath's next probe or timeout, or 0.
func (s *subpath) getDeadline() Time {
	switch {
	case s.unansweredSince != 0 && s.step < timeoutStep:
		return s.stepAt
	case s.unansweredSince == 0 && s.skippedLength != 0:
		return s.skippedAt + tailProbeDelay
	case s.unansweredSince == 0 && s.runLength >= tailProbePacketCount:
		return s.sentAt + tailProbeDelay
	}
	return 0
}

// probe is a request for confirmation in a control message of its own.
type probe struct {
	subpathIndex uint8
	// length is that to which its body is padded.
	length int
}

// liveness checks the subpaths to one next hop. Data packets carry the requests, so an unused next hop costs nothing.
// A flow leaves a subpath that times out while another one answers. See journal/decisions/liveness.md.
type liveness struct {
	subpathCount int
	// usesOnlyConfirmed keeps flows off a subpath until it has answered, so that their move to this next hop is lossless.
	usesOnlyConfirmed bool
	// After an overdue request one other subpath is probed, or all if comparesAllSubpaths is set.
	comparesAllSubpaths bool
	// subpaths is nil until it is needed.
	subpaths  []subpath
	roundTrip roundTripEstimate
	// sentAt, requestedAt and confirmedAt are the latest of all subpaths.
	sentAt, requestedAt, confirmedAt Time
	// deadline is the time at which handleDeadline has work, or an earlier one, or 0.
	deadline Time

	// resetAt is the time of the last reset. Answers to earlier requests confirm nothing.
	resetAt Time
	// nextProbe is the result of the next takeProbe.
	nextProbe probe
}

func (l *liveness) getSubpath(index uint8) *subpath {
	if l.subpaths == nil {
		l.subpaths = make([]subpath, l.subpathCount)
	}
	return &l.subpaths[index]
}

// isInUse reports whether the flows that prefer the subpath with index take it.
func (l *liveness) isInUse(index uint8) bool {
	s := l.getSubpath(index)
	return !s.isFailed && (s.confirmedAt != 0 || !l.usesOnlyConfirmed)
}

// selectSubpath returns the subpath of the flow with flowHash. If that cannot be used, it returns a replacement, and
// occasionally probes the preferred one.
func (l *liveness) selectSubpath(now Time, flowHash uint32, sendProbe func(probe)) uint8 {
	index := uint8(flowHash % uint32(l.subpathCount))
	if l.isInUse(index) {
		return index
	}
	preferred := l.getSubpath(index)
	if preferred.requestedAt == 0 || now-preferred.requestedAt >= unusedSubpathProbeInterval {
		preferred.requestedAt = now
		sendProbe(probe{index, preferred.requestedLength})
	}
	for offset := 1; offset < len(l.subpaths); offset++ {
		replacement := uint8((int(index) + offset) % len(l.subpaths))
		if other := &l.subpaths[replacement]; !other.isFailed && other.confirmedAt > preferred.unansweredSince {
			return replacement
		}
	}
	return index
}

// findConfirmedSubpath returns a subpath that has answered a later and no shorter request than the unanswered one
// of index.
func (l *liveness) findConfirmedSubpath(index uint8) (confirmedIndex uint8, isFound bool) {
	unanswered := &l.subpaths[index]
	for offset := 1; offset < len(l.subpaths); offset++ {
		confirmedIndex = uint8((int(index) + offset) % len(l.subpaths))
		other := &l.subpaths[confirmedIndex]
		if !other.isFailed && other.confirmedAt > unanswered.unansweredSince &&
			other.confirmedLength >= unanswered.requestedLength {
			return confirmedIndex, true
		}
	}
	return 0, false
}

// recordPackets records a run of data packets, and returns true if the first is to carry a request. Sparse traffic
// carries one at least every sparseInterval.
func (l *liveness) recordPackets(now Time, index uint8, run [][]byte, sparseInterval time.Duration) (isRequest bool) {
	length := min(len(run[0]), len(probePadding))
	s := l.getSubpath(index)
	isSparseRequest := s.unansweredSince == 0 && len(run) == 1 && now-l.sentAt > maxBusyPacketGap && sparseInterval != 0
	switch {
	case s.unansweredSince != 0:
		l.endSparseTimeout(s)
		isRequest = s.step > 0 && length >= s.requestedLength && now-s.requestedAt >= l.getRepeatInterval(s)
		if length > max(s.requestedLength, s.skippedLength, maxShortProbeLength) {
			s.skippedAt, s.skippedLength = now, length
		}
	case s.confirmedAt == 0, length > max(s.confirmedLength, maxShortProbeLength):
		isRequest = true
	case now-s.confirmedAt >= confirmInterval:
		isRequest = now-s.sentAt <= maxBusyPacketGap ||
			now-l.sentAt <= maxBusyPacketGap && now-l.requestedAt >= confirmInterval ||
			s.uncheckedCount+1 >= sparseConfirmPacketCount || now-l.confirmedAt >= sparseInterval
	}
	if now-s.sentAt >= tailProbeDelay {
		s.runLength = 0
	}
	s.runLength += len(run)
	s.uncheckedCount += len(run)
	s.sentLength = length
	s.sentAt = now
	l.sentAt = now
	if isRequest {
		l.recordRequest(now, s, s.sentLength)
		if isSparseRequest {
			s.stepAt = max(s.stepAt, now+sparseAnswerTimeout)
		}
	}
	l.scheduleSubpath(s)
	return isRequest
}

// getRepeatInterval returns the least time between the requests that packets repeat. After the timeout they are no denser than
// those of a subpath that answers.
func (l *liveness) getRepeatInterval(s *subpath) time.Duration {
	if s.step == timeoutStep {
		return max(l.roundTrip.getAnswerTimeout(), confirmInterval)
	}
	return l.roundTrip.getAnswerTimeout() / 4
}

// endSparseTimeout gives an unanswered request the usual timeout.
func (l *liveness) endSparseTimeout(s *subpath) {
	if s.step == 0 {
		s.stepAt = min(s.stepAt, s.requestedAt+l.roundTrip.getAnswerTimeout())
	}
}

// scheduleSubpath accounts for a change of the deadline of s. The packets of an only subpath postpone the deadline,
// so that its host is never woken while they flow.
func (l *liveness) scheduleSubpath(s *subpath) {
	if len(l.subpaths) == 1 {
		l.deadline = 0
	}
	l.deadline = getEarlier(l.deadline, s.getDeadline())
}

// recordRequest records a request that is repeated until it is answered or times out.
func (l *liveness) recordRequest(now Time, s *subpath, length int) {
	if s.unansweredSince == 0 {
		s.unansweredSince = now.Truncate(time.Microsecond) // That is the resolution of tokens.
		s.requestedLength = length
		s.stepAt = now + l.roundTrip.getAnswerTimeout()
		if length >= s.skippedLength {
			s.skippedLength = 0
		}
	}
	s.uncheckedCount = 0
	s.runLength = 0
	s.requestedAt = now
	l.requestedAt = now
}

// takeProbe returns a probe that is not repeated. Successive probes use all subpaths in turn.
func (l *liveness) takeProbe(now Time) probe {
	taken := l.nextProbe
	l.nextProbe.subpathIndex = uint8((int(taken.subpathIndex) + 1) % l.subpathCount)
	l.requestedAt = now
	return taken
}

// startCheck returns a probe that is repeated, and can time out, like the request of a data packet.
func (l *liveness) startCheck(now Time) probe {
	index := l.takeProbe(now).subpathIndex
	s := l.getSubpath(index)
	l.recordRequest(now, s, 0)
	l.endSparseTimeout(s)
	l.scheduleSubpath(s)
	return probe{index, s.requestedLength}
}

// handleDeadline sends the probes that are due, and advances the subpaths whose answers are overdue.
func (l *liveness) handleDeadline(now Time, sendProbe func(probe)) {
	for index := range uint8(len(l.subpaths)) {
		s := &l.subpaths[index]
		deadline := s.getDeadline()
		switch {
		case deadline == 0 || deadline > now:
		case s.unansweredSince == 0:
			l.recordRequest(now, s, max(s.sentLength, s.skippedLength))
			sendProbe(probe{index, s.requestedLength})
		default:
			l.advanceStep(now, index, sendProbe)
		}
	}
	l.reviewSubpaths()
}

func (l *liveness) advanceStep(now Time, index uint8, sendProbe func(probe)) {
	s := &l.subpaths[index]
	s.step++
	if s.step == timeoutStep {
		return
	}
	s.stepAt = now + l.roundTrip.getAnswerTimeout()*time.Duration(s.step)/2
	l.recordRequest(now, s, s.requestedLength)
	sendProbe(probe{index, s.requestedLength})
	if _, isFound := l.findConfirmedSubpath(index); isFound || s.step < timeoutStep-1 {
		return
	}
	l.probeOtherSubpaths(now, index, sendProbe)
}

// probeOtherSubpaths asks for the answers that show whether only the subpath with index has failed.
func (l *liveness) probeOtherSubpaths(now Time, index uint8, sendProbe func(probe)) {
	s := &l.subpaths[index]
	for offset := 1; offset < len(l.subpaths); offset++ {
		otherIndex := uint8((int(index) + offset) % len(l.subpaths))
		other := &l.subpaths[otherIndex]
		wasAsked := other.requestedAt > s.unansweredSince && other.requestedLength >= s.requestedLength
		if !wasAsked && (other.unansweredSince == 0 || other.isFailed) {
			other.requestedAt = now
			other.requestedLength = s.requestedLength
			sendProbe(probe{otherIndex, s.requestedLength})
			if !l.comparesAllSubpaths {
				return
			}
		}
	}
}

// recordAnswer records the answer to the request that was sent at requestedAt. It returns false if the answer
// confirms nothing, because its request preceded the last reset. A repeated answer changes nothing.
func (l *liveness) recordAnswer(now, requestedAt Time, index uint8) bool {
	if int(index) >= l.subpathCount {
		return false
	}
	if requestedAt > l.confirmedAt {
		l.confirmedAt = requestedAt
		l.roundTrip.addSample(now, requestedAt)
	}
	if requestedAt < l.resetAt {
		return false
	}
	s := l.getSubpath(index)
	if requestedAt > s.confirmedAt && requestedAt >= s.unansweredSince {
		s.confirmedAt = requestedAt
		s.confirmedLength = s.requestedLength
		s.unansweredSince = 0
		s.step = 0
		s.isFailed = false
		l.reviewSubpaths()
	}
	return true
}

// reviewSubpaths marks the subpaths that have timed out while another answered, and sets the deadline.
func (l *liveness) reviewSubpaths() {
	l.deadline = 0
	for index := range uint8(len(l.subpaths)) {
		s := &l.subpaths[index]
		if s.step == timeoutStep && !s.isFailed {
			_, s.isFailed = l.findConfirmedSubpath(index)
		}
		l.deadline = getEarlier(l.deadline, s.getDeadline())
	}
}

// silence is an overdue request after which no subpath has answered one as long.
type silence struct {
	probe
	// since is 0 if there is no such request.
	since      Time
	isTimedOut bool
}

// findSilence returns the next hop's longest silence.
func (l *liveness) findSilence() (longest silence) {
	for index := range uint8(len(l.subpaths)) {
		s := &l.subpaths[index]
		if s.step == 0 || s.isFailed || longest.since != 0 && longest.since <= s.unansweredSince {
			continue
		}
		if _, isFound := l.findConfirmedSubpath(index); !isFound {
			longest = silence{probe{index, s.requestedLength}, s.unansweredSince, s.step == timeoutStep}
		}
	}
	return longest
}

// isOverdue reports whether the subpath of the flow with flowHash has an overdue request, and no other has answered since.
func (l *liveness) isOverdue(flowHash uint32) bool {
	index := uint8(flowHash % uint32(l.subpathCount))
	if s := l.getSubpath(index); s.step == 0 || s.isFailed {
		return false
	}
	_, isFound := l.findConfirmedSubpath(index)
	return !isFound
}

// reset forgets all but the round trip of a next hop that the host stops using. After a silence, the following probes
// are as long as its request.
func (l *liveness) reset(now Time) {
	l.nextProbe.length = l.findSilence().length
	l.resetAt = now.Truncate(time.Microsecond)
	l.subpaths = nil
	l.deadline = 0
}

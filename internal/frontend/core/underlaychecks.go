package core

import (
	"slices"
	"time"
)

const (
	// underlayRoundInterval is the period of a group's padded tick and of its checks. A fault is known after two of them,
	// a heartbeatInterval and the 1.5 s of a host's check.
	underlayRoundInterval = 3 * time.Second
	// The hosts of a frontend make between minRoutineCheckCount and maxRoutineCheckCount routine checks in a round.
	minRoutineCheckCount = 64
	maxRoutineCheckCount = 1000
	// Suspects and groups with a fault share a budget of one check per suspectCheckPeriod, so that failed gateways or late
	// receipts, which make every host a suspect, add little load. Its bursts give priority to new suspects, and then to
	// hosts that may have been repaired.
	suspectCheckPeriod = 40 * time.Millisecond
	suspectCheckBurst  = 320 * suspectCheckPeriod
	repairCheckBurst   = 96 * suspectCheckPeriod
	routineCheckBurst  = 16 * suspectCheckPeriod
)

type groupUnderlay struct {
	nextRoundAt time.Duration
	// routineCredit is the number of routine checks that are due; nextIndex selects the member for the next one.
	routineCredit float64
	nextIndex     int
	// hasNewFault is true if a member has reported a fault during the round.
	hasNewFault bool
}

type memberUnderlay struct {
	// lacksPaddedReceipt is true from the start of a round until the host has exchanged padded datagrams with another.
	lacksPaddedReceipt bool
	// wasChecked is true if the host has been asked for a check since it became a suspect.
	wasChecked bool
	// hasRepairCheck is true if the host has been asked for a check since it reported its fault.
	hasRepairCheck bool
}

// underlayScheduler decides which hosts check their underlay through a gateway. A fault of one host shows in the padded
// tick of each round, which costs no datagram. A fault between a rack and the gateways shows in the routine check, which
// the members of a group make in rotation. A request waits for the next tick or heartbeat. See journal/decisions/underlay-faults.md.
type underlayScheduler struct {
	loop          *Loop
	suspectBudget tokenBucket
}

// startRoundIfDue requests the checks that follow from the last round, and returns true, if a round starts with this tick.
func (u *underlayScheduler) startRoundIfDue(due *group) bool {
	now := u.loop.scheduler.now
	if now < due.underlay.nextRoundAt || due.link.isSilent() {
		return false
	}
	if due.underlay.nextRoundAt == 0 {
		// Groups that form together get different phases.
		due.underlay.nextRoundAt = now + time.Duration(mixHash(due.members[0].hostID, 0)%uint64(underlayRoundInterval))
		return false
	}
	due.underlay.nextRoundAt = now + underlayRoundInterval - u.loop.groups.interval/2
	u.requestRoutineChecks(due)
	for _, member := range due.members {
		u.reviewMember((*Session)(member), due.underlay.hasNewFault)
	}
	due.underlay.hasNewFault = false
	return true
}

// requestRoutineChecks selects members without a fault, because only those can show a new one of the group.
func (u *underlayScheduler) requestRoutineChecks(due *group) {
	state := &due.underlay
	memberCount := len(due.members)
	share := minRoutineCheckCount * float64(memberCount) / float64(max(len(u.loop.sessions.open), minRoutineCheckCount))
	state.routineCredit += max(share, min(1, maxRoutineCheckCount/float64(len(u.loop.groups.all))))
	checkCount := int(state.routineCredit)
	state.routineCredit -= float64(checkCount)
	hasFault := slices.ContainsFunc(due.members, func(member *memberSession) bool { return member.underlayFault != "" })
	for visitedCount := 0; checkCount > 0 && visitedCount < memberCount; visitedCount++ {
		session := (*Session)(due.members[state.nextIndex%memberCount])
		if session.canTick() && session.underlayFault == "" {
			if hasFault && !u.requestBudgetedCheck(session, routineCheckBurst) {
				return
			}
			session.dirtyParts |= partUnderlayCheck
			checkCount--
		}
		state.nextIndex++
	}
}

// reviewMember requests a check if the host is a suspect.
func (u *underlayScheduler) reviewMember(session *Session, hasGroupFault bool) {
	state := &session.member.underlay
	isReceiptInTransit := session.member.group.link.roundTrip > underlayRoundInterval/2
	switch {
	case !session.canTick() || isReceiptInTransit && session.underlayFault == "" || !state.lacksPaddedReceipt && !hasGroupFault && session.underlayFault == "":
		state.wasChecked = false
	case session.underlayFault != "":
		state.hasRepairCheck = u.requestBudgetedCheck(session, repairCheckBurst) || state.hasRepairCheck
	case state.wasChecked && !hasGroupFault:
		u.requestBudgetedCheck(session, routineCheckBurst)
	default:
		state.wasChecked = u.requestBudgetedCheck(session, suspectCheckBurst)
	}
	state.lacksPaddedReceipt = session.canTick()
}

// requestBudgetedCheck returns false if the host gets no request, because burst is used up.
func (u *underlayScheduler) requestBudgetedCheck(session *Session, burst time.Duration) bool {
	now := u.loop.scheduler.now
	if session.dirtyParts&partUnderlayCheck == 0 && u.suspectBudget.getReadyTime(burst) <= now {
		u.suspectBudget.charge(now, suspectCheckPeriod)
		session.dirtyParts |= partUnderlayCheck
	}
	return session.dirtyParts&partUnderlayCheck != 0
}

// recordPaddedReceipt takes the receipt of session for a padded tick. The relay's own has not passed the underlay padded.
func recordPaddedReceipt(session, relay *Session) {
	if session != relay {
		session.member.underlay.lacksPaddedReceipt = false
		relay.member.underlay.lacksPaddedReceipt = false
	}
}

// recordFault takes the host's report of fault, which is "" after a repair.
func (u *underlayScheduler) recordFault(session *Session, fault string) {
	switch {
	case session.underlayFault == "" && fault != "":
		session.member.relayFailureCount++
		session.member.group.underlay.hasNewFault = true
	case session.underlayFault != "" && fault == "" && session.member.underlay.hasRepairCheck:
		// A check that shows a repair is free, so that the faults of a whole fleet soon clear. The late answer to the check
		// that reported the fault is no such check.
		u.suspectBudget.fullAt -= suspectCheckPeriod
	}
	session.member.underlay.hasRepairCheck = false
	session.underlayFault = fault
}

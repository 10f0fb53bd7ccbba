package core

import (
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/session/sessioncodec"
)

const (
	// A host gets the versions that nobody awaits at most once per interval. That is what sharedVersionPeriod allows,
	// from minVersionInterval to Config.VersionInterval. A frontend with few hosts lowers the minimum to
	// intervalPerSession for each.
	minVersionInterval = 170 * time.Millisecond
	intervalPerSession = 250 * time.Microsecond
	minTimerResolution = 2 * time.Millisecond

	// A round sends a tenant's stable version to all its hosts at once. A small tenant has one after each change, at
	// least smallRoundPeriod per port apart. Any tenant has one for an awaited version, at least awaitedRoundPeriod per
	// port but no more than maxRoundInterval apart.
	maxSmallTenantPortCount = 256
	smallRoundPeriod        = 200 * time.Microsecond
	awaitedRoundPeriod      = 20 * time.Microsecond
	maxRoundInterval        = 50 * time.Millisecond

	// Large tenants' rounds send at once within a budget of one message per awaitedVersionPeriod. Beyond it they only
	// shorten each host's interval to awaitedVersionInterval, so that the waits of all tenants share messages.
	awaitedVersionPeriod   = 2 * time.Millisecond
	awaitedVersionBurst    = 5 * time.Second
	awaitedVersionInterval = 330 * time.Millisecond
)

// versionRound is the state of one tenant's rounds.
type versionRound struct {
	position heapPosition
	// The last round started at startedAt and sent version.
	startedAt time.Duration
	version   uint64
	// isCoalesced is true if the last round only shortened its hosts' intervals.
	isCoalesced bool
	// The range of the awaited versions that no round has sent. Both are 0 if there is none.
	minAwaitedVersion uint64
	maxAwaitedVersion uint64
}

func (t *tenantIndex) getHeapPosition() *heapPosition { return &t.round.position }

// needsPromptVersion reports whether the host lacks a version that must not wait for its interval.
func (h *hostTenant) needsPromptVersion() bool {
	heldVersion := max(h.sentAppliedVersion, h.reportedVersion)
	return heldVersion < h.awaitedVersion || heldVersion < h.tenant.round.version && !h.tenant.round.isCoalesced
}

// versionScheduler decides when a loop's hosts learn of versions that leave their slices alone.
// journal/version-interval.md compares it with one interval for all.
type versionScheduler struct {
	state     *model.State
	stable    *stableTracker
	scheduler *scheduler

	maxInterval   time.Duration
	interval      time.Duration
	rounds        keyedHeap[*tenantIndex]
	isStarved     bool
	roundTrips    roundTripEstimator
	awaitedBudget tokenBucket
	promptBudget  tokenBucket
	// expectedReports lists the sessions for whose datagram reports work waits, oldest first.
	expectedReports []expectedReport
}

type expectedReport struct {
	session  *Session
	sequence uint64
	deadline time.Duration
}

func (v *versionScheduler) setSessionCounts(loopSessionCount, totalSessionCount int) {
	minInterval := min(time.Duration(totalSessionCount)*intervalPerSession, minVersionInterval)
	interval := max(time.Duration(loopSessionCount)*sharedVersionPeriod, minInterval)
	v.interval = min(v.roundTrips.scaleInterval(interval), v.maxInterval)
}

func (v *versionScheduler) getTimerResolution() time.Duration {
	return max(minTimerResolution, (v.interval / 64).Truncate(time.Millisecond))
}

// markAdvance marks the hosts that do not know of the tenant's new stable version.
func (v *versionScheduler) markAdvance(tenant *tenantIndex) {
	for _, current := range tenant.currentHosts {
		entry := (*hostTenant)(current)
		entry.isCurrent = false
		session := entry.session
		if session.phase == phaseClosed {
			continue
		}
		session.dirtyTenants = append(session.dirtyTenants, entry)
		if len(session.dirtyTenants) == 1 {
			v.advanceTimer(session)
		}
		if entry.needsPromptVersion() {
			v.scheduler.enqueueEntry(entry, classVersions)
		}
	}
	clear(tenant.currentHosts)
	tenant.currentHosts = tenant.currentHosts[:0]
	v.scheduleRound(tenant)
}

// awaitOnHost sends version to the host of entry as soon as it is stable.
func (v *versionScheduler) awaitOnHost(entry *hostTenant, version uint64) {
	entry.awaitedVersion = max(entry.awaitedVersion, version)
	v.scheduler.enqueueEntry(entry, classVersions)
}

// awaitOnAllHosts sends version in the first round after it is stable.
func (v *versionScheduler) awaitOnAllHosts(tenant *tenantIndex, version uint64) {
	round := &tenant.round
	if version <= round.version {
		return
	}
	if round.minAwaitedVersion == 0 || version < round.minAwaitedVersion {
		round.minAwaitedVersion = version
	}
	round.maxAwaitedVersion = max(round.maxAwaitedVersion, version)
	v.scheduleRound(tenant)
}

func (v *versionScheduler) scheduleRound(tenant *tenantIndex) {
	current := v.state.GetTenant(tenant.id)
	if current == nil {
		return
	}
	round := &tenant.round
	portCount := current.PortCount()
	stableVersion := v.stable.getStableVersion(tenant.id, current.Version())
	switch {
	case round.minAwaitedVersion != 0 && round.minAwaitedVersion <= stableVersion:
		v.rounds.lowerKey(tenant, round.startedAt+min(time.Duration(portCount)*awaitedRoundPeriod, maxRoundInterval))
	case portCount > maxSmallTenantPortCount || round.position != 0 || v.isStarved:
	case v.promptBudget.getReadyTime(promptVersionBurst) <= v.scheduler.now:
		v.promptBudget.charge(v.scheduler.now, time.Duration(len(tenant.hosts))*promptVersionPeriod)
		v.rounds.setKey(tenant, round.startedAt+time.Duration(portCount)*smallRoundPeriod)
	}
}

func (v *versionScheduler) startDueRounds() {
	for v.rounds.getMinKey() <= v.scheduler.now {
		tenant := v.rounds.getMin()
		v.rounds.remove(tenant)
		round := &tenant.round
		round.startedAt = v.scheduler.now
		round.version = v.stable.getStableVersion(tenant.id, getTenantVersion(v.state, tenant.id))
		round.minAwaitedVersion = max(round.minAwaitedVersion, round.version+1)
		if round.maxAwaitedVersion <= round.version {
			round.minAwaitedVersion = 0
			round.maxAwaitedVersion = 0
		}
		v.sendRound(tenant)
	}
}

func (v *versionScheduler) sendRound(tenant *tenantIndex) {
	current := v.state.GetTenant(tenant.id)
	isLarge := current != nil && current.PortCount() > maxSmallTenantPortCount
	round := &tenant.round
	round.isCoalesced = isLarge && v.awaitedBudget.getReadyTime(awaitedVersionBurst) > v.scheduler.now
	for _, entry := range tenant.hosts {
		session := entry.session
		switch {
		case max(entry.sentAppliedVersion, entry.reportedVersion) >= round.version || session.phase != phaseActive:
		case round.isCoalesced:
			session.times.versionAt = min(session.times.versionAt, session.times.awaitedVersionAt)
			v.advanceTimer(session)
		default:
			v.scheduler.enqueueEntry(entry, classVersions)
			if isLarge {
				v.awaitedBudget.charge(v.scheduler.now, awaitedVersionPeriod)
			}
		}
	}
}

// appendVersions adds the numbers of the session's marked tenants to update, whose ports are complete, and removes
// the tenants that have no port left.
func (v *versionScheduler) appendVersions(session *Session, update *sessionv1.Update) {
	dirtyTenants := session.dirtyTenants
	session.dirtyTenants = dirtyTenants[:0]
	for _, entry := range dirtyTenants {
		tenantID := entry.tenant.id
		isSliceChanged := entry.isSliceChanged
		entry.isSliceChanged = false
		if entry.portCount == 0 {
			update.RemovedTenantIds = append(update.RemovedTenantIds, tenantID)
			entry.removalSequence = session.sentSequence + 1
			session.removedTenants = append(session.removedTenants, entry)
			continue
		}
		versions := sessioncodec.TenantVersions{TenantID: tenantID, Slice: getTenantVersion(v.state, tenantID)}
		stableVersion := v.stable.getStableVersion(tenantID, versions.Slice)
		versions.Applied = min(stableVersion, entry.getRuleVersionLimit())
		if isSliceChanged || versions.Applied > max(entry.sentAppliedVersion, entry.reportedVersion) {
			update.Versions = sessioncodec.AppendVersions(update.Versions, versions)
			entry.sentSliceVersion = versions.Slice
			entry.sentAppliedVersion = max(entry.sentAppliedVersion, versions.Applied)
		}
		if versions.Applied < stableVersion {
			session.dirtyTenants = append(session.dirtyTenants, entry)
		} else {
			entry.addToCurrentHosts()
		}
	}
	clear(dirtyTenants[len(session.dirtyTenants):])
	// The jitter separates the hosts that a stall or one change has grouped.
	jitter := time.Duration(mixHash(session.hostID, session.sentSequence) % uint64(v.interval/8+1))
	session.times.awaitedVersionAt = v.scheduler.now + awaitedVersionInterval - jitter/2
	session.times.versionAt = v.scheduler.now + max(v.interval-jitter, minTimerResolution)
}

// computeTimer returns the time of the session's next heartbeat, retransmission or coalesced message.
func (v *versionScheduler) computeTimer(session *Session) time.Duration {
	dueAt := min(session.times.heartbeatAt, session.getCoalescedWorkTime())
	if session.datagram.isOutstanding() {
		dueAt = min(dueAt, session.datagram.retransmitAt)
	}
	// Overdue sessions are served in the order in which they could first be sent a message.
	return max(dueAt, v.scheduler.now)
}

// advanceTimer is called after a change that may make the session's timer due earlier.
func (v *versionScheduler) advanceTimer(session *Session) {
	if session.phase != phaseClosed {
		v.scheduler.timers.lowerKey(session, v.computeTimer(session))
	}
}

// expectReport notes that work waits for the session's report, if that will be a datagram. A lost one is then
// repeated early.
func (v *versionScheduler) expectReport(session *Session) {
	if session.datagram.isOutstanding() {
		datagram := &session.datagram
		datagram.retransmitAt = min(datagram.retransmitAt, datagram.sentAt+v.roundTrips.getAwaitedTimeout())
		v.advanceTimer(session)
		expected := expectedReport{session, session.sentSequence, datagram.retransmitAt}
		v.expectedReports = append(v.expectedReports[v.countResolvedReports():], expected)
	}
}

// countResolvedReports returns the number of leading expectedReports that have arrived or timed out.
func (v *versionScheduler) countResolvedReports() int {
	for index, expected := range v.expectedReports {
		if expected.session.acknowledgedSequence < expected.sequence && v.scheduler.now < expected.deadline {
			return index
		}
	}
	return len(v.expectedReports)
}

func (v *versionScheduler) isReportAwaited() bool {
	v.expectedReports = v.expectedReports[v.countResolvedReports():]
	return len(v.expectedReports) > 0
}

// mixHash returns a well-distributed hash of two numbers.
func mixHash(a, b uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := a*multiplier ^ b
	for range 2 {
		hash = (hash ^ hash>>32) * multiplier
	}
	return hash ^ hash>>29
}

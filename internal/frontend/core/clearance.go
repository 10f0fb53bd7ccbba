package core

import (
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/model"
)

// listingTimeout is how long a host may leave an update unacknowledged before its session is listed. Until then its
// pending changes delay every wait for their tenants.
const listingTimeout = 500 * time.Millisecond

type changeKind uint8

const (
	// changeOfRule: the host may still hold a direct rule toward the host subjectID that the session's table lacks.
	changeOfRule changeKind = iota
	// changeOfPort: the port subjectID has arrived, changed or left.
	changeOfPort
	// changeOfTenant: any of the tenant's ports on the host may have changed.
	changeOfTenant
)

type changeKey struct {
	kind                changeKind
	tenantID, subjectID uint64
}

// pendingChange is a change to a host's slice that the host has not acknowledged.
type pendingChange struct {
	changeKey
	// exactVersion is a tenant version at which what the host holds instead was exact.
	exactVersion uint64
	// sequence is that of the update that completed the change, or unsentSequence.
	sequence uint64
}

const unsentSequence = ^uint64(0)

// sessionClearance is what a session contributes to the frontend's queryv1.Clearance.
type sessionClearance struct {
	sessionOrder
	sessionBaseline
	changes []pendingChange
	// unacknowledgedSince is valid while an update is unacknowledged. Each acknowledgement renews it.
	unacknowledgedSince time.Duration
	// isListed and hasLostRules are those of queryv1.SessionRecord. isBusy is true while the session is in busySessions.
	isListed, hasLostRules, isBusy bool
	// hasEndedRule is true if the published record may have a registered rule that only a pending change keeps there.
	hasEndedRule bool
}

// clearanceTracker follows the work that keeps a tenant's version from being in force on the hosts of one loop. Its cost
// grows with that work, and not with the number of hosts.
type clearanceTracker struct {
	loop *Loop
	// These three hold at least the unlisted sessions with pending changes, the entries with a stale rule that limits their
	// version, and the tenants with a pending scan. collectExceptions removes the others.
	busySessions   []*Session
	staleEntries   []*hostTenant
	scannedTenants []*tenantIndex

	// changedHostIDs has the hosts whose record may differ from the published one.
	changedHostIDs map[uint64]bool
	// selfListingHostIDs has the hosts whose published record lists a changed port.
	selfListingHostIDs map[uint64]bool
	// evictedRecords has the record of each host whose latest session is forgotten.
	evictedRecords map[uint64]*queryv1.SessionRecord
	inherited      inheritedHosts
	// requestedBaseline is the baseline that all open sessions have been asked to acknowledge, if isRequested is true.
	requestedBaseline uint64
	isRequested       bool
	// hasProgress is true if an exception may have ended since TakeClearanceProgress.
	hasProgress bool
	// A session that opens before awaitedUntil may be that of a host which blocks a wait.
	awaitedUntil time.Duration
}

func newClearanceTracker(loop *Loop) *clearanceTracker {
	return &clearanceTracker{
		loop: loop, changedHostIDs: map[uint64]bool{}, selfListingHostIDs: map[uint64]bool{},
		evictedRecords: map[uint64]*queryv1.SessionRecord{},
	}
}

func (t *clearanceTracker) addChange(session *Session, key changeKey, exactVersion uint64) {
	state := &session.clearance
	state.changes = append(state.changes, pendingChange{key, exactVersion, unsentSequence})
	t.handleSliceChange(session)
}

// handleSliceChange is called when the session's pending changes or direct rules have changed.
func (t *clearanceTracker) handleSliceChange(session *Session) {
	switch state := &session.clearance; {
	case state.isListed:
		t.changedHostIDs[session.hostID] = true
	case !state.isBusy && len(state.changes) > 0:
		state.isBusy = true
		t.busySessions = append(t.busySessions, session)
	}
}

// recordSentRule is called after a new or changed direct rule has been added to an update.
func (t *clearanceTracker) recordSentRule(session *Session) {
	session.clearance.hasOwnRules = true
	t.handleSliceChange(session)
}

// addPortChange is called for each host that has or had a port which version has changed. session may be nil.
func (t *clearanceTracker) addPortChange(session *Session, port model.Port, version uint64) {
	if session != nil && session.followsPorts() {
		t.addChange(session, changeKey{changeOfPort, port.TenantID(), port.ID()}, version-1)
	}
}

// addTenantChange is called when any port of entry may have changed after exactVersion.
func (t *clearanceTracker) addTenantChange(entry *hostTenant, exactVersion uint64) {
	if session := entry.session; session.followsPorts() && session.tenants.Get(entry.tenant.id) == entry {
		t.addChange(session, changeKey{kind: changeOfTenant, tenantID: entry.tenant.id}, exactVersion)
	}
}

// addRuleChange is called before the frontend replaces or forgets a direct rule.
func (t *clearanceTracker) addRuleChange(rule *directRule) {
	if rule.isHeld {
		t.addChange(rule.entry.session, rule.getChangeKey(), t.getExactVersion(rule))
	}
}

func (r *directRule) getChangeKey() changeKey {
	return changeKey{changeOfRule, r.entry.tenant.id, r.heldPeerHostID}
}

// getExactVersion returns a tenant version at which the rule that the host holds was exact.
func (t *clearanceTracker) getExactVersion(rule *directRule) uint64 {
	tenant := rule.entry.tenant
	return min(rule.exactVersion, tenant.getScanVersionLimit(), getTenantVersion(t.loop.frontend.state, tenant.id))
}

func (t *tenantIndex) getScanVersionLimit() uint64 {
	limit := uint64(noVersionLimit)
	for _, scan := range t.rules.pendingScans {
		limit = min(limit, scan.exactVersion)
	}
	return limit
}

// addStaleRule is called when a rule limits the version of entry.
func (t *clearanceTracker) addStaleRule(entry *hostTenant) {
	if !entry.rules.isTrackedAsStale {
		entry.rules.isTrackedAsStale = true
		t.staleEntries = append(t.staleEntries, entry)
	}
}

func (t *clearanceTracker) addScan(tenant *tenantIndex) {
	if !tenant.rules.isTrackedAsScanned {
		tenant.rules.isTrackedAsScanned = true
		t.scannedTenants = append(t.scannedTenants, tenant)
	}
}

// recordSentChanges is called after a sequenced update, which has every removal of a rule and, in an active session, every
// changed port.
func (t *clearanceTracker) recordSentChanges(session *Session) {
	state := &session.clearance
	if session.acknowledgedSequence+1 == session.sentSequence {
		state.unacknowledgedSince = t.loop.scheduler.now
	}
	for index := range state.changes {
		change := &state.changes[index]
		isSent := change.kind == changeOfRule || session.phase == phaseActive && !session.isRefreshing(change.changeKey)
		if isSent && change.sequence == unsentSequence {
			change.sequence = session.sentSequence
		}
	}
}

// isRefreshing reports whether a portRefresh has yet to send a part of the change with key.
func (s *Session) isRefreshing(key changeKey) bool {
	if key.kind != changeOfTenant {
		return false
	}
	entry := s.tenants.Get(key.tenantID)
	return entry != nil && entry.refresh != nil
}

// handleAcknowledgement is called after the session's acknowledgedSequence has risen.
func (t *clearanceTracker) handleAcknowledgement(session *Session) {
	state := &session.clearance
	state.unacknowledgedSince = t.loop.scheduler.now
	t.hasProgress = t.hasProgress || len(state.changes) > 0
	state.changes = slices.DeleteFunc(state.changes, func(change pendingChange) bool {
		return change.sequence <= session.acknowledgedSequence
	})
	if len(state.changes) == 0 && cap(state.changes) > maxRetainedChangeCount {
		state.changes = nil
	}
	t.confirmOrder(session)
	t.confirmBaseline(session)
	t.publishIfAwaited(session)
	if state.hasEndedRule {
		state.hasEndedRule = len(state.changes) > 0
		t.changedHostIDs[session.hostID] = true
	}
	if !state.isListed {
		return
	}
	// Listing drops the changes of ports that have left, so only a host that lacks no port change may end it.
	state.isListed = !state.isSynchronized || !session.isIdle() || session.hasPortChange
	t.changedHostIDs[session.hostID] = true
	t.handleSliceChange(session)
}

// maxRetainedChangeCount is the capacity of sessionClearance.changes that an idle session keeps.
const maxRetainedChangeCount = 4

func (t *clearanceTracker) listSession(session *Session) {
	session.clearance.isListed = true
	t.changedHostIDs[session.hostID] = true
}

// listIfUnresponsive reports whether session is listed.
func (t *clearanceTracker) listIfUnresponsive(session *Session) bool {
	state := &session.clearance
	isOverdue := t.loop.scheduler.now-state.unacknowledgedSince >= listingTimeout
	if !state.isListed && session.acknowledgedSequence < session.sentSequence && isOverdue {
		t.listSession(session)
	}
	return state.isListed
}

// collectExceptions lowers exactVersions, which is keyed by tenant ID, for all unfinished work outside listed sessions.
func (t *clearanceTracker) collectExceptions(exactVersions map[uint64]uint64) {
	addException := func(tenantID, exactVersion uint64) {
		if listed, found := exactVersions[tenantID]; !found || exactVersion < listed {
			exactVersions[tenantID] = exactVersion
		}
	}
	t.busySessions = slices.DeleteFunc(t.busySessions, func(session *Session) bool {
		state := &session.clearance
		if state.isBusy = len(state.changes) > 0 && !t.listIfUnresponsive(session); state.isBusy {
			for _, change := range state.changes {
				addException(change.tenantID, change.exactVersion)
			}
		}
		return !state.isBusy
	})
	t.staleEntries = slices.DeleteFunc(t.staleEntries, func(entry *hostTenant) bool {
		limit := entry.getRuleVersionLimit()
		if entry.rules.isTrackedAsStale = limit != noVersionLimit; entry.rules.isTrackedAsStale && !t.listIfUnresponsive(entry.session) {
			addException(entry.tenant.id, limit)
		}
		return !entry.rules.isTrackedAsStale
	})
	t.scannedTenants = slices.DeleteFunc(t.scannedTenants, func(tenant *tenantIndex) bool {
		if limit := tenant.getScanVersionLimit(); limit != noVersionLimit {
			addException(tenant.id, limit)
		}
		tenant.rules.isTrackedAsScanned = len(tenant.rules.pendingScans) > 0
		return !tenant.rules.isTrackedAsScanned
	})
}

// TakeClearanceProgress reports whether the loop may have ended an exception since the previous call.
func (l *Loop) TakeClearanceProgress() bool {
	t := l.clearance
	hasProgress := t.hasProgress || len(t.staleEntries)+len(t.scannedTenants) > 0
	t.hasProgress = false
	return hasProgress
}

// PublishClearance returns the current clearance, without its process ID, with the sessions that have changed since the
// previous call. The caller calls it at least after each RunTimers.
func (f *Frontend) PublishClearance() *queryv1.Clearance {
	positions := f.state.Positions.Clone()
	clearance := &queryv1.Clearance{
		Epoch: positions.Epoch, Indexes: positions.Indexes,
		RegistrationSequence: f.registrars.sequence.Load(), Registrars: f.registrars.getPublishedNames(), Registrations: f.registrations,
	}
	exactVersions := map[uint64]uint64{}
	for _, loop := range f.loops {
		loop.clearance.collectExceptions(exactVersions)
		clearance.Sessions = loop.clearance.appendChangedRecords(clearance.Sessions)
	}
	f.collectWithheldExceptions(exactVersions)
	for _, tenantID := range sortKeys(exactVersions) {
		exception := &queryv1.TenantException{TenantId: tenantID, ExactVersion: exactVersions[tenantID]}
		clearance.Exceptions = append(clearance.Exceptions, exception)
	}
	return clearance
}

// DescribeSessions returns the sessions of a complete clearance. No other call may lie between PublishClearance and this one.
func (f *Frontend) DescribeSessions() (records []*queryv1.SessionRecord) {
	for _, loop := range f.loops {
		for _, hostID := range slices.Concat(sortKeys(loop.sessions.byHost), sortKeys(loop.clearance.evictedRecords)) {
			records = append(records, loop.clearance.describeHost(hostID))
		}
	}
	return records
}

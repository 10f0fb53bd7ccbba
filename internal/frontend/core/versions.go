package core

import (
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// A round sends a small tenant's stable version straight to all its hosts, after each change. Rounds are at least
// smallRoundPeriod per port apart.
const (
	maxSmallTenantPortCount = 128
	smallRoundPeriod        = 200 * time.Microsecond
)

// versionRound is the state of one tenant's immediate versions.
type versionRound struct {
	position heapPosition
	// The last round started at startedAt and sent version.
	startedAt time.Duration
	version   uint64
	// awaiting holds the entries whose awaitedVersion is not stable yet.
	awaiting []*hostTenant
}

func (t *tenantIndex) getHeapPosition() *heapPosition { return &t.round.position }

// needsImmediateVersion reports whether the host has not been sent a version that must not wait for its group's tick.
func (h *hostTenant) needsImmediateVersion() bool {
	immediateVersion := min(max(h.awaitedVersion, h.tenant.round.version), h.tenant.stableVersion)
	return max(h.sentAppliedVersion, h.reportedVersion) < immediateVersion
}

// lacksStableVersion reports whether the host holds the tenant, and has not reported its stable version.
func (h *hostTenant) lacksStableVersion() bool {
	return h.reportedVersion < h.tenant.stableVersion && h.removalSequence == 0
}

// getEnforcedVersion returns the highest version that the host may be told in a message without ports and direct rules.
func (h *hostTenant) getEnforcedVersion() uint64 {
	hasUnsentRemoval := h.rules != nil && h.session.rules != nil && len(h.session.rules.removedKeys) > 0
	if h.isSliceChanged || hasUnsentRemoval || h.session.lacksPort(h.tenant.id, h.session.sentSequence+1) {
		return 0
	}
	version := min(h.tenant.stableVersion, h.getRuleVersionLimit())
	if h.refresh != nil {
		version = min(version, h.refresh.exactVersion)
	}
	return version
}

// versionScheduler selects the versions that go straight to a host: those of small tenants, and those that a wait names.
// All others wait for the tick of the host's group. journal/decisions/group-ticks.md has the measurements.
type versionScheduler struct {
	tenants   tenantTable
	scheduler *scheduler

	rounds          keyedHeap[*tenantIndex]
	immediateBudget tokenBucket
}

// refreshStableVersion is called when the tenant's stable version may have changed. current is the replica's tenant, or
// nil. It costs the same for any large tenant.
func (v *versionScheduler) refreshStableVersion(tenant *tenantIndex, current *model.Tenant) {
	if current == nil {
		tenant.stableVersion = 0
		return
	}
	tenant.stableVersion = v.tenants.frontend.stable.getStableVersion(tenant.id, current.Version())
	round := &tenant.round
	round.awaiting = slices.DeleteFunc(round.awaiting, func(entry *hostTenant) bool {
		v.sendIfImmediate(entry)
		return entry.awaitedVersion <= tenant.stableVersion
	})
	portCount := current.PortCount()
	if portCount <= maxSmallTenantPortCount && round.position == 0 && v.hasImmediateBudget(immediateVersionBurst) {
		v.chargeImmediateVersions(len(tenant.hosts))
		v.rounds.setKey(tenant, round.startedAt+time.Duration(portCount)*smallRoundPeriod)
	}
}

func (v *versionScheduler) hasImmediateBudget(burst time.Duration) bool {
	return v.immediateBudget.getReadyTime(burst) <= v.scheduler.now
}

func (v *versionScheduler) chargeImmediateVersions(hostCount int) {
	v.immediateBudget.charge(v.scheduler.now, time.Duration(hostCount*v.scheduler.loopCount)*immediateVersionPeriod)
}

// awaitOnHost sends version to the host of entry as soon as it is stable. Only the tenant's budget limits that. It is also
// charged to the budget of the rounds, up to a bounded debt, so that those yield to waits.
func (v *versionScheduler) awaitOnHost(entry *hostTenant, version uint64) {
	tenant := entry.tenant
	if entry.awaitedVersion <= tenant.stableVersion && version > tenant.stableVersion {
		tenant.round.awaiting = append(tenant.round.awaiting, entry)
	}
	isInRound := tenant.round.position != 0 || version <= tenant.round.version
	if version > entry.awaitedVersion && !isInRound && v.hasImmediateBudget(2*immediateVersionBurst) {
		v.chargeImmediateVersions(1)
	}
	entry.awaitedVersion = max(entry.awaitedVersion, version)
	v.sendIfImmediate(entry)
}

func (v *versionScheduler) sendIfImmediate(entry *hostTenant) {
	if entry.needsImmediateVersion() && entry.session.phase == phaseActive {
		v.scheduler.enqueueEntry(entry, classVersions)
	}
}

func (v *versionScheduler) startDueRounds() {
	for v.rounds.getMinKey() <= v.scheduler.now {
		tenant := v.rounds.getMin()
		v.rounds.remove(tenant)
		tenant.round.startedAt = v.scheduler.now
		tenant.round.version = tenant.stableVersion
		for _, entry := range tenant.hosts {
			v.sendIfImmediate(entry)
		}
	}
}

// appendVersions adds the versions of the changed tenants to update, whose ports and rules are complete, and removes
// those that have no port left. If includesUnchanged is true, it also adds the other versions that the host lacks.
func (v *versionScheduler) appendVersions(session *Session, update *sessionv1.Update, includesUnchanged bool) {
	if includesUnchanged {
		for _, element := range session.tenants.Entries() {
			entry := element.Value
			if !entry.isSliceChanged && entry.lacksStableVersion() && entry.getEnforcedVersion() > entry.reportedVersion {
				v.appendVersion(entry, update)
			}
		}
	}
	for _, entry := range session.dirtyTenants {
		entry.isSliceChanged = false
		if entry.portCount > 0 {
			v.appendVersion(entry, update)
			continue
		}
		update.RemovedTenantIds = append(update.RemovedTenantIds, entry.tenant.id)
		entry.removalSequence = session.sentSequence + 1
		entry.refresh = nil
		session.removedTenants = append(session.removedTenants, entry)
	}
	clear(session.dirtyTenants)
	session.dirtyTenants = session.dirtyTenants[:0]
}

func (v *versionScheduler) appendVersion(entry *hostTenant, update *sessionv1.Update) {
	versions := sessioncodec.TenantVersions{
		TenantID: entry.tenant.id,
		Slice:    getTenantVersion(v.tenants.frontend.state, entry.tenant.id),
		Applied:  entry.getEnforcedVersion(),
	}
	update.Versions = sessioncodec.AppendVersions(update.Versions, versions)
	entry.sentSliceVersion = versions.Slice
	entry.sentAppliedVersion = max(entry.sentAppliedVersion, versions.Applied)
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

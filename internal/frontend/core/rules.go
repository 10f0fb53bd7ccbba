package core

import (
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/session/sessioncodec"
)

const (
	// maxRuleStaleness is how long a direct rule may delay its tenant's version on its host. It is then withdrawn, if
	// the gateways have capacity, and the tenant gets no new ones there for offloadSuspension.
	maxRuleStaleness  = 1200 * time.Millisecond
	offloadSuspension = 15 * time.Second
	// maxRuleBytesPerUpdate is the size of permission sets after which an update takes no further rule.
	maxRuleBytesPerUpdate = 64 << 10
	// maxQueuedFlowCount bounds one tenant's flows that wait for a decision. Hosts report the others again.
	maxQueuedFlowCount = 8192
)

// directRule is one offloaded flow of one session.
type directRule struct {
	dependency policy.Dependency
	use        serviceUse
	ruleStaleness

	entry      *hostTenant
	flow       *offload.Flow[*directRule]
	peerPortID uint64
	// isHeld is true if the host has a rule with this key. sent is zero until this session has sent it.
	isHeld    bool
	isRemoved bool
	sent      ruleResult
	// heldPeerHostID is the peer's host in the rule that the host holds, or 0 if that is unknown.
	heldPeerHostID uint64
	// reportedPath is unspecified until the host has reported one.
	reportedPath sessionv1.RulePath
	registration ruleRegistration

	// A resolution before repeatedUntil counts as repeated.
	repeatedUntil   time.Duration
	repetitionCount int

	listIndex int
	portLinks [2]portLink
}

func (r *directRule) getListIndex() *int { return &r.listIndex }

// sessionRules holds the direct rules of one session.
type sessionRules struct {
	table *offload.Table[*directRule]
	// The next sequenced update removes these.
	removedKeys   []offload.Key
	removedSetIDs []uint64
	lastSetID     uint64
	// expiryCheckAt is never while a round trip for the expiry of rules is outstanding.
	expiryCheckAt time.Duration
}

// tenantRules holds the direct rules of one tenant.
type tenantRules struct {
	all indexedList[*directRule]
	// pendingScans holds the changes that have not been compared with all rules yet, oldest first.
	pendingScans []*ruleScan
	// sets counts the hosts that hold each permission set.
	sets permissionTable
	// Rules are narrowed while refreshBudget is empty.
	refreshBudget tokenBucket
	// isTrackedAsScanned is true while the tenant is in clearanceTracker.scannedTenants.
	isTrackedAsScanned bool
}

// hostTenantRules holds the direct rules of one tenant on one host.
type hostTenantRules struct {
	suspendedUntil time.Duration
	count          int
	// stale is in the order in which rules became stale.
	stale []*directRule
	// isTrackedAsStale is true while the entry is in clearanceTracker.staleEntries.
	isTrackedAsStale bool
	// sets counts the uses of each permission set that the host holds.
	sets permissionTable
}

func (s *Session) listFlows() []*offload.Flow[*directRule] {
	if s.rules == nil {
		return nil
	}
	return s.rules.table.Flows()
}

func (s *Session) findFlow(key offload.Key) *offload.Flow[*directRule] {
	if s.rules == nil {
		return nil
	}
	return s.rules.table.Find(key)
}

// directRules installs, refreshes and withdraws the direct rules. They are a cache: a change only marks
// them stale, and a stale rule limits its tenant's version on its host until it is resolved again or withdrawn.
type directRules struct {
	scheduler   *scheduler
	thresholds  *offload.Thresholds
	counters    *Counters
	clearance   *clearanceTracker
	registrars  *registrarSet
	resolver    ruleResolver
	invalidator ruleInvalidator
	// deferred holds the stale rules that wait for their registration.
	deferred []*directRule
	// hops collects those of the current step.
	hops              []Hop
	maxTenantSetBytes int
	refreshBurst      time.Duration
	count             int
}

func newDirectRules(f *Frontend, scheduler *scheduler, counters *Counters, clearance *clearanceTracker) directRules {
	return directRules{
		scheduler:         scheduler,
		thresholds:        f.thresholds,
		counters:          counters,
		clearance:         clearance,
		registrars:        &f.registrars,
		resolver:          ruleResolver{state: f.state},
		invalidator:       newRuleInvalidator(scheduler, clearance),
		refreshBurst:      f.config.RefreshBurst * refreshShareDivisor,
		maxTenantSetBytes: maxSetBytesPerTenant / f.config.LoopCount,
	}
}

// handleFlowReport applies a valid report. Only the rate of an existing rule is cheap enough to be applied at once.
func (d *directRules) handleFlowReport(session *Session, report *sessionv1.FlowReport) {
	d.counters.FlowReportCount++
	key, _ := sessioncodec.DecodeFlowKey(report.Key)
	port := session.ports.Get(key.PortID)
	switch {
	case report.Kind == sessionv1.FlowReport_KIND_RULE || report.Kind == sessionv1.FlowReport_KIND_UNCOVERED:
		d.observeFlow(session.findFlow(key), report)
	case !port.isHeld || session.phase == phaseCatchingUp:
	case d.scheduler.countTasks(port.tenantID, classOffloads) >= maxQueuedFlowCount:
		d.counters.RejectedFlowCount++
	default:
		receivedAt := d.scheduler.now
		d.scheduler.enqueueJob(port.tenantID, classOffloads, func() { d.offloadFlow(session, key, report, receivedAt) })
	}
}

func (d *directRules) observeFlow(flow *offload.Flow[*directRule], report *sessionv1.FlowReport) {
	if flow == nil {
		return
	}
	rule := flow.Value
	hasCoverageGrown := rule.use.addReport(report)
	if hasCoverageGrown {
		rule.isCoverageExact = false
	}
	if hasCoverageGrown && rule.sent.isNarrowed {
		d.invalidator.markStale(rule, classRules, noVersionLimit)
	}
	if report.Kind == sessionv1.FlowReport_KIND_UNCOVERED {
		return
	}
	hasBecomeInitiator := rule.entry.session.rules.table.ObserveRate(d.scheduler.now, flow, report.BytesPerSecond)
	if hasBecomeInitiator {
		d.invalidator.markStale(rule, classFlows, noVersionLimit)
	}
}

// offloadFlow adds a direct rule for a reported flow that has none, if it resolves and the policy admits it.
func (d *directRules) offloadFlow(
	session *Session, key offload.Key, report *sessionv1.FlowReport, receivedAt time.Duration,
) {
	port := session.ports.Get(key.PortID)
	if session.phase == phaseClosed || !port.isHeld {
		return
	}
	ruleKey, peerPortID := d.resolver.findPeer(port.tenantID, key, report)
	candidate := offload.Candidate{Key: ruleKey, Rate: report.BytesPerSecond}
	stage := queryv1.HopEvent_STAGE_PEER_REQUESTED
	if report.Kind != sessionv1.FlowReport_KIND_PEER_REQUEST {
		stage = queryv1.HopEvent_STAGE_FLOW_REPORTED
		candidate.IsInitiator = true
		d.observeFlow(session.findFlow(candidate.Key), report)
	}
	if peerPortID == 0 || session.findFlow(candidate.Key) != nil {
		return
	}
	entry := session.tenants.Get(port.tenantID)
	d.ensureTables(entry)
	now := d.scheduler.now
	if now < entry.rules.suspendedUntil || !session.rules.table.CanAdmit(now, candidate) {
		d.counters.RejectedFlowCount++
		return
	}
	if _, _, isResolved := d.resolveRule(session, candidate.Key, peerPortID); isResolved {
		rule := d.addRule(entry, candidate, peerPortID)
		rule.use.addReport(report)
		d.hops = append(d.hops, Hop{rule.makeOffloadEvent(stage), receivedAt})
		d.invalidator.markStale(rule, classRules, noVersionLimit)
	}
}

// resolveRule resolves nothing on a frontend that waits do not count.
func (d *directRules) resolveRule(session *Session, key offload.Key, peerPortID uint64) (ruleResult, policy.Dependency, bool) {
	if state := d.resolver.state; state.IsUnverified || state.IsUnlisted {
		return ruleResult{}, policy.Dependency{}, false
	}
	return d.resolver.resolve(session, key, peerPortID)
}

// adoptHeldFlows keeps the rules that a host brings from its previous session. Their versions are unknown.
func (d *directRules) adoptHeldFlows(session *Session, flows []*sessionv1.HeldFlow) {
	for _, flow := range flows {
		key, err := sessioncodec.DecodeFlowKey(flow.Key)
		port := session.ports.Get(key.PortID)
		if err != nil || !port.isHeld || session.findFlow(key) != nil {
			continue
		}
		entry := session.tenants.Get(port.tenantID)
		d.ensureTables(entry)
		candidate := offload.Candidate{Key: key, Rate: d.thresholds.OffloadRate(), IsInitiator: flow.Initiator}
		if !session.rules.table.CanAdmit(d.scheduler.now, candidate) {
			session.rules.removedKeys = append(session.rules.removedKeys, key)
			continue
		}
		rule := d.addRule(entry, candidate, flow.PeerPortId)
		rule.isHeld = true
		rule.heldPeerHostID = flow.PeerHostId
		rule.reportedPath = flow.Path
		d.invalidator.markStale(rule, classFlows, 0)
	}
}

func (d *directRules) ensureTables(entry *hostTenant) {
	if entry.rules == nil {
		entry.rules = &hostTenantRules{}
	}
	if entry.tenant.rules == nil {
		entry.tenant.rules = &tenantRules{}
	}
	if entry.session.rules == nil {
		entry.session.rules = &sessionRules{table: offload.NewTable[*directRule](d.thresholds)}
	}
}

func (d *directRules) addRule(entry *hostTenant, candidate offload.Candidate, peerPortID uint64) *directRule {
	table := entry.session.rules.table
	if victim := table.FindVictim(d.scheduler.now, candidate.Key.PortID); victim != nil {
		d.withdrawRule(victim.Value)
	}
	rule := &directRule{entry: entry, flow: table.Admit(d.scheduler.now, candidate), peerPortID: peerPortID}
	rule.flow.Value = rule
	d.invalidator.addRule(rule)
	d.count++
	d.counters.InstalledRuleCount++
	return rule
}

// withdrawRule removes a rule, from the host too. That needs no resolution.
func (d *directRules) withdrawRule(rule *directRule) {
	d.counters.WithdrawnRuleCount++
	rules := rule.entry.session.rules
	d.clearance.addRuleChange(rule)
	rules.table.Remove(rule.flow)
	d.forgetRule(rule)
	d.clearance.releaseRegistration(rule.entry.session)
	if rule.isHeld {
		rules.removedKeys = append(rules.removedKeys, rule.flow.Key)
		d.scheduler.enqueueEntry(rule.entry, classRules)
	}
}

func (d *directRules) forgetRule(rule *directRule) {
	rule.isRemoved = true
	rule.entry.releaseSets(rule.sent)
	d.invalidator.removeRule(rule)
	d.count--
}

func (d *directRules) withdrawRules(session *Session, matches func(*directRule) bool) {
	for _, flow := range slices.Clone(session.listFlows()) {
		if matches(flow.Value) {
			d.withdrawRule(flow.Value)
		}
	}
}

// withdrawStaleRules leaves the session only rules that are exact at the replica's positions.
func (d *directRules) withdrawStaleRules(session *Session) {
	d.withdrawRules(session, func(rule *directRule) bool {
		return rule.isHeld && (rule.isStale || len(rule.entry.tenant.rules.pendingScans) > 0)
	})
}

// dropAllRules forgets the rules of a session that closes. The host keeps them.
func (d *directRules) dropAllRules(session *Session) {
	for _, flow := range session.listFlows() {
		d.forgetRule(flow.Value)
		flow.Value.entry.rules.stale = nil
	}
	session.rules = nil
}

// checkExpiry withdraws the rules whose flows have become light. Hosts do not report idle flows, so a missing report
// counts only after a round trip has shown that none is delayed.
func (d *directRules) checkExpiry(session *Session) {
	rules := session.rules
	checkedAt := d.scheduler.now
	if rules == nil || checkedAt < rules.expiryCheckAt {
		return
	}
	rules.expiryCheckAt = checkedAt + offload.ReportInterval/2
	if !rules.table.HasExpiredFlow(checkedAt) {
		return
	}
	rules.expiryCheckAt = never
	session.startRoundTrip(d.scheduler, func() {
		rules.expiryCheckAt = d.scheduler.now + offload.ReportInterval/2
		for _, flow := range rules.table.Expire(checkedAt) {
			d.withdrawRule(flow.Value)
		}
	})
}

// appendRules adds the stale rules that next selects, and all the session's removals, to update, whose ports are
// complete.
func (d *directRules) appendRules(next task, update *sessionv1.Update) {
	rules := next.session.rules
	if rules == nil {
		return
	}
	if len(update.Departures) > 0 {
		departedPorts := map[uint64]bool{}
		for _, departure := range update.Departures {
			departedPorts[departure.PortId] = true
		}
		d.withdrawRules(next.session, func(rule *directRule) bool { return departedPorts[rule.flow.Key.PortID] })
	}
	if next.entry != nil && next.entry.rules != nil && next.class != classPorts {
		d.refreshRules(next.entry, next.class, update)
	}
	for _, key := range rules.removedKeys {
		update.RemovedRules = append(update.RemovedRules, key.Encode())
	}
	update.RemovedPermissionSetIds = rules.removedSetIDs
	rules.removedKeys = nil
	rules.removedSetIDs = nil
}

// refreshRules resolves the stale rules of entry that have at least the given priority, until the step is over.
func (d *directRules) refreshRules(entry *hostTenant, priority class, update *sessionv1.Update) {
	var byteCount int
	var isStepOver bool
	previousCount := len(entry.rules.stale)
	entry.rules.stale = slices.DeleteFunc(entry.rules.stale, func(rule *directRule) bool {
		if rule.isRemoved || rule.class > priority {
			return rule.isRemoved
		}
		waitingSince := max(rule.staleAt, entry.session.times.unblockedAt)
		// Rules that hosts bring to a new session wait for the other sessions' starts, which is not their tenant's cost.
		// A wait for its budget is.
		isTenantsDelay := rule.sent != ruleResult{} ||
			entry.lacksStableVersion() && d.scheduler.queues[entry.tenant.id].throttledAt > rule.staleAt
		isDelayingChange := isTenantsDelay && rule.exactVersion != noVersionLimit
		isOverdue := isDelayingChange && waitingSince < d.scheduler.overdueBefore
		switch {
		case isOverdue && !rule.isCoverageExact:
			d.withdrawForBudget(rule)
		case isStepOver:
			d.scheduler.enqueueEntry(entry, rule.class)
			return false
		case !d.registerRule(rule):
			d.deferRule(rule)
			return false
		case rule.isCoverageExact && (isOverdue || d.shouldNarrow(rule)):
			rule.isStale = false
			d.sendRule(rule, rule.narrow(rule.sent), update)
			isStepOver = d.scheduler.isStepOver()
		default:
			byteCount += d.refreshRule(rule, update)
			isStepOver = byteCount >= maxRuleBytesPerUpdate || d.scheduler.isStepOver()
		}
		rule.exactVersion = noVersionLimit
		return true
	})
	if len(entry.rules.stale) < previousCount && entry.needsImmediateVersion() {
		d.scheduler.enqueueEntry(entry, classVersions)
	}
}

func (d *directRules) withdrawForBudget(rule *directRule) {
	rule.entry.rules.suspendedUntil = d.scheduler.now + offloadSuspension
	d.counters.OverBudgetRuleCount++
	d.withdrawRule(rule)
}

func (d *directRules) shouldNarrow(rule *directRule) bool {
	isOverBudget := rule.entry.tenant.rules.refreshBudget.getReadyTime(d.refreshBurst) > d.scheduler.now
	return isOverBudget && rule.use.isKnown() && rule.use.canNarrow()
}

func (r *directRule) narrow(result ruleResult) ruleResult {
	result.isNarrowed = true
	result.coveredServiceCount = len(r.use.listed)
	return result
}

// refreshRule resolves rule, and adds it to update if it has changed. It returns the bytes of added permission sets.
func (d *directRules) refreshRule(rule *directRule, update *sessionv1.Update) (byteCount int) {
	d.counters.RuleResolutionCount++
	entry := rule.entry
	startedAt := d.scheduler.readStopwatch()
	result, dependency, isResolved := d.resolveRule(entry.session, rule.flow.Key, rule.peerPortID)
	result.isInitiator = rule.flow.Initiator
	if d.shouldNarrow(rule) {
		result = rule.narrow(result)
	}
	d.chargeResolution(rule, min(d.scheduler.readStopwatch()-startedAt, maxChargedStepDuration))
	rule.dependency = dependency
	rule.isStale = false
	previousSetCount := len(update.PermissionSets)
	switch {
	case !isResolved:
		d.withdrawRule(rule)
	case result == rule.sent:
	case !entry.hasCapacityForSets(result, d.maxTenantSetBytes):
		d.withdrawForBudget(rule)
	default:
		d.sendRule(rule, result, update)
	}
	for _, set := range update.PermissionSets[previousSetCount:] {
		byteCount += len(set.Forward) + len(set.Reply) + len(set.Denied) // Most differences take one byte.
	}
	return byteCount
}

// chargeResolution charges what the resolution of a stale rule costs beyond its step's duration.
func (d *directRules) chargeResolution(rule *directRule, duration time.Duration) {
	now := d.scheduler.now
	tenant := rule.entry.tenant
	switch {
	case rule.isCoverageExact:
		tenant.rules.refreshBudget.charge(now, (duration+frameCost)*refreshShareDivisor)
	case rule.sent == ruleResult{} || rule.exactVersion == noVersionLimit:
	default:
		rule.repetitionCount++
		if now >= rule.repeatedUntil {
			rule.repetitionCount = 0
		}
		if rule.repetitionCount > maxFreeRepetitionCount && duration > maxCheapResolution {
			cost := (duration - maxCheapResolution) * repeatedShareDivisor * time.Duration(d.scheduler.loopCount)
			d.scheduler.queues[tenant.id].budget.charge(now, min(cost, tenantBurst))
		}
		rule.repeatedUntil = now + repetitionInterval
	}
}

func (d *directRules) sendRule(rule *directRule, result ruleResult, update *sessionv1.Update) {
	entry := rule.entry
	message := result.encode(entry.tenant.id, rule.flow.Key, rule.peerPortID)
	message.OutboundSetId = entry.retainSet(result.outbound, update)
	message.InboundSetId = entry.retainSet(result.inbound, update)
	if result.isNarrowed {
		message.Coverage = sessioncodec.EncodeServiceSet(rule.use.computeCoverage())
		d.counters.NarrowedRuleCount++
	}
	d.traceSentRule(rule)
	entry.releaseSets(rule.sent)
	update.Rules = append(update.Rules, message)
	if rule.isHeld {
		d.counters.SliceChangeCount++
		if rule.heldPeerHostID != result.peerHostID {
			d.clearance.releaseRegistration(entry.session)
		}
	}
	d.clearance.addRuleChange(rule)
	rule.sent = result
	rule.isHeld = true
	rule.heldPeerHostID = result.peerHostID
	d.clearance.recordSentRule(entry.session)
	entry.markSliceChange()
}

package core

import (
	"math"
	"time"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
)

const (
	// noVersionLimit is the exactVersion of a stale rule that permits nothing that the tenant has revoked.
	noVersionLimit = math.MaxUint64
	// A change that affects at most maxUrgentRuleCount of a loop's rules gives them classRules. Short jobs thus do not
	// wait for long ones.
	maxUrgentRuleCount = 32
	// maxPendingScanCount is the number of waiting changes beyond which resolving all rules is cheaper than scans.
	maxPendingScanCount = 256
	// scanBatchSize is the number of rules that a scan visits between two readings of the stopwatch.
	scanBatchSize = 256
)

// ruleStaleness says that a direct rule must be resolved again. The other fields are valid while isStale is true.
type ruleStaleness struct {
	isStale bool
	// isCoverageExact is true if narrowing the rule would make it exact.
	isCoverageExact bool
	class           class
	staleAt         time.Duration
	// exactVersion is a tenant version at which the rule that the host holds was still exact. It becomes noVersionLimit
	// only at the end of the refresh.
	exactVersion uint64
}

// portLink is a rule as an element of the list of its local port or its peer port.
type portLink struct {
	rule      *directRule
	listIndex int
}

func (l *portLink) getListIndex() *int { return &l.listIndex }

// impact is the extent to which a change may alter a direct rule.
type impact uint8

const (
	impactNone impact = iota
	// impactUncovered: only services that a narrowed rule would not cover.
	impactUncovered
	// impactUnused: no service that the flow is known to use.
	impactUnused
	impactUsed
)

// ruleScan is the search, in steps, for the direct rules that one change affects.
type ruleScan struct {
	classify func(*directRule) impact
	// exactVersion is the version before the change, which arrived at changedAt.
	exactVersion uint64
	changedAt    time.Duration
	// The scan has visited the indexes from unvisitedCount on. A removal only moves the last rule to a lower index, and
	// a rule that is added later is resolved later, so going downward misses none.
	unvisitedCount int
	// affected holds up to maxUrgentRuleCount+1 rules.
	affected []*directRule
}

// getRuleVersionLimit returns the highest version of the tenant that the host's direct rules enforce.
func (h *hostTenant) getRuleVersionLimit() uint64 {
	if h.rules == nil || h.rules.count == 0 {
		return noVersionLimit
	}
	limit := h.tenant.getScanVersionLimit()
	for _, rule := range h.rules.stale {
		if !rule.isRemoved {
			limit = min(limit, rule.exactVersion)
		}
	}
	return limit
}

// ruleInvalidator finds the direct rules whose result a change may alter. A rule depends on its two ports and on the
// firewall rules and routes that select them. A change to another port cannot affect it, because tags are matched on
// the two ports alone.
type ruleInvalidator struct {
	scheduler *scheduler
	clearance *clearanceTracker
	// byPort lists each rule under its local port and its peer port.
	byPort map[uint64]indexedList[*portLink]
	// ruleCountByTenant has only the tenants with a direct rule, so it stays in the CPU cache.
	ruleCountByTenant map[uint64]int
}

func newRuleInvalidator(scheduler *scheduler, clearance *clearanceTracker) ruleInvalidator {
	return ruleInvalidator{
		scheduler:         scheduler,
		clearance:         clearance,
		byPort:            map[uint64]indexedList[*portLink]{},
		ruleCountByTenant: map[uint64]int{},
	}
}

func (r *directRule) listPortIDs() [2]uint64 { return [2]uint64{r.flow.Key.PortID, r.peerPortID} }

func (v *ruleInvalidator) addRule(rule *directRule) {
	rule.entry.rules.count++
	v.ruleCountByTenant[rule.entry.tenant.id]++
	rule.entry.tenant.rules.all.add(rule)
	for index, portID := range rule.listPortIDs() {
		rule.portLinks[index].rule = rule
		links := v.byPort[portID]
		links.add(&rule.portLinks[index])
		v.byPort[portID] = links
	}
}

func (v *ruleInvalidator) removeRule(rule *directRule) {
	rule.entry.rules.count--
	tenantID := rule.entry.tenant.id
	v.ruleCountByTenant[tenantID]--
	if v.ruleCountByTenant[tenantID] == 0 {
		delete(v.ruleCountByTenant, tenantID)
	}
	rule.entry.tenant.rules.all.remove(rule)
	for index, portID := range rule.listPortIDs() {
		links := v.byPort[portID]
		links.remove(&rule.portLinks[index])
		v.byPort[portID] = links
		if len(links) == 0 {
			delete(v.byPort, portID)
		}
	}
}

// markStale has rule resolved again with at least the given priority.
func (v *ruleInvalidator) markStale(rule *directRule, priority class, exactVersion uint64) {
	v.scheduleRefresh(rule, priority, exactVersion)
	rule.isCoverageExact = false
}

// scheduleRefresh has rule narrowed or resolved again with at least the given priority.
func (v *ruleInvalidator) scheduleRefresh(rule *directRule, priority class, exactVersion uint64) {
	if !rule.isStale {
		rule.ruleStaleness = ruleStaleness{
			isStale: true, isCoverageExact: true, class: classCount, staleAt: v.scheduler.now, exactVersion: exactVersion,
		}
		rule.entry.rules.stale = append(rule.entry.rules.stale, rule)
	}
	rule.exactVersion = min(rule.exactVersion, exactVersion)
	if exactVersion != noVersionLimit {
		v.clearance.addStaleRule(rule.entry)
	}
	if priority < rule.class {
		rule.class = priority
		v.scheduler.enqueueEntry(rule.entry, priority)
	}
}

func (v *ruleInvalidator) handleChange(tenant *tenantIndex, delta *model.Delta) {
	if tenant.rules == nil || len(tenant.rules.all) == 0 {
		return
	}
	exactVersion := delta.Version - 1
	if delta.TenantDeleted || delta.AffectsAllFlows || len(delta.Rules)+len(delta.Prefixes) > maxPendingScanCount {
		v.invalidateTenant(tenant, exactVersion)
		return
	}
	for _, port := range delta.Ports {
		v.invalidatePort(port.ID, exactVersion)
	}
	for _, changed := range delta.Rules {
		selector := policy.NewRuleSelector(changed)
		isAlwaysCovered := overlapsEveryCoverage(changed.Protocol(), &selector)
		v.startScan(tenant, exactVersion, func(rule *directRule) impact {
			switch {
			case !rule.dependency.IncludesRule(&selector):
				return impactNone
			case rule.use.isSelectedBy(&selector):
				return impactUsed
			case isAlwaysCovered || !rule.use.canNarrow():
				return impactUnused
			case rule.sent.isNarrowed:
				return impactNone
			}
			return impactUncovered
		})
	}
	for _, prefix := range delta.Prefixes {
		v.startScan(tenant, exactVersion, func(rule *directRule) impact {
			if rule.dependency.IncludesPrefix(prefix) {
				return impactUsed
			}
			return impactNone
		})
	}
}

// invalidatePort marks the rules of a port. Those of a port with very many, such as a router's, are found in steps.
func (v *ruleInvalidator) invalidatePort(portID, exactVersion uint64) {
	links := v.byPort[portID]
	if len(links) <= scanBatchSize {
		for _, link := range links {
			v.markStale(link.rule, classRules, exactVersion)
		}
		return
	}
	// An adopted rule may name another tenant's port, but it is stale until that is found out.
	for _, link := range links {
		if link.rule.sent.peerHostID != 0 {
			v.startScan(link.rule.entry.tenant, exactVersion, func(rule *directRule) impact {
				if rule.peerPortID == portID || rule.flow.Key.PortID == portID {
					return impactUsed
				}
				return impactNone
			})
			return
		}
	}
}

// invalidateTenant marks all the tenant's rules.
func (v *ruleInvalidator) invalidateTenant(tenant *tenantIndex, exactVersion uint64) {
	if tenant.rules != nil {
		v.startScan(tenant, exactVersion, classifyAsUnused)
	}
}

func classifyAsUnused(*directRule) impact { return impactUnused }

func (v *ruleInvalidator) startScan(tenant *tenantIndex, exactVersion uint64, classify func(*directRule) impact) {
	rules := tenant.rules
	v.clearance.addScan(tenant)
	if len(rules.pendingScans) == maxPendingScanCount {
		last := rules.pendingScans[maxPendingScanCount-1]
		last.classify = classifyAsUnused
		last.exactVersion = min(last.exactVersion, exactVersion)
		return
	}
	scan := &ruleScan{classify: classify, exactVersion: exactVersion, changedAt: v.scheduler.now, unvisitedCount: math.MaxInt}
	rules.pendingScans = append(rules.pendingScans, scan)
	if len(rules.pendingScans) == 1 {
		v.scheduleScan(tenant)
	}
}

func (v *ruleInvalidator) scheduleScan(tenant *tenantIndex) {
	v.scheduler.enqueueJob(tenant.id, classRules, func() {
		v.continueScan(tenant.rules)
		// With one scan per turn, each change would wait for the resolutions that the previous one causes.
		for len(tenant.rules.pendingScans) > 0 && !v.scheduler.isStepOver() {
			v.continueScan(tenant.rules)
		}
		if len(tenant.rules.pendingScans) > 0 {
			v.scheduleScan(tenant)
		}
	})
}

// continueScan runs the oldest pending scan until it is complete or the step is over.
func (v *ruleInvalidator) continueScan(rules *tenantRules) {
	scan := rules.pendingScans[0]
	scan.unvisitedCount = min(scan.unvisitedCount, len(rules.all))
	for scan.unvisitedCount > 0 {
		scan.unvisitedCount--
		v.visitRule(scan, rules.all[scan.unvisitedCount])
		if scan.unvisitedCount%scanBatchSize == scanBatchSize-1 && v.scheduler.isStepOver() {
			return
		}
	}
	for _, rule := range scan.affected {
		if len(scan.affected) <= maxUrgentRuleCount && rule.isStale && !rule.isRemoved {
			v.scheduleRefresh(rule, classRules, scan.exactVersion)
		}
	}
	rules.pendingScans[0] = nil
	rules.pendingScans = rules.pendingScans[1:]
}

func (v *ruleInvalidator) visitRule(scan *ruleScan, rule *directRule) {
	switch v.classifyRule(scan, rule) {
	case impactNone:
		return
	case impactUncovered:
		v.scheduleRefresh(rule, classIdleRules, scan.exactVersion)
	case impactUnused:
		v.markStale(rule, classIdleRules, scan.exactVersion)
	case impactUsed:
		v.markStale(rule, classFlows, scan.exactVersion)
	}
	rule.staleAt = min(rule.staleAt, scan.changedAt)
	if len(scan.affected) <= maxUrgentRuleCount {
		scan.affected = append(scan.affected, rule)
	}
}

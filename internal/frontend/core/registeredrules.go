package core

import (
	"cmp"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/model"
)

const (
	// registrationTimeout is how long a direct rule waits for its registration before it is withdrawn. A rule that the host
	// holds delays its tenant's version meanwhile.
	registrationTimeout = 600 * time.Millisecond
	// maxRegisteredRuleCount bounds the size of a session's record. Beyond it, the record names only the tenants.
	maxRegisteredRuleCount = 64
)

// ruleRegistration is a direct rule's part in queryv1.SessionRecord.registered_rules.
type ruleRegistration struct {
	// peerHostID is 0 until the rule is registered. The rule may be sent with that peer once sequence is confirmed.
	peerHostID, sequence uint64
	// While isDeferred is true, the rule is in directRules.deferred since deferredAt, and class is the priority of its refresh.
	isDeferred bool
	class      class
	deferredAt time.Duration
}

// registerRule reports whether rule may be resolved and sent now. Each session registers its own rules, because the record of
// an earlier session stops counting once another supersedes it.
func (d *directRules) registerRule(rule *directRule) (isConfirmed bool) {
	tenant := d.resolver.state.GetTenant(rule.entry.tenant.id)
	if tenant == nil {
		return true
	}
	peer, hasPeer := tenant.Port(rule.peerPortID)
	if !hasPeer || peer.HostID() == 0 {
		return true // The rule does not resolve.
	}
	if registration := &rule.registration; registration.peerHostID != peer.HostID() {
		registration.peerHostID, registration.sequence = peer.HostID(), d.registrars.addRegistration()
		d.clearance.changedHostIDs[rule.entry.session.hostID] = true
	}
	return d.isRegistrationConfirmed(rule)
}

func (d *directRules) isRegistrationConfirmed(rule *directRule) bool {
	return d.registrars.isConfirmed(rule.registration.sequence, model.ShardOfID(rule.entry.tenant.id))
}

// deferRule leaves a stale rule out of the refreshes until its registration is confirmed.
func (d *directRules) deferRule(rule *directRule) {
	if registration := &rule.registration; !registration.isDeferred {
		registration.isDeferred, registration.deferredAt = true, d.scheduler.now
		d.deferred = append(d.deferred, rule)
	}
	rule.registration.class, rule.class = rule.class, classCount
	if !rule.isHeld {
		rule.exactVersion = noVersionLimit
	}
}

// reviewDeferredRules refreshes the deferred rules that are confirmed, and withdraws those that have waited too long.
func (d *directRules) reviewDeferredRules() {
	d.deferred = slices.DeleteFunc(d.deferred, func(rule *directRule) bool {
		switch {
		case rule.isRemoved || !rule.isStale:
		case d.isRegistrationConfirmed(rule):
			d.invalidator.scheduleRefresh(rule, rule.registration.class, noVersionLimit)
		case d.getRegistrationDelay(rule) >= registrationTimeout:
			d.counters.UnregisteredRuleCount++
			d.withdrawRule(rule)
			d.scheduler.enqueueEntry(rule.entry, classRules) // That removes it from the stale rules.
		default:
			return false
		}
		rule.registration.isDeferred = false
		return true
	})
}

// getRegistrationDelay returns the time that counts toward the withdrawal of a deferred rule. One that the host holds may be its
// only path. Its time therefore ends when its tenant could last be changed, and does not count while no gateway works. The rule
// stays in the session's record meanwhile, and limits the host's version.
func (d *directRules) getRegistrationDelay(rule *directRule) time.Duration {
	f, delay := d.registrars.frontend, d.scheduler.now-rule.registration.deferredAt
	switch {
	case !rule.isHeld:
		return delay
	case !slices.ContainsFunc(f.membership.gateways, func(candidate gateway) bool { return candidate.rank <= maxPreferredRank }):
		return 0
	}
	return delay - max(f.config.GetShardStaleness(model.SystemShard), f.config.GetShardStaleness(model.ShardOfID(rule.entry.tenant.id)))
}

func (f *Frontend) releaseRegisteredRules() {
	for _, loop := range f.loops {
		loop.rules.reviewDeferredRules()
	}
}

// releaseRegistration is called when a rule toward some peer ends. The record names that peer until the host has acknowledged it.
func (t *clearanceTracker) releaseRegistration(session *Session) {
	session.clearance.hasEndedRule = true
	t.changedHostIDs[session.hostID] = true
}

// listRegisteredRules returns queryv1.SessionRecord.registered_rules, sorted.
func (t *clearanceTracker) listRegisteredRules(session *Session) (rules []*queryv1.ListedRule) {
	flows := session.listFlows()
	if session.phase == phaseClosed || len(flows)+len(session.clearance.changes) == 0 {
		return nil
	}
	keys := map[changeKey]bool{}
	for _, change := range session.clearance.changes {
		if change.kind == changeOfRule {
			keys[change.changeKey] = true
		}
	}
	for _, flow := range flows {
		rule := flow.Value
		if rule.isHeld {
			keys[rule.getChangeKey()] = true
		}
		if peerHostID := rule.registration.peerHostID; peerHostID != 0 {
			keys[changeKey{changeOfRule, rule.entry.tenant.id, peerHostID}] = true
		}
	}
	for key := range keys {
		if len(keys) > maxRegisteredRuleCount {
			key.subjectID = 0
		}
		rules = append(rules, &queryv1.ListedRule{TenantId: key.tenantID, PeerHostId: cmp.Or(key.subjectID, session.hostID)})
	}
	return compactListedRules(rules)
}

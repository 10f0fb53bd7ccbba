package core

// The computations that read a tenant's resources change no state of a session. A panic in one has the result that permits
// the least: a port is not bound, and a direct rule does not resolve.

import (
	"net/netip"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
)

// portRetryInterval separates the attempts to encode a port that has failed.
const portRetryInterval = time.Second

// failedPort is a port that is bound to a host of the loop, and that the host has not been given.
type failedPort struct{ tenantID, hostID uint64 }

// pendingRepair is an update that returns a tenant's ports to a host. The host's claims covered their versions while it lacked
// them, so the tenant stays listed as failed until the host has acknowledged sequence.
type pendingRepair struct {
	session            *Session
	tenantID, sequence uint64
}

// encodePortContained returns nil if encoding panics.
func (f *Frontend) encodePortContained(port model.Port) (message *sessionv1.Port) {
	f.state.Failures.Run(containment.StagePort, port.TenantID(), func() {
		containment.InjectPanic(containment.SitePort, port.TenantID())
		message = encodePort(f.state, port)
	})
	return message
}

// encodeBoundPort returns nil unless port exists, is bound to the session's host, and can be encoded.
func (l *Loop) encodeBoundPort(session *Session, port model.Port) *sessionv1.Port {
	if !port.Exists() || port.HostID() != session.hostID {
		return nil
	}
	message := l.frontend.encodePortContained(port)
	if message == nil {
		l.failedPorts[port.ID()] = failedPort{port.TenantID(), session.hostID}
	} else if _, hasFailed := l.failedPorts[port.ID()]; hasFailed {
		delete(l.failedPorts, port.ID())
		l.repairs = append(l.repairs, pendingRepair{session, port.TenantID(), session.sentSequence + 1})
	}
	return message
}

// retryFailedPorts marks the failed ports again, forgets those that no host here needs any more, and reports the others.
func (f *Frontend) retryFailedPorts() {
	if f.state.Failures == nil || f.now-f.portsRetriedAt < portRetryInterval {
		return
	}
	f.portsRetriedAt = f.now
	tenantIDs := map[uint64]bool{}
	for _, loop := range f.loops {
		loop.collectPendingRepairs(tenantIDs)
		for _, portID := range sortKeys(loop.failedPorts) {
			failed := loop.failedPorts[portID]
			port, exists := findPort(f.state, portID)
			session := f.FindOpenSession(failed.hostID)
			if !exists || port.HostID() != failed.hostID || session == nil {
				delete(loop.failedPorts, portID)
				continue
			}
			tenantIDs[failed.tenantID] = true
			if session.phase == phaseActive {
				entry := loop.tenants.ensureEntry(session, failed.tenantID)
				entry.markPort(portID, 0)
				loop.scheduler.enqueueEntry(entry, classPorts)
			}
		}
	}
	f.state.Failures.SetUnrepaired(containment.StagePort, tenantIDs)
}

// collectPendingRepairs adds their tenants to tenantIDs. A restored tenant stays in the report for longer than portRetryInterval.
func (l *Loop) collectPendingRepairs(tenantIDs map[uint64]bool) {
	state := l.frontend.state
	for _, failure := range state.Failures.GetReport().Failures {
		tenant := l.tenants.byID[failure.TenantID]
		if failure.Stage != containment.StageReplica || tenant == nil || state.GetTenant(tenant.id) == nil {
			continue
		}
		for _, entry := range tenant.hosts {
			repair := pendingRepair{entry.session, tenant.id, entry.session.sentSequence}
			if entry.session.hasPortChange {
				repair.sequence++
			}
			l.repairs = append(l.repairs, repair)
		}
	}
	l.repairs = slices.DeleteFunc(l.repairs, func(repair pendingRepair) bool {
		return repair.session.phase == phaseClosed || repair.session.acknowledgedSequence >= repair.sequence
	})
	for _, repair := range l.repairs {
		tenantIDs[repair.tenantID] = true
	}
}

// withholdFailedHosts makes the hosts that lack a port of the tenant pending in response. An answer may overtake the
// report of the failure.
func (l *Loop) withholdFailedHosts(tenantID uint64, response *queryv1.WaitResponse) {
	for _, portID := range sortKeys(l.failedPorts) {
		failed := l.failedPorts[portID]
		if index := slices.Index(response.ConfirmedHostIds, failed.hostID); index >= 0 && failed.tenantID == tenantID {
			response.ConfirmedHostIds = slices.Delete(response.ConfirmedHostIds, index, index+1)
			response.PendingHostIds = append(response.PendingHostIds, failed.hostID)
		}
	}
}

// findPeer returns the port that receives a reported flow, and the widest remote prefix that one rule can cover.
// The port's ID is 0 if the flow cannot be offloaded.
func (r *ruleResolver) findPeer(tenantID uint64, key offload.Key, kind sessionv1.FlowReport_Kind) (scope netip.Prefix, portID uint64) {
	r.state.Failures.Run(containment.StageRule, tenantID, func() { scope, portID = r.computePeer(tenantID, key, kind) })
	return scope, portID
}

// resolve returns the direct rule for key between a binding that the session's host holds and peerPortID. isResolved
// is false if none is possible or it would permit nothing.
func (r *ruleResolver) resolve(
	session *Session, key offload.Key, peerPortID uint64,
) (result ruleResult, dependency policy.Dependency, isResolved bool) {
	tenantID := session.ports.Get(key.PortID).tenantID
	isComplete := r.state.Failures.Run(containment.StageRule, tenantID, func() {
		containment.InjectPanic(containment.SiteRule, tenantID)
		result, dependency, isResolved = r.computeRule(session, key, peerPortID)
	})
	if !isComplete {
		r.compiler = policy.Compiler{} // All tenants share its cache.
	}
	return result, dependency, isResolved
}

// scanForChange is handleChange. After a panic, every rule of the tenant is resolved again.
func (v *ruleInvalidator) scanForChange(tenant *tenantIndex, delta *model.Delta) {
	if !v.getFailures().Run(containment.StageRule, tenant.id, func() { v.handleChange(tenant, delta) }) {
		v.invalidateTenant(tenant, delta.Version-1)
	}
}

func (v *ruleInvalidator) getFailures() *containment.Recorder {
	return v.clearance.loop.frontend.state.Failures
}

// classifyRule takes a rule whose comparison with the change panics for affected, so that it is resolved again.
func (v *ruleInvalidator) classifyRule(scan *ruleScan, rule *directRule) impact {
	result := impactUsed
	v.getFailures().Run(containment.StageRule, rule.entry.tenant.id, func() {
		containment.InjectPanic(containment.SiteRuleScan, rule.entry.tenant.id)
		result = scan.classify(rule)
	})
	return result
}

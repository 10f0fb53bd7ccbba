package core

// The computations that read a tenant's resources change no state of a session. A panic in one has the result that permits
// the least: a port is not bound, and a direct rule does not resolve.

import (
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
)

// encodePortContained returns nil if encoding panics.
func (f *Frontend) encodePortContained(port model.Port) (message *sessionv1.Port) {
	f.state.Failures.Run(containment.StagePort, port.TenantID(), func() {
		containment.InjectPanic(containment.SitePort, port.TenantID())
		message = encodePort(f.state, port)
	})
	return message
}

// findPeer returns the port at the other end of a reported flow, and the key of the widest rule for it. The port's ID is 0 if
// the flow cannot be offloaded.
func (r *ruleResolver) findPeer(tenantID uint64, key offload.Key, report *sessionv1.FlowReport) (ruleKey offload.Key, portID uint64) {
	r.state.Failures.Run(containment.StageRule, tenantID, func() { ruleKey, portID = r.computePeer(tenantID, key, report) })
	return ruleKey, portID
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

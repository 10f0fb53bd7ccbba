package core

import (
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// reviewReportedPath queues the path of rule's outbound packets for the frontend, if that has changed. Only the host knows
// whether a rule is in use, and diagnostics would otherwise call a flow direct that passes through the gateways.
func (h *hostTables) reviewReportedPath(now Time, rule *directRule) {
	path := sessionv1.RulePath_RULE_PATH_GATEWAY
	switch {
	case rule.isConfirmed && !rule.hasExpired(now) && !h.isReportedFenced:
		path = sessionv1.RulePath_RULE_PATH_DIRECT
	case rule.sentBytes == 0 && now-rule.activeAt >= confirmationLifetime:
		path = sessionv1.RulePath_RULE_PATH_IDLE
	}
	h.report.setRulePath(rule, path)
}

func (r *pendingReport) setRulePath(rule *directRule, path sessionv1.RulePath) {
	if path != rule.reportedPath {
		rule.reportedPath = path
		r.paths.Set(portFlow{rule.local.PortID, rule.key}, path)
	}
}

// takePathChanges returns the changes that fit in one report, and makes the others due.
func (r *pendingReport) takePathChanges() (changes []*sessionv1.RulePathChange) {
	r.paths.DeleteFunc(func(flow portFlow, path *sessionv1.RulePath) bool {
		if len(changes) == sessioncodec.MaxFlowsPerReport {
			return false
		}
		changes = append(changes, &sessionv1.RulePathChange{Key: encodeFlowKey(flow.portID, flow.key), Path: *path})
		return true
	})
	r.arePathsDue = r.paths.Len() > 0
	return changes
}

package core

import (
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/hoptrace"
)

func (r *directRule) makeOffloadEvent(stage hoptrace.Stage) hoptrace.Event {
	subject := hoptrace.ComputeFlowSubject(r.flow.Key.PortID, r.peerPortID)
	return hoptrace.Event{TenantID: r.entry.tenant.id, Subject: subject, Stage: stage}
}

// traceSentRule is called before rule is marked as held. A changed rule counts toward the first change that it lacked.
func (d *directRules) traceSentRule(rule *directRule) {
	event := rule.makeOffloadEvent(queryv1.HopEvent_STAGE_PEER_RULE_SENT)
	switch {
	case rule.isHeld && (rule.exactVersion == 0 || rule.exactVersion == noVersionLimit):
		return
	case rule.isHeld:
		event.Subject = rule.exactVersion + 1
		event.Stage = queryv1.HopEvent_STAGE_CHANGED_RULE_SENT
	case rule.flow.Initiator:
		event.Stage = queryv1.HopEvent_STAGE_SOURCE_RULE_SENT
	}
	d.hops = append(d.hops, Hop{event, d.scheduler.now})
}

package core

import (
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model/policy"
)

// uncoveredReportInterval limits the reports of packets outside one rule's coverage.
const uncoveredReportInterval = 10 * time.Millisecond

// servicePair holds the two ends of a packet's connection. client may be zero.
type servicePair struct {
	server policy.Service
	client policy.Service
}

func makeServicePair(traffic policy.Traffic) servicePair {
	if traffic.Reply {
		return servicePair{server: traffic.Opening, client: traffic.Service}
	}
	return servicePair{server: traffic.Service, client: traffic.Opening}
}

// checkCoverage returns true if the permissions of rule are exact for traffic. Otherwise it asks the frontend to widen
// the rule. No rule of a fenced host is exact, in either direction.
func (h *hostTables) checkCoverage(now Time, rule *directRule, traffic policy.Traffic) bool {
	if h.isReportedFenced {
		return false
	}
	rule.services = makeServicePair(traffic)
	if len(rule.coverage) == 0 || rule.coverage.Contains(traffic.Service) && rule.coverage.Contains(traffic.Opening) {
		return true
	}
	if now >= rule.uncoveredReportAt {
		rule.uncoveredReportAt = now + uncoveredReportInterval
		h.report.addFlow(sessionv1.FlowReport_KIND_UNCOVERED, rule.local.PortID, rule.key,
			flowMeasurement{services: rule.services})
	}
	return false
}

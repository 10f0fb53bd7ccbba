package core

// failureReport is a gateway's timeout of which the frontend has not been told. Reports make all hosts leave the gateway, so
// one waits for as long as a sparse packet would: moving them from a gateway that is only delayed congests the others.
// See journal/measurements/gateway-congestion.md.
type failureReport struct {
	// dueAt is 0 if there is no such timeout.
	dueAt Time
	// isCorroborated is true if another gateway answered right after it. A host that is congested or cut off reports nothing.
	isCorroborated bool
}

// corroborateFailures takes the answer of replying to the request that was sent at requestedAt.
func (s *gatewaySelector) corroborateFailures(now Time, replying *gateway, requestedAt Time) {
	for index := range s.pool {
		failed := &s.pool[index]
		failedAt := failed.liveness.resetAt
		if failed.report.dueAt != 0 && requestedAt >= failedAt && now-failedAt <= 2*replying.liveness.roundTrip.getAnswerTimeout() {
			failed.report.isCorroborated = true
			s.reportAt = getEarlier(s.reportAt, max(now, failed.report.dueAt))
		}
	}
}

func (ps *pathSelector) reportDueFailures(now Time) {
	s := &ps.gateways
	if !takeIfDue(&s.reportAt, now) {
		return
	}
	for index := range s.pool {
		switch failed := &s.pool[index]; {
		case !failed.report.isCorroborated:
		case failed.report.dueAt > now:
			s.reportAt = getEarlier(s.reportAt, failed.report.dueAt)
		default:
			failed.report = failureReport{}
			ps.report.addFailedGateway(failed.address)
		}
	}
}

package link

import (
	"slices"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

// addFailures must follow the reading of the positions in request. A failure is recorded before the replica passes its
// record, so the controller then learns of it no later than of those positions. It requires u.mutex.
func (u *uplink) addFailures(request *feedv1.Request) {
	report := u.client.config.Failures.GetReport()
	if report == u.sentFailures {
		return
	}
	u.sentFailures = report
	request.TenantFailures = &feedv1.TenantFailures{IsTruncated: report.IsTruncated}
	for _, failure := range report.Failures {
		request.TenantFailures.Failures = append(request.TenantFailures.Failures, &feedv1.TenantFailure{
			TenantId: failure.TenantID, Stage: string(failure.Stage), IsLasting: failure.Stage.IsLasting(),
		})
	}
}

// HasLastingFailure reports whether some member may not enforce the tenant's latest version, whatever it has acknowledged.
// That includes an unresponsive member, whose hosts may still lack their ports.
func (h *Hub) HasLastingFailure(tenantID uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isOfTenant := func(failure *feedv1.TenantFailure) bool { return failure.IsLasting && failure.TenantId == tenantID }
	for _, record := range h.members {
		if record.Failures.GetIsTruncated() || slices.ContainsFunc(record.Failures.GetFailures(), isOfTenant) {
			return true
		}
	}
	return false
}

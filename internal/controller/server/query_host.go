package server

import (
	"context"
	"iter"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/network/auth"
)

// queryHost returns the answer of the frontend with a host's latest session, or an empty answer.
func (q *memberQuerier) queryHost(ctx context.Context, hostID uint64) queryAnswer {
	return q.queryHostPart(ctx, &queryv1.HostRequest{HostId: hostID})
}

// queryHostPart is queryHost for a request that may select one port.
func (q *memberQuerier) queryHostPart(ctx context.Context, part *queryv1.HostRequest) queryAnswer {
	request := &queryv1.Request{Query: &queryv1.Request_Host{Host: part}}
	latest := selectLatestSession(q.queryMembers(ctx, auth.RoleFrontend, request), q.hub.GetFrontendHistory)
	if session := latest.response.GetHost(); session != nil {
		// A restarted host that has not reported a tenant again must not appear to be at version 0.
		session.Tenants = slices.DeleteFunc(session.Tenants, func(tenant *queryv1.TenantVersions) bool {
			return tenant.AppliedVersion == 0
		})
	}
	return latest
}

// selectLatestSession never returns a session that the host may have replaced, because that could show a
// lower version than an earlier call. Either the host confirms the session now, or every frontend that has
// run since its last contact answers, and remembers that far back.
func selectLatestSession(answers iter.Seq[queryAnswer], getFrontendHistory func() time.Duration) queryAnswer {
	var latest queryAnswer
	historyMs := ^uint64(0)
	for answer := range answers {
		session := answer.response.GetHost()
		if session.GetIsConfirmed() {
			return answer
		}
		historyMs = min(historyMs, session.GetHistoryMs())
		isLater := latest.response == nil ||
			session.GetLastContactAgeMs() < latest.response.GetHost().GetLastContactAgeMs()
		if session.GetKnown() && isLater {
			latest = answer
		}
	}
	if latest.response.GetHost().GetLastContactAgeMs() >= min(historyMs, uint64(getFrontendHistory().Milliseconds())) {
		return queryAnswer{}
	}
	return latest
}

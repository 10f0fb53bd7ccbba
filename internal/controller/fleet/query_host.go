package fleet

import (
	"context"
	"iter"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/network/auth"
)

// QueryHost returns the answer of the frontend with a host's latest session, or an empty answer.
func (q *Querier) QueryHost(ctx context.Context, hostID uint64) Answer {
	return q.QueryHostPart(ctx, &queryv1.HostRequest{HostId: hostID})
}

// QueryHostPart is QueryHost for a request that may select one port.
func (q *Querier) QueryHostPart(ctx context.Context, part *queryv1.HostRequest) Answer {
	request := &queryv1.Request{Query: &queryv1.Request_Host{Host: part}}
	latest := selectLatestSession(q.QueryMembers(ctx, auth.RoleFrontend, request), q.Hub.GetFrontendHistory)
	if session := latest.Response.GetHost(); session != nil {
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
func selectLatestSession(answers iter.Seq[Answer], getFrontendHistory func() time.Duration) Answer {
	var latest Answer
	historyMs := ^uint64(0)
	for answer := range answers {
		session := answer.Response.GetHost()
		if session.GetIsConfirmed() {
			return answer
		}
		historyMs = min(historyMs, session.GetHistoryMs())
		isLater := latest.Response == nil ||
			session.GetLastContactAgeMs() < latest.Response.GetHost().GetLastContactAgeMs()
		if session.GetKnown() && isLater {
			latest = answer
		}
	}
	if latest.Response.GetHost().GetLastContactAgeMs() >= min(historyMs, uint64(getFrontendHistory().Milliseconds())) {
		return Answer{}
	}
	return latest
}

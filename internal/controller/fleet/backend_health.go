package fleet

import (
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/backendhealth"
	"fathom.example/fathom/internal/replication/link"
)

// backendHealthGatewayCount gateways are asked, so that one that fails or is cut off from the hosts changes no result.
const backendHealthGatewayCount = 2

// QueryBackendHealth returns the status of each element of request.PortIds, as the hosts have told it to gateways.
func (q *Querier) QueryBackendHealth(ctx context.Context, request *queryv1.BackendHealthRequest) []backendhealth.Status {
	gateways := slices.DeleteFunc(slices.Clone(q.Hub.ListMembers(auth.RoleGateway)), func(member link.Member) bool {
		return !member.IsResponsive()
	})
	// A gateway that is asked watches the load balancer for a while, so every call asks the same ones.
	getScore := func(member link.Member) uint64 {
		return xxhash.Sum64String(member.Identity.Name) * (request.BalancerId | 1)
	}
	slices.SortFunc(gateways, func(a, b link.Member) int { return cmp.Compare(getScore(a), getScore(b)) })
	gateways = gateways[:min(len(gateways), backendHealthGatewayCount)]

	statuses := make([]backendhealth.Status, len(request.PortIds))
	query := &queryv1.Request{Query: &queryv1.Request_BackendHealth{BackendHealth: request}}
	for answer := range q.QueryListedMembers(ctx, gateways, query) {
		if mergeBackendHealth(statuses, answer.Response.GetBackendHealth().GetStatuses()) {
			break
		}
	}
	return statuses
}

// mergeBackendHealth replaces the statuses that another gateway can improve, and reports whether none of those is left.
func mergeBackendHealth(statuses []backendhealth.Status, encoded [][]byte) (isComplete bool) {
	lacksAnswer := func(status backendhealth.Status) bool {
		return status.Reason == backendhealth.NotQueried || status.Reason == backendhealth.HostSilent
	}
	for index := range min(len(statuses), len(encoded)) {
		if status, _ := backendhealth.Decode(encoded[index]); lacksAnswer(statuses[index]) && status.Reason != backendhealth.NotQueried {
			statuses[index] = status
		}
	}
	return !slices.ContainsFunc(statuses, lacksAnswer)
}

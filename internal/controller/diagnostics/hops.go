package diagnostics

import (
	"context"
	"slices"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/network/auth"
)

// ListHopLatencies implements ClusterService. The hops of operation "change" cover this controller's writes.
func (s *Service) ListHopLatencies(
	ctx context.Context, request *fathomv1.ListHopLatenciesRequest,
) (*fathomv1.ListHopLatenciesResponse, error) {
	response := &fathomv1.ListHopLatenciesResponse{StalenessMs: s.getStalenessMs()}
	timeline := hoptrace.Timeline{}
	timeline.AddProcess(s.shards.ControllerName, s.writes.Hops.EncodeEvents().Events, request)
	query := &queryv1.Request{Query: &queryv1.Request_HopEvents{HopEvents: &queryv1.HopEventsRequest{}}}
	for _, role := range []auth.Role{auth.RoleFrontend, auth.RoleGateway} {
		for answer := range s.members.QueryMembers(ctx, role, query) {
			if answer.Response == nil {
				response.Unresponsive = append(response.Unresponsive, answer.Member.Name)
			}
			timeline.AddProcess(answer.Member.Name, answer.Response.GetHopEvents().GetEvents(), request)
		}
	}
	slices.Sort(response.Unresponsive)
	response.Hops = timeline.Summarize()
	return response, nil
}

package server

import (
	"context"
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/network/auth"
)

// recordHops records the receipt and the commit of a saved write.
func (p *writePipeline) recordHops(response *fathomv1.WriteResponse, receiptTime time.Time) {
	event := hoptrace.Event{TenantID: response.TenantId, Subject: response.Version}
	event.Stage = queryv1.HopEvent_STAGE_WRITE_RECEIVED
	if p.hops.Record(event, receiptTime) {
		event.Stage = queryv1.HopEvent_STAGE_WRITE_SAVED
		p.hops.Record(event, time.Now())
	}
}

// ListHopLatencies implements ClusterService. The hops of operation "change" cover this controller's writes.
func (s *clusterService) ListHopLatencies(
	ctx context.Context, request *fathomv1.ListHopLatenciesRequest,
) (*fathomv1.ListHopLatenciesResponse, error) {
	response := &fathomv1.ListHopLatenciesResponse{StalenessMs: s.shards.getStalenessMs()}
	timeline := hoptrace.Timeline{}
	timeline.AddProcess(s.shards.controllerName, s.hops.EncodeEvents().Events, request)
	query := &queryv1.Request{Query: &queryv1.Request_HopEvents{HopEvents: &queryv1.HopEventsRequest{}}}
	for _, role := range []auth.Role{auth.RoleFrontend, auth.RoleGateway} {
		for answer := range s.members.queryMembers(ctx, role, query) {
			if answer.response == nil {
				response.Unresponsive = append(response.Unresponsive, answer.member.Name)
			}
			timeline.AddProcess(answer.member.Name, answer.response.GetHopEvents().GetEvents(), request)
		}
	}
	slices.Sort(response.Unresponsive)
	response.Hops = timeline.Summarize()
	return response, nil
}

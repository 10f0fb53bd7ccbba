package diagnostics

import (
	"context"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
)

// GetHost implements HostService.
func (s *Service) GetHost(ctx context.Context, request *fathomv1.GetHostRequest) (*fathomv1.GetHostResponse, error) {
	if err := s.shards.AcceptStale(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	host, err := s.shards.System.FindHost(request.GetName())
	if err != nil {
		return nil, err
	}
	answer := s.members.QueryHost(ctx, host.ID)
	session := answer.Response.GetHost()
	shardAnswers, err := s.shards.Queries.QueryAllShards(ctx, &commandv1.ShardQuery{HostId: host.ID})
	if err != nil {
		return nil, err
	}
	drops := dropSums{}.addCounters(access.GetCaller(ctx), locationHost, session.GetDropCounters())
	response := &fathomv1.GetHostResponse{
		Host:                catalog.DescribeHost(host),
		Connected:           session.GetConnected(),
		Frontend:            answer.Member.Name,
		PacketKeySetVersion: session.GetPacketKeySetVersion(),
		DirectRules:         s.describeFlows(ctx, session.GetFlows()),
		DropCounters:        s.describeDropCounters(ctx, drops),
		StalenessMs:         s.getStalenessMs(answer),
	}
	if !session.GetIsConfirmed() {
		// The host's last report may be outdated.
		for _, rule := range response.DirectRules {
			rule.Path = unknownPath
		}
	}
	for _, shardAnswer := range shardAnswers {
		response.PortCount += uint32(len(shardAnswer.GetPorts()))
		response.StalenessMs = max(response.StalenessMs, shardAnswer.GetStalenessMs())
	}
	s.members.AddHostStates(ctx, response.Host)
	if session.GetKnown() {
		response.LastContactAgeMs = new(session.GetLastContactAgeMs())
	}
	var tenantIDs []uint64
	for _, versions := range session.GetTenants() {
		tenantIDs = append(tenantIDs, versions.GetTenantId())
	}
	names := s.lookUpNames(ctx, tenantIDs, nil)
	for _, versions := range session.GetTenants() {
		described := &fathomv1.HostTenant{
			TenantId:       versions.GetTenantId(),
			AppliedVersion: versions.GetAppliedVersion(),
			SliceVersion:   versions.GetSliceVersion(),
		}
		described.Tenant = names.tenants[versions.GetTenantId()].GetName()
		described.CurrentVersion = names.tenants[versions.GetTenantId()].GetVersion()
		response.Tenants = append(response.Tenants, described)
	}
	return response, nil
}

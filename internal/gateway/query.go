package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/network/packet"
)

// maxDropCounterCount is the limit of queryv1.DropCountersResponse.
const maxDropCounterCount = 10000

// handleQuery answers a controller's encoded queryv1.Request.
func (s *server) handleQuery(ctx context.Context, query []byte) ([]byte, error) {
	var request queryv1.Request
	if err := request.UnmarshalVT(query); err != nil {
		return nil, fmt.Errorf("decode query: %w", err)
	}
	if request.GetUplink() != nil {
		answer, err := s.uplink.answerQuery(ctx, request.GetUplink())
		if err != nil {
			return nil, err
		}
		return (&queryv1.Response{Result: &queryv1.Response_Uplink{Uplink: answer}}).MarshalVT()
	}
	if request.GetBackendHealth() != nil {
		answer := s.datapath.queryBackendHealth(ctx, request.GetBackendHealth())
		return (&queryv1.Response{Result: &queryv1.Response_BackendHealth{BackendHealth: answer}}).MarshalVT()
	}
	if request.GetDropCounters() == nil {
		return nil, fmt.Errorf("query is %T: a gateway answers only drop_counters", request.Query)
	}
	counts, err := s.datapath.ReadDropCounts()
	if err != nil {
		return nil, err
	}
	response := queryv1.Response{
		Result: &queryv1.Response_DropCounters{
			DropCounters: selectDropCounters(counts, request.GetDropCounters().TenantId),
		},
		StalenessMs: uint32(min(s.follower.GetStaleness().Milliseconds(), math.MaxUint32)),
	}
	return response.MarshalVT()
}

// selectDropCounters returns the largest counters of a tenant, or of all if tenantID is 0.
func selectDropCounters(counts map[packet.DropKey]uint64, tenantID uint64) *queryv1.DropCountersResponse {
	var counters []*queryv1.DropCounter
	for key, count := range counts {
		if tenantID == 0 || key.TenantID == tenantID {
			counters = append(counters, &queryv1.DropCounter{
				TenantId: key.TenantID, Reason: key.Reason.String(), RuleId: key.RuleID, PacketCount: count,
			})
		}
	}
	slices.SortFunc(counters, func(a, b *queryv1.DropCounter) int { return cmp.Compare(b.PacketCount, a.PacketCount) })
	return &queryv1.DropCountersResponse{Counters: counters[:min(len(counters), maxDropCounterCount)]}
}

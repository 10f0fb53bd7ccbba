package frontend

import (
	"context"
	"fmt"
	"math"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/frontend/core"
)

const (
	maxWaitTimeoutMs = 60_000
	maxWaitHostCount = 65_536
	// hostConfirmationTimeout is how long a HostRequest waits for the host's acknowledgement.
	hostConfirmationTimeout = 300 * time.Millisecond
)

// queryHandler answers the controllers' queries. The loops collect the data, and the query's goroutine encodes it.
type queryHandler struct{ server *server }

// handleQuery answers an encoded queryv1.Request.
func (h queryHandler) handleQuery(ctx context.Context, encoded []byte) ([]byte, error) {
	var request queryv1.Request
	if err := request.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode query: %w", err)
	}
	var response queryv1.Response
	if err := h.answerQuery(ctx, &request, &response); err != nil {
		return nil, err
	}
	response.StalenessMs = uint32(min(h.server.follower.GetStaleness().Milliseconds(), math.MaxUint32))
	return response.MarshalVT()
}

func (h queryHandler) answerQuery(ctx context.Context, request *queryv1.Request, response *queryv1.Response) error {
	switch query := request.Query.(type) {
	case *queryv1.Request_Wait:
		result, err := h.waitForVersion(ctx, query.Wait)
		response.Result = &queryv1.Response_Wait{Wait: result}
		return err
	case *queryv1.Request_Host:
		result, err := h.describeHost(ctx, query.Host)
		response.Result = &queryv1.Response_Host{Host: result}
		return err
	case *queryv1.Request_SettledHosts:
		result, err := h.listSettledHosts(ctx)
		response.Result = &queryv1.Response_SettledHosts{SettledHosts: result}
		return err
	case *queryv1.Request_Flows:
		result, err := h.listFlows(ctx, query.Flows)
		response.Result = &queryv1.Response_Flows{Flows: result}
		return err
	case *queryv1.Request_PacketKey:
		hostIDs, err := h.listHosts(ctx, func(session *core.Session) bool {
			return session.HasPacketKeys(query.PacketKey.GetKeySetVersion())
		})
		response.Result = &queryv1.Response_PacketKey{PacketKey: &queryv1.PacketKeyResponse{AcknowledgedHostIds: hostIDs}}
		return err
	case *queryv1.Request_HostHealth:
		result, err := h.describeHostHealth(ctx, query.HostHealth)
		response.Result = &queryv1.Response_HostHealth{HostHealth: result}
		return err
	case *queryv1.Request_DropCounters:
		result, err := h.sumDropCounters(ctx, query.DropCounters.GetTenantId())
		response.Result = &queryv1.Response_DropCounters{DropCounters: result}
		return err
	}
	return fmt.Errorf("query of type %T is not supported", request.Query)
}

func (h queryHandler) waitForVersion(ctx context.Context, request *queryv1.WaitRequest) (*queryv1.WaitResponse, error) {
	if request.TimeoutMs > maxWaitTimeoutMs {
		return nil, fmt.Errorf("timeout_ms %d: expected at most %d", request.TimeoutMs, maxWaitTimeoutMs)
	}
	if len(request.HostIds) > maxWaitHostCount {
		return nil, fmt.Errorf("host_ids has %d elements: expected at most %d", len(request.HostIds), maxWaitHostCount)
	}
	hostIDsByLoop := map[*eventLoop][]uint64{}
	for _, hostID := range request.HostIds {
		loop := h.server.getLoop(hostID)
		hostIDsByLoop[loop] = append(hostIDsByLoop[loop], hostID)
	}
	var completions []<-chan *queryv1.WaitResponse
	for _, loop := range h.server.loops {
		part := &queryv1.WaitRequest{
			TenantId: request.TenantId, Version: request.Version, HostIds: hostIDsByLoop[loop], TimeoutMs: request.TimeoutMs,
		}
		if len(part.HostIds) > 0 || len(request.HostIds) == 0 {
			completions = append(completions, startCall(loop, func(now time.Duration, complete func(*queryv1.WaitResponse)) {
				loop.core.StartWait(now, part, complete)
			}))
		}
	}
	response := &queryv1.WaitResponse{}
	for _, completion := range completions {
		part, err := awaitCall(ctx, completion)
		if err != nil {
			return nil, err
		}
		response.ConfirmedHostIds = append(response.ConfirmedHostIds, part.ConfirmedHostIds...)
		response.PendingHostIds = append(response.PendingHostIds, part.PendingHostIds...)
	}
	return response, nil
}

func (h queryHandler) describeHost(ctx context.Context, request *queryv1.HostRequest) (*queryv1.HostResponse, error) {
	hostID := request.HostId
	loop := h.server.getLoop(hostID)
	confirmationContext, cancel := context.WithTimeout(ctx, hostConfirmationTimeout)
	defer cancel()
	// A timeout only means that the host is not confirmed.
	isConfirmed, _ := callLoop(confirmationContext, loop, func(_ time.Duration, complete func(bool)) {
		if !loop.core.ConfirmHost(hostID, func() { complete(true) }) {
			cancel()
		}
	})
	return callLoop(ctx, loop, func(_ time.Duration, complete func(*queryv1.HostResponse)) {
		loop.core.StartHostQuery(ctx, request, func(response *queryv1.HostResponse) {
			response.IsConfirmed = isConfirmed
			complete(response)
		})
	})
}

// visitSessions returns when the loops, one after another, have called visit for the sessions that hold a tenant, or for
// all if tenantID is 0. After an error a loop may still be calling it.
func (s *server) visitSessions(ctx context.Context, tenantID uint64, visit func(*core.Session)) error {
	for _, loop := range s.loops {
		if _, err := callLoop(ctx, loop, func(_ time.Duration, complete func(bool)) {
			loop.core.VisitSessions(ctx, tenantID, visit, func() { complete(true) })
		}); err != nil {
			return err
		}
	}
	return nil
}

func (h queryHandler) listHosts(ctx context.Context, matches func(*core.Session) bool) ([]uint64, error) {
	var hostIDs []uint64
	err := h.server.visitSessions(ctx, 0, func(session *core.Session) {
		if matches(session) {
			hostIDs = append(hostIDs, session.HostID())
		}
	})
	if err != nil {
		return nil, err
	}
	return hostIDs, nil
}

// listSettledHosts reads the positions first, because a host that is settled later is settled at them too.
func (h queryHandler) listSettledHosts(ctx context.Context) (*queryv1.SettledHostsResponse, error) {
	h.server.follower.RLock()
	positions := h.server.follower.State.Positions.Clone()
	h.server.follower.RUnlock()
	hostIDs, err := h.listHosts(ctx, (*core.Session).HoldsOnlyCurrentTenants)
	return &queryv1.SettledHostsResponse{Epoch: positions.Epoch, Indexes: positions.Indexes, HostIds: hostIDs}, err
}

func (h queryHandler) listFlows(ctx context.Context, request *queryv1.FlowsRequest) (*queryv1.FlowsResponse, error) {
	flows := &core.FlowList{Request: request, Now: h.server.readClock()}
	if err := h.server.visitSessions(ctx, request.TenantId, flows.AddSession); err != nil {
		return nil, err
	}
	return flows.Encode(), nil
}

func (h queryHandler) sumDropCounters(ctx context.Context, tenantID uint64) (*queryv1.DropCountersResponse, error) {
	sums := core.DropSums{}
	addSession := func(session *core.Session) { sums.AddSession(session, tenantID) }
	if err := h.server.visitSessions(ctx, tenantID, addSession); err != nil {
		return nil, err
	}
	return &queryv1.DropCountersResponse{Counters: sums.Encode()}, nil
}

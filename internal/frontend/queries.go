package frontend

import (
	"context"
	"fmt"
	"math"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/notify"
)

const (
	maxWaitTimeoutMs = 60_000
	maxWaitHostCount = 65_536
	// A wait is checked after a delay of an eighth of its age, within these bounds.
	minWaitPollDelay = time.Millisecond
	maxWaitPollDelay = 40 * time.Millisecond
)

// handleQuery answers an encoded queryv1.Request.
func (s *server) handleQuery(ctx context.Context, encoded []byte) ([]byte, error) {
	var request queryv1.Request
	if err := request.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode query: %w", err)
	}
	var response queryv1.Response
	if wait := request.GetWait(); wait != nil {
		result, err := s.waitForVersion(ctx, wait)
		if err != nil {
			return nil, err
		}
		response.Result = &queryv1.Response_Wait{Wait: result}
	} else {
		s.callCore(func(now time.Duration) { s.answerQuery(now, &request, &response) })
	}
	if response.Result == nil {
		return nil, fmt.Errorf("query of type %T is not supported", request.Query)
	}
	response.StalenessMs = uint32(min(s.follower.GetStaleness().Milliseconds(), math.MaxUint32))
	return response.MarshalVT()
}

func (s *server) answerQuery(now time.Duration, request *queryv1.Request, response *queryv1.Response) {
	switch query := request.Query.(type) {
	case *queryv1.Request_Host:
		response.Result = &queryv1.Response_Host{Host: s.core.DescribeHost(now, query.Host.GetHostId())}
	case *queryv1.Request_SettledHosts:
		response.Result = &queryv1.Response_SettledHosts{SettledHosts: s.core.ListSettledHosts()}
	case *queryv1.Request_Flows:
		response.Result = &queryv1.Response_Flows{Flows: s.core.ListFlows(now, query.Flows)}
	case *queryv1.Request_PacketKey:
		response.Result = &queryv1.Response_PacketKey{PacketKey: s.core.ListKeyAcknowledgements(query.PacketKey.GetKeySetVersion())}
	case *queryv1.Request_DropCounters:
		response.Result = &queryv1.Response_DropCounters{DropCounters: s.core.SumDropCounters(query.DropCounters.GetTenantId())}
	}
}

// waitForVersion polls the core, which keeps waits off the path of every report.
func (s *server) waitForVersion(ctx context.Context, request *queryv1.WaitRequest) (*queryv1.WaitResponse, error) {
	if request.TimeoutMs > maxWaitTimeoutMs {
		return nil, fmt.Errorf("timeout_ms %d: expected at most %d", request.TimeoutMs, maxWaitTimeoutMs)
	}
	if len(request.HostIds) > maxWaitHostCount {
		return nil, fmt.Errorf("host_ids has %d elements: expected at most %d", len(request.HostIds), maxWaitHostCount)
	}
	startedAt, timeout := time.Now(), time.Duration(request.TimeoutMs)*time.Millisecond
	for {
		var response *queryv1.WaitResponse
		var isFinal bool
		s.callCore(func(now time.Duration) { response, isFinal = s.core.CheckWait(now, request) })
		age := time.Since(startedAt)
		if isFinal || age >= timeout {
			return response, nil
		}
		if err := notify.Sleep(ctx, min(max(age/8, minWaitPollDelay), maxWaitPollDelay, timeout-age)); err != nil {
			return nil, err
		}
	}
}

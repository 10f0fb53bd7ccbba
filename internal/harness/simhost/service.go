package simhost

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/api/fathom/sim/v1/simv1connect"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/network/geneve"
)

const (
	maxFlowsPerRequest = 100_000
	maxRequestSize     = 64 << 20
)

var sourcePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)

// service implements simv1connect.SimulatorServiceHandler.
type service struct{ *simulator }

// newControlHandler returns the control API, which accepts only operatorToken.
func newControlHandler(s *simulator, operatorToken string) http.Handler {
	_, handler := simv1connect.NewSimulatorServiceHandler(service{s},
		connect.WithReadMaxBytes(maxRequestSize), connect.WithCompression("gzip", nil, nil))
	errorWriter := connect.NewErrorWriter()
	expected := []byte("Bearer " + operatorToken)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), expected) != 1 {
			err := connect.NewError(connect.CodeUnauthenticated,
				errors.New("authorization: expected the operator token"))
			_ = errorWriter.Write(response, request, err) // The client has disconnected.
			return
		}
		handler.ServeHTTP(response, request)
	})
}

func newInvalidArgument(err error) error { return connect.NewError(connect.CodeInvalidArgument, err) }

func (s service) findHost(number uint32) (*simulatedHost, error) {
	if err := checkRange("host", number, s.firstHost, s.firstHost+uint32(len(s.hosts))-1); err != nil {
		return nil, err
	}
	return s.hosts[number-s.firstHost], nil
}

func (s service) findHosts(numbers []uint32) ([]*simulatedHost, error) {
	hosts := make([]*simulatedHost, len(numbers))
	for index, number := range numbers {
		var err error
		hosts[index], err = s.findHost(number)
		if err != nil {
			return nil, newInvalidArgument(err)
		}
	}
	return hosts, nil
}

func (s service) buildFlow(definition *simv1.Flow, maxID uint64, now int64) (*flow, error) {
	owner, err := s.findHost(definition.Host)
	maxSize := cmp.Or(s.tenantMTU.Load(), geneve.MaxTenantMTU)
	err = errors.Join(err, checkRange("id", definition.Id, 1, maxID), checkRange("size", definition.Size, 0, maxSize))
	if err != nil {
		return nil, err
	}
	return newFlow(definition, owner, now)
}

func (s service) StartFlows(_ context.Context, request *simv1.StartFlowsRequest) (*simv1.StartFlowsResponse, error) {
	if err := checkRange("number of flows", len(request.Flows), 0, maxFlowsPerRequest); err != nil {
		return nil, newInvalidArgument(err)
	}
	response := &simv1.StartFlowsResponse{}
	now := history.Now()
	flows := make([]*flow, len(request.Flows))
	for index, definition := range request.Flows {
		var err error
		flows[index], err = s.buildFlow(definition, firstPingFlowID-1, now)
		if err != nil {
			return nil, newInvalidArgument(fmt.Errorf("flows[%d]: %w", index, err))
		}
		if definition.StartTime < now {
			response.LateCount++
		}
	}
	if err := s.flows.startFlows(flows); err != nil {
		return nil, newInvalidArgument(err)
	}
	return response, nil
}

func (s service) StopFlows(_ context.Context, request *simv1.StopFlowsRequest) (*simv1.StopFlowsResponse, error) {
	s.flows.stopFlows(request.FlowIds, request.All)
	return &simv1.StopFlowsResponse{}, nil
}

func (s service) Ping(ctx context.Context, request *simv1.PingRequest) (*simv1.PingResponse, error) {
	definition := cmp.Or(request.Flow, &simv1.Flow{})
	definition.Echo = true
	definition.Id = cmp.Or(definition.Id, firstPingFlowID+rand.Uint64N(firstPingFlowID))
	f, err := s.buildFlow(definition, 2*firstPingFlowID-1, history.Now())
	err = errors.Join(err,
		checkRange("packet_count", definition.PacketCount, 1, maxPingPacketCount),
		checkRange("reply_timeout", request.ReplyTimeout, 0, int64(maxReplyTimeout)))
	if err != nil {
		return nil, newInvalidArgument(err)
	}
	guest := f.host.findVM(definition.PortId)
	if guest == nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf("port_id %d: no VM on host %d", definition.PortId, definition.Host))
	}
	if _, found := guest.findAddress(f.destination); !found && !f.source.IsValid() {
		return nil, newInvalidArgument(fmt.Errorf("destination_address %s: port %d has no address of that family",
			f.destination, definition.PortId))
	}
	response, err := s.flows.runPing(ctx, f, cmp.Or(time.Duration(request.ReplyTimeout), defaultReplyTimeout))
	if err != nil {
		return nil, newInvalidArgument(err)
	}
	return response, nil
}

func (s service) StartRecording(
	_ context.Context, request *simv1.StartRecordingRequest,
) (*simv1.StartRecordingResponse, error) {
	if !sourcePattern.MatchString(request.Source) {
		return nil, newInvalidArgument(fmt.Errorf("source %q: expected 1 to 63 letters, digits, '.', '_' or '-'",
			request.Source))
	}
	return &simv1.StartRecordingResponse{}, s.recorder.startRecording(request.Source)
}

func (s service) StopRecording(context.Context, *simv1.StopRecordingRequest) (*simv1.StopRecordingResponse, error) {
	return &simv1.StopRecordingResponse{}, s.recorder.stopRecording()
}

func (s service) ReadRecording(
	_ context.Context, _ *simv1.ReadRecordingRequest, stream *connect.ServerStream[simv1.ReadRecordingResponse],
) error {
	return s.recorder.readRecording(stream.Send)
}

func (service) GetTime(context.Context, *simv1.GetTimeRequest) (*simv1.GetTimeResponse, error) {
	return &simv1.GetTimeResponse{Time: history.Now()}, nil
}

func (s service) GetStatus(context.Context, *simv1.GetStatusRequest) (*simv1.GetStatusResponse, error) {
	process, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	usage, err := process.Stat()
	if err != nil {
		return nil, err
	}
	status := &simv1.GetStatusResponse{
		FirstHost:            s.firstHost,
		HostCount:            uint32(len(s.hosts)),
		ConnectedHostCount:   uint32(s.countConnectedHosts()),
		FlowCount:            uint64(s.flows.countFlows()),
		SentPacketCount:      s.recorder.sendCount.Load(),
		DeliveredPacketCount: s.recorder.deliveryCount.Load(),
		LatePacketCount:      s.flows.lateCount.Load(),
		SkippedPacketCount:   s.flows.skippedCount.Load(),
		ReportCount:          s.recorder.reportCount.Load(),
		CpuSeconds:           usage.CPUTime(),
		ResidentBytes:        uint64(usage.ResidentMemory()),
	}
	for _, h := range s.hosts {
		hostStatus := h.getStatus(false)
		status.VmCount += uint64(hostStatus.VmCount)
		status.DirectRuleCount += uint64(hostStatus.DirectRuleCount)
		status.MaxDirectRulesPerHost = max(status.MaxDirectRulesPerHost, hostStatus.DirectRuleCount)
	}
	return status, nil
}

func (s service) ListHosts(_ context.Context, request *simv1.ListHostsRequest) (*simv1.ListHostsResponse, error) {
	hosts, err := s.findHosts(request.Hosts)
	if err != nil {
		return nil, err
	}
	if len(hosts) == 0 {
		hosts = s.hosts
	}
	response := &simv1.ListHostsResponse{}
	for _, h := range hosts {
		response.Hosts = append(response.Hosts, h.getStatus(request.Details))
	}
	return response, nil
}

func (s service) SetHostFault(
	_ context.Context, request *simv1.SetHostFaultRequest,
) (*simv1.SetHostFaultResponse, error) {
	hosts, err := s.findHosts(request.Hosts)
	if err != nil {
		return nil, err
	}
	for _, h := range hosts {
		if err := h.validateFault(request.Fault); err != nil {
			return nil, newInvalidArgument(err)
		}
	}
	err = applyToHosts(hosts, func(h *simulatedHost) error { return h.setFault(request.Fault) })
	return &simv1.SetHostFaultResponse{}, err
}

func (s service) SnapshotDisk(
	_ context.Context, request *simv1.SnapshotDiskRequest,
) (*simv1.SnapshotDiskResponse, error) {
	hosts, err := s.findHosts(request.Hosts)
	if err != nil {
		return nil, err
	}
	return &simv1.SnapshotDiskResponse{}, applyToHosts(hosts, (*simulatedHost).snapshotDisk)
}

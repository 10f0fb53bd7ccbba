package controller

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

// maxNamesInError bounds the hosts and gateways that a refusal names.
const maxNamesInError = 10

// GetPacketKeyStatus implements ClusterService.
func (s *server) GetPacketKeyStatus(ctx context.Context, _ *fathomv1.GetPacketKeyStatusRequest) (*fathomv1.PacketKeyStatus, error) {
	if err := s.waitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	status := &fathomv1.PacketKeyStatus{}
	blockingHosts := hostSet{}
	var position raftnode.Position
	s.system.Read(func(state machine.SystemState) {
		keys := state.Registry.Replica().PacketKeys()
		status.Version, status.SendingKeyId, status.NextStep = keys.GetVersion(), keys.GetSendingKeyId(), machine.GetNextKeyStep(state.Registry)
		for _, key := range keys.GetKeys() {
			status.KeyIds = append(status.KeyIds, key.GetId())
		}
		if status.GetNextStep() == machine.KeyStepAdd {
			return
		}
		position = state.Position
		for host := range state.Registry.Replica().Hosts() {
			if !host.Fenced {
				blockingHosts.add(host.ID)
			}
		}
	})
	if status.GetNextStep() == machine.KeyStepAdd {
		return status, nil
	}
	request := &queryv1.Request{Query: &queryv1.Request_PacketKey{PacketKey: &queryv1.PacketKeyRequest{KeySetVersion: status.GetVersion()}}}
	for answer := range s.queryMembers(ctx, auth.RoleFrontend, request) {
		blockingHosts.remove(answer.response.GetPacketKey().GetAcknowledgedHostIds()...)
	}
	status.BlockingHosts, status.BlockingHostCount = s.listHostNames(getCaller(ctx), blockingHosts), uint32(len(blockingHosts))
	// A gateway that is cut off from the controllers may still forward packets, so it blocks too.
	gatewayContext, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var err error
	status.BlockingGateways, err = s.hub.WaitForGateways(gatewayContext, model.SystemShard, position.Epoch, position.Index)
	if err != nil && len(status.GetBlockingGateways()) == 0 {
		// Hosts keep their last pool, which this controller may not know, until a gateway connects.
		status.BlockingGateways = []string{"(no gateway is connected)"}
	}
	return status, nil
}

// AdvancePacketKeyRotation implements ClusterService.
func (s *server) AdvancePacketKeyRotation(ctx context.Context, request *fathomv1.AdvancePacketKeyRotationRequest) (*fathomv1.AdvancePacketKeyRotationResponse, error) {
	status, err := s.GetPacketKeyStatus(ctx, nil)
	if err != nil {
		return nil, err
	}
	step := &commandv1.PacketKeyStep{Step: strings.ToLower(strings.TrimSpace(request.GetStep())), KeySetVersion: status.GetVersion()}
	var refusal error
	switch hosts, gateways := status.GetBlockingHosts(), status.GetBlockingGateways(); {
	case step.GetStep() != status.GetNextStep():
		refusal = newError(connect.CodeFailedPrecondition, "step %.100q: the next step is %q", request.GetStep(), status.GetNextStep())
	case len(hosts)+len(gateways) > 0:
		refusal = newError(connect.CodeFailedPrecondition, "step %q: %d hosts %v and %d gateways %v have not acknowledged the key set", step.GetStep(),
			status.GetBlockingHostCount(), hosts[:min(len(hosts), maxNamesInError)], len(gateways), gateways[:min(len(gateways), maxNamesInError)])
	case step.GetStep() == machine.KeyStepAdd:
		step.Secret = newPacketKeySecret()
	}
	result, err := s.writeSystem(ctx, request, status.GetNextStep(), &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_PacketKeyStep{PacketKeyStep: step}}, refusal)
	return result.GetPacketKey(), err
}

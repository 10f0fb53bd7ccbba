package server

import (
	"context"
	"crypto/rand"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

// maxNamesInError bounds the hosts and gateways that a refusal names.
const maxNamesInError = 10

const initialKeyRetryInterval = 20 * time.Millisecond

// GetPacketKeyStatus implements ClusterService.
func (s *clusterService) GetPacketKeyStatus(
	ctx context.Context, _ *fathomv1.GetPacketKeyStatusRequest,
) (*fathomv1.PacketKeyStatus, error) {
	status, err := s.readRotationStatus(ctx)
	if status.GetNextStep() == machine.KeyStepAdd {
		status.PendingHosts, status.PendingHostCount, status.PendingGateways = s.listProcessesWithoutKeySet(ctx, queryTimeout/4)
	}
	return status, err
}

// readRotationStatus returns the status without its pending_ fields.
func (s *clusterService) readRotationStatus(ctx context.Context) (*fathomv1.PacketKeyStatus, error) {
	if err := s.shards.waitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	status := &fathomv1.PacketKeyStatus{}
	s.shards.system.Read(func(state machine.SystemState) {
		keys := state.Registry.Replica().PacketKeys()
		status.Version = keys.GetVersion()
		status.SendingKeyId = keys.GetSendingKeyId()
		status.NextStep = machine.GetNextKeyStep(state.Registry)
		for _, key := range keys.GetKeys() {
			status.KeyIds = append(status.KeyIds, key.GetId())
		}
		status.NewestKeyExposed = new(!state.IsNewestKeyPrivate)
	})
	if status.GetNextStep() != machine.KeyStepAdd {
		status.BlockingHosts, status.BlockingHostCount, status.BlockingGateways = s.listProcessesWithoutKeySet(ctx, queryTimeout)
	}
	return status, nil
}

// listProcessesWithoutKeySet returns the hosts and gateways that have not acknowledged the current key set.
func (s *clusterService) listProcessesWithoutKeySet(
	ctx context.Context, gatewayTimeout time.Duration,
) (hostNames []string, hostCount uint32, gatewayNames []string) {
	var position raftnode.Position
	s.shards.system.Read(func(state machine.SystemState) { position = state.Position })
	hosts := s.findHostsWithoutKeySet(ctx)
	// A gateway that is cut off from the controllers may still forward packets, so it counts too.
	gatewayContext, cancel := context.WithTimeout(ctx, gatewayTimeout)
	defer cancel()
	silentNames := s.shards.listSilentGateways(s.members.hub)
	gatewayNames, err := s.members.hub.WaitForGateways(gatewayContext, model.SystemShard, position.Epoch, position.Index)
	gatewayNames = append(gatewayNames, silentNames...)
	if err != nil && len(gatewayNames) == 0 {
		// Hosts keep their last pool, which this controller may not know, until a gateway connects.
		gatewayNames = []string{"(no gateway is connected)"}
	}
	return s.shards.listHostNames(getCaller(ctx), hosts), uint32(len(hosts)), gatewayNames
}

// findHostsWithoutKeySet returns the hosts, other than fenced ones, that have not acknowledged the current key set.
func (s *clusterService) findHostsWithoutKeySet(ctx context.Context) hostSet {
	hosts := s.shards.listUnfencedHosts()
	query := &queryv1.PacketKeyRequest{}
	s.shards.system.Read(func(state machine.SystemState) {
		query.KeySetVersion = state.Registry.Replica().PacketKeys().GetVersion()
	})
	request := &queryv1.Request{Query: &queryv1.Request_PacketKey{PacketKey: query}}
	for answer := range s.members.queryMembers(ctx, auth.RoleFrontend, request) {
		hosts.remove(answer.response.GetPacketKey().GetAcknowledgedHostIds()...)
	}
	return hosts
}

func (s *Shards) listUnfencedHosts() hostSet {
	hosts := hostSet{}
	s.system.Read(func(state machine.SystemState) {
		for host := range state.Registry.Replica().Hosts() {
			if !host.Fenced {
				hosts.add(host.ID)
			}
		}
	})
	return hosts
}

// AdvancePacketKeyRotation implements ClusterService.
func (s *clusterService) AdvancePacketKeyRotation(
	ctx context.Context, request *fathomv1.AdvancePacketKeyRotationRequest,
) (*fathomv1.AdvancePacketKeyRotationResponse, error) {
	status, err := s.readRotationStatus(ctx)
	if err != nil {
		return nil, err
	}
	step := &commandv1.PacketKeyStep{
		Step:          input.NormalizeKeyword(request.GetStep()),
		KeySetVersion: status.GetVersion(),
	}
	var refusal error
	hosts := status.GetBlockingHosts()
	gateways := status.GetBlockingGateways()
	switch {
	case step.GetStep() != status.GetNextStep():
		refusal = newError(
			connect.CodeFailedPrecondition, "step %.100q: the next step is %q", request.GetStep(), status.GetNextStep(),
		)
	case len(hosts)+len(gateways) > 0:
		s.keyActivation.Store(nil)
		refusal = newError(
			connect.CodeFailedPrecondition, "step %q: %d hosts %v and %d gateways %v have not acknowledged the key set",
			step.GetStep(), status.GetBlockingHostCount(), hosts[:min(len(hosts), maxNamesInError)], len(gateways),
			gateways[:min(len(gateways), maxNamesInError)],
		)
	case step.GetStep() == machine.KeyStepAdd:
		step.Secret = newPacketKeySecret()
	case step.GetStep() == machine.KeyStepRetire:
		if err := s.waitForQueuedPackets(ctx, status.GetSendingKeyId(), step); err != nil {
			return nil, err
		}
	}
	result, err := s.writes.writeSystem(
		ctx, request, status.GetNextStep(),
		&commandv1.SystemCommand{Kind: &commandv1.SystemCommand_PacketKeyStep{PacketKeyStep: step}}, refusal,
	)
	if err == nil && step.GetStep() == machine.KeyStepRetire {
		s.waitForKeySet(ctx)
	}
	return result.GetPacketKey(), err
}

// createInitialPacketKey gives a new cluster its key, its underlay MTU and its feature version.
// Every controller may propose a key; the first in the log wins.
func (s *Shards) createInitialPacketKey(ctx context.Context) {
	for notify.Sleep(ctx, initialKeyRetryInterval) == nil {
		if s.checkQuorumContact(model.SystemShard) != nil {
			continue
		}
		if s.hasPacketKey() {
			return
		}
		// A failure is retried by the loop.
		_, _ = s.propose(ctx, model.SystemShard, mustMarshal(&commandv1.SystemCommand{
			FeatureVersion: uint32(feature.Latest),
			UnderlayMtu:    uint32(s.InitialUnderlayMTU),
			Kind:           &commandv1.SystemCommand_InitialPacketKey{InitialPacketKey: newPacketKeySecret()},
		}))
	}
}

func newPacketKeySecret() []byte {
	secret := make([]byte, catalog.PacketKeyLength)
	rand.Read(secret)
	return secret
}

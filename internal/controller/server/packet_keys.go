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

// maxPacketLifetime is the time for which a packet may be queued in the underlay and in its receiver.
const maxPacketLifetime = 2 * time.Second

// retirementTimeout exceeds the time in which reachable hosts get a change.
const retirementTimeout = 3 * time.Second

// GetPacketKeyStatus implements ClusterService.
func (s *clusterService) GetPacketKeyStatus(
	ctx context.Context, _ *fathomv1.GetPacketKeyStatusRequest,
) (*fathomv1.PacketKeyStatus, error) {
	if err := s.shards.waitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	status := &fathomv1.PacketKeyStatus{}
	var position raftnode.Position
	s.shards.system.Read(func(state machine.SystemState) {
		keys := state.Registry.Replica().PacketKeys()
		status.Version = keys.GetVersion()
		status.SendingKeyId = keys.GetSendingKeyId()
		status.NextStep = machine.GetNextKeyStep(state.Registry)
		for _, key := range keys.GetKeys() {
			status.KeyIds = append(status.KeyIds, key.GetId())
		}
		if s.shards.system.GetFeatureVersion() >= feature.Version4 {
			status.NewestKeyExposed = new(!state.IsNewestKeyPrivate)
		}
		position = state.Position
	})
	if status.GetNextStep() == machine.KeyStepAdd {
		return status, nil
	}
	blockingHosts := s.findHostsWithoutKeySet(ctx)
	status.BlockingHosts = s.shards.listHostNames(getCaller(ctx), blockingHosts)
	status.BlockingHostCount = uint32(len(blockingHosts))
	// A gateway that is cut off from the controllers may still forward packets, so it blocks too.
	gatewayContext, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	silentNames := s.shards.listSilentGateways(s.members.hub)
	var err error
	status.BlockingGateways, err = s.members.hub.WaitForGateways(
		gatewayContext, model.SystemShard, position.Epoch, position.Index,
	)
	status.BlockingGateways = append(status.BlockingGateways, silentNames...)
	if err != nil && len(status.GetBlockingGateways()) == 0 {
		// Hosts keep their last pool, which this controller may not know, until a gateway connects.
		status.BlockingGateways = []string{"(no gateway is connected)"}
	}
	return status, nil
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
	status, err := s.GetPacketKeyStatus(ctx, nil)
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

// waitForKeySet returns once the hosts and gateways have the current key set, or after retirementTimeout.
// No later step waits for the retirement, which is what excludes a fenced host.
func (s *clusterService) waitForKeySet(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, retirementTimeout)
	defer cancel()
	epoch := s.shards.node.ShardStatus(model.SystemShard).Applied.Epoch
	_, err := s.members.hub.WaitForGateways(ctx, model.SystemShard, epoch, s.shards.getSystemIndex())
	for err == nil && len(s.findHostsWithoutKeySet(ctx)) > 0 {
		err = notify.Sleep(ctx, retirementTimeout/30)
	}
}

// waitForQueuedPackets is called once every process sends with sendingKeyID, and waits for the packets that have the
// previous key. It updates the key set version of step, which a change of the certificate policy may have raised.
func (s *clusterService) waitForQueuedPackets(ctx context.Context, sendingKeyID uint32, step *commandv1.PacketKeyStep) error {
	err := notify.Sleep(ctx, maxPacketLifetime)
	s.shards.system.Read(func(state machine.SystemState) {
		if keys := state.Registry.Replica().PacketKeys(); keys.GetKeys()[len(keys.GetKeys())-1].GetId() == sendingKeyID {
			step.KeySetVersion = keys.GetVersion()
		}
	})
	return err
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

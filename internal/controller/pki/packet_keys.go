package pki

import (
	"context"
	"crypto/rand"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

const initialKeyRetryInterval = 20 * time.Millisecond

// GetPacketKeyStatus implements ClusterService.
func (m *Manager) GetPacketKeyStatus(
	ctx context.Context, _ *fathomv1.GetPacketKeyStatusRequest,
) (*fathomv1.PacketKeyStatus, error) {
	status, err := m.readRotationStatus(ctx)
	if status.GetNextStep() == machine.KeyStepAdd {
		status.PendingHosts, status.PendingHostCount, status.PendingGateways = m.listProcessesWithoutKeySet(ctx, fleet.QueryTimeout/4)
	}
	return status, err
}

// readRotationStatus returns the status without its pending_ fields.
func (m *Manager) readRotationStatus(ctx context.Context) (*fathomv1.PacketKeyStatus, error) {
	if err := m.shards.WaitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	status := &fathomv1.PacketKeyStatus{}
	m.shards.System.Read(func(state machine.SystemState) {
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
		status.BlockingHosts, status.BlockingHostCount, status.BlockingGateways = m.listProcessesWithoutKeySet(ctx, fleet.QueryTimeout)
	}
	return status, nil
}

// listProcessesWithoutKeySet returns the hosts and gateways that have not acknowledged the current key set.
func (m *Manager) listProcessesWithoutKeySet(
	ctx context.Context, gatewayTimeout time.Duration,
) (hostNames []string, hostCount uint32, gatewayNames []string) {
	var position raftnode.Position
	m.shards.System.Read(func(state machine.SystemState) { position = state.Position })
	hosts := m.findHostsWithoutKeySet(ctx)
	// A gateway that is cut off from the controllers may still forward packets, so it counts too.
	gatewayContext, cancel := context.WithTimeout(ctx, gatewayTimeout)
	defer cancel()
	silentNames := m.members.ListSilentGateways()
	gatewayNames, err := m.members.Hub.WaitForGateways(gatewayContext, model.SystemShard, position.Epoch, position.Index)
	gatewayNames = append(gatewayNames, silentNames...)
	if err != nil && len(gatewayNames) == 0 {
		// Hosts keep their last pool, which this controller may not know, until a gateway connects.
		gatewayNames = []string{"(no gateway is connected)"}
	}
	return access.ListHostNames(m.shards, access.GetCaller(ctx), hosts), uint32(len(hosts)), gatewayNames
}

// findHostsWithoutKeySet returns the hosts, other than fenced ones, that have not acknowledged the current key set.
func (m *Manager) findHostsWithoutKeySet(ctx context.Context) fleet.HostSet {
	hosts := m.listUnfencedHosts()
	query := &queryv1.PacketKeyRequest{}
	m.shards.System.Read(func(state machine.SystemState) {
		query.KeySetVersion = state.Registry.Replica().PacketKeys().GetVersion()
	})
	request := &queryv1.Request{Query: &queryv1.Request_PacketKey{PacketKey: query}}
	for answer := range m.members.QueryMembers(ctx, auth.RoleFrontend, request) {
		hosts.Remove(answer.Response.GetPacketKey().GetAcknowledgedHostIds()...)
	}
	return hosts
}

func (m *Manager) listUnfencedHosts() fleet.HostSet {
	hosts := fleet.HostSet{}
	for host := range m.shards.System.CaptureHosts() {
		if !host.Fenced {
			hosts.Add(host.ID)
		}
	}
	return hosts
}

// AdvancePacketKeyRotation implements ClusterService.
func (m *Manager) AdvancePacketKeyRotation(
	ctx context.Context, request *fathomv1.AdvancePacketKeyRotationRequest,
) (*fathomv1.AdvancePacketKeyRotationResponse, error) {
	status, err := m.readRotationStatus(ctx)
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
		refusal = apierror.New(
			connect.CodeFailedPrecondition, "step %.100q: the next step is %q", request.GetStep(), status.GetNextStep(),
		)
	case len(hosts)+len(gateways) > 0:
		m.keyActivation.Store(nil)
		refusal = apierror.New(
			connect.CodeFailedPrecondition, "step %q: %d hosts %v and %d gateways %v have not acknowledged the key set",
			step.GetStep(), status.GetBlockingHostCount(), hosts[:min(len(hosts), apierror.MaxNameCount)], len(gateways),
			gateways[:min(len(gateways), apierror.MaxNameCount)],
		)
	case step.GetStep() == machine.KeyStepAdd:
		step.Secret = newPacketKeySecret()
	case step.GetStep() == machine.KeyStepRetire:
		if err := m.waitForQueuedPackets(ctx, status.GetSendingKeyId(), step); err != nil {
			return nil, err
		}
	}
	result, err := m.writes.WriteSystem(
		ctx, request, status.GetNextStep(),
		&commandv1.SystemCommand{Kind: &commandv1.SystemCommand_PacketKeyStep{PacketKeyStep: step}}, refusal,
	)
	if err == nil && step.GetStep() == machine.KeyStepRetire {
		m.waitForKeySet(ctx)
	}
	return result.GetPacketKey(), err
}

// createInitialPacketKey gives a new cluster its key, its underlay MTU and its feature version.
// Every controller may propose a key; the first in the log wins.
func (m *Manager) createInitialPacketKey(ctx context.Context) {
	for notify.Sleep(ctx, initialKeyRetryInterval) == nil {
		if m.shards.CheckQuorumContact(model.SystemShard) != nil {
			continue
		}
		if m.shards.System.HasPacketKey() {
			return
		}
		// A failure is retried by the loop.
		_, _ = m.shards.Propose(ctx, model.SystemShard, apicall.MustMarshal(&commandv1.SystemCommand{
			FeatureVersion: uint32(feature.Latest),
			UnderlayMtu:    uint32(m.initialUnderlayMTU),
			Kind:           &commandv1.SystemCommand_InitialPacketKey{InitialPacketKey: newPacketKeySecret()},
		}))
	}
}

func newPacketKeySecret() []byte {
	secret := make([]byte, catalog.PacketKeyLength)
	rand.Read(secret)
	return secret
}

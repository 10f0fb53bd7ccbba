package pki

import (
	"context"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
)

// maxPacketLifetime is the time for which a packet may be queued in the underlay and in its receiver.
const maxPacketLifetime = 2 * time.Second

// retirementTimeout exceeds the time in which reachable hosts get a change.
const retirementTimeout = 3 * time.Second

// commitMargin is the part of a call's timeout that the wait for queued packets leaves for the commit.
const commitMargin = 500 * time.Millisecond

// keyActivation is the time at which this controller first found that every process sends with key.
type keyActivation struct {
	key  *statev1.PacketKey
	time time.Time
}

// waitForKeySet returns once the hosts and gateways have the current key set, or after retirementTimeout or half of the
// call's remaining time. GetPacketKeyStatus lists those that still lack it.
func (m *Manager) waitForKeySet(ctx context.Context) {
	timeout := retirementTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	epoch := m.shards.Node.ShardStatus(model.SystemShard).Applied.Epoch
	_, err := m.members.Hub.WaitForGateways(ctx, model.SystemShard, epoch, m.shards.System.GetIndex())
	for err == nil && len(m.findHostsWithoutKeySet(ctx)) > 0 {
		err = notify.Sleep(ctx, retirementTimeout/30)
	}
}

// waitForQueuedPackets is called once every process sends with sendingKeyID, and waits for the packets that have the
// previous key. The wait continues between calls, so it fails at once if it would exceed the deadline of ctx.
// It updates the key set version of step, which a change of the certificate policy may have raised.
func (m *Manager) waitForQueuedPackets(ctx context.Context, sendingKeyID uint32, step *commandv1.PacketKeyStep) error {
	key, _ := m.getNewestPacketKey()
	if key.GetId() != sendingKeyID {
		return nil // The state machine refuses the outdated step.
	}
	activation := m.keyActivation.Load()
	if activation == nil || !activation.key.EqualVT(key) {
		activation = &keyActivation{key: key, time: time.Now()}
		m.keyActivation.Store(activation)
	}
	delay := maxPacketLifetime - time.Since(activation.time)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && delay > max(0, time.Until(deadline)-commitMargin) {
		return apierror.New(connect.CodeFailedPrecondition,
			"step %q: packets with the previous key may be queued for another %s, which the call's timeout does not cover; "+
				"repeat it then", step.GetStep(), delay.Round(time.Millisecond))
	}
	err := notify.Sleep(ctx, delay)
	if newestKey, version := m.getNewestPacketKey(); newestKey.EqualVT(key) {
		step.KeySetVersion = version
	}
	return err
}

func (m *Manager) getNewestPacketKey() (key *statev1.PacketKey, keySetVersion uint64) {
	m.shards.System.Read(func(state machine.SystemState) {
		set := state.Registry.Replica().PacketKeys()
		key, keySetVersion = set.Keys[len(set.Keys)-1], set.Version
	})
	return key, keySetVersion
}

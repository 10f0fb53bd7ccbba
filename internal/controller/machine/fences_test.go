package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/feature"
)

const (
	fenceCommand        = `update_host {name: "host-1" fence: true}`
	stoppedFenceCommand = `update_host {name: "host-1" fence: true stopped: true}`
)

func (s *testSystem) confirmFence(hostID, epoch uint64) {
	s.applyCommand(&commandv1.SystemCommand{ConfirmedFences: &commandv1.EpochHosts{Epoch: epoch, HostIds: []uint64{hostID}}})
}

// describeFence returns the state of a registered host, as a snapshot has it.
func (s *testSystem) describeFence(hostID uint64) string {
	host, isRegistered := s.startPendingEpoch().clone().registry.Replica().Host(hostID)
	require.True(s.t, isRegistered)
	switch {
	case host.HasStopped():
		return "stopped"
	case host.Fenced && host.IsFenceUnconfirmed:
		return "unconfirmed"
	}
	require.False(s.t, host.IsFenceUnconfirmed)
	return "unfenced"
}

func TestFenceIsUnconfirmedUntilTheHostConfirmsItInItsEpoch(t *testing.T) {
	s := newTestSystem(t, feature.Version5)
	hostID := s.enrollHost(1)
	s.confirmFence(hostID, 0)
	require.Equal(t, "unfenced", s.describeFence(hostID))

	s = s.prepareRestore().startPendingEpoch()
	require.True(t, s.runCommand(fenceCommand).Host.Host.FenceUnconfirmed)
	s.runCommand(`update_host {name: "host-1" underlay_address: "192.0.2.9:9"}`)
	s.runCommand(fenceCommand)
	s.confirmFence(hostID, 0)
	require.Equal(t, "unconfirmed", s.describeFence(hostID))

	s.confirmFence(hostID, s.position.Epoch)
	require.Equal(t, "stopped", s.describeFence(hostID))
	require.False(t, s.runCommand(fenceCommand).Host.Host.FenceUnconfirmed, "a repeated fence keeps the confirmation")
}

func TestOperatorStatesThatAHostHasStopped(t *testing.T) {
	for _, commands := range [][]string{{stoppedFenceCommand}, {fenceCommand, stoppedFenceCommand}} {
		s := newTestSystem(t, feature.Version5)
		hostID := s.enrollHost(1)
		for _, command := range commands {
			s.runCommand("%s", command)
		}
		require.Equal(t, "stopped", s.describeFence(hostID))
		require.Zero(t, s.FenceTimes.GetNoticeDelay(hostID))
	}
}

func TestStatementThatAHostHasStoppedExposesNoKey(t *testing.T) {
	s := newTestSystem(t, feature.Version5)
	s.enrollHost(1)
	s.runCommand(fenceCommand)
	require.False(t, s.isNewestKeyPrivate)
	s.advanceKeys(1)
	s.runCommand(stoppedFenceCommand)
	require.True(t, s.isNewestKeyPrivate)
}

func TestFenceBeforeFinalizationHasATimerAndLoadsAsConfirmed(t *testing.T) {
	s := newTestSystem(t, feature.Version4)
	hostID := s.enrollHost(1)
	s.runCommand(fenceCommand)
	require.Contains(t, s.FenceTimes.byHostID, hostID)
	s.version = feature.Version5
	s.runCommand(fenceCommand)
	require.Equal(t, "stopped", s.describeFence(hostID))
}

func TestRestoreCarriesTheStateOfAFence(t *testing.T) {
	s := newTestSystem(t, feature.Version5)
	withoutHost := s.clone()
	hostID := s.enrollHost(1)
	unfenced := s.clone()
	s.runCommand(fenceCommand)
	unconfirmed := s.clone()
	s.confirmFence(hostID, 0)
	stopped := s.clone()
	s.deleteHost(hostID)
	deleted := s
	restore := func(backup *testSystem, discarded ...*testSystem) *testSystem {
		var histories []*History
		for _, state := range discarded {
			histories = append(histories, state.clone().History)
		}
		return backup.prepareRestore(histories...).startPendingEpoch()
	}
	requireFence := func(expected string, restored *testSystem, reason ...any) {
		t.Helper()
		require.Equal(t, expected, restored.describeFence(hostID), reason...)
	}

	requireFence("unconfirmed", restore(unconfirmed))
	requireFence("unconfirmed", restore(unfenced, unconfirmed))
	requireFence("stopped", restore(unfenced, stopped))
	requireFence("stopped", restore(unconfirmed, deleted))
	requireFence("stopped", restore(unfenced, unconfirmed, stopped), "one of the directories is behind")
	requireFence("stopped", restore(unfenced, restore(unconfirmed, stopped), unconfirmed))
	requireFence("unconfirmed", restore(stopped, restore(unfenced)), "an earlier restore has let the host run again")
	requireFence("unconfirmed", restore(unfenced, restore(withoutHost, unconfirmed)), "the epoch between lacks the host")
	requireFence("stopped", restore(unfenced, restore(withoutHost, stopped)))

	returned := restore(unfenced, restore(withoutHost, unconfirmed))
	returned.runCommand(stoppedFenceCommand)
	returned.deleteHost(hostID)
	requireFence("stopped", restore(unfenced, returned), "the ledger forgets an unconfirmed fence of a host that returns")
}

func TestRecoveryKeepsAConfirmationThatOneSurvivorLacks(t *testing.T) {
	ahead := newTestSystem(t, feature.Version5)
	hostID := ahead.enrollHost(1)
	ahead.runCommand(fenceCommand)
	payload := ahead.buildPayload()
	ahead.confirmFence(hostID, 0)
	ahead.ApplyEpochPayload(payload)
	require.Equal(t, "stopped", ahead.describeFence(hostID))
}

func TestRestoreAcrossFinalization(t *testing.T) {
	s := newTestSystem(t, feature.Version4)
	hostID := s.enrollHost(1)
	oldBackup := s.clone()
	s.version = feature.Version5
	s.runCommand(fenceCommand)

	restored := oldBackup.prepareRestore(s.History)
	require.Equal(t, "unconfirmed", restored.describeFence(hostID))
	require.Equal(t, feature.Version5, restored.clone().GetFeatureVersion())
	require.Equal(t, "unconfirmed", oldBackup.prepareRestore(restored.History).describeFence(hostID))

	unaware := oldBackup.prepareRestore().startPendingEpoch()
	unaware.runCommand(fenceCommand)
	require.Equal(t, "unconfirmed", s.prepareRestore(unaware.History).describeFence(hostID), "version 4 proves no stop")
}

func TestRestoreBeforeFinalizationKeepsTheFeatureVersion(t *testing.T) {
	s := newTestSystem(t, feature.Version4)
	hostID := s.enrollHost(1)
	backup := s.clone()
	s.runCommand(fenceCommand)

	restored := backup.prepareRestore(s.History)
	require.Equal(t, "stopped", restored.describeFence(hostID), "the previous release must be able to read the state")
	require.Empty(t, restored.ledger.UnconfirmedHostIds)
	require.Equal(t, feature.Version4, restored.GetFeatureVersion())
}

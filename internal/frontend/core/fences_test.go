package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
)

func TestConfirmationIsPublishedWhileTheFenceIsUnconfirmed(t *testing.T) {
	c := newTestCluster(t, 1)
	hostID := c.hosts[0].id
	isPublished := func(epoch uint64) bool {
		c.loop.HandleFenceConfirmation(hostID, &sessionv1.FenceConfirmation{Epoch: epoch})
		return len(c.frontend.PublishSettlement().FenceConfirmations) > 0
	}
	require.False(t, isPublished(0), "the host is not fenced")

	c.applyRegistryChange(c.registry.UpdateHost(formatHostName(0), catalog.HostUpdate{Fence: true, IsFenceUnconfirmed: new(true)}))
	c.deliverMessages()
	require.True(t, c.hosts[0].refusal.AwaitsConfirmation)
	require.True(t, c.loop.Greet(c.now, hostID).Refusal.AwaitsConfirmation)
	require.True(t, isPublished(0))
	require.False(t, isPublished(1), "the confirmation is of another epoch")

	c.applyRegistryChange(c.registry.ConfirmFences([]uint64{hostID}), nil)
	require.False(t, c.loop.Greet(c.now, hostID).Refusal.AwaitsConfirmation)
	require.False(t, isPublished(0))
}

// After a restore with a slow clock, the ID of a discarded host is above the registry's counter.
func TestAbsentHostOfAnEarlierEpochIsRefusedAsFenced(t *testing.T) {
	c := newTestCluster(t, 3)
	connected, returning, enrolledLater := c.hosts[0], c.hosts[1], c.hosts[2]
	returning.disconnect()
	enrolledLater.disconnect()
	c.state.Registry = model.NewRegistry()
	c.state.Positions.Epoch = 1
	c.frontend.HandleSnapshot([]int{0, 1, 2})
	returning.connect()
	enrolledLater.positions = model.Positions{}
	enrolledLater.connect()
	c.advanceTime(2 * catchUpTimeout)
	require.Equal(t, sessionv1.Refusal_REASON_FENCED, connected.refusal.GetReason())
	require.Equal(t, sessionv1.Refusal_REASON_FENCED, returning.refusal.GetReason())
	require.Equal(t, sessionv1.Refusal_REASON_BEHIND, enrolledLater.refusal.GetReason())
}

package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
)

func newFenceRefusal(epoch uint64) *sessionv1.Refusal {
	return &sessionv1.Refusal{
		Reason: sessionv1.Refusal_REASON_FENCED, Epoch: epoch, Indexes: []uint64{7, 3}, AwaitsConfirmation: true,
	}
}

// answerFence applies refusal, and reports whether the host confirms it.
func (h *testHost) answerFence(refusal *sessionv1.Refusal) bool {
	h.ApplyFence(h.now, refusal, h)
	confirmation := h.GetFenceConfirmation(refusal)
	if confirmation != nil {
		require.Equal(h.t, refusal.Epoch, confirmation.Epoch)
	}
	return confirmation != nil
}

func TestHostConfirmsItsFenceOnceTheEmptySliceIsDurable(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	refusal := newFenceRefusal(0)
	host.BeginSave(new(core.Saver))
	require.False(t, host.answerFence(refusal))
	host.FinishSave()
	require.False(t, host.answerFence(refusal), "that save began before the fence")

	host.disk = host.BeginSave(new(core.Saver))
	require.False(t, host.answerFence(refusal))
	host.FinishSave()
	require.True(t, host.answerFence(refusal), "a refusal during the save needs no other")

	host.restart()
	require.Empty(t, host.ListPorts())
	require.False(t, host.answerFence(refusal))
	host.save()
	require.True(t, host.answerFence(refusal))
	refusal.AwaitsConfirmation = false
	require.False(t, host.answerFence(refusal))
}

func TestConfirmationOfAFenceDoesNotOutlastItsEpoch(t *testing.T) {
	host := newHost(t, clientHostAddress, client)
	host.answerFence(newFenceRefusal(5))
	host.save()
	require.False(t, host.answerFence(newFenceRefusal(6)), "the disk has the positions of the previous epoch")
	host.save()
	require.True(t, host.answerFence(newFenceRefusal(6)))

	slice := agenttest.BuildSlice(startVersion, gateways, client)
	slice.Epoch = 7
	host.startSession(slice)
	host.save()
	require.False(t, host.answerFence(newFenceRefusal(6)))
	require.NotEmpty(t, host.ListPorts())
	require.False(t, host.answerFence(newFenceRefusal(7)), "the disk has a port again")
	host.save()
	require.True(t, host.answerFence(newFenceRefusal(7)))
}

package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
)

func TestReportsFollowTheCarrierOfAnAttachedPort(t *testing.T) {
	h := newHost(t, clientHostAddress)
	h.startSession(agenttest.BuildSlice(startVersion, gateways, client))
	h.SetAttached(h.now, client.ID, true, h)
	h.save()
	h.takeReport()
	for _, hasCarrier := range []bool{false, true, false} {
		h.SetCarrier(client.ID, hasCarrier)
		attachments := h.takeReport().Attachments
		require.Len(t, attachments, 1)
		require.True(t, attachments[0].Attached)
		require.Equal(t, !hasCarrier, attachments[0].LacksCarrier)
	}
	require.True(t, h.StartSession(nil).Report.Attachments[0].LacksCarrier)
}

package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
)

func TestPacketThatWasHeldThroughAPauseIsDropped(t *testing.T) {
	f := newFixture(t, 0)
	require.Empty(t, f.receive(newRequestAtVersion(2)))
	f.Commit(tenantID)
	f.forwarder.Poll(f.now.Add(20 * time.Second))
	require.Equal(t, map[packet.DropKey]uint64{{TenantID: tenantID, Reason: packet.DropHoldTimeout}: 1}, f.getDropCounts())
}

func TestDroppedBacklogIsCountedAndFreed(t *testing.T) {
	const packetCount = 100
	f := newFixture(t, 1000)
	forwardedCount := len(f.receive(slices.Repeat([]message{newRequest(tenantID)}, packetCount)...))
	require.True(t, f.forwarder.HasBacklog())
	f.forwarder.DropBacklog()
	require.Empty(t, f.advance(time.Second))
	require.Zero(t, f.forwarder.backlog.memory)
	require.EqualValues(t, packetCount-forwardedCount, f.getDropCounts()[packet.DropKey{TenantID: tenantID, Reason: packet.DropExpired}])
}

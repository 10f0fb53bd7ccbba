package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/network/geneve"
)

// receiveDecidedAtStartVersion takes a packet from client to server that a gateway has permitted.
func (h *testHost) receiveDecidedAtStartVersion() {
	header := geneve.Header{
		TenantID: tenantID, Version: startVersion, Flags: geneve.FlagDecided,
		Source: geneve.Binding{PortID: client.ID, Generation: 1}, Destination: geneve.Binding{PortID: server.ID, Generation: 1},
	}
	h.receive(header, client.BuildUDP(40000, server, 53, 0))
}

// A rolled-back disk equals that of a host that stopped at its version, and such a host must forward without a frontend.
// See journal/decisions/known-limits.md.
func TestHostOnAnOldDiskEnforcesThatDisksVersionUntilItIsUpdated(t *testing.T) {
	host := newHost(t, serverHostAddress, server)
	host.save()
	oldDisk := host.disk
	host.applyVersion(startVersion+1, 0)
	host.save()
	require.Equal(t, []uint64{tenantID, startVersion + 1}, host.takeReport().Versions)
	host.restart()
	host.receiveDecidedAtStartVersion()
	require.Empty(t, host.takeDeliveries(), "on the current disk")

	host.disk = oldDisk
	host.restart()
	host.receiveDecidedAtStartVersion()
	require.Len(t, host.takeDeliveries(), 1, "on the old disk")

	host.startSession(agenttest.BuildSlice(startVersion+1, gateways, server))
	host.receiveDecidedAtStartVersion()
	require.Empty(t, host.takeDeliveries(), "after the update")
}

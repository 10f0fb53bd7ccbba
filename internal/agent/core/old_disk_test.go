package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/test/knownissues"
)

// receiveDecidedAtStartVersion takes a packet from client to server that a gateway has permitted.
func (h *testHost) receiveDecidedAtStartVersion() {
	header := geneve.Header{
		TenantID: tenantID, Version: startVersion, Flags: geneve.FlagDecided,
		Source: geneve.Binding{PortID: client.ID, Generation: 1}, Destination: geneve.Binding{PortID: server.ID, Generation: 1},
	}
	h.receive(header, client.BuildUDP(40000, server, 53, 0))
}

func TestHostOnAnOldDiskEnforcesItsLastReport(t *testing.T) {
	host := newHost(t, serverHostAddress, server)
	host.save()
	oldDisk := host.disk
	host.applyVersion(startVersion+1, 0)
	host.save()
	require.Equal(t, []uint64{tenantID, startVersion + 1}, host.takeReport().Versions)
	host.restart()
	host.receiveDecidedAtStartVersion()
	require.Empty(t, host.takeDeliveries())

	host.disk = oldDisk
	host.restart()
	host.receiveDecidedAtStartVersion()
	deliveries := host.takeDeliveries()
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, deliveries) })
}

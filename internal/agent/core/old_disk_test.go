package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/test/knownissues"
)

func TestHostOnAnOldDiskEnforcesItsLastReport(t *testing.T) {
	host := newHost(t, serverHostAddress, server)
	host.save()
	oldDisk := host.disk
	host.applyVersion(startVersion+1, 0)
	host.save()
	require.Equal(t, []uint64{tenantID, startVersion + 1}, host.takeReport().Versions)
	receiveFromLaggingGateway := func() []portDelivery {
		header := geneve.Header{
			TenantID: tenantID, Version: startVersion, Flags: geneve.FlagDecided,
			Source: geneve.Binding{PortID: client.ID, Generation: 1}, Destination: geneve.Binding{PortID: server.ID, Generation: 1},
		}
		host.receive(header, client.BuildUDP(40000, server, 53, 0))
		return host.takeDeliveries()
	}
	host.restart()
	require.Empty(t, receiveFromLaggingGateway())

	host.disk = oldDisk
	host.restart()
	deliveries := receiveFromLaggingGateway()
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, deliveries) })
}

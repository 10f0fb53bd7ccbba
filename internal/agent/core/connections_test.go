package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
)

func TestPortInheritsNoConnectionOfAnotherTenant(t *testing.T) {
	reissued := otherClient
	reissued.ID = client.ID
	for name, replacePort := range map[string]func(*testHost){
		"update": func(host *testHost) { host.startSession(agenttest.BuildSlice(startVersion, gateways, reissued)) },
		"restart": func(host *testHost) {
			other := newHost(t, clientHostAddress, reissued)
			other.save()
			host.disk = other.disk
			host.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			host := newHost(t, clientHostAddress, client)
			host.send(client, client.BuildUDP(1000, server, 53, 10))
			replacePort(host)
			require.Zero(t, host.Status().Ports[0].ConnectionCount)
			require.Empty(t, host.connections.List())
		})
	}
}

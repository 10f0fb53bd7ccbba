package e2e

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/test/knownissues"
)

// startServers starts the processes together, because the controllers need the others as witnesses.
func (c *cluster) startServers(names ...string) {
	require.NoError(c.t, c.Start(names...))
	c.waitForReadiness(names...)
}

// The controller cannot tell whether it is current, and the gateway keeps no record of what its earlier process has published.
func TestKnownIssueGatewayCannotRestartFromALoneController(t *testing.T) {
	s := startServerListTest(t)
	s.kill("controller-2", "controller-3")
	s.kill(s.ListNames(inventory.Frontend)...)
	s.kill(s.ListNames(inventory.Gateway)...)
	require.NoError(t, s.Start("gateway-1"))
	ctx, cancel := context.WithTimeout(t.Context(), blockedWaitTimeout)
	defer cancel()
	err := s.WaitUntilReady(ctx, "gateway-1")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	s.startServers(s.listServersExcept("controller-1", "gateway-1")...)
}

// The gateway cannot tell whether the version that it has missed denies the flow.
func TestKnownIssueRemainingGatewayLacksTheHostsVersion(t *testing.T) {
	s := startServerListTest(t)
	s.separateProcess("gateway-2", s.listServersExcept()...)
	s.reconnectHosts(s.writeUnrelatedRule())
	s.kill(s.ListNames(inventory.Controller)...)
	s.kill(s.ListNames(inventory.Frontend)...)
	s.kill("gateway-1")
	startTime := history.Now() + int64(blockedWaitTimeout)
	endTime := s.connection.waitForSends(startTime)
	s.connection.waitForSends(endTime + int64(maxTransitTime))
	exchanges := s.connection.listExchanges(t, startTime, endTime)
	knownissues.ExpectFailure(t, func(t require.TestingT) {
		for _, packet := range exchanges {
			require.NoError(t, s.connection.checkDelivery(packet, s.server))
		}
	})
	s.startServers(s.listServersExcept("gateway-2")...)
}

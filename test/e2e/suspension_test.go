package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/history"
)

func TestWaitSkipsASuspendedGatewayOnlyForHostsThatHaveLeftIt(t *testing.T) {
	s := newServerListTest(startCluster(t, devcluster.Size{Gateways: 3}))
	s.cutOffTrackedHosts()
	resume := s.pause("gateway-1")
	s.waitForListedState("gateway-1", "suspended")
	written := s.writeUnrelatedRule()
	require.False(t, s.isInForce(written), "the hosts may still use the suspended gateway")
	s.reconnectHosts(written)
	s.cutOffTrackedHosts()

	s.waitUntilInForce(s.writeDenial())
	startTime := history.Now()
	resume()
	s.waitForListedState("gateway-1", "confirmed")
	requireNoDelivery(startTime, s.connection)

	s.reconnectHosts(s.write(newRuleDeletion("no-http")))
	s.kill("gateway-2", "gateway-3")
	s.startFlow(s.newServerFlow(443)).waitForPath(s.server, history.PathGateway)
}

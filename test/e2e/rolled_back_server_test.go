package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// startFromRemovedGateway starts gateway-1 so that gateway-2 is the only server that it reaches.
func (s *serverListTest) startFromRemovedGateway(healRemoved func()) (heal func()) {
	s.separateProcess("gateway-2", s.listServersExcept("gateway-1")...)
	heal = s.separateProcess("gateway-1", s.listServersExcept("gateway-2")...)
	healRemoved()
	require.NoError(s.t, s.Start("gateway-1"))
	return heal
}

func TestRolledBackGatewayServesNoStaleStateOfARemovedPeer(t *testing.T) {
	s := startServerListTest(t)
	s.waitUntilHostsAreTracked()
	directory := filepath.Join(s.Directory, "gateway-1")
	resume := s.pause("gateway-1")
	require.NoError(t, os.CopyFS(directory+".image", os.DirFS(directory)))
	resume()

	healRemoved := s.separateProcess("gateway-2", s.listServersExcept()...)
	s.removeServer("gateway-2")
	// The hosts must not get a version of the flow's tenant that gateway-2 lacks, so another tenant shows that they are tracked.
	other := &serverListTest{tenant: s.createTenant("other", s.newPlacement(0, gatewayPath))}
	for deadline := time.Now().Add(waitTimeout); ; s.setHostFault(nil, s.clientHost, s.serverHost) {
		require.True(t, time.Now().Before(deadline), "the hosts have not become tracked")
		s.waitUntilInForce(other.writeUnrelatedRule())
		s.waitUntilHostsAreTracked()
		s.setHostFault(controlPartition, s.clientHost, s.serverHost)
		if s.isInForce(other.writeUnrelatedRule()) {
			break
		}
	}
	s.waitUntilInForce(s.writeDenial())
	startTime := history.Now()

	s.kill("gateway-1")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(directory+".image", directory))
	heal := s.startFromRemovedGateway(healRemoved)
	s.waitUntil(func(t *assert.CollectT) {
		log, err := os.ReadFile(s.GetLogPath("gateway-2"))
		require.NoError(t, err)
		require.Contains(t, string(log), "answered a peer barrier")
	})
	time.Sleep(blockedWaitTimeout)
	requireNoDelivery(startTime, s.connection)
	s.waitUntil(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(s.t.Context(), blockedWaitTimeout/10)
		defer cancel()
		require.ErrorContains(t, s.WaitUntilReady(ctx, "gateway-1"), "the peer lacks removal number")
	})

	heal()
	s.waitForReadiness("gateway-1")
	requireNoDelivery(startTime, s.connection)
}

// The starting gateway has the same files and the same peer as one that was rolled back, but it has confirmed no removal.
func TestGatewayThatMissedARemovalForwardsAfterAStartFromTheRemovedPeer(t *testing.T) {
	s := newServerListTest(startCluster(t, devcluster.Size{Gateways: 3}))
	s.waitUntilHostsAreTracked()
	s.kill("gateway-1")
	healRemoved := s.separateProcess("gateway-2", s.listServersExcept()...)
	s.removeServer("gateway-2")
	// The hosts acknowledge the removal with this write of another tenant.
	other := s.createTenant("other", s.newPlacement(0, gatewayPath))
	other.enforce(newRuleCreation("no-telnet", "deny", 100, "23"))

	s.setHostFault(controlPartition, s.clientHost, s.serverHost)
	s.kill("gateway-3")
	s.separateProcess("gateway-2", s.ListNames(inventory.Simhost)...)
	s.startFromRemovedGateway(healRemoved)
	s.waitForReadiness("gateway-1")
	s.connection.waitForPath(s.server, s.path)
}

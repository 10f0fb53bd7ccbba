package e2e

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

func (c *cluster) waitForRegistrars(expectedCount int, frontendNames ...string) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		for _, name := range frontendNames {
			require.EqualValues(t, expectedCount, c.getMetric(t, name, "fathom_frontend_registrars"), name)
		}
	})
}

func TestWaitSkipsAPausedFrontendUnlessItHidesAStaleRule(t *testing.T) {
	c := startCluster(t, devcluster.Size{Frontends: 3})
	hosts := c.newPlacement(0, directPath)
	c.waitUntilHostsAreTracked()
	n := c.createTenant("skipped", hosts, append(newHTTPOnlyPolicy(), newPortCreation("idle", hosts.spareHost))...)
	connection := n.openConnection(80)

	// No claim of the dead host can end a wait.
	n.setHostFault(hostCrash, n.spareHost)
	s := &serverListTest{n, connection}
	// A frontend that is paused just as it replaces a registrar cannot be skipped.
	for deadline := time.Now().Add(waitTimeout); ; {
		n.waitUntilInForce(s.writeUnrelatedRule())
		frontend := n.getHost(t, n.clientHost).Frontend
		c.waitForRegistrars(2, frontend)
		resume := n.pause(frontend)
		if s.isInForce(s.writeUnrelatedRule()) {
			break
		}
		require.True(t, time.Now().Before(deadline), "no wait has skipped a paused frontend")
		resume()
	}
	n.bootVM(newPortCreation("late", n.clientHost))

	n.setHostFault(controlPartition, n.clientHost, n.serverHost)
	revocation := n.write(newRuleDeletion("http"))
	n.requireNotInForce(revocation, n.clientHost, n.serverHost, n.spareHost)
	n.setHostFault(nil, n.serverHost)
	n.waitUntilInForce(revocation)
	requireNoDelivery(history.Now(), connection)
}

func TestServersStartFromOneFrontendAfterAnOutageHasBegun(t *testing.T) {
	s := newServerListTest(startCluster(t, devcluster.Size{Frontends: 3}))
	frontends := s.ListNames(inventory.Frontend)
	s.waitForRegistrars(2, frontends...)
	restartControllers := s.kill(s.ListNames(inventory.Controller)...)
	s.waitForRegistrars(0, frontends[0])
	s.kill(frontends[1:]...)
	s.kill(s.ListNames(inventory.Gateway)...)()
	s.startFlow(s.newServerFlow(443)).waitForPath(s.server, history.PathGateway)
	restartControllers()
}

func TestFrontendOffloadsAgainAfterBothRegistrarsHaveFailed(t *testing.T) {
	c := startCluster(t, devcluster.Size{Frontends: 3})
	frontends := c.ListNames(inventory.Frontend)
	c.waitForRegistrars(2, frontends[0])
	c.kill(frontends[1:]...)
	c.createTenant("alone", c.newPlacement(0, directPath)).openConnection(80)
}

func TestGatewayStartsFromAFrontendWhoseRegistrarsFailedWithTheControllers(t *testing.T) {
	s := newServerListTest(startCluster(t, devcluster.Size{Frontends: 3}))
	frontends := s.ListNames(inventory.Frontend)
	s.waitForRegistrars(2, frontends...)
	restart := s.kill(append(s.ListNames(inventory.Controller), frontends[1:]...)...)
	s.waitUntil(func(t *assert.CollectT) {
		log, err := os.ReadFile(s.GetLogPath(frontends[0]))
		require.NoError(t, err)
		require.Contains(t, string(log), "replaces the silent registrars")
	})
	s.kill(s.ListNames(inventory.Gateway)...)()
	s.startFlow(s.newServerFlow(443)).waitForPath(s.server, history.PathGateway)
	restart()
}

func TestFrontendThatIsCutFromItsRegistrarsOffloads(t *testing.T) {
	c := startCluster(t, devcluster.Size{Frontends: 3})
	frontends := c.ListNames(inventory.Frontend)
	c.waitForRegistrars(2, frontends...)
	for _, name := range frontends {
		c.separateProcess(name, slices.Clone(frontends)...)
	}
	c.createTenant("alone", c.newPlacement(0, directPath)).openConnection(80)
}

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestRestartedControllersSkipAPausedFrontendThroughAPeer(t *testing.T) {
	c := startCluster(t, devcluster.Size{Controllers: 3, Frontends: 3})
	hosts := c.newPlacement(0, gatewayPath)
	c.waitUntilHostsAreTracked()
	n := c.createTenant("skipped", hosts, append(newHTTPOnlyPolicy(), newPortCreation("idle", hosts.spareHost))...)
	// No claim of the dead host can end a wait.
	n.setHostFault(hostCrash, n.spareHost)
	s := &serverListTest{tenant: n}
	controllers, frontend := c.ListNames(inventory.Controller), c.ListNames(inventory.Frontend)[0]
	c.api = c.newPinnedClient(controllers[2], waitTimeout)
	// A frontend that is paused just as it replaces a registrar cannot be skipped.
	for deadline := time.Now().Add(waitTimeout); ; {
		n.waitUntilInForce(s.writeUnrelatedRule())
		c.waitForRegistrars(2, frontend)
		resume := n.pause(frontend)
		if s.isInForce(s.writeUnrelatedRule()) {
			break
		}
		require.True(t, time.Now().Before(deadline), "no wait has skipped a paused frontend")
		resume()
	}

	for _, name := range controllers[:2] {
		c.terminate(name)()
	}
	for _, name := range controllers {
		c.api = c.newPinnedClient(name, waitTimeout)
		n.waitUntilInForce(s.writeUnrelatedRule())
	}
}

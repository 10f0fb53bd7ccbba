package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/test/previousrelease"
)

func TestCutOffHostsUseAGatewayThatWasSilentBefore(t *testing.T) {
	s := newServerListTest(startCluster(t, devcluster.Size{Gateways: 3}))
	resume := s.pause("gateway-1")
	time.Sleep(2 * blockedWaitTimeout)
	s.setHostFault(controlPartition, s.clientHost, s.serverHost)
	resume()
	s.waitForListedState("gateway-1", "confirmed")
	s.kill("gateway-2", "gateway-3")
	s.startFlow(s.newServerFlow(443)).waitForPath(s.server, history.PathGateway)
}

func TestCutOffHostsUseAGatewayThatWasStoppedBefore(t *testing.T) {
	s := startServerListTest(t)
	restart := s.terminate("gateway-1")
	s.waitUntil(func(t *assert.CollectT) { require.Len(t, s.getStatus(t, s.api).Gateways, 1) })
	s.reconnectHosts(s.writeUnrelatedRule())
	time.Sleep(blockedWaitTimeout)
	s.setHostFault(controlPartition, s.clientHost, s.serverHost)
	restart()
	s.kill("gateway-2")
	s.startFlow(s.newServerFlow(443)).waitForPath(s.server, history.PathGateway)
}

// Controllers of release 5 suspend a gateway of this release.
func TestSuspensionByThePreviousReleaseKeepsWaitsTrueAndEnds(t *testing.T) {
	for name, upgradesControllers := range map[string]bool{"previous controllers": false, "upgraded controllers": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			processes, err := devcluster.Create(filepath.Join(t.ArtifactDir(), "cluster"), addSizeDefaults(devcluster.Size{Gateways: 3}))
			require.NoError(t, err)
			currentCommand := processes.Command
			processes.Command = []string{previousrelease.Load(t).Program}
			c := startCreatedCluster(t, processes)
			c.Command = currentCommand
			for _, name := range c.ListNames(inventory.Gateway) {
				c.terminate(name)()
			}
			s := newServerListTest(c)
			s.cutOffTrackedHosts()
			resume := s.pause("gateway-1")
			s.waitForListedState("gateway-1", "suspended")
			written := s.writeUnrelatedRule()
			require.False(t, s.isInForce(written), "the hosts may still use the suspended gateway")
			s.reconnectHosts(written)
			s.cutOffTrackedHosts()
			s.waitUntilInForce(s.writeDenial())
			startTime := history.Now()

			if upgradesControllers {
				s.terminate(s.ListNames(inventory.Controller)...)()
				s.waitForListedState("gateway-1", "absent")
				require.False(t, s.isInForce(s.writeUnrelatedRule()), "a wait of this release needs every gateway")
			}
			resume()
			s.waitForListedState("gateway-1", "confirmed")
			requireNoDelivery(startTime, s.connection)

			s.reconnectHosts(s.write(newRuleDeletion("no-http")))
			s.kill("gateway-2", "gateway-3")
			s.startFlow(s.newServerFlow(443)).waitForPath(s.server, history.PathGateway)
		})
	}
}

package guest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// stopAsEarlierRelease stops the agent, and leaves its devices with the aliases of a2b6ac0.
func (h *host) stopAsEarlierRelease(t *testing.T) {
	ports := h.getStatus().Ports
	require.NoError(t, h.cluster.Stop(h.Name))
	for _, port := range ports {
		downgradeAlias(t, port.Device)
	}
}

func TestUnmarkedDevicesAreTakenOnlyFromAnAgentThatHasGone(t *testing.T) {
	c := startCluster(t, "")
	oldHost, newHost, neighbor := c.hosts[0], c.hosts[1], c.hosts[2]
	kept, detached, migrating, foreign := oldHost.startGuest(10), oldHost.startGuest(11), oldHost.startGuest(12), neighbor.startGuest(13)
	newHost.runFathom("port attach %s --tap %s", migrating.portID, generateName("tap"))
	c.runFathom("port move %s --tenant acme --host %s --wait", kept.name, newHost.Name)
	oldHost.stopAsEarlierRelease(t)
	downgradeAlias(t, neighbor.getStatus().Ports[0].Device)
	newHost.restartGracefully()

	kept.host = newHost
	kept.attachNamespace()
	foreign.requirePing(kept.ipv4)
	newHost.runFathom("port detach %s", detached.portID)
	require.NotContains(t, detached.run("ip link"), "eth0")

	newHost.runFathom("port detach %s", migrating.portID)
	require.NoError(t, c.Stop(neighbor.Name))
	for _, vm := range []*guest{migrating, foreign} {
		_, err := newHost.tryFathom("port detach %s", vm.portID)
		require.ErrorContains(t, err, "not_found")
	}
}

func TestUpgradeRaisesTheMTUOfAMigratedNamespace(t *testing.T) {
	c := startClusterWithMTU(t, "", 9000)
	vm := c.hosts[0].startGuest(10)
	vm.host.stopAsEarlierRelease(t)
	vm.run("ip link set eth0 mtu 1340 address 02:00:00:00:00:77")
	c.startProcesses(vm.host.Name)
	vm.waitForSuccess("ip -oneline link show eth0 | grep 'mtu 8840.*02:00:00:00:00:77'")
}

package guest

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBalancerAvoidsATAPDeviceWithoutAVM(t *testing.T) {
	c := startCluster(t, offloadForever)
	client, running, vm := c.hosts[0].startGuest(10), c.hosts[1].startBackend(11), &backend{guest: c.hosts[2].createGuest("acme", 0, 12)}
	vm.setTags("web")
	tapName := generateName("tap")
	vm.host.runFathom("port attach %s --tap %s", vm.portID, tapName)
	c.createBalancer("front", balancerIPv4, "")
	for range 2 {
		c.waitForHealth("front", "unhealthy", vm)
		require.Equal(t, listNames(running), listBackendNames(client.openConnections(balancerIPv4, sampleCount)))
		hypervisor, err := openTAP(tapName, 0)
		require.NoError(t, err)
		c.waitForHealth("front", "unknown", vm)
		require.NoError(t, hypervisor.Close())
	}
}

// startAppliances returns the backends of the next hop for remote. They also serve the load balancer "other", whose check fails
// on the second one.
func (c *cluster) startAppliances(remote netip.Addr) []*backend {
	appliances := []*backend{c.hosts[1].startBackend(11), c.hosts[2].startBackend(12)}
	for _, appliance := range appliances {
		appliance.run("ip address add %s/32 dev lo", remote)
		c.runFathom("port update %s --tenant acme --ip-forwarding", appliance.name)
	}
	c.runFathom("load-balancer create appliances --tenant acme --backend-tag web --passthrough --health-check tcp:%d", echoPort)
	c.createBalancer("other", balancerIPv4, "--passthrough --health-check tcp:8080")
	c.runFathom("route create exit --tenant acme --prefix %s/32 --next-hop-load-balancer appliances --wait", remote)
	require.NoError(c.t, appliances[1].healthListener.Close())
	c.waitForHealth("appliances", "healthy", appliances...)
	c.waitForHealth("other", "healthy", appliances[0])
	c.waitForHealth("other", "unhealthy", appliances[1])
	return appliances
}

func TestRouteIgnoresTheHealthCheckOfABalancerThatNoRouteUses(t *testing.T) {
	c := startCluster(t, offloadForever)
	client, remote := c.hosts[0].startGuest(10), netip.MustParseAddr("192.168.7.1")
	client.waitForBackends(remote, c.startAppliances(remote)...)
}

func TestEachRouteFollowsTheHealthCheckOfItsOwnBalancer(t *testing.T) {
	c := startCluster(t, offloadForever)
	client, remote, otherRemote := c.hosts[0].startGuest(10), netip.MustParseAddr("192.168.7.1"), netip.MustParseAddr("192.168.8.1")
	appliances := c.startAppliances(remote)
	for _, appliance := range appliances {
		appliance.run("ip address add %s/32 dev lo", otherRemote)
	}
	c.runFathom("route create second --tenant acme --prefix %s/32 --next-hop-load-balancer other --wait", otherRemote)
	client.waitForBackends(otherRemote, appliances[0])
	require.NoError(t, appliances[0].healthListener.Close())
	c.waitForHealth("other", "unhealthy", appliances...)
	client.waitForBackends(remote, appliances...)

	// Both appliances fail the other check, so a host that applied it would return the flow's packets to a gateway.
	for _, appliance := range appliances {
		appliance.run("ip route add $(ip route get %s | sed 's/ src .*//;q') src %s", client.ipv4, remote)
	}
	selected, _ := client.startUDPFlow(remote).waitForBackend(appliances)
	directCount := selected.getCounter("delivered_direct_packets")
	waitUntil(t, "the flow is offloaded", func() bool { return selected.getCounter("delivered_direct_packets") > directCount+500 })
}

package guest

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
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

func TestKnownIssueRouteFollowsTheHealthCheckOfAnotherRoute(t *testing.T) {
	c := startCluster(t, offloadForever)
	client, remote := c.hosts[0].startGuest(10), netip.MustParseAddr("192.168.7.1")
	appliances := c.startAppliances(remote)
	c.runFathom("route create second --tenant acme --prefix 192.168.8.0/24 --next-hop-load-balancer other --wait")
	var usedNames []string
	// The hosts learn of the second route with the gateways' next queries.
	for range 3 {
		require.NoError(t, appliances[0].healthListener.Close())
		c.waitForHealth("other", "unhealthy", appliances[0])
		appliances[0].startHealthServer()
		c.waitForHealth("other", "healthy", appliances[0])
		if usedNames = listBackendNames(client.openConnections(remote, sampleCount)); !slices.Contains(usedNames, appliances[1].name) {
			break
		}
	}
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, usedNames, appliances[1].name) })
}

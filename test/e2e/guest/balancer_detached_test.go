package guest

import "testing"

func TestBalancerWithoutAHealthyBackendAvoidsDetachedOnes(t *testing.T) {
	c := startCluster(t, "")
	client, failing := c.hosts[0].startGuest(10), c.hosts[1].startBackend(11)
	c.runFathom("port create detached --tenant acme --host %s --tag web", c.hosts[2].Name)
	failing.httpStatus.Store(500)
	c.createBalancer("front", balancerIPv4, "--ports 7000 --health-check http:8080/")
	c.waitForHealth("front", "unhealthy", failing)
	client.waitForBackends(balancerIPv4, failing)
}

package guest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTraceClaimsNoDropBeforeItHasTriedEveryBackend(t *testing.T) {
	c := startCluster(t, "")
	client := c.hosts[0].startGuest(10)
	c.createBalancer("front", balancerIPv4, "--ports 7000")
	for index := range 10 {
		c.runFathom("port create detached-%d --tenant acme --host %s --tag web", index, c.hosts[1].Name)
	}
	client.waitForBackends(balancerIPv4, c.hosts[1].startBackend(99))
	require.Equal(t, "unknown", c.runFathom("trace --tenant acme --from %s --to front", client.name)["verdict"])
}

func TestTraceIgnoresTheRulesOfABackendWithoutAGuest(t *testing.T) {
	c := startCluster(t, "")
	client := c.hosts[0].startGuest(10)
	c.createBalancer("front", balancerIPv4, "--ports 7000")
	c.runFathom("port create detached --tenant acme --host %s --tag web,stopped", c.hosts[1].Name)
	running := c.hosts[1].startBackend(99)
	running.setTags("web,running")
	client.waitForBackends(balancerIPv4, running)
	for deniedTag, expected := range map[string]string{"stopped": "deliver", "running": "drop"} {
		c.runFathom("rule create lock --tenant acme --direction ingress --action deny --priority 1 --target-tag %s --wait", deniedTag)
		require.Equal(t, expected, c.runFathom("trace --tenant acme --from %s --to front", client.name)["verdict"], deniedTag)
		c.runFathom("rule delete lock --tenant acme --wait")
	}
}

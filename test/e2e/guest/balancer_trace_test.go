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

package guest

import (
	"fmt"
	"testing"

	"fathom.example/fathom/test/previousrelease"
)

func TestBalancedConnectionsOutlastTheRollbackAndUpgradeOfAgents(t *testing.T) {
	c := startCluster(t, offloadForever)
	previousProgram, currentProgram := previousrelease.Load(t).Program, c.Command[0]
	client, first, second := c.hosts[0].startGuest(10), c.hosts[1].startBackend(12), c.hosts[2].startBackend(13)
	c.createBalancer("front", balancerIPv4, "--protocol tcp --ports 7000")
	client.waitForBackends(balancerIPv4, first, second)
	connections := client.openConnections(balancerIPv4, 20)
	for _, program := range []string{previousProgram, currentProgram} {
		for _, h := range c.hosts[:2] {
			h.restartAs(program)
			requireEchoes(t, fmt.Sprintf("the restart of %s as %s", h.Name, program), connections)
			client.waitForBackends(balancerIPv4, first, second)
		}
	}
}

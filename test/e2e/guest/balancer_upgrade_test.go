package guest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/previousrelease"
)

func TestAgentOfThePreviousReleaseIsAClientButNoBackend(t *testing.T) {
	c := startCluster(t, offloadForever)
	previousProgram, currentProgram := previousrelease.Load(t).Program, c.Command[0]
	client, unsupported := c.hosts[0].startGuest(10), c.hosts[0].startGuest(11).startServers()
	first, second := c.hosts[1].startBackend(12), c.hosts[2].startGuest(13).startServers()
	client.host.restartAs(previousProgram)
	c.Command = []string{currentProgram}
	c.createBalancer("front", balancerIPv4, "--protocol tcp --ports 7000")
	connections := client.openConnections(balancerIPv4, 20)
	second.setTags("web")
	client.waitForBackends(balancerIPv4, first, second)
	requireEchoes(t, "a backend was added", connections)

	_, err := tryFathom(t.Context(), fmt.Sprintf("port update %s --tenant acme --tag web --wait --config %s", unsupported.name, c.GetClientConfigPath()))
	require.ErrorContains(t, err, "port "+unsupported.name+" needs an agent that supports load balancers")
	c.waitForHealth("front", "unhealthy", unsupported)
	client.waitForBackends(balancerIPv4, first, second)
	requireEchoes(t, "an unsupported backend was added", connections)
	require.Equal(t, "deliver", c.runFathom("trace --tenant acme --from %s --to front", second.name)["verdict"])

	client.host.restartAs(currentProgram)
	client.waitForBackends(balancerIPv4, first, second, unsupported)
	requireEchoes(t, "the client's upgrade", connections)
}

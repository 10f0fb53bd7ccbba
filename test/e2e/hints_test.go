package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// No session delivers an update and no host can move, so only a hint can bring the port.
func TestVMBootsThroughTheStandbyFrontend(t *testing.T) {
	c := startCluster(t, devcluster.Size{})
	hosts := c.newPlacement(0, gatewayPath)
	n := c.createTenant("acme", hosts)
	frontends := c.ListNames(inventory.Frontend)
	c.waitUntil(func(t *assert.CollectT) {
		var standbyCount float64
		for _, name := range frontends {
			standbyCount += c.getMetric(t, name, "fathom_frontend_standby_connections")
		}
		require.EqualValues(t, defaultHostCount, standbyCount)
	})
	primary := c.getHost(t, hosts.serverHost).Frontend
	var repairs []func()
	for _, name := range frontends {
		protocols := map[bool]string{false: "tcp", true: "{ tcp, udp }"}[name == primary]
		repairs = append(repairs,
			c.dropPackets(name, fmt.Sprint("ip saddr $process meta l4proto ", protocols, " th sport ", c.getProcess(name).Address.Port())))
	}
	written := n.write(newPortCreation("late", hosts.serverHost))
	port := written.Results[0].GetPort()
	requests := c.startFlow(n.newFlow(n.client, port.Addresses[0], 80))
	requests.waitForPath(port, history.PathGateway)
	for _, repair := range repairs {
		repair()
	}
	c.waitUntilInForce(written)
}

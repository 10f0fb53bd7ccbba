package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// blockSessions stops all updates and moves of hosts, so that only a hint of its standby frontend can bring host a port.
func (c *cluster) blockSessions(host uint32) (repair func()) {
	frontends := c.ListNames(inventory.Frontend)
	c.waitUntil(func(t *assert.CollectT) {
		var standbyCount float64
		for _, name := range frontends {
			standbyCount += c.getMetric(t, name, "fathom_frontend_standby_connections")
		}
		require.EqualValues(t, defaultHostCount, standbyCount)
	})
	primary := c.getHost(c.t, host).Frontend
	var repairs []func()
	for _, name := range frontends {
		protocols := map[bool]string{false: "tcp", true: "{ tcp, udp }"}[name == primary]
		repairs = append(repairs,
			c.dropPackets(name, fmt.Sprint("ip saddr $process meta l4proto ", protocols, " th sport ", c.getProcess(name).Address.Port())))
	}
	return func() {
		for _, repair := range repairs {
			repair()
		}
	}
}

func TestVMBootsThroughTheStandbyFrontend(t *testing.T) {
	c := startCluster(t, devcluster.Size{})
	hosts := c.newPlacement(0, gatewayPath)
	n := c.createTenant("acme", hosts)
	repair := c.blockSessions(hosts.serverHost)
	written := n.write(newPortCreation("late", hosts.serverHost))
	port := written.Results[0].GetPort()
	requests := c.startFlow(n.newFlow(n.client, port.Addresses[0], 80))
	requests.waitForPath(port, history.PathGateway)
	repair()
	c.waitUntilInForce(written)
}

// No session ever lists the hinted port on its first host.
func TestHintedPortThatHasLeftGetsNoPacketAndIsRemoved(t *testing.T) {
	address := ipv4.getAddress(30)
	for name, buildDeparture := range map[string]func(newHost uint32) []*fathomv1.Operation{
		"move": func(newHost uint32) []*fathomv1.Operation { return []*fathomv1.Operation{newPortMove("late", newHost)} },
		"address reuse": func(newHost uint32) []*fathomv1.Operation {
			return []*fathomv1.Operation{newPortDeletion("late"), newPortCreation("successor", newHost, address)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Size{})
			hosts := c.newPlacement(0, gatewayPath)
			n := c.createTenant("acme", hosts)
			repair := c.blockSessions(hosts.spareHost)
			primary := c.getHost(t, hosts.spareHost).Frontend
			hinted := n.write(newPortCreation("late", hosts.spareHost, address)).Results[0].GetPort()
			requests := c.startFlow(n.newFlow(n.client, address, 80))
			requests.waitForPath(hinted, history.PathGateway)

			departure := n.write(buildDeparture(hosts.serverHost)...)
			owner := departure.Results[len(departure.Results)-1].GetPort()
			require.Equal(t, []uint64{hinted.Id}, c.getSimulatedHost(t, hosts.spareHost).PortIds)
			c.kill(primary) // It would still deliver the update with the port.
			repair()
			c.waitUntilInForce(departure)
			inForceTime := history.Now()
			requests.waitForSends(inForceTime)
			for _, packet := range requests.requireNoLoss(inForceTime, owner) {
				require.Equal(t, hosts.serverHost, packet.requests[0].Receiver.Host)
			}
			c.waitUntil(func(t *assert.CollectT) { require.Empty(t, c.getSimulatedHost(t, hosts.spareHost).PortIds) })
		})
	}
}

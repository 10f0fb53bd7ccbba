package guest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// allowOnlyTransfer leaves one rule, so that the server's packets pass only as replies of a tracked connection.
func (c *cluster) allowOnlyTransfer(server *guest) {
	c.runFathom("rule create transfer --tenant acme --direction ingress --action allow --protocol tcp --ports %d --target-tag %s", transferPort, server.name)
	c.runFathom("rule delete allow-internal --tenant acme --wait")
}

func TestTransferSurvivesUntilItsRuleIsDeleted(t *testing.T) {
	for familyIndex, family := range []string{"IPv4", "IPv6"} {
		t.Run(family, func(t *testing.T) {
			c := startCluster(t, "")
			client := c.hosts[0].startGuest(10)
			server := c.hosts[1].startGuest(11)
			c.allowOnlyTransfer(server)
			download := startTransfer(client, server, server.listAddresses()[familyIndex])
			isDirect := func() bool { return server.hasDirectPath(client.listAddresses()[familyIndex]) }

			waitUntil(t, "the flow is offloaded", isDirect)
			download.requireProgress("offload")

			download.isPaused.Store(true)
			waitUntil(t, "the idle flow returns to the gateways", func() bool {
				return len(server.host.getStatus().DirectRules) == 0
			})
			gatewayCount := server.getCounter("sent_gateway_packets")
			download.isPaused.Store(false)
			download.requireProgress("an idle period and the return")
			require.Greater(t, server.getCounter("sent_gateway_packets"), gatewayCount)

			waitUntil(t, "the flow is offloaded again", isDirect)
			server.moveTo(c.hosts[2])
			download.requireProgress("a move of the server")
			client.moveTo(c.hosts[1])
			download.requireProgress("a move of the client")
			waitUntil(t, "the moved flow is offloaded", isDirect)

			unblock := c.blockDirectPath(client.host, server.host)
			download.requireProgress("a failure of the direct path")
			require.False(t, isDirect())
			for _, gateway := range c.ListNames("gateway") {
				require.NoError(t, c.Kill(gateway))
				download.requireProgress("a kill of " + gateway)
				c.startProcesses(gateway)
			}

			controlPlane := c.ListNames("controller", "frontend")
			require.NoError(t, c.Kill(controlPlane...))
			download.requireProgress("the start of a controller outage")
			server.host.restartWithoutFrontend()
			download.requireProgress("an agent restart during the outage")
			c.startProcesses(controlPlane...)
			unblock()
			waitUntil(t, "the flow is offloaded after the outage", isDirect)
			download.requireProgress("the end of the outage")

			c.runFathom("rule delete transfer --tenant acme --wait")
			countDeliveries := func() (count uint64) {
				for _, g := range []*guest{client, server} {
					count += g.getCounter("delivered_gateway_packets") + g.getCounter("delivered_direct_packets")
				}
				return count
			}
			deliveryCount := countDeliveries()
			timeoutCount := server.readKernelCounters()["TcpExtTCPTimeouts"]
			waitUntil(t, "the server's retransmissions time out", func() bool {
				return server.readKernelCounters()["TcpExtTCPTimeouts"] >= timeoutCount+2
			})
			blockCount := download.getBlockCount()
			waitUntil(t, "they time out again", func() bool {
				return server.readKernelCounters()["TcpExtTCPTimeouts"] >= timeoutCount+3
			})
			require.Equal(t, deliveryCount, countDeliveries())
			require.Equal(t, blockCount, download.getBlockCount())
		})
	}
}

package guest

import (
	"fmt"
	"testing"

	"fathom.example/fathom/test/previousrelease"
)

// restartAs restarts the agent with another program.
func (h *host) restartAs(program string) {
	h.cluster.Command = []string{program}
	h.restartGracefully()
}

// No rule admits the packets from the server, so the transfer ends if a release loses the other's connection entry.
func TestGuestsOutlastTheUpgradeAndRollbackOfTheirAgents(t *testing.T) {
	for name, frontendFlags := range map[string]string{"gateway": offloadNever, "direct": offloadForever} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, frontendFlags)
			previousProgram := previousrelease.Load(t).Program
			currentProgram := c.Command[0]
			for _, h := range c.hosts {
				h.restartAs(previousProgram)
			}
			client, server, idle := c.hosts[0].startGuest(10), c.hosts[1].startGuest(11), c.hosts[0].startGuest(12)
			c.runFathom("rule create ping --tenant acme --direction ingress --action allow --protocol icmp")
			c.allowOnlyTransfer(server)
			download := startTransfer(client, server, server.ipv4)
			download.requireProgress("the start")

			for index, program := range []string{currentProgram, previousProgram} {
				for _, h := range c.hosts[:2] {
					h.restartAs(program)
					download.requireProgress(fmt.Sprintf("the restart of %s as %s", h.Name, program))
					if frontendFlags == offloadForever {
						waitUntil(t, "the transfer is offloaded", func() bool { return client.hasDirectPath(server.ipv4) })
					}
				}
				// Each release takes over the addresses that the other has configured.
				address := fmt.Sprintf("10.0.0.%d/", 20+index)
				c.runFathom("port update %s --tenant acme --address 10.0.0.%d --wait", idle.name, 20+index)
				idle.waitForSuccess("test $(ip -oneline address show scope global | wc -l) = 1 && ip address | grep %s", address)
				idle.requirePing(client.ipv4)
			}

			c.hosts[2].restartAs(currentProgram)
			for _, destination := range []*host{c.hosts[2], c.hosts[1]} {
				server.moveTo(destination)
				download.requireProgress("a move to a host of the other release")
			}
		})
	}
}

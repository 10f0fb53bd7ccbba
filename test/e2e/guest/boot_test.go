package guest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGuestBootsUnderDenyAll(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].createGuest("acme", 0, 10)
	peer := c.hosts[1].startGuest(11)
	for _, direction := range []string{"ingress", "egress"} {
		c.runFathom("rule create no-%[1]s --tenant acme --direction %[1]s --action deny --priority 0 --target-tag %s --wait", direction, vm.name)
	}
	vm.attachTAP(allTAPOffloads)
	vm.configureByDHCP()
	require.Contains(t, vm.run("ip -4 address show eth0"), "10.0.0.10/24")
	require.Contains(t, vm.run("ip route"), "default via 10.0.0.1")
	require.Contains(t, vm.run("busybox arping -f -w 30 -I eth0 10.0.0.1"), "reply from 10.0.0.1")
	require.Contains(t, vm.run("busybox arping -D -c 2 -w 2 -I eth0 %s", vm.ipv4), "Received 0 response")
	vm.requirePing("10.0.0.1")
	vm.requirePing("-I eth0 fe80::1")
	for _, address := range peer.listAddresses() {
		vm.requireNoPingReply(address)
	}
	require.Zero(t, peer.getCounter("delivered_bytes"))
}

func TestSpoofedPacketsAreDroppedAndCounted(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, c *cluster, client, server *guest) {
		owner := c.hosts[0].startGuest(12)
		for index, address := range server.listAddresses() {
			source := owner.listAddresses()[index]
			client.run("ip address add %s dev eth0 nodad preferred_lft 0", source)
			client.requirePing(address)
			initialCount := client.getCounter("dropped_spoofed_source")
			client.requireNoPingReply(address, "-I", source)
			client.requirePing(address) // The agent handles a guest's packets in order.
			require.Equal(t, initialCount+3, client.getCounter("dropped_spoofed_source"))
		}
		require.Zero(t, owner.getCounter("delivered_bytes"), "replies to spoofed requests")
	})
}

// TestHostStackIgnoresGuest uses an address that the test adds to the cluster's private namespace.
func TestHostStackIgnoresGuest(t *testing.T) {
	const hostAddress = "192.0.2.1"
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	underlay := namespace{t: t}
	device := vm.host.getStatus().Ports[0].Device
	underlay.run("ip address add %s peer %s dev %s", hostAddress, vm.ipv4, device)
	deviceMAC := underlay.run("ip -brief link show %s | awk '{printf $3}'", device)
	vm.run("ip route add %[1]s dev eth0 && ip neighbor add %[1]s dev eth0 lladdr %s", hostAddress, deviceMAC)

	vm.requireNoPingReply(hostAddress)
	require.NoError(t, c.Kill(vm.host.Name))
	vm.requireNoPingReply(hostAddress)

	underlay.run("tc qdisc delete dev %s ingress",
		device) // This shows that only the agent's filter dropped the requests.
	vm.requirePing(hostAddress)
}

package guest

import (
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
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
			client.waitForAddresses("fd00::/64")
			client.requirePing(address)
			initialCount := client.getCounter("dropped_spoofed_source")
			client.requireNoPingReply(address, "-I", source)
			client.requirePing(address) // The agent handles a guest's packets in order.
			require.Equal(t, initialCount+3, client.getCounter("dropped_spoofed_source"))
		}
		require.Zero(t, owner.getCounter("delivered_bytes"), "replies to spoofed requests")
	})
}

// TestHostStackIgnoresGuest uses an address that the test adds to the cluster's private namespace. It needs Linux 6.6.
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
	removeHook := func() { underlay.run("tc qdisc delete dev %s clsact", device) }
	hasHook := func() bool {
		return strings.Contains(underlay.run("tc filter show dev %s ingress", device), "bytecode")
	}
	if hasTCX() {
		underlay.run("tc qdisc add dev %[1]s clsact && tc filter add dev %[1]s ingress prio 1 bpf direct-action bytecode '1,6 0 0 0'", device)
		vm.requireNoPingReply(hostAddress)
		underlay.run("tc qdisc delete dev %s clsact", device)
		vm.requireNoPingReply(hostAddress)
		removeHook = func() { detachIngressProgram(t, device) }
		hasHook = func() bool { return len(listIngressPrograms(t, device)) == 1 }
	}

	removeHook() // This shows that only the agent's hook dropped the requests.
	vm.requirePing(hostAddress)
	c.startProcesses(vm.host.Name)
	for range 2 {
		waitUntil(t, "the agent restores its hook", hasHook)
		vm.requireNoPingReply(hostAddress)
		removeHook()
	}
}

// hasTCX reports whether the kernel lets the test use tcx programs. Otherwise the agent isolates guests with a tc filter.
func hasTCX() bool {
	const loopbackIndex = 1
	_, err := link.QueryPrograms(link.QueryOptions{Target: loopbackIndex, Attach: ebpf.AttachTCXIngress})
	return err == nil
}

func getLinkIndex(t *testing.T, device string) int {
	found, err := netlink.LinkByName(device)
	require.NoError(t, err)
	return found.Attrs().Index
}

func listIngressPrograms(t *testing.T, device string) []link.AttachedProgram {
	result, err := link.QueryPrograms(link.QueryOptions{Target: getLinkIndex(t, device), Attach: ebpf.AttachTCXIngress})
	require.NoError(t, err)
	return result.Programs
}

func detachIngressProgram(t *testing.T, device string) {
	program, err := ebpf.NewProgramFromID(listIngressPrograms(t, device)[0].ID)
	require.NoError(t, err)
	defer program.Close()
	require.NoError(t, link.RawDetachProgram(link.RawDetachProgramOptions{
		Target: getLinkIndex(t, device), Program: program, Attach: ebpf.AttachTCXIngress,
	}))
}

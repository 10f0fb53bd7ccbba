package guest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// createContainer returns a namespace whose eth0 is a macvlan interface on that of g.
func (g *guest) createContainer() *guest {
	container := *g
	container.namespace = createNamespace(g.t)
	g.run("ip link add child link eth0 netns %s type macvlan mode bridge", container.name)
	container.run("ip link set child name eth0 && ip link set eth0 up")
	return &container
}

func TestAddressStaysWithItsStationUntilThatLeaves(t *testing.T) {
	c := startCluster(t, "")
	peer := c.hosts[0].startGuest(10)
	vm := c.hosts[1].createGuest("acme", 0, 11)
	vm.attachTAP(allTAPOffloads)
	first, second := vm.createContainer(), vm.createContainer()
	// Both stations would answer a ping, so the test asks which of them has received it.
	requireReceiver := func(expected *guest) {
		initial := expected.readKernelCounters()
		for _, address := range vm.listAddresses() {
			peer.requirePing(address)
		}
		for _, name := range []string{"IcmpInEchos", "Icmp6InEchos"} {
			require.GreaterOrEqual(t, expected.readKernelCounters()[name], initial[name]+3, name)
		}
	}
	first.configureByDHCP()
	requireReceiver(first)

	output, _ := second.try("udhcpc -i eth0 -f -q -n -t 2 -T 1 -s /bin/true")
	require.Contains(t, output, "no lease")
	second.run("ip address add %s/24 dev eth0 && ip address add %s/64 dev eth0 nodad", vm.ipv4, vm.ipv6)
	second.waitForAddresses(vm.ipv6.String())
	for _, address := range peer.listAddresses() {
		_, _ = second.try("ping -c 2 -i 0.2 -W 0.2 %s", address) // The owner gets the replies.
	}
	requireReceiver(first)

	first.run("ip link delete eth0")
	second.run("ip address flush dev eth0 scope global")
	second.configureByDHCP()
	requireReceiver(second)
}

// The second client's only request must be answered, although it is deferred for as long as the first lease is reserved.
func TestUnusedLeaseGoesToTheNextDHCPClient(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].createGuest("acme", 0, 10)
	vm.attachTAP(allTAPOffloads)
	for _, client := range []*guest{vm.createContainer(), vm.createContainer()} {
		client.run("udhcpc -i eth0 -f -q -n -t 1 -T 20 -s /bin/true")
	}
}

func TestContainersOfAGuestKeepTheirOwnNeighbors(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	client, server := vm.createContainer(), vm.createContainer()
	for index, container := range []*guest{client, server} {
		container.run("ip address add 172.30.0.%[1]d/24 dev eth0 && ip address add fd30::%[1]d/64 dev eth0 nodad", index+1)
		container.waitForAddresses("fd30::/64")
	}
	serverMAC := server.run("cat /sys/class/net/eth0/address")
	for _, address := range []string{"172.30.0.2", "fd30::2"} {
		client.requirePing(address)
		vm.requirePing("10.0.0.1") // The agent has now handled the query, because it handles a guest's frames in order.
		require.Equal(t, serverMAC, client.run("ip neighbor show %s | cut -d ' ' -f 5", address))
	}
}

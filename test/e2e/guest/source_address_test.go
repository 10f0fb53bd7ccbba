package guest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGuestsSecondaryAddressNeverBecomesItsSource(t *testing.T) {
	c, vm := startGrowingTenant(t)
	vm.run("ip address add 10.0.0.200/24 dev eth0 label eth0:vip && ip route add 172.16.0.0/12 via 10.0.0.1 src 10.0.0.200")
	vm.run("ip address change fd00::10/64 dev eth0 preferred_lft 0")
	for _, step := range []struct{ change, expectedSource string }{
		{"port update " + vm.name + " --address 10.0.0.11,fd00::10", "10.0.0.11"},
		{"subnet update subnet-1 --prefix 10.0.0.0/16", "10.0.0.11"},
		{"port update " + vm.name + " --address 10.0.0.12,fd00::10", "10.0.0.12"},
	} {
		c.runFathom("%s --tenant growing --wait", step.change)
		vm.attachNamespace() // It returns after the configuration.
		for _, destination := range []string{"10.0.0.9", "10.0.9.9", "198.51.100.1"} {
			require.Contains(t, vm.run("ip route get %s", destination), "src "+step.expectedSource, step.change)
		}
		require.Contains(t, vm.run("ip route"), "172.16.0.0/12 via 10.0.0.1 dev eth0 src 10.0.0.200")
		require.Regexp(t, "(?s)10.0.0.200/24 scope global secondary eth0:vip.*deprecated", vm.run("ip address"))
	}
	require.NotRegexp(t, "10.0.0.1[01]/|/32", vm.run("ip address"))
}

func TestNamespaceIsConfiguredAgainAfterItsLinkWasDown(t *testing.T) {
	c := startCluster(t, "")
	vm, bridged := c.hosts[0].startGuest(10), c.hosts[0].startGuest(11)
	const flap = "ip link set eth0 down && ip link set eth0 up"
	const isConfigured = "ip route | grep 'default via 10.0.0.1' && ip address | grep fd00::10/64"
	bridged.run("ip address delete 10.0.0.11/24 dev eth0 && " + flap)
	vm.run(flap)
	vm.waitForSuccess(isConfigured)
	require.NoError(t, c.Stop(vm.host.Name))
	vm.run(flap)
	c.startProcesses(vm.host.Name)
	vm.waitForSuccess(isConfigured)
	require.NotRegexp(t, "10.0.0.11|fd00::11", bridged.run("ip address"))
}

func TestIPv6SubnetGrowsWhateverTheLoopbackInterfaceHas(t *testing.T) {
	c, vm := startGrowingTenant(t)
	vm.run("ip link set lo down")
	c.runFathom("subnet update subnet-2 --tenant growing --prefix fd00::/62 --wait")
	vm.waitForSuccess("ip address show eth0 | grep fd00::10/62 && ! ip address show lo | grep fd00")
	vm.run("ip link set lo up && echo 1 >/proc/sys/net/ipv6/conf/lo/disable_ipv6")
	c.runFathom("subnet update subnet-2 --tenant growing --prefix fd00::/60 --wait")
	vm.waitForSuccess("ip -6 route | grep 'fd00::/60.*metric 257'")
	vm.attachNamespace()
}

func TestRouterAnswersAFragmentedEchoRequest(t *testing.T) {
	vm := startCluster(t, "").hosts[0].startGuest(10)
	vm.requirePing("-s 9001", "10.0.0.1")
	vm.requirePing("-s 9001", "fd00::1")
}

func TestDefaultRouteReturnsToItsInterfaceAfterAllLinksWereDown(t *testing.T) {
	h := startCluster(t, "").hosts[0]
	vm := h.startGuest(10)
	h.runFathom("port attach %s --netns %s --interface eth1", h.createGuest("acme", 1, 10).portID, vm.name)
	vm.run("ip link set eth0 down && ip link set eth1 down && ip link set eth1 up")
	vm.waitForSuccess("ip address | grep fd00:1::10/64")
	vm.run("ip link set eth0 up")
	vm.waitForSuccess("ip route | grep 'default via 10.0.0.1 dev eth0'")

	h.runFathom("port detach %s", vm.portID)
	vm.run("ip link set eth1 down && ip link set eth1 up")
	vm.waitForSuccess("ip route | grep 'default via 10.0.1.1 dev eth1'")
}

func TestDefaultRouteReturnsToTheInterfaceThatTheGuestChose(t *testing.T) {
	h := startCluster(t, "").hosts[0]
	vm := h.startGuest(10)
	h.runFathom("port attach %s --netns %s --interface eth1", h.createGuest("acme", 1, 10).portID, vm.name)
	vm.run("ip link add docker0 type bridge && ip route add default via 10.0.1.1 metric 7776 && ip route delete default dev eth0")
	namespace{t: t}.waitForSuccess(`ip link | grep -F '"gw":[7777,'`)
	vm.run("ip route add unreachable default metric 9000 && ip link set eth1 down && ip link set eth1 up")
	vm.waitForSuccess("ip route | grep 'default via 10.0.1.1 dev eth1 metric 7776'")
}

func TestRestartedAgentReadsTheRoutesOfAnInactiveNamespace(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	c.runFathom("port move %s --tenant acme --unbind --wait", vm.name)
	require.NoError(t, c.Stop(vm.host.Name))
	vm.run("ip route change default via 10.0.0.1 initcwnd 20")
	c.startProcesses(vm.host.Name)
	namespace{t: t}.waitForSuccess(`ip link show %s | grep -F '"own":1'`, vm.host.getStatus().Ports[0].Device)
	vm.run("ip link set eth0 down && ip link set eth0 up")
	c.runFathom("port move %s --tenant acme --host %s", vm.name, vm.host.Name)
	vm.waitForSuccess("ip route | grep 'default via 10.0.0.1 dev eth0 initcwnd 20'")
}

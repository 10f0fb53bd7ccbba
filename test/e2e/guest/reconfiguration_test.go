package guest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// startGrowingTenant returns an attached guest of a tenant whose two subnets can grow.
func startGrowingTenant(t *testing.T) (*cluster, *guest) {
	c := startCluster(t, "")
	c.runFathom("tenant create growing --subnet 10.0.0.0/24,fd00::/64")
	vm := c.hosts[0].createGuest("growing", 0, 10)
	vm.attachNamespace()
	return c, vm
}

func TestGrownSubnetKeepsTheGuestsRoutes(t *testing.T) {
	c, vm := startGrowingTenant(t)
	vm.run("echo 1 >/proc/sys/net/ipv6/conf/all/forwarding") // The guest now ignores router advertisements.
	vm.run("ip route add 172.16.0.0/12 via 10.0.0.1 src 10.0.0.10 && ip route add fd77::/64 via fe80::1 dev eth0 src fd00::10")
	c.runFathom("subnet update subnet-1 --tenant growing --prefix 10.0.0.0/23")
	c.runFathom("subnet update subnet-2 --tenant growing --prefix fd00::/60")
	vm.waitForSuccess("ip address | grep fd00::10/60 && ip -6 route | grep fd00::/60 && ! ip address | grep 10.0.0.10/24")
	require.Contains(t, vm.run("ip address"), "10.0.0.10/23 brd 10.0.1.255")
	require.Contains(t, vm.run("ip route"), "172.16.0.0/12 via 10.0.0.1 dev eth0 src 10.0.0.10")
	require.Contains(t, vm.run("ip -6 route"), "fd77::/64 via fe80::1 dev eth0 src fd00::10")

	c.runFathom("port update %s --tenant growing --address 10.0.0.10", vm.name)
	vm.waitForSuccess("! ip -6 route | grep -E 'fd00::/6|default'")
}

func TestAgentWithoutItsDiskReplacesOnlyItsOwnAddresses(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	vm.run("ip address add 10.0.0.99/24 dev eth0 && ip route add 172.16.0.0/12 via 10.0.0.1")
	require.NoError(t, c.Kill(vm.host.Name))
	require.NoError(t, os.RemoveAll(vm.host.DataDirectory))
	c.runFathom("port update %s --tenant acme --address 10.0.1.11,fd00::11", vm.name)
	c.startProcesses(vm.host.Name)
	vm.waitForSuccess("! ip address | grep -E '10.0.0.10/|fd00::10/'")
	for _, expected := range []string{"10.0.1.11/24", "fd00::11/64", "10.0.0.99/24", "default via 10.0.1.1", "172.16.0.0/12"} {
		require.Contains(t, vm.run("ip address && ip route"), expected)
	}
	require.NotContains(t, vm.run("ip route"), "default via 10.0.0.1")
}

func TestNamespaceGetsTheMACAndMTUOfItsPort(t *testing.T) {
	c := startClusterWithMTU(t, "", 9000)
	peer := c.hosts[0].startGuest(10)
	vm := c.hosts[0].createGuest("acme", 0, 11)
	vm.host = c.hosts[1]
	vm.host.runFathom("port attach %s --netns %s --no-configure", vm.portID, vm.name)
	port := c.runFathom("port move %s --tenant acme --host %s --wait", vm.name, vm.host.Name)
	vm.waitForSuccess("ip -oneline link show eth0 | grep 'mtu 8840.*%s'", port["mac"])
	vm.attachNamespace()
	peer.requirePing("-s 4000", vm.ipv4)

	c.runFathom("port update %s --tenant acme --mac 02:00:00:00:00:99 --wait", vm.name)
	vm.waitForSuccess("ip link show eth0 | grep 02:00:00:00:00:99")
	peer.waitForSuccess("ping -c 1 -W 1 %s", vm.ipv4)
}

func TestAttachmentKeepsDefaultRoutesOfAnyMetric(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].createGuest("acme", 0, 10)
	vm.run("ip link add uplink up type veth peer name uplink-peer && ip link set uplink-peer up")
	vm.run("ip route add default dev uplink metric 100 && ip -6 route add default dev uplink metric 2048")
	vm.attachNamespace()
	vm.waitForSuccess("ip -6 route show default proto ra | grep eth0")
	require.NotContains(t, vm.run("ip route get 198.51.100.1 && ip route get 2001:db8::1"), "eth0")
}

func TestRoutingRulesOfAGuestDoNotDelayItsConfiguration(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].createGuest("acme", 0, 10)
	for _, family := range []string{"-4", "-6"} {
		vm.run("ip %[1]s rule add pref 200 lookup local && ip %[1]s rule del pref 0 && ip %[1]s rule add pref 100 lookup main", family)
	}
	vm.attachNamespace()
	require.Regexp(t, "(?s)10.0.0.10/24.*fd00::10/64", vm.run("ip address"))
}

func TestNamespaceIsConfiguredAfterItsPathNameAndStateChange(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].createGuest("acme", 0, 10)
	underlay := namespace{t: t}
	path := "/run/" + generateName("temporary")
	underlay.run("touch %[1]s && mount --bind /run/netns/%[2]s %[1]s", path, vm.name)
	vm.host.runFathom("port attach %s --netns %s", vm.portID, path)
	underlay.run("umount --lazy %s", path)
	vm.run("ip link set eth0 down && ip link set eth0 name renamed")
	c.runFathom("port update %s --tenant acme --address 10.0.1.11 --wait", vm.name)
	vm.waitForSuccess("! ip address | grep 10.0.0.10/")
	vm.run("ip link set renamed up")
	vm.waitForSuccess("ip route | grep 'default via 10.0.1.1'")
}

func TestDefaultRouteFollowsThePortBesideAFallbackRoute(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	vm.run("ip route add unreachable default metric 5000")
	c.runFathom("port update %s --tenant acme --address 10.0.1.11", vm.name)
	vm.waitForSuccess("! ip address | grep 10.0.0.10/")
	require.Contains(t, vm.run("ip route"), "default via 10.0.1.1")
}

func TestRestartKeepsTheGuestsOwnSettings(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	vm.run("ip link set eth0 address 02:00:00:00:00:77 && ip route delete default && ip address delete fd00::10/64 dev eth0")
	vm.host.restartGracefully()
	c.hosts[0].startGuest(11).waitForSuccess("ping -c 1 -W 1 %s", vm.ipv4)
	require.Contains(t, vm.run("ip link"), "02:00:00:00:00:77")
	require.NotRegexp(t, "default via|fd00::10", vm.run("ip address && ip route"))
}

func TestGrownSubnetKeepsTheGuestsSourceAddress(t *testing.T) {
	c, vm := startGrowingTenant(t)
	vm.run("ip address add fd00::11/64 dev eth0 nodad")
	vm.waitForAddresses("fd00::11")
	expected := vm.run("ip route get 2001:db8::1")
	c.runFathom("subnet update subnet-2 --tenant growing --prefix fd00::/60 --wait")
	vm.attachNamespace() // It returns after the configuration.
	require.Equal(t, expected, vm.run("ip route get 2001:db8::1"))
}

// downgradeAlias removes the fields that a2b6ac0 does not write.
func downgradeAlias(t *testing.T, deviceName string) {
	const expression = `s/,"(api|mac|addr|up)":[0-9]+|,"gw":[^]]*]|,"v6":"[^"]*"//g; s/ *alias //p`
	namespace{t: t}.run(`ip link set %[1]s alias "$(ip link show %[1]s | sed -En '%[2]s')"`, deviceName, expression)
}

func TestInactiveDeviceOfAnEarlierReleaseIsConfigured(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	name := vm.host.getStatus().Ports[0].Device
	// That release marks no address.
	vm.run("ip address flush dev eth0 scope global && ip address add 10.0.0.10/24 brd + dev eth0 && ip route add default via 10.0.0.1")
	vm.run("ip address add fd00::10/64 dev eth0 nodad")
	vm.run("ip address add 10.0.0.99/24 dev eth0 && ip address add fd00::99/64 dev eth0")
	c.runFathom("port move %s --tenant acme --unbind --wait", vm.name)
	require.NoError(t, c.Stop(vm.host.Name))
	downgradeAlias(t, name)
	c.startProcesses(vm.host.Name)
	c.runFathom("port update %s --tenant acme --address 10.0.0.11", vm.name)
	c.runFathom("port move %s --tenant acme --host %s", vm.name, vm.host.Name)
	vm.waitForSuccess("ip address | grep 10.0.0.11/")
	vm.waitForSuccess("! ip address | grep -E '10.0.0.10/|fd00::10/'")
	require.Regexp(t, "(?s)10.0.0.99/.*fd00::99/", vm.run("ip address"))
	require.Contains(t, vm.run("ip route get 10.0.0.20"), "src 10.0.0.11")
}

func TestOutdatedSavedPortIsNotApplied(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].startGuest(10)
	machine, backupDirectory := namespace{t: t}, t.TempDir()
	require.NoError(t, c.Stop(vm.host.Name))
	machine.run("cp -a %s/state %s", vm.host.DataDirectory, backupDirectory)
	c.startProcesses(vm.host.Name)
	c.runFathom("port update %s --tenant acme --address 10.0.0.10,10.0.1.10 --wait", vm.name)
	vm.attachNamespace()
	vm.run("ip route add 172.16.0.0/12 via 10.0.1.1 src 10.0.1.10")
	require.NoError(t, c.Stop(vm.host.Name))
	machine.run("rm -r %[1]s/state && cp -a %[2]s/state %[1]s", vm.host.DataDirectory, backupDirectory)
	c.startProcesses(vm.host.Name)
	c.runFathom("port update %s --tenant acme --address 10.0.0.11,10.0.1.10 --wait", vm.name)
	vm.waitForSuccess("ip address | grep 10.0.0.11/")
	require.Contains(t, vm.run("ip route"), "172.16.0.0/12")
}

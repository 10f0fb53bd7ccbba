package guest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachAddressOfAPortHasItsOwnMAC(t *testing.T) {
	c := startCluster(t, "")
	peer := c.hosts[0].startGuest(10)
	vm := c.hosts[1].createGuest("acme", 0, 11)
	c.runFathom("port update %s --tenant acme --address 10.0.0.11,10.0.0.12,fd00::11,fd00::12 --wait", vm.name)
	vm.attachTAP(allTAPOffloads)
	container := createNamespace(t)
	vm.run("ip link add eth1 link eth0 netns %s type macvlan", container.name)
	vm.run("ip address add 10.0.0.11/24 dev eth0 && ip address add fd00::11/64 dev eth0 nodad")
	container.run("ip link set eth1 up && ip address add 10.0.0.12/24 dev eth1 && ip address add fd00::12/64 dev eth1 nodad")
	vm.waitForAddresses("fd00::11")
	container.waitForAddresses("fd00::12")
	requireAllReachable := func() {
		for _, address := range strings.Fields("10.0.0.11 10.0.0.12 fd00::11 fd00::12 10.0.0.11") {
			peer.run("ping -n -i 0.01 -c 3 -w 10 %s", address)
		}
	}
	requireAllReachable()
	vm.host.restartGracefully()
	requireAllReachable()

	// Neither of the two announces that the address has moved.
	container.run("ip address delete 10.0.0.12/24 dev eth1")
	vm.run("ip address add 10.0.0.12/24 dev eth0")
	requireAllReachable()
}

// writeEventScript returns a script for DHCP clients that appends a line for each event to the file at logPath, and
// then applies the lease.
func writeEventScript(t *testing.T, logPath string) string {
	applyScript, err := filepath.Abs("testdata/dhcp-script")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "script")
	content := "#!/bin/sh\necho $1 $ip $dns $domain $search $reason $new_dhcp6_name_servers $new_dhcp6_domain_search >>" +
		logPath + "\nexec " + applyScript + " $1\n"
	require.NoError(t, os.WriteFile(path+".text", []byte(content), 0o644))
	// A file that this process has written can be open in the child of a parallel test, and then cannot be executed.
	namespace{t: t}.run("install %[1]s.text %[1]s", path)
	return path
}

func TestDHCPClientsGetDNSSettingsAndLoseRemovedAddresses(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].createGuest("acme", 0, 10)
	vm.attachTAP(allTAPOffloads)
	c.runFathom("subnet update subnet-1 --tenant acme --dns-server 10.0.0.53,10.0.1.53 --search-domain Corp.Example.")
	c.runFathom("subnet update subnet-3 --tenant acme --dns-server fd00::53 --search-domain six.example --wait")
	logPath := filepath.Join(t.TempDir(), "events")
	script := writeEventScript(t, logPath)
	vm.startDaemon("udhcpc -i eth0 -f -O search -p /run/%s.pid -s %s", vm.name, script)
	vm.waitForSuccess("grep 'bound 10.0.0.10 10.0.0.53 10.0.1.53 corp.example corp.example' %s", logPath)
	vm.waitForAddresses("fe80::/64")
	vm.startDaemon("dhclient -6 -d --no-pid -cf /dev/null -lf /run/%s.leases -sf %s eth0", vm.name, script)
	vm.waitForSuccess("grep 'BOUND6 fd00::53 six.example' %s && ip -6 route | grep default", logPath)

	c.runFathom("port update %s --tenant acme --address %s --wait", vm.name, vm.ipv6)
	vm.run("kill -USR1 $(cat /run/%s.pid)", vm.name) // The client renews its lease now.
	vm.waitForSuccess("grep ^nak %s", logPath)

	c.runFathom("port update %s --tenant acme --address 10.0.1.10 --wait", vm.name)
	vm.waitForSuccess("! ip -6 route | grep -E 'default|fd00::/64'")
}

func TestLongSearchDomainLeavesTheLeaseIntact(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].createGuest("acme", 0, 10)
	vm.attachTAP(allTAPOffloads)
	domain := strings.Repeat("abcdefghi.", 19) + "example"
	c.runFathom("subnet update subnet-1 --tenant acme --dns-server 10.0.0.53 --search-domain %s --wait", domain)
	logPath := filepath.Join(t.TempDir(), "events")
	vm.run("udhcpc -i eth0 -f -q -n -O search -s %s", writeEventScript(t, logPath))
	vm.run("grep 'bound 10.0.0.10 10.0.0.53 %s' %s", domain, logPath)
}

func TestNamespaceKeepsDefaultRouteWhenItForwards(t *testing.T) {
	c := startCluster(t, "")
	for number := 10; number < 15; number++ {
		router := c.hosts[0].startGuest(number)
		router.run("echo 1 >/proc/sys/net/ipv6/conf/all/forwarding")
		require.Contains(t, router.run("ip -6 route"), "default via fe80::1")
	}
}

func TestAttachmentNamesDisabledIPv6(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].createGuest("acme", 0, 10)
	vm.run("echo 1 >/proc/sys/net/ipv6/conf/all/disable_ipv6")
	_, err := vm.host.tryFathom("port attach %s --netns %s", vm.portID, vm.name)
	require.ErrorContains(t, err, "failed_precondition")
	require.ErrorContains(t, err, "disable_ipv6")
	require.NotContains(t, vm.run("ip link"), "eth0")
}

func TestConfiguredNamespaceFollowsItsPort(t *testing.T) {
	c := startCluster(t, "")
	peer := c.hosts[0].startGuest(10)
	vm := c.hosts[1].startGuest(11)
	c.runFathom("port update %s --tenant acme --address 10.0.1.11", vm.name)
	vm.waitForSuccess("ip route | grep 'default via 10.0.1.1' && ! ip address | grep -E '10.0.0.11|fd00::11'")
	require.NotRegexp(t, "10.0.0.11|fd00::11", vm.run("ip address"))
	require.NotContains(t, vm.run("ip -6 route show proto boot"), "default")
	vm.waitForSuccess("! ip -6 route | grep default") // A router advertisement withdraws its own route.
	vm.requirePing(peer.ipv4)

	require.NoError(t, c.Stop(vm.host.Name))
	c.runFathom("port update %s --tenant acme --address 10.0.1.12,fd00:1::12", vm.name)
	c.startProcesses(vm.host.Name)
	vm.waitForSuccess("ip address | grep fd00:1::12/64 && ip -6 route show proto boot | grep default && ! ip address | grep 10.0.1.11")
	require.NotContains(t, vm.run("ip address"), "10.0.1.11")
	for _, address := range peer.listAddresses() {
		vm.requirePing(address)
	}
}

func TestInactiveAttachmentResolvesTheRouter(t *testing.T) {
	c := startCluster(t, "")
	vm := c.hosts[0].createGuest("acme", 0, 11)
	vm.host = c.hosts[1]
	vm.attachTAP(allTAPOffloads)
	vm.run("ip address add %s/24 dev eth0 && ip address add %s/64 dev eth0 nodad", vm.ipv4, vm.ipv6)
	for _, router := range []string{"10.0.0.1", "fd00::1"} {
		vm.waitForSuccess("ping -c 1 -W 0.1 %[1]s; ip neighbor show %[1]s | grep lladdr", router)
	}
}

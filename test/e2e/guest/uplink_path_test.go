package guest

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestOutsideCannotForgeAPublicAddress(t *testing.T) {
	o := startOutside(t, 1)
	c, web, admin := o.cluster, o.cluster.hosts[0].startGuest(10), o.cluster.hosts[1].startGuest(11)
	public, adminPublic := web.givePublicAddresses(), admin.givePublicAddresses()
	c.runFathom("rule create admin --tenant acme --direction ingress --action allow --remote-prefix %s/32,%s/128 --wait", adminPublic[0], adminPublic[1])
	countRequests := func() int64 {
		counters := web.readKernelCounters()
		return int64(counters["IcmpInEchos"] + counters["Icmp6InEchos"])
	}
	// The rules of the first process remain in the namespace.
	require.NoError(t, c.Kill("gateway-1"))
	o.waitForNextHops(0)
	c.startProcesses("gateway-1")
	o.waitForNextHops(1)
	for family, address := range public {
		admin.waitForSuccess("ping -c 1 -W 5 %s", address)
		requestCount := countRequests()
		o.run("ip address add %s dev lo", adminPublic[family])
		o.requireNoReply("-I", adminPublic[family], address)
		require.Equal(t, requestCount, countRequests())
	}
}

// The first uplink's link keeps its carrier, and drops every packet.
func TestOutboundPacketsLeaveAnUplinkWithoutADefaultRoute(t *testing.T) {
	o := startOutside(t, 2)
	web := o.cluster.hosts[0].startGuest(10)
	web.givePublicAddresses()
	o.run("for name in bfd1 static1 static2; do birdc -s /run/%s.ctl enable $name; done", o.name)
	for _, uplink := range o.uplinks {
		uplink.run("ip route delete default proto boot && ip -6 route delete default proto boot")
		waitUntil(t, "BFD is up, and the default routes are learned", func() bool {
			output := uplink.run("birdc -s /run/%s.ctl show bfd sessions; ip route show default; ip -6 route show default", uplink.name)
			return strings.Count(output, " Up ") == 2 && strings.Count(output, "default via") == 2
		})
	}
	o.run(`nft 'add table inet t; add chain inet t c { type filter hook prerouting priority 0; }; add rule inet t c iifname "%s" drop'`, o.uplinks[0].name)
	o.waitForNextHops(1)
	// Each echo identifier is another flow, so some of them enter the first gateway.
	for _, server := range []netip.Addr{outsideIPv4, outsideIPv6} {
		web.waitForSuccess("for index in $(seq 32); do ping -c 1 -W 1 %s || exit; done", server)
	}
}

func TestUplinkWithdrawsOnlyIfItReachesNoHost(t *testing.T) {
	o := startOutside(t, 2)
	c, web := o.cluster, o.cluster.hosts[0].startGuest(10)
	public := web.givePublicAddresses()
	c.allowFromOutside("acme")
	isolated, err := c.GetProcess("gateway-1")
	require.NoError(t, err)
	table, underlay := generateName("block"), namespace{t: t}
	underlay.run("nft 'add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; }; "+
		"add rule ip %[1]s input ip daddr %[2]s drop'", table, isolated.IP)
	// Both uplinks lose their controllers and each other at once, but the second still reaches the hosts.
	require.NoError(t, c.Kill(c.ListNames(inventory.Controller, inventory.Frontend)...))
	o.waitForNextHops(1)
	web.startEchoServer()
	for range 16 {
		o.connect("tcp", public[0]).requireEcho(100)
	}
	require.Contains(t, o.run("ip route show %s", ipv4Pool), o.uplinks[1].name)
	underlay.run("nft delete table ip %s", table)
	o.waitForNextHops(2)
}

func TestUplinkThatReachesOnlyHostsWithdrawsWhileAnotherIsCurrent(t *testing.T) {
	o := startOutside(t, 2)
	c, web := o.cluster, o.cluster.hosts[0].startGuest(10)
	c.allowFromOutside("acme")
	web.startEchoServer()
	stale, err := c.GetProcess("gateway-1")
	require.NoError(t, err)
	table, underlay := generateName("block"), namespace{t: t}
	underlay.run("nft 'add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; }'", table)
	defer underlay.run("nft delete table ip %s", table)
	for _, name := range c.ListNames(inventory.Controller, inventory.Frontend, inventory.Gateway) {
		server, err := c.GetProcess(name)
		require.NoError(t, err)
		underlay.run("nft 'add rule ip %[1]s input ip saddr %[2]s ip daddr %[3]s drop; add rule ip %[1]s input ip saddr %[3]s ip daddr %[2]s drop'",
			table, stale.IP, server.IP)
	}
	o.waitForNextHops(1)
	require.Contains(t, o.run("ip route show %s", ipv4Pool), o.uplinks[1].name)
	public := web.giveNewIPv4Address()
	for range 16 {
		o.connect("tcp", public).requireEcho(100)
	}
	// The last uplink announces the pools, however stale it is.
	require.NoError(t, c.Kill("gateway-2"))
	waitUntil(t, "the stale uplink announces the pool", func() bool {
		return strings.Contains(o.run("ip route show %s", ipv4Pool), o.uplinks[0].name)
	})
}

// The first uplink sees the same as if everything but its host had failed, so only the router can prefer the other.
func TestRouterAvoidsAnUplinkThatIsCutOffWithItsHosts(t *testing.T) {
	o := startOutside(t, 2)
	c := o.cluster
	side := []string{"gateway-1", c.hosts[0].Name}
	var addresses []string
	for _, name := range side {
		process, err := c.GetProcess(name)
		require.NoError(t, err)
		addresses = append(addresses, process.IP.String())
	}
	table, underlay := generateName("block"), namespace{t: t}
	underlay.run("nft 'add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; }; "+
		"add rule ip %[1]s input ip saddr {%[2]s} ip daddr != {%[2]s} drop; add rule ip %[1]s input ip saddr != {%[2]s} ip daddr {%[2]s} drop'",
		table, strings.Join(addresses, ","))
	waitUntil(t, "the router uses only the second uplink", func() bool {
		routes := o.run("ip route show %s; ip -6 route show %s", ipv4Pool, ipv6Pool)
		return strings.Count(routes, "via") == 2 && strings.Count(routes, o.uplinks[1].name) == 2
	})
	o.uplinks[0].waitForSuccess("ip route show table 200 | grep -F %s", ipv4Pool)
	underlay.run("nft delete table ip %s", table)
	o.waitForNextHops(2)
}

func TestUplinkRestoresItsRoutesAndRules(t *testing.T) {
	o := startOutside(t, 1)
	web, uplink := o.cluster.hosts[0].startGuest(10), o.uplinks[0]
	web.givePublicAddresses()
	const showState = "for family in -4 -6; do ip $family rule; ip $family route show table all dev fathom0 proto boot; done | sed s/2048/1024/ | sort; " +
		"ip link show fathom0 | grep -o 'UP.* mtu [0-9]*'"
	expected := uplink.run(showState)
	for _, fault := range []string{
		"ip link set fathom0 down; ip link set fathom0 up", "ip link set fathom0 down", "ip link set fathom0 mtu 1280",
		"ip route flush table 200", "for priority in 1 2 3 4; do ip rule delete priority $priority; ip -6 rule delete priority $priority; done",
	} {
		uplink.run("%s", fault)
		waitUntil(t, "the uplink has undone "+fault, func() bool {
			state, _ := uplink.try(showState)
			return state == expected
		})
	}
	for _, server := range []netip.Addr{outsideIPv4, outsideIPv6} {
		web.waitForSuccess("ping -c 1 -W 0.2 %s", server)
	}
	uplink.run("ip route delete default && ip -6 route delete default")
	o.cluster.waitForProblem("uplink gateway-1 has no default route")
}

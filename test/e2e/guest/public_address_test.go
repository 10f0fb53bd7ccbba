package guest

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
)

func TestPublicAddressesFollowTheFirewall(t *testing.T) {
	o := startOutside(t, 1) // The other gateway passes its packets on.
	c, web := o.cluster, o.cluster.hosts[0].startGuest(10)
	servers := []netip.Addr{outsideIPv4, outsideIPv6}
	o.startEchoServer(servers...)
	web.startEchoServer(web.listAddresses()...)
	web.requireNoPingReply(outsideIPv4)

	public := web.givePublicAddresses()
	for index, server := range servers {
		web.requirePing(server)
		for range 8 {
			require.Equal(t, public[index], web.connect("tcp", server).seenAs.Addr())
		}
		web.connect("tcp", server).requireEcho(1 << 20)
		web.connect("udp", server).requireEcho(100)
		o.requireNoReply("-I", server, public[index])
	}
	inboundTrace := fmt.Sprintf("trace --tenant acme --from external --source-address %s --to %s", outsideIPv4, web.name)
	require.Equal(t, "ingress_denied", c.runFathom("%s", inboundTrace)["reason"])

	c.allowFromOutside("acme")
	require.Equal(t, "deliver", c.runFathom("%s", inboundTrace)["verdict"])
	require.Equal(t, "deliver", c.runFathom("trace --tenant acme --from %s --to %s", web.name, outsideIPv4)["verdict"])
	// Replies need no egress rule.
	c.runFathom("rule create closed --tenant acme --direction egress --action deny --remote-prefix external --wait")
	web.requireNoPingReply(outsideIPv4)
	o.run("ip route replace %s via 192.0.2.2 src %s", ipv4Pool, outsideIPv4)
	for _, address := range public {
		o.connect("tcp", address).requireEcho(1 << 20)
		o.connect("udp", address).requireEcho(100)
	}
	require.Equal(t, outsideIPv4, o.connect("tcp", public[0]).seenAs.Addr(), "the guest sees the real peer")

	c.runFathom("rule delete open --tenant acme --wait")
	o.requireNoReply(public[0])
}

func TestOutsideAndTenantsCannotPoseAsEachOther(t *testing.T) {
	o := startOutside(t, 1)
	c, web := o.cluster, o.cluster.hosts[0].startGuest(10)
	c.createTenant("other")
	neighbor := c.hosts[1].createGuest("other", 0, 10)
	neighbor.attachNamespace()
	public, neighborPublic := web.givePublicAddresses(), neighbor.givePublicAddresses()
	c.allowFromOutside("other")

	// The rule allow-internal would admit this source, and the pool lists it.
	c.runFathom("address-pool update ipv4 --private-destination 10.0.0.0/8")
	o.run("ip address add 10.0.0.11/32 dev lo; ip address add 10.9.9.9/32 dev lo; ip address add 192.168.1.1/32 dev lo")
	web.waitForSuccess("ping -c 1 -W 0.2 10.9.9.9")
	requestCount := web.readKernelCounters()["IcmpInEchos"]
	o.requireNoReply("-I 10.0.0.11", public[0])
	require.Equal(t, requestCount, web.readKernelCounters()["IcmpInEchos"])
	c.waitForDrops("spoofed_source")

	web.requireNoPingReply("192.168.1.1")
	c.waitForDrops("outside_address")
	// The namespace of the uplink has the routing daemon's sockets.
	web.requireNoPingReply("192.0.2.2")
	web.requireNoPingReply("2001:db8:1::2")
	require.Zero(t, o.uplinks[0].readKernelCounters()["IcmpInEchos"]+o.uplinks[0].readKernelCounters()["Icmp6InEchos"])

	web.requireNoPingReply(neighborPublic[0])
	require.Zero(t, neighbor.readKernelCounters()["IcmpInEchos"])
	c.waitForDrops("between_tenants")
	c.runFathom("address-pool update ipv4 --between-tenants")
	web.waitForSuccess("ping -c 1 -W 0.2 %s", neighborPublic[0])
	neighbor.requireNoPingReply(public[0]) // The receiver's rules still apply.
}

func TestGuestsReachTheirTenantsPublicAddresses(t *testing.T) {
	o := startOutside(t, 2)
	c := o.cluster
	first, sameHost, otherHost, worker := c.hosts[0].startGuest(10), c.hosts[0].startGuest(11), c.hosts[1].startGuest(12), c.hosts[2].startGuest(13)
	natAddress := c.createNAT(1024, worker)
	c.allowFromOutside("acme")
	firstPublic := first.givePublicAddresses()
	for server, public := range map[*guest][]netip.Addr{first: firstPublic, sameHost: sameHost.givePublicAddresses(), otherHost: otherHost.givePublicAddresses()} {
		server.startEchoServer(server.listAddresses()...)
		for index, address := range public {
			connection := first.connect("tcp", address)
			require.Equal(t, firstPublic[index], connection.seenAs.Addr())
			connection.requireEcho(100_000)
			first.connect("udp", address).requireEcho(100)
		}
		require.Equal(t, natAddress, worker.connect("tcp", public[0]).seenAs.Addr())
	}
}

func TestReusedPrivateAddressGetsOnlyItsNewPublicAddress(t *testing.T) {
	o := startOutside(t, 1)
	c, former := o.cluster, o.cluster.hosts[0].startGuest(10)
	o.startEchoServer()
	c.allowFromOutside("acme")
	formerPublic := former.givePublicAddresses()
	former.requirePing(outsideIPv4)

	c.runFathom("port delete %s --tenant acme", former.name)
	successor := c.hosts[0].startGuest(10)
	public := successor.givePublicAddresses()
	require.Equal(t, public[0], successor.connect("tcp", outsideIPv4).seenAs.Addr())
	o.requireNoReply(formerPublic[0])
	require.Zero(t, successor.readKernelCounters()["IcmpInEchos"]+former.readKernelCounters()["IcmpInEchos"])
	o.run("ping -c 1 -w 30 %s", public[0])
}

func TestReleasedAddressWaitsForEveryUplink(t *testing.T) {
	o := startOutside(t, 2)
	c, former := o.cluster, o.cluster.hosts[0].startGuest(10)
	const address = "198.18.0.1"
	c.runFathom("address-pool create single --prefix %s/32 --quarantine 0s", address)
	c.runFathom("public-address create ip --tenant acme --pool single")
	c.runFathom("port update %s --tenant acme --public-address ip --wait", former.name)
	c.allowFromOutside("acme")
	o.waitForSuccess("ping -c 1 -W 0.2 %s", address)
	c.createTenant("other")
	c.allowFromOutside("other")

	require.NoError(t, c.Pause("gateway-2"))
	c.runFathom("tenant delete acme --force")
	waitUntil(t, "only the paused uplink is pending", func() bool {
		return fmt.Sprint(c.runFathom("address-pool get single")["pending_uplinks"]) == "[gateway-2]"
	})
	createAddress := "public-address create ip --tenant other --pool single --config " + c.GetClientConfigPath()
	_, err := tryFathom(t.Context(), createAddress)
	require.ErrorContains(t, err, "has no free address")
	status, _ := namespace{t: t}.try("%s status --config %s", c.Command[0], c.GetClientConfigPath())
	require.Contains(t, status, "wait for uplink gateway-2")

	require.NoError(t, c.Resume("gateway-2"))
	waitUntil(t, "the address is free", func() bool {
		_, err := tryFathom(t.Context(), createAddress)
		return err == nil
	})
	requestCount := former.readKernelCounters()["IcmpInEchos"]
	successor := c.hosts[1].createGuest("other", 0, 10)
	successor.attachNamespace()
	c.runFathom("port update %s --tenant other --public-address ip --wait", successor.name)
	o.waitForSuccess("ping -c 1 -W 0.2 %s", address)
	require.Positive(t, successor.readKernelCounters()["IcmpInEchos"])
	require.Equal(t, requestCount, former.readKernelCounters()["IcmpInEchos"])
}

func TestOutsideConnectionsSurviveFaults(t *testing.T) {
	o := startOutside(t, 2)
	c := o.cluster
	web, worker := c.hosts[0].startGuest(10), c.hosts[0].startGuest(11)
	public := web.givePublicAddresses()
	c.createNAT(1024, worker)
	c.runFathom("rule create echo --tenant acme --direction ingress --action allow --protocol tcp --ports %d --remote-prefix external --wait", echoPort)
	o.startEchoServer()
	web.startEchoServer()
	var connections []*echoConnection
	for range 4 {
		connections = append(connections, web.connect("tcp", outsideIPv4), web.connect("tcp", outsideIPv6),
			worker.connect("tcp", outsideIPv4), o.connect("tcp", public[0]), o.connect("tcp", public[1]))
	}
	requireEchoes := func(event string) {
		for index, connection := range connections {
			require.NoError(t, connection.tryEcho(20_000), "connection %d after %s", index, event)
		}
	}
	requireEchoes("the start")

	require.NoError(t, c.Kill("gateway-1"))
	o.waitForNextHops(1)
	requireEchoes("the loss of a gateway")
	c.startProcesses("gateway-1")
	o.waitForNextHops(2)
	require.NoError(t, c.Stop("gateway-2"))
	requireEchoes("a drain")

	require.NoError(t, c.Kill(c.hosts[0].Name))
	c.startProcesses(c.hosts[0].Name)
	requireEchoes("the crash of the agent")

	web.moveTo(c.hosts[1])
	worker.moveTo(c.hosts[2])
	requireEchoes("moves")

	// An open uplink needs no controller. One that restarts without a controller stays closed, and passes its packets on.
	c.startProcesses("gateway-2")
	o.waitForNextHops(2)
	for _, h := range c.hosts {
		waitUntil(t, h.Name+" knows both gateways", func() bool { return len(h.getStatus().GetGateways()) == 2 })
	}
	require.NoError(t, c.Kill("controller-1", "gateway-2"))
	o.waitForNextHops(1)
	c.startProcesses("gateway-2")
	requireEchoes("a restart without controllers")
	require.Empty(t, o.uplinks[1].run("ip route show table all dev fathom0 %s", ipv4Pool))

	c.startProcesses("controller-1")
	o.waitForNextHops(2)
	require.NoError(t, c.Kill("gateway-1"))
	o.waitForNextHops(1)
	requireEchoes("the return of the controller")
}

func TestPathMTUAndFragmentsCrossTheUplinks(t *testing.T) {
	o := startOutside(t, 2)
	c := o.cluster
	web, worker := c.hosts[0].startGuest(10), c.hosts[1].startGuest(11)
	public := web.givePublicAddresses()
	c.createNAT(1024, worker)
	o.startEchoServer(outsideIPv4, outsideIPv6)
	for index, uplink := range o.uplinks {
		uplink.run("ip route replace default via 192.0.2.%[1]d mtu lock 1280 && ip route replace default via 2001:db8:%[1]d::1 mtu lock 1280", 4*index+1)
		// Linux learns an IPv6 path MTU for each next hop, at the cost of one datagram each.
		o.run("sysctl -w net.ipv6.conf.%s.mtu=1340", uplink.name)
	}
	for g, servers := range map[*guest][]netip.Addr{web: {outsideIPv4, outsideIPv6}, worker: {outsideIPv4}} {
		for _, server := range servers {
			g.connect("tcp", server).requireEcho(1 << 20)
			require.Contains(t, g.run("ip route get %s", server), "mtu 1280")
			g.requirePing("-s 4000", server)
			for range 8 {
				g.connect("udp", server).requireEcho(4000)
			}
		}
	}
	output, _ := o.try("ping -c 1 -W 5 -M do -s 1400 -I %s %s", otherOutsideIPv4, public[0])
	require.Contains(t, output, "mtu = 1340")
	// An ICMP error reaches the socket that has caused it.
	require.ErrorContains(t, worker.connect("udp", otherOutsideIPv4).tryEcho(10), "connection refused")
}

// The file stands for an acknowledgement that is ahead of the state with which the gateway restarts.
func TestUplinkStaysClosedBelowItsSavedVersion(t *testing.T) {
	o := startOutside(t, 1)
	c := o.cluster
	require.NoError(t, c.Kill("gateway-1"))
	o.waitForNextHops(0)
	path := filepath.Join(c.Directory, "gateway-1", "uplink.json")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var record witnessv1.UplinkRecord
	require.NoError(t, protojson.Unmarshal(content, &record))
	const missingCount = 20
	record.RegistryVersion += missingCount
	content, err = protojson.Marshal(&record)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))

	c.startProcesses("gateway-1")
	c.waitForProblem("uplink gateway-1 is closed: its controllers are behind its uplink.json")
	require.Equal(t, "closed", c.runFathom("uplink get gateway-1")["state"])
	require.Empty(t, o.uplinks[0].run("ip route show table all dev fathom0 %s", ipv4Pool))
	for index := range missingCount {
		c.runFathom("address-pool update ipv4 --quarantine %dh", 1+index)
	}
	o.waitForNextHops(1)
}

func TestOutboundPacketsLeaveAnUplinkWithoutACarrier(t *testing.T) {
	o := startOutside(t, 2)
	web := o.cluster.hosts[0].startGuest(10)
	web.givePublicAddresses()
	o.startEchoServer()
	o.run("ip link set %s down", o.uplinks[0].name)
	o.waitForNextHops(1)
	for range 16 {
		web.connect("tcp", outsideIPv4).requireEcho(100)
	}
	require.Equal(t, "closed", o.cluster.runFathom("uplink get gateway-1")["state"])
	o.run("ip link set %s up", o.uplinks[0].name)
	waitUntil(t, "the uplink is open", func() bool { return o.cluster.runFathom("uplink get gateway-1")["state"] == "open" })
}

package guest

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

const (
	ipv4Pool = "203.0.113.0/24"
	ipv6Pool = "2001:db8:100::/48"
	// echoPort is that of startEchoServer.
	echoPort = 7000
)

// The addresses of the outside's servers.
var (
	outsideIPv4      = netip.MustParseAddr("198.51.100.1")
	otherOutsideIPv4 = netip.MustParseAddr("198.51.100.2")
	outsideIPv6      = netip.MustParseAddr("2001:db8:ffff::1")
)

// outside is a router that is also every server. It has a link and BGP sessions to each uplink, spreads flows over them, and
// has no other route.
type outside struct {
	namespace
	cluster *cluster
	// uplinks has the namespaces of the first gateways.
	uplinks []namespace
}

// uplinkSpeakerConfig is that of docs/uplinks.md, with short timers for the start and a long one for BFD.
const uplinkSpeakerConfig = `router id 192.0.2.%[2]d;
protocol device {}
protocol bfd { interface "*" { interval 250 ms; multiplier 12; }; }
ipv4 table pools4;
ipv6 table pools6;
protocol kernel { kernel table 200; learn; scan time 1; ipv4 { table pools4; import all; export none; }; }
protocol kernel { kernel table 200; learn; scan time 1; ipv6 { table pools6; import all; export none; }; }
protocol pipe { table master4; peer table pools4; import all; export none; }
protocol pipe { table master6; peer table pools6; import all; export none; }
protocol kernel { ipv4 { import none; export where source = RTS_BGP; }; }
protocol kernel { ipv6 { import none; export where source = RTS_BGP; }; }
filter pools { if source != RTS_INHERIT then reject; bgp_med = krt_metric; accept; }
template bgp upstream { local as 65001; bfd on; connect delay time 1; connect retry time 1; error wait time 1, 1; }
protocol bgp from upstream { neighbor 192.0.2.%[1]d as 65000; ipv4 { import where net.len = 0; export filter pools; }; }
protocol bgp from upstream { neighbor 2001:db8:%[1]d::1 as 65000; ipv6 { import where net.len = 0; export filter pools; }; }
`

// routerConfig has BFD and the default routes disabled. The uplinks start with static ones.
const routerConfig = `router id 192.0.2.255;
protocol device {}
protocol bfd { disabled; interface "*" { interval 250 ms; multiplier 12; }; }
protocol static { disabled; ipv4; route 0.0.0.0/0 unreachable; }
protocol static { disabled; ipv6; route ::/0 unreachable; }
protocol kernel { merge paths; ipv4 { export where source = RTS_BGP; }; }
protocol kernel { merge paths; ipv6 { export where source = RTS_BGP; }; }
template bgp uplink { local as 65000; passive; bfd on; error wait time 1, 1; }
`

const routerSessionsConfig = `protocol bgp from uplink { neighbor 192.0.2.%[2]d as 65001; ipv4 { import all; export where source = RTS_STATIC; }; }
protocol bgp from uplink { neighbor 2001:db8:%[1]d::2 as 65001; ipv6 { import all; export where source = RTS_STATIC; }; }
`

// startOutside returns a cluster of two gateways, of which uplinkCount are uplinks, with the pools ipv4 and ipv6.
func startOutside(t testing.TB, uplinkCount int) *outside {
	return startOutsideWithOffload(t, uplinkCount, offloadForever)
}

func startOutsideWithOffload(t testing.TB, uplinkCount int, offloadFlags string) *outside {
	c := startCluster(t, offloadFlags)
	o := &outside{namespace: createNamespace(t), cluster: c}
	o.run("sysctl -w net.ipv4.fib_multipath_hash_policy=1 net.ipv6.fib_multipath_hash_policy=1 net.ipv6.conf.default.accept_dad=0")
	o.run("for address in %s %s %s; do ip address add $address dev lo; done", outsideIPv4, otherOutsideIPv4, outsideIPv6)
	config := routerConfig
	for index, name := range c.ListNames(inventory.Gateway)[:uplinkCount] {
		uplink, number := createNamespace(t), 4*index+1
		o.uplinks = append(o.uplinks, uplink)
		uplink.run("sysctl -w net.ipv6.conf.default.accept_dad=0")
		o.run("ip link add %[1]s type veth peer name eth0 netns %[1]s && ip address add 192.0.2.%[2]d/30 dev %[1]s && "+
			"ip address add 2001:db8:%[2]d::1/64 dev %[1]s && ip link set %[1]s up", uplink.name, number)
		uplink.run("ip address add 192.0.2.%[2]d/30 dev eth0 && ip address add 2001:db8:%[1]d::2/64 dev eth0 && ip link set eth0 up && "+
			"ip route add default via 192.0.2.%[1]d && ip route add default via 2001:db8:%[1]d::1", number, number+1)
		uplink.startBIRD(fmt.Sprintf(uplinkSpeakerConfig, number, number+1))
		config += fmt.Sprintf(routerSessionsConfig, number, number+1)
		require.NoError(t, c.SetUplinkNamespace(name, uplink.name))
		c.startProcesses(name)
		c.runFathom("uplink create %s", name)
	}
	o.startBIRD(config)
	c.runFathom("address-pool create ipv4 --prefix %s", ipv4Pool)
	c.runFathom("address-pool create ipv6 --prefix %s", ipv6Pool)
	o.waitForNextHops(uplinkCount)
	return o
}

func (n namespace) startBIRD(config string) {
	path := filepath.Join(n.t.TempDir(), "bird.conf")
	require.NoError(n.t, os.WriteFile(path, []byte(config), 0o600))
	n.startDaemon("bird -f -c %s -s /run/%s.ctl", path, n.name)
}

// waitForNextHops returns when the router has count paths to both pools.
func (o *outside) waitForNextHops(count int) {
	o.t.Helper()
	waitUntil(o.t, fmt.Sprint("the pools have ", count, " next hops"), func() bool {
		return strings.Count(o.run("ip route show %s; ip -6 route show %s", ipv4Pool, ipv6Pool), "via") == 2*count
	})
}

// givePublicAddresses gives g a new IPv4 address, and one in a new IPv6 /64.
func (g *guest) givePublicAddresses() (addresses []netip.Addr) {
	c := g.host.cluster
	c.runFathom("public-address create %s-4 --tenant %s", g.name, g.tenant)
	c.runFathom("public-address create %s-6 --tenant %s --pool ipv6", g.name, g.tenant)
	port := c.runFathom("port update %[1]s --tenant %s --public-address %[1]s-4,%[1]s-6 --wait", g.name, g.tenant)
	for _, text := range port["public_ip_addresses"].([]any) {
		addresses = append(addresses, netip.MustParseAddr(text.(string)))
	}
	return addresses
}

// giveNewIPv4Address replaces the public addresses of g, and does not wait for that.
func (g *guest) giveNewIPv4Address() netip.Addr {
	name := fmt.Sprint("address-", lastNameNumber.Add(1))
	address := g.host.cluster.runFathom("public-address create %s --tenant %s", name, g.tenant)["address"].(string)
	g.host.cluster.runFathom("port update %s --tenant %s --public-address %s", g.name, g.tenant, name)
	return netip.MustParseAddr(address)
}

// createNAT creates the NAT egress in tenant acme, and returns its address.
func (c *cluster) createNAT(blockSize int, guests ...*guest) netip.Addr {
	address := c.runFathom("public-address create egress-ip --tenant acme")["address"].(string)
	c.runFathom("nat create egress --tenant acme --public-address egress-ip --block-size %d", blockSize)
	for _, g := range guests {
		c.runFathom("port update %s --tenant acme --nat egress --wait", g.name)
	}
	return netip.MustParseAddr(address)
}

func (c *cluster) allowFromOutside(tenant string) {
	c.runFathom("rule create open --tenant %s --direction ingress --action allow --remote-prefix external --wait", tenant)
}

// countDrops sums the counters of gateways and hosts.
func (c *cluster) countDrops(reason string) (count int) {
	for _, counter := range c.runFathom("drop list")["counters"].([]any) {
		if fields := counter.(map[string]any); fields["reason"] == reason {
			var packetCount int
			_, _ = fmt.Sscan(fmt.Sprint(fields["packet_count"]), &packetCount)
			count += packetCount
		}
	}
	return count
}

func (c *cluster) waitForDrops(reason string) {
	c.t.Helper()
	waitUntil(c.t, "a packet is dropped as "+reason, func() bool { return c.countDrops(reason) > 0 })
}

// startEchoServer answers each TCP connection with a line that has the client's address, and then repeats its bytes. It also
// repeats the UDP datagrams for udpAddresses.
func (n namespace) startEchoServer(udpAddresses ...netip.Addr) {
	listener := openIn(n, func() (net.Listener, error) { return net.Listen("tcp", fmt.Sprint(":", echoPort)) })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				fmt.Fprintln(connection, connection.RemoteAddr())
				_, _ = io.Copy(connection, connection) // The client detects a failure.
			}()
		}
	}()
	for _, address := range udpAddresses {
		socket := openIn(n, func() (net.PacketConn, error) {
			return net.ListenPacket("udp", netip.AddrPortFrom(address, echoPort).String())
		})
		go func() {
			buffer := make([]byte, 1<<16)
			for length, source, err := socket.ReadFrom(buffer); err == nil; length, source, err = socket.ReadFrom(buffer) {
				_, _ = socket.WriteTo(buffer[:length], source)
			}
		}()
	}
}

// echoConnection is a client of startEchoServer.
type echoConnection struct {
	net.Conn
	t testing.TB
	// seenAs is the source that the server has seen, for TCP.
	seenAs netip.AddrPort
}

func (n namespace) connect(network string, server netip.Addr) *echoConnection {
	n.t.Helper()
	connection := &echoConnection{t: n.t, Conn: openIn(n, func() (net.Conn, error) {
		return net.DialTimeout(network, netip.AddrPortFrom(server, echoPort).String(), waitTimeout)
	})}
	if network == "tcp" {
		require.NoError(n.t, connection.SetDeadline(time.Now().Add(waitTimeout)))
		line, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(n.t, err)
		connection.seenAs = netip.MustParseAddrPort(strings.TrimSpace(line))
	}
	return connection
}

// tryEcho sends length bytes, and reads them again.
func (e *echoConnection) tryEcho(length int) error {
	sent, received := []byte(strings.Repeat("0123456789", length/10+1)[:length]), make([]byte, length)
	require.NoError(e.t, e.SetDeadline(time.Now().Add(waitTimeout)))
	go func() { _, _ = e.Write(sent) }() // The read fails too.
	if _, err := io.ReadFull(e, received); err != nil {
		return err
	}
	require.Equal(e.t, sent, received)
	return nil
}

func (e *echoConnection) requireEcho(length int) {
	e.t.Helper()
	require.NoError(e.t, e.tryEcho(length))
}

// requireNoReply sends three echo requests.
func (n namespace) requireNoReply(pingArguments ...any) {
	n.t.Helper()
	(&guest{namespace: n}).requireNoPingReply(pingArguments...)
}

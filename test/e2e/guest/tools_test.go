package guest

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/session/sessiontick"
)

// TestTwoTenantsOnTheSameAddresses configures every guest by DHCP. Client and server are in different subnets.
func TestTwoTenantsOnTheSameAddresses(t *testing.T) {
	c := startCluster(t, "")
	c.createTenant("globex")
	clients := map[string]*guest{}
	servers := map[string]*guest{}
	for _, tenant := range []string{"acme", "globex"} {
		clients[tenant] = c.hosts[0].createGuest(tenant, 0, 10)
		servers[tenant] = c.hosts[1].createGuest(tenant, 1, 11)
		for _, g := range []*guest{clients[tenant], servers[tenant]} {
			g.host.runFathom("port attach %s --netns %s --no-configure", g.portID, g.name)
			g.configureByDHCP()
		}
		listener := openIn(servers[tenant].namespace, func() (net.Listener, error) { return net.Listen("tcp", ":80") })
		go func() {
			_ = http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				_, _ = io.WriteString(w, strings.Repeat(tenant+"\n", 500_000))
			}))
		}()
	}
	for tenant, client := range clients {
		for _, address := range servers[tenant].listAddresses() {
			client.requirePing(address)
			lineCounts := client.run("curl -sS --noproxy '*' http://%s/ | uniq -c", netip.AddrPortFrom(address, 80))
			require.Equal(t, "500000 "+tenant, strings.TrimSpace(lineCounts))
			require.Greater(t, runIperf(client, servers[tenant], address, "--bytes 64M").Received.Bytes, 32e6)
		}
	}

	c.runFathom("rule delete allow-internal --tenant globex --wait")
	for _, address := range servers["acme"].listAddresses() {
		clients["acme"].requirePing(address)
		clients["globex"].requireNoPingReply(address)
	}
}

func TestTAPDevice(t *testing.T) {
	for name, offloads := range map[string]int{"with_offloads": allTAPOffloads, "without_offloads": 0} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "")
			vm := c.hosts[0].createGuest("acme", 0, 10)
			peer := c.hosts[1].startGuest(11)
			vm.attachTAP(offloads)
			vm.configureByDHCP()
			require.Contains(t, vm.run("ip link show eth0"), "mtu 1340")
			for index := range 2 {
				startTransfer(vm, peer, peer.listAddresses()[index]).requireProgress("the start of a download")
				startTransfer(peer, vm, vm.listAddresses()[index]).requireProgress("the start of an upload")
			}
			for _, direction := range []string{"rx", "tx"} {
				var byteCount, frameCount int
				_, err := fmt.Sscan(vm.run("cd /sys/class/net/eth0/statistics; cat %[1]s_bytes %[1]s_packets",
					direction), &byteCount, &frameCount)
				require.NoError(t, err)
				require.Equal(t, offloads != 0, byteCount/frameCount > 1500, "mean %s frame of %d bytes", direction,
					byteCount/frameCount)
			}
			require.Zero(t, vm.readKernelCounters()["TcpInCsumErrors"]+peer.readKernelCounters()["TcpInCsumErrors"])
		})
	}
}

// TestTunnelInsideGuest covers the offloads of a veth device that a packet socket cannot describe.
func TestTunnelInsideGuest(t *testing.T) {
	c := startCluster(t, "")
	guests := []*guest{c.hosts[0].startGuest(10), c.hosts[1].startGuest(11)}
	defer captureResolution(guests...)()
	for index, g := range guests {
		g.run("ip link add tunnel up type vxlan id 1 dstport 4789 remote %s dev eth0 && ip address add 192.168.0.%d/24 dev tunnel", guests[1-index].ipv4, index+1)
	}
	startTransfer(guests[0], guests[1], netip.MustParseAddr("192.168.0.2")).requireProgress("the start")
	require.Zero(t, guests[1].getCounter("dropped_malformed"))
	require.Less(t, guests[1].getCounter("dropped_unsupported"), uint64(20),
		"only multicast listener reports are unsupported")
}

func TestTsharkDecodesGeneve(t *testing.T) {
	c := startCluster(t, "")
	client := c.hosts[0].startGuest(10)
	server := c.hosts[1].startGuest(11)
	for _, address := range server.listAddresses() {
		client.startDaemon("ping -q -i 0.005 -s 1200 %s", address)
	}
	// The flow to a third guest is too light for a direct path.
	client.startDaemon("ping -q -i 0.2 %s", c.hosts[2].startGuest(12).ipv4)
	underlay, capture := namespace{t: t}, filepath.Join(t.ArtifactDir(), "underlay.pcapng")
	countPackets := func(filter string) int {
		const command = "tshark -n -r %s -d udp.port==%d,geneve -o ip.check_checksum:TRUE -Y '%s' 2>/dev/null"
		return strings.Count(underlay.run(command, capture, c.ListByRole("gateway")[0].Address.Port(), filter), "\n")
	}
	waitUntil(t, "the flows are offloaded", func() bool {
		return client.hasDirectPath(server.ipv4) && client.hasDirectPath(server.ipv6)
	})
	// The agent's socket also carries ticks, from the frontend and from other hosts, which are not Geneve.
	underlay.run("tshark -n -i lo -f 'udp and host %s and udp[8] < %d' -c 1500 -w - >%s", client.host.IP,
		sessiontick.KindBundle, capture)
	require.Equal(t, 1500, countPackets("geneve.version == 0"))
	require.Zero(t, countPackets(`_ws.malformed || _ws.expert.severity >= "Error"`))
	for _, filter := range []string{
		"icmp.checksum.status == 1 && ip.dst == " + server.host.IP.String(),
		"icmpv6.checksum.status == 1 && ip.dst == " + server.host.IP.String(),
		"icmp.checksum.status == 1 && udp.dstport != 6081",
		"geneve.flags.oam == 1",
	} {
		require.NotZero(t, countPackets("geneve.flags.critical == 1 && "+filter), filter)
	}
}

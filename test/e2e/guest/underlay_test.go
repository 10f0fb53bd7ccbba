package guest

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

// filterUnderlayInput applies an nftables rule to the Geneve datagrams for h, and returns the name of its table. The
// rule may use a set of ports named "ports".
func (h *host) filterUnderlayInput(rule string) (table string) {
	table = generateName("filter")
	namespace{t: h.cluster.t}.run("nft 'add table ip %[1]s; add set ip %[1]s ports { type inet_service; flags dynamic; }; "+
		"add chain ip %[1]s input { type filter hook input priority 0; }; "+
		"add rule ip %[1]s input ip daddr %s udp dport %d %s'", table, h.IP, genevePort, rule)
	return table
}

// udpFlows are flows that differ only in their source ports.
type udpFlows struct {
	t        *testing.T
	senders  []*net.UDPConn
	receiver *net.UDPConn
}

func openUDPFlows(t *testing.T, client, server *guest, address netip.Addr, count int) *udpFlows {
	endpoint := net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, transferPort))
	flows := &udpFlows{t: t}
	flows.receiver = openIn(server.namespace, func() (*net.UDPConn, error) { return net.ListenUDP("udp", endpoint) })
	for range count {
		sender := openIn(client.namespace, func() (*net.UDPConn, error) { return net.DialUDP("udp", nil, endpoint) })
		flows.senders = append(flows.senders, sender)
	}
	return flows
}

// waitUntilAllArrive sends a datagram of each flow until all those of one round have arrived.
func (f *udpFlows) waitUntilAllArrive() {
	countsByRound := map[string]int{}
	waitUntil(f.t, "every flow is delivered", func() bool {
		round := generateName("round")
		countsByRound[round] = 0
		for _, sender := range f.senders {
			_, err := sender.Write([]byte(round))
			require.NoError(f.t, err)
		}
		require.NoError(f.t, f.receiver.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
		for buffer := make([]byte, 100); ; {
			length, err := f.receiver.Read(buffer)
			if err != nil {
				return false
			}
			if count, isOfThisCall := countsByRound[string(buffer[:length])]; isOfThisCall {
				countsByRound[string(buffer[:length])]++
				if count+1 == len(f.senders) {
					return true
				}
			}
		}
	})
}

func TestFlowsSpreadOverSourcePortsAndLeaveThoseThatFail(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, _ *cluster, client, server *guest) {
		underlay := namespace{t: t}
		flows := openUDPFlows(t, client, server, server.ipv4, 100)
		table := server.host.filterUnderlayInput("add @ports { udp sport }")
		waitUntil(t, "most source ports are in use", func() bool {
			flows.waitUntilAllArrive()
			_, ports, _ := strings.Cut(underlay.run("nft list set ip %s ports", table), "elements")
			return len(regexp.MustCompile(`\d+`).FindAllString(ports, -1)) > geneve.SubpathCount*3/4
		})

		server.host.filterUnderlayInput("udp sport & 1 == 1 drop")
		flows.waitUntilAllArrive()
	})
}

func TestCongestionMarksReachTheGuest(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, _ *cluster, client, server *guest) {
		flows := openUDPFlows(t, client, server, server.ipv4, 1)
		// Like a router, the first hop after the client's host marks only the datagrams that are ECN-capable.
		namespace{t: t}.run("nft 'add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; }; "+
			"add rule ip %[1]s input ip saddr %s meta l4proto udp ip ecn ect0 ip ecn set ce'", generateName("mark"),
			client.host.IP)
		for _, address := range server.listAddresses() {
			client.requirePing("-Q", int(packet.ECNCapable0), address)
		}
		counters := server.readKernelCounters()
		require.GreaterOrEqual(t, min(counters["IpExtInCEPkts"], counters["Ip6InCEPkts"]), 3)

		server.host.filterUnderlayInput("ip ecn set ce")
		_, err := flows.senders[0].Write([]byte("not ECN-capable"))
		require.NoError(t, err)
		waitUntil(t, "the marked packet is dropped", func() bool {
			return strings.Contains(fmt.Sprint(server.host.getStatus().Counters), "dropped_congestion_mark")
		})
		setSocketOption(t, flows.senders[0], unix.SOL_IP, unix.IP_TOS, int(packet.ECNCapable1))
		flows.waitUntilAllArrive()
	})
}

func TestUnderlayWithJumboFrames(t *testing.T) {
	c := startClusterWithMTU(t, offloadForever, geneve.MaxUnderlayMTU)
	container := c.hosts[0].startGuest(10)
	vm := c.hosts[1].createGuest("acme", 0, 11)
	vm.attachTAP(allTAPOffloads)
	vm.configureByDHCP()
	for _, g := range []*guest{container, vm} {
		require.Contains(t, g.run("ip link show eth0"), "mtu 8840")
	}
	requireFullSizePackets := func() {
		for _, address := range vm.listAddresses() {
			payloadLength := geneve.MaxTenantMTU - packet.GetIPHeaderLength(address) - packet.ICMPHeaderLength
			container.requirePing("-M do -s", payloadLength, address)
			container.requirePing("-s 20000", address)
		}
	}
	requireFullSizePackets()
	offloadFlows(container, vm)
	requireFullSizePackets()
	startTransfer(container, vm, vm.ipv4).requireProgress("the start")

	c.runFathom("key rotate")
	vm.host.restartGracefully()
	requireFullSizePackets()
}

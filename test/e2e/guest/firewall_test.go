package guest

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const firewallTestPort = 8001

// connection is both ends of a kernel TCP connection.
type connection struct {
	client, server *net.TCPConn
}

func connect(client, server namespace, address netip.Addr) connection {
	endpoint := netip.AddrPortFrom(address, firewallTestPort).String()
	listener := openIn(server, func() (net.Listener, error) { return net.Listen("tcp", endpoint) })
	defer listener.Close()
	dialed := openIn(client, func() (net.Conn, error) { return net.DialTimeout("tcp", endpoint, waitTimeout) })
	return connection{dialed.(*net.TCPConn), openIn(server, listener.Accept).(*net.TCPConn)}
}

func connectInEachFamily(client, server *guest) []connection {
	return []connection{
		connect(client.namespace, server.namespace, server.ipv4), connect(client.namespace, server.namespace,
			server.ipv6),
	}
}

// requireDownload makes each server send 3,000 bytes to its client, which sends only acknowledgements.
func requireDownload(t *testing.T, event string, connections ...connection) {
	t.Helper()
	data := make([]byte, 3000)
	for _, c := range connections {
		_, err := c.server.Write(data)
		require.NoError(t, err)
		require.NoError(t, c.client.SetReadDeadline(time.Now().Add(waitTimeout)))
		_, err = io.ReadFull(c.client, data)
		require.NoError(t, err, "download after %s", event)
	}
}

func (c *cluster) allowIngress(name, flags string, target *guest) {
	c.runFathom("rule create %s --tenant acme --direction ingress --action allow %s --target-tag %s --wait", name,
		flags, target.name)
}

func (c *cluster) deleteRule(name string) { c.runFathom("rule delete %s --tenant acme --wait", name) }

func TestConnectionSurvivesCrashesAndAbandonedMoves(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, c *cluster, client, server *guest) {
		c.allowIngress("server", fmt.Sprint("--protocol tcp --ports ", firewallTestPort), server)
		c.deleteRule("allow-internal")
		connections := connectInEachFamily(client, server)
		require.NoError(t, connections[0].client.CloseWrite())
		requireDownload(t, "the handshake", connections...)

		require.NoError(t, c.Kill(server.host.Name))
		c.startProcesses(server.host.Name)
		requireDownload(t, "a crash of the server's agent", connections...)

		require.NoError(t, c.Kill(c.hosts[2].Name))
		c.runFathom("port move %s --tenant acme --host %s", server.name, c.hosts[2].Name)
		waitUntil(t, "the port has left its host", func() bool { return server.getCounter("delivered_bytes") == 0 })
		c.runFathom("port move %s --tenant acme --host %s", server.name, server.host.Name)
		c.runFathom("wait --tenant acme --port %s", server.name)
		requireDownload(t, "a move to a stopped host and back", connections...)
		useExpectedPath(t, connections)
	})
}

// useExpectedPath transfers enough for a restarted agent to offload the flows again, if the cluster offloads any.
func useExpectedPath(t *testing.T, connections []connection) {
	for range 1000 {
		requireDownload(t, "the test", connections...)
	}
}

func TestDenyRuleEndsConnectionThatWasPickedUpMidStream(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, c *cluster, client, server *guest) {
		connections := connectInEachFamily(client, server)
		for _, h := range c.hosts[:2] {
			require.NoError(t, c.Kill(h.Name))
			require.NoError(t, os.RemoveAll(h.DataDirectory))
			c.startProcesses(h.Name)
		}
		useExpectedPath(t, connections)
		c.runFathom("rule create block --tenant acme --direction ingress --action deny --protocol tcp --ports %d --wait", firewallTestPort)
		trace := c.runFathom("trace --tenant acme --from %s --to %s --protocol tcp --port %d", client.name, server.name,
			firewallTestPort)
		require.Equal(t, "drop", trace["verdict"])

		deliveredBytes := server.getCounter("delivered_bytes")
		timeoutCount := client.readKernelCounters()["TcpExtTCPTimeouts"]
		for _, denied := range connections {
			_, err := denied.client.Write([]byte{1})
			require.NoError(t, err)
		}
		waitUntil(t, "the client's retransmissions time out", func() bool {
			require.Equal(t, deliveredBytes, server.getCounter("delivered_bytes"))
			return client.readKernelCounters()["TcpExtTCPTimeouts"] >= timeoutCount+2
		})
	})
}

// datagramPair is two sockets of UDP or ESP that can exchange datagrams.
type datagramPair [2]net.PacketConn

func (pair datagramPair) requireDelivery(t *testing.T, senderIndex int) {
	t.Helper()
	receiver := pair[1-senderIndex]
	_, err := pair[senderIndex].WriteTo([]byte("a payload of 21 bytes"), receiver.LocalAddr())
	require.NoError(t, err)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(waitTimeout)))
	_, _, err = receiver.ReadFrom(make([]byte, 1500))
	require.NoError(t, err)
}

func TestDeniedOpenerYieldsToItsPeer(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, c *cluster, first, second *guest) {
		c.allowIngress("to-second", "", second)
		c.deleteRule("allow-internal")
		var pairs []datagramPair
		for familyIndex, espNetwork := range []string{"ip4:50", "ip6:50"} {
			var udpPair, espPair datagramPair
			for index, g := range []*guest{first, second} {
				address := g.listAddresses()[familyIndex]
				udpPair[index] = openIn(g.namespace, func() (net.PacketConn, error) {
					return net.ListenPacket("udp", netip.AddrPortFrom(address, 500).String())
				})
				espPair[index] = openIn(g.namespace, func() (net.PacketConn, error) {
					return net.ListenPacket(espNetwork, address.String())
				})
			}
			pairs = append(pairs, udpPair, espPair)
		}
		for _, pair := range pairs {
			pair.requireDelivery(t, 0)
		}
		c.allowIngress("to-first", "", first)
		c.deleteRule("to-second")
		time.Sleep(time.Second) // The first guest must have been silent for this long.
		for _, pair := range pairs {
			for range 5 {
				pair.requireDelivery(t, 1)
				pair.requireDelivery(t, 0)
			}
		}
	})
}

var outsideAddresses = []netip.Addr{netip.MustParseAddr("198.51.100.7"), netip.MustParseAddr("2001:db8::7")}

// connectRouter makes router forward to outside over link number, whose MTU is 1,280 bytes in that direction.
// Outside's packets to the tenant use the router that was connected last.
func connectRouter(router *guest, outside namespace, number int) {
	router.host.cluster.runFathom("port update %s --tenant acme --ip-forwarding --wait", router.name)
	router.run(`set -e; ip link add link%[1]d up type veth peer name link%[1]d netns %[2]s
		ip address add 172.16.%[1]d.1/24 dev link%[1]d; ip address add fc00:%[1]d::1/64 dev link%[1]d nodad
		ip -n %[2]s link set link%[1]d up
		ip route add 198.51.100.0/24 via 172.16.%[1]d.2 mtu lock 1280; ip route add 2001:db8::/64 via fc00:%[1]d::2 mtu lock 1280
		echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding`, number, outside.name)
	outside.run(`set -e; ip address replace 198.51.100.7 dev lo; ip address replace 2001:db8::7 dev lo nodad
		ip address add 172.16.%[1]d.2/24 dev link%[1]d; ip address add fc00:%[1]d::2/64 dev link%[1]d nodad
		echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter`, number)
	// A router resolves the next hop of a forwarded packet from its link-local address.
	router.waitForAddresses("fc00::/16", "fe80::/64")
	outside.waitForAddresses("fc00::/16", "2001:db8::7")
	outside.run("ip route replace default via 172.16.%[1]d.1 src 198.51.100.7 && ip -6 route replace default via fc00:%[1]d::1 src 2001:db8::7", number)
}

func TestRouterErrorsAndAsymmetricRepliesPassAllowLists(t *testing.T) {
	for name, frontendFlags := range map[string]string{"gateway": offloadNever, "direct": offloadForever} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, frontendFlags)
			inside := c.hosts[0].startGuest(10)
			firstRouter := c.hosts[1].startGuest(11)
			secondRouter := c.hosts[0].startGuest(12)
			outside := createNamespace(t)
			connectRouter(firstRouter, outside, 1)
			c.runFathom("route create outside4 --tenant acme --prefix 198.51.100.0/24 --next-hop %s", firstRouter.name)
			c.runFathom("route create outside6 --tenant acme --prefix 2001:db8::/64 --next-hop %s", firstRouter.name)
			service := fmt.Sprint("--protocol tcp --ports ", firewallTestPort)
			c.allowIngress("to-inside", service, inside)
			c.deleteRule("allow-internal")
			for _, address := range inside.listAddresses() {
				download := connect(outside, inside.namespace, address)
				requireDownload(t, "the router's ICMP error", download)
				useExpectedPath(t, []connection{download})
			}

			c.allowIngress("to-router", service, firstRouter)
			c.deleteRule("to-inside")
			connectRouter(secondRouter, outside, 2)
			for _, address := range outsideAddresses {
				requireDownload(t, "a reply through the second router", connect(inside.namespace, outside, address))
			}
		})
	}
}

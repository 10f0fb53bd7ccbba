package guest

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

func TestOneMTUOnEveryPath(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, _ *cluster, client, server *guest) {
		for _, address := range server.listAddresses() {
			// This guest ignores the advertised MTU.
			client.run("echo 0 >/proc/sys/net/ipv6/conf/eth0/accept_ra_mtu && ip link set eth0 mtu 9000")
			fullPayload := geneve.TenantMTU - packet.GetIPHeaderLength(address) - packet.ICMPHeaderLength
			for _, mode := range []string{"do", "dont"} {
				client.requirePing(address, "-M", mode, "-s", fullPayload-1)
				client.requirePing(address, "-M", mode, "-s", fullPayload)
			}
			if address.Is4() {
				client.requirePing(address, "-M dont -s", fullPayload+1) // The agent fragments these.
				client.requirePing(address, "-M dont -s 8000")
			}
			output, err := client.try("ping -n -c 1 -M do -s %d %s", fullPayload+1, address)
			require.Error(t, err)
			require.Regexp(t, `Frag needed and DF set \(mtu = 1340\)|Packet too big: mtu=1340`, output)
			require.Contains(t, client.run("ip route get %s", address), "mtu 1340")
			client.requirePing(address, "-s", fullPayload+1) // The guest fragments these.
			client.requirePing(address, "-s 65000")
		}
	})
}

func TestTCPDiscoversPathMTU(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, _ *cluster, client, server *guest) {
		for _, g := range []*guest{client, server} {
			g.run("echo 0 >/proc/sys/net/ipv6/conf/eth0/accept_ra_mtu && ip link set eth0 mtu 1500")
		}
		for index, address := range server.listAddresses() {
			startTransfer(client, server, address).requireProgress("the start")
			require.Contains(t, server.run("ip route get %s", client.listAddresses()[index]), "mtu 1340")
		}
	})
}

// buildFragments returns a UDP datagram as three IP fragments with the identification id.
func buildFragments(source, destination netip.AddrPort, id uint16, payload []byte) (fragments [][]byte) {
	datagram := packet.AppendUDP(nil, source, destination, payload)[packet.GetIPHeaderLength(source.Addr()):]
	offset := 0
	for part := range slices.Chunk(datagram, (len(datagram)/3+8)&^7) {
		var moreFragments uint16
		if offset+len(part) < len(datagram) {
			moreFragments = 1
		}
		var header []byte
		if source.Addr().Is4() {
			header = packet.AppendIPHeader(nil, source.Addr(), destination.Addr(), packet.ProtocolUDP,
				packet.DefaultTTL, len(part))
			binary.BigEndian.PutUint16(header[4:], id)
			binary.BigEndian.PutUint16(header[6:], moreFragments<<13|uint16(offset/8))
		} else {
			header = packet.AppendIPHeader(nil, source.Addr(), destination.Addr(), syscall.IPPROTO_FRAGMENT,
				packet.DefaultTTL, 8+len(part))
			header = binary.BigEndian.AppendUint16(append(header, packet.ProtocolUDP, 0), uint16(offset)|moreFragments)
			header = binary.BigEndian.AppendUint32(header, uint32(id))
		}
		fragments = append(fragments, append(header, part...))
		offset = offset + len(part)
	}
	return fragments
}

func (g *guest) listenUDP(address netip.AddrPort) *net.UDPConn {
	connection := openIn(g.namespace, func() (*net.UDPConn, error) {
		return net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	})
	require.NoError(g.t, connection.SetReadDeadline(time.Now().Add(waitTimeout)))
	return connection
}

func requireDatagram(t *testing.T, connection *net.UDPConn, expected []byte) {
	t.Helper()
	buffer := make([]byte, 1<<16)
	length, err := connection.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, expected, buffer[:length])
}

func TestFragmentsGetTheVerdictOfTheirDatagram(t *testing.T) {
	const allowedPort, deniedPort = 53, 54
	runOnEachPath(t, func(t *testing.T, c *cluster, client, server *guest) {
		c.runFathom("rule create dns --tenant acme --direction ingress --action allow --protocol udp --ports %d",
			allowedPort)
		c.runFathom("rule delete allow-internal --tenant acme --wait")
		orders := [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}
		for index, network := range []string{"ip4:255", "ip6:255"} { // With IPPROTO_RAW the sender writes the IP header.
			source := netip.AddrPortFrom(client.listAddresses()[index], 4000)
			address := server.listAddresses()[index]
			rawSocket := openIn(client.namespace, func() (net.Conn, error) {
				return net.Dial(network, address.String())
			})
			clientSocket := client.listenUDP(source)
			serverSocket := server.listenUDP(netip.AddrPortFrom(address, allowedPort))
			for orderIndex, order := range orders {
				payload := bytes.Repeat([]byte(rand.Text()), 120)
				for _, port := range []uint16{deniedPort, allowedPort} {
					fragments := buildFragments(source, netip.AddrPortFrom(address, port), port<<8|uint16(orderIndex),
						payload)
					for _, fragmentIndex := range order {
						_, err := rawSocket.Write(fragments[fragmentIndex])
						require.NoError(t, err)
					}
				}
				requireDatagram(t, serverSocket, payload)
				_, err := serverSocket.WriteToUDPAddrPort(payload, source)
				require.NoError(t, err)
				requireDatagram(t, clientSocket, payload)
			}
		}
		counters := server.readKernelCounters()
		require.Equal(t, 3*len(orders), counters["IpReasmReqds"], "IPv4 fragments that reached the server")
		require.Equal(t, 3*len(orders), counters["Ip6ReasmReqds"], "IPv6 fragments that reached the server")
	})
}

func TestICMPErrorPassesAsReply(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, c *cluster, client, server *guest) {
		c.runFathom("rule create dns --tenant acme --direction ingress --action allow --protocol udp --ports 53")
		c.runFathom("rule delete allow-internal --tenant acme --wait")
		for _, address := range server.listAddresses() {
			connection := openIn(client.namespace, func() (net.Conn, error) {
				return net.Dial("udp", netip.AddrPortFrom(address, 53).String())
			})
			require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
			_, err := connection.Write([]byte("query"))
			require.NoError(t, err)
			_, err = connection.Read(make([]byte, 1))
			require.ErrorIs(t, err, syscall.ECONNREFUSED)
		}
	})
}

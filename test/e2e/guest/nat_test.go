package guest

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPortWithNATGainsAndLosesAPublicAddress(t *testing.T) {
	o := startOutside(t, 1)
	c, worker := o.cluster, o.cluster.hosts[0].startGuest(10)
	o.startEchoServer(outsideIPv4)
	worker.startEchoServer()
	c.allowFromOutside("acme")
	natAddress := c.createNAT(1024, worker)
	worker.requirePing(outsideIPv4)
	worker.connect("udp", outsideIPv4).requireEcho(100)
	before := worker.connect("tcp", outsideIPv4)
	require.Equal(t, natAddress, before.seenAs.Addr())
	// No rule opens a block to the outside.
	_, err := o.try("curl -m 1 telnet://%s </dev/null", before.seenAs)
	require.Error(t, err)
	o.requireNoReply(natAddress)

	public := worker.givePublicAddresses()
	during := worker.connect("tcp", outsideIPv4)
	require.Equal(t, public[0], during.seenAs.Addr())
	o.connect("tcp", public[0]).requireEcho(100)
	before.requireEcho(1 << 20)

	c.runFathom("port update %s --tenant acme --clear public-address --wait", worker.name)
	require.Equal(t, natAddress, worker.connect("tcp", outsideIPv4).seenAs.Addr())
	before.requireEcho(100)
	require.ErrorContains(t, during.tryEcho(100), "connection reset", "a connection without a mapping must not hang")
}

func TestFullBlockAffectsOnlyNewConnectionsToItsDestination(t *testing.T) {
	const blockSize = 64
	o := startOutside(t, 1)
	c := o.cluster
	worker, neighbor := c.hosts[0].startGuest(10), c.hosts[0].startGuest(11)
	o.startEchoServer()
	natAddress := c.createNAT(blockSize, worker, neighbor)
	o.run("nft 'add table ip t; add chain ip t c { type filter hook prerouting priority 0; }; add rule ip t c ip saddr 10.0.0.0/8 counter'")
	connectionsByPort := map[uint16]*echoConnection{}
	for range blockSize {
		connection := worker.connect("tcp", outsideIPv4)
		require.Equal(t, natAddress, connection.seenAs.Addr())
		connectionsByPort[connection.seenAs.Port()] = connection
	}
	require.Len(t, connectionsByPort, blockSize)

	output, _ := worker.try("curl --connect-timeout 1 telnet://%s:%d </dev/null", outsideIPv4, echoPort)
	require.Contains(t, output, "(28)")
	c.waitForDrops("nat_exhausted")
	require.Contains(t, o.run("nft list table ip t"), "packets 0 ")
	worker.connect("tcp", otherOutsideIPv4).requireEcho(100)
	require.NotContains(t, connectionsByPort, neighbor.connect("tcp", outsideIPv4).seenAs.Port())
	for _, connection := range connectionsByPort {
		connection.requireEcho(100)
	}
}

func TestClosedConnectionsReturnTheirNATPorts(t *testing.T) {
	const blockSize = 64
	o := startOutside(t, 1)
	c, worker := o.cluster, o.cluster.hosts[0].startGuest(10)
	c.createNAT(blockSize, worker)
	// The server closes first, so it has the sockets in TIME_WAIT.
	listener := openIn(o.namespace, func() (net.Listener, error) { return net.Listen("tcp", ":7000") })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = io.WriteString(connection, connection.RemoteAddr().String()+"\n")
			connection.Close()
		}
	}()
	openAndClose := func(g *guest, count int) {
		for range count {
			connection := g.connect("tcp", outsideIPv4)
			_, err := io.ReadAll(connection)
			require.NoError(t, err)
			connection.Close()
		}
	}
	openAndClose(worker, 3*blockSize)
	// A server may answer a SYN for its socket in TIME_WAIT with an ACK, which costs a RST and a second SYN. Reusing the
	// oldest port would cause 64 on average.
	require.Less(t, worker.readKernelCounters()["TcpOutRsts"], 16)
	// A SYN with an old timestamp raises both counts. A stall of the machine can raise one of them. The server's counter depends on its kernel.
	serverCounters := o.readKernelCounters()
	refusedCount := serverCounters["TcpExtPAWSEstab"] + serverCounters["TcpExtPAWSTimewait"]
	repeatedCount := worker.readKernelCounters()["TcpExtTCPSynRetrans"]
	require.Zero(t, min(refusedCount, repeatedCount), "the server refused %d segments, and the client repeated %d SYNs", refusedCount, repeatedCount)

	c.runFathom("port delete %s --tenant acme", worker.name)
	successor := c.hosts[1].startGuest(10)
	c.runFathom("port update %s --tenant acme --nat egress --wait", successor.name)
	openAndClose(successor, blockSize)
	require.Zero(t, c.countDrops("nat_exhausted"))
	// The successor has another block.
	require.Zero(t, successor.readKernelCounters()["TcpOutRsts"])
}

func TestUDPFlowThatTheOutsideOpenedContinuesThroughNAT(t *testing.T) {
	o := startOutside(t, 1)
	c, worker := o.cluster, o.cluster.hosts[0].startGuest(10)
	c.allowFromOutside("acme")
	natAddress := c.createNAT(1024, worker)
	public := worker.givePublicAddresses()
	listen := func(n namespace, address netip.Addr) *net.UDPConn {
		return openIn(n, func() (*net.UDPConn, error) {
			return net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, echoPort)))
		})
	}
	// sendDatagram returns the source that receiver sees.
	sendDatagram := func(sender, receiver *net.UDPConn, destination netip.AddrPort) netip.AddrPort {
		_, err := sender.WriteToUDPAddrPort([]byte("data"), destination)
		require.NoError(t, err)
		require.NoError(t, receiver.SetDeadline(time.Now().Add(waitTimeout)))
		_, source, err := receiver.ReadFromUDPAddrPort(make([]byte, 10))
		require.NoError(t, err)
		return source
	}
	peerSocket, workerSocket := listen(o.namespace, outsideIPv4), listen(worker.namespace, worker.ipv4)
	peer := sendDatagram(peerSocket, workerSocket, netip.AddrPortFrom(public[0], echoPort))
	require.Equal(t, public[0], sendDatagram(workerSocket, peerSocket, peer).Addr())

	c.runFathom("port update %s --tenant acme --clear public-address --wait", worker.name)
	source := sendDatagram(workerSocket, peerSocket, peer)
	require.Equal(t, natAddress, source.Addr())
	require.Equal(t, peer, sendDatagram(peerSocket, workerSocket, source))

	// The port is now the opener, so the egress rules decide, although an ingress rule admits the peer.
	c.runFathom("rule create closed --tenant acme --direction egress --action deny --remote-prefix external --wait")
	_, err := workerSocket.WriteToUDPAddrPort([]byte("data"), peer)
	require.NoError(t, err)
	c.waitForDrops("firewall")
}

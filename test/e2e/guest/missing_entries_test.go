package guest

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// handoffWaitTime exceeds the time for which a moved port's packets wait for its entries.
const handoffWaitTime = time.Second

// moveFromPausedAgent leaves the former agent paused, and returns when the new one no longer waits for its entries.
func (g *guest) moveFromPausedAgent(destination *host) (resumeAgent func()) {
	c, former := g.host.cluster, g.host
	former.runFathom("port detach %s", g.portID)
	require.NoError(g.t, c.Pause(former.Name))
	c.runFathom("port move %s --tenant %s --host %s", g.name, g.tenant, destination.Name)
	g.host = destination
	g.attachNamespace()
	time.Sleep(handoffWaitTime)
	return func() { require.NoError(g.t, c.Resume(former.Name)) }
}

func (h *host) restartWithoutData() {
	require.NoError(h.cluster.t, h.cluster.Kill(h.Name))
	require.NoError(h.cluster.t, os.RemoveAll(h.DataDirectory))
	h.cluster.startProcesses(h.Name)
}

// countDatagrams reads from socket until it is closed.
func countDatagrams(socket net.PacketConn) *atomic.Int64 {
	count := new(atomic.Int64)
	go func() {
		for _, _, err := socket.ReadFrom(nil); err == nil; _, _, err = socket.ReadFrom(nil) {
			count.Add(1)
		}
	}()
	return count
}

func TestRevokedOutsideFlowStaysRevokedWhileItsFormerAgentIsPaused(t *testing.T) {
	const guestPort, outsidePort = 4000, 5000
	o := startOutside(t, 1)
	c := o.cluster
	g := c.hosts[0].startGuest(10)
	public := g.givePublicAddresses()[0]
	c.allowFromOutside("acme")
	o.startEchoServer(outsideIPv4)
	guestSocket, outsideSocket := g.listenUDP(netip.AddrPortFrom(g.ipv4, guestPort)), openIn(o.namespace, func() (*net.UDPConn, error) {
		return net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(outsideIPv4, outsidePort)))
	})
	guestCount, outsideCount := countDatagrams(guestSocket), countDatagrams(outsideSocket)
	sendUntilReceived := func(socket *net.UDPConn, destination netip.AddrPort, isReceived func() bool) {
		waitUntil(t, fmt.Sprint("a datagram reaches ", destination), func() bool {
			_, err := socket.WriteToUDPAddrPort([]byte{1}, destination)
			require.NoError(t, err)
			return isReceived()
		})
	}
	sendUntilReceived(outsideSocket, netip.AddrPortFrom(public, guestPort), func() bool { return guestCount.Load() > 0 })
	c.runFathom("rule delete open --tenant acme --wait")
	g.moveFromPausedAgent(c.hosts[1])

	permittedCount := guestCount.Load()
	sendUntilReceived(guestSocket, netip.AddrPortFrom(outsideIPv4, outsidePort), func() bool { return outsideCount.Load() > 0 })
	sendUntilReceived(outsideSocket, netip.AddrPortFrom(public, guestPort), func() bool {
		require.Equal(t, permittedCount, guestCount.Load())
		return g.getCounter("dropped_firewall") >= 10
	})
	g.connect("udp", outsideIPv4).requireEcho(100)
}

func TestPermittedOutsideFlowContinuesWithoutItsFormerAgent(t *testing.T) {
	o := startOutside(t, 1)
	c := o.cluster
	g := c.hosts[0].startGuest(10)
	g.givePublicAddresses()
	c.allowFromOutside("acme")
	o.startEchoServer(outsideIPv4)
	flow := g.connect("udp", outsideIPv4)
	flow.requireEcho(100)
	c.runFathom("rule delete open --tenant acme --wait")
	for range 3 { // The host sends its report after the delivery.
		flow.requireEcho(100)
	}
	g.moveFromPausedAgent(c.hosts[1])
	flow.requireEcho(100)
}

func TestNATConnectionsSurviveTheLossOfTheirEntries(t *testing.T) {
	o := startOutside(t, 1)
	g := o.cluster.hosts[0].startGuest(10)
	o.cluster.createNAT(1024, g)
	o.startEchoServer()
	connections := []*echoConnection{g.connect("tcp", outsideIPv4), g.connect("tcp", otherOutsideIPv4)}
	g.host.restartWithoutData()
	for _, connection := range connections {
		connection.requireEcho(10000)
	}
}

func TestNewNATConnectionsResetNoneWhoseFormerAgentIsPaused(t *testing.T) {
	o := startOutside(t, 1)
	c := o.cluster
	g := c.hosts[0].startGuest(10)
	c.createNAT(64, g)
	o.startEchoServer()
	// With one open connection, no SYN meets more than one. The new connections take all other ports of the block.
	open := g.connect("tcp", outsideIPv4)
	resumeAgent := g.moveFromPausedAgent(c.hosts[1])
	for range 63 {
		require.NotEqual(t, open.seenAs, g.connect("tcp", outsideIPv4).seenAs)
	}
	resumeAgent()
	open.requireEcho(10000)
}

func TestBackendSendsFirstAfterTheLossOfItsEntries(t *testing.T) {
	c := startCluster(t, offloadNever)
	client, server := c.hosts[0].startGuest(10), c.hosts[1].startGuest(11)
	server.setTags("web")
	listener := openIn(server.namespace, func() (net.Listener, error) { return net.Listen("tcp", fmt.Sprint(":", echoPort)) })
	c.createBalancer("web", balancerIPv4, "")
	var connections [][2]net.Conn
	for _, address := range []netip.Addr{balancerIPv4, server.ipv4} {
		dialed := openIn(client.namespace, func() (net.Conn, error) {
			return net.DialTimeout("tcp", netip.AddrPortFrom(address, echoPort).String(), waitTimeout)
		})
		connections = append(connections, [2]net.Conn{dialed, openIn(server.namespace, listener.Accept)})
	}
	server.host.restartWithoutData()
	for _, ends := range connections {
		sent, received := bytes.Repeat([]byte("data"), 1000), make([]byte, 4000)
		_, err := ends[1].Write(sent)
		require.NoError(t, err)
		require.NoError(t, ends[0].SetDeadline(time.Now().Add(waitTimeout)))
		_, err = io.ReadFull(ends[0], received)
		require.NoError(t, err)
		require.Equal(t, sent, received)
	}
}

func TestMovedClientsFlowStaysWithItsDenyingBackend(t *testing.T) {
	for _, directions := range [][]string{{"ingress"}, {"ingress", "egress"}} {
		t.Run(fmt.Sprint(directions), func(t *testing.T) {
			c := startCluster(t, offloadNever)
			client, denying, other := c.hosts[0].startGuest(10), c.hosts[1].startGuest(11), c.hosts[1].startGuest(12)
			denying.setTags("web,denying")
			c.createBalancer("web", balancerIPv4, "--protocol udp")
			otherCount := countDatagrams(other.listenUDP(netip.AddrPortFrom(other.ipv4, echoPort)))
			var sockets []*net.UDPConn
			sendOnEachFlow := func() {
				for _, socket := range sockets {
					_, err := socket.WriteToUDPAddrPort([]byte{1}, netip.AddrPortFrom(balancerIPv4, echoPort))
					require.NoError(t, err)
				}
			}
			// The backend answers, so that each flow has a pin, and the test knows that it has an entry.
			denying.startEchoServer(denying.ipv4)
			for index := range uint16(20) {
				socket := client.listenUDP(netip.AddrPortFrom(client.ipv4, 4000+index))
				sockets = append(sockets, socket)
				answerCount := countDatagrams(socket)
				waitUntil(t, "the flow is answered", func() bool { sendOnEachFlow(); return answerCount.Load() > 0 })
			}
			other.setTags("web")
			for _, direction := range directions {
				c.runFathom("rule create %[1]s --tenant acme --direction %[1]s --action deny --priority 1 --target-tag denying --wait", direction)
			}
			client.moveFromPausedAgent(c.hosts[2])
			for range 20 {
				sendOnEachFlow()
				time.Sleep(10 * time.Millisecond)
			}
			require.Zero(t, otherCount.Load())
			waitUntil(t, "a new flow reaches the other backend", func() bool {
				sockets = []*net.UDPConn{client.listenUDP(netip.AddrPortFrom(client.ipv4, 0))}
				sendOnEachFlow()
				return otherCount.Load() > 0
			})
		})
	}
}

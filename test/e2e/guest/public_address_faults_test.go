package guest

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/previousrelease"
)

const streamPort = 7001

// datagramStream sends a numbered datagram per millisecond, from several source ports in turn so that it uses every gateway.
type datagramStream struct{ sentCount atomic.Uint64 }

func (n namespace) startStream(destination netip.Addr) *datagramStream {
	var sockets []net.PacketConn
	for range 16 {
		sockets = append(sockets, openIn(n, func() (net.PacketConn, error) { return net.ListenPacket("udp", ":0") }))
	}
	stream, target := &datagramStream{}, net.UDPAddrFromAddrPort(netip.AddrPortFrom(destination, streamPort))
	go func() {
		for ; n.t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			number := stream.sentCount.Add(1)
			_, _ = sockets[number%uint64(len(sockets))].WriteTo(binary.BigEndian.AppendUint64(nil, number), target) // The receiver detects a loss.
		}
	}()
	return stream
}

// streamReceiver has the highest number that has arrived from a datagramStream.
type streamReceiver struct {
	t             testing.TB
	highestNumber atomic.Uint64
}

func (n namespace) receiveStream() *streamReceiver {
	receiver := &streamReceiver{t: n.t}
	socket := openIn(n, func() (net.PacketConn, error) { return net.ListenPacket("udp", fmt.Sprint(":", streamPort)) })
	go func() {
		buffer := make([]byte, 8)
		for _, _, err := socket.ReadFrom(buffer); err == nil; _, _, err = socket.ReadFrom(buffer) {
			receiver.highestNumber.Store(max(receiver.highestNumber.Load(), binary.BigEndian.Uint64(buffer)))
		}
	}()
	return receiver
}

func (r *streamReceiver) waitForNewDatagram(stream *datagramStream) {
	r.t.Helper()
	sentCount := stream.sentCount.Load()
	waitUntil(r.t, "a new datagram arrives", func() bool { return r.highestNumber.Load() > sentCount })
}

// requireNoNewDatagram requires that none of the next 500 datagrams of stream arrives.
func (r *streamReceiver) requireNoNewDatagram(stream *datagramStream) {
	r.t.Helper()
	sentCount := stream.sentCount.Load()
	waitUntil(r.t, "the stream has advanced", func() bool { return stream.sentCount.Load() > sentCount+500 })
	require.LessOrEqual(r.t, r.highestNumber.Load(), sentCount)
}

// blockControlTraffic drops the TCP segments of a gateway, which keeps forwarding with its last state.
func (c *cluster) blockControlTraffic(name string) (unblock func()) {
	unblock = c.blockTCP(name)
	waitUntil(c.t, name+" is unreachable", func() bool { return c.runFathom("uplink get %s", name)["state"] == "unreachable" })
	return unblock
}

// blockTCP drops the TCP segments from and to the named process.
func (c *cluster) blockTCP(name string) (unblock func()) {
	process, err := c.GetProcess(name)
	require.NoError(c.t, err)
	table, underlay := generateName("block"), namespace{t: c.t}
	underlay.run("nft 'add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; }; "+
		"add rule ip %[1]s input ip saddr %[2]s ip protocol tcp drop; add rule ip %[1]s input ip daddr %[2]s ip protocol tcp drop'", table, process.IP)
	return func() { underlay.run("nft delete table ip %s", table) }
}

func TestRevocationsOfOutsideFlowsHoldAtAStaleUplink(t *testing.T) {
	for name, revocation := range map[string]string{
		"rule":    "rule create closed --priority 1 --direction DIRECTION --action deny --remote-prefix external",
		"address": "port update PORT --clear public-address",
		"route":   "route create blackhole --prefix 198.51.100.0/24 --drop",
		"port":    "port delete PORT",
	} {
		t.Run(name, func(t *testing.T) {
			o := startOutside(t, 1)
			c, web := o.cluster, o.cluster.hosts[0].startGuest(10)
			public := web.givePublicAddresses()
			c.allowFromOutside("acme")
			o.run("ip route replace %s via 192.0.2.2 src %s", ipv4Pool, outsideIPv4)
			inbound, outbound := o.startStream(public[0]), web.startStream(outsideIPv4)
			guestReceiver, outsideReceiver := web.receiveStream(), o.receiveStream()
			c.blockControlTraffic("gateway-1")
			guestReceiver.waitForNewDatagram(inbound)
			outsideReceiver.waitForNewDatagram(outbound)
			for index, direction := range []string{"ingress", "egress"} {
				if index == 0 || name == "rule" {
					command := strings.NewReplacer("PORT", web.name, "DIRECTION", direction, "closed", direction).Replace(revocation)
					c.runFathom("%s --tenant acme --wait", command)
				}
			}
			guestReceiver.requireNoNewDatagram(inbound)
			outsideReceiver.requireNoNewDatagram(outbound)
		})
	}
}

func TestAddressMovesBetweenPortsUnderLoad(t *testing.T) {
	o := startOutside(t, 2)
	c := o.cluster
	guests := []*guest{c.hosts[0].startGuest(10), c.hosts[1].startGuest(11), c.hosts[1].startGuest(12)}
	c.allowFromOutside("acme")
	stream := o.startStream(netip.MustParseAddr(c.runFathom("public-address create ip --tenant acme")["address"].(string)))
	var receivers []*streamReceiver
	for _, g := range guests {
		receivers = append(receivers, g.receiveStream())
	}
	for step := range 2 * len(guests) {
		g, receiver := guests[step%len(guests)], receivers[step%len(guests)]
		if step == len(guests) {
			c.blockControlTraffic("gateway-2")
		}
		c.runFathom("port update %s --tenant acme --public-address ip", g.name)
		receiver.waitForNewDatagram(stream)
		c.runFathom("port update %s --tenant acme --clear public-address --wait", g.name)
		receiver.requireNoNewDatagram(stream)
	}
}

// The former tenant's host is paused and the uplink is cut off, so both keep the address.
func TestAddressIsNotReusedWhileAStaleUplinkServesIt(t *testing.T) {
	o := startOutside(t, 2)
	c, former := o.cluster, o.cluster.hosts[0].startGuest(10)
	address := netip.MustParseAddr("198.18.0.1")
	o.run("ip route add %s nexthop via 192.0.2.2 nexthop via 192.0.2.6", address)
	c.runFathom("address-pool create single --prefix %s/32 --quarantine 0s", address)
	c.runFathom("public-address create ip --tenant acme --pool single")
	c.runFathom("port update %s --tenant acme --public-address ip --wait", former.name)
	c.allowFromOutside("acme")
	c.createTenant("other")
	c.allowFromOutside("other")
	successor := c.hosts[1].createGuest("other", 0, 10)
	successor.attachNamespace()
	stream, formerReceiver, successorReceiver := o.startStream(address), former.receiveStream(), successor.receiveStream()
	formerReceiver.waitForNewDatagram(stream)

	unblock := c.blockControlTraffic("gateway-2")
	require.NoError(t, c.Kill("frontend-1")) // The former tenant's host learns nothing more.
	c.runFathom("tenant delete acme --force")
	waitUntil(t, "only the stale uplink is pending", func() bool {
		return fmt.Sprint(c.runFathom("address-pool get single")["pending_uplinks"]) == "[gateway-2]"
	})
	createAddress := "public-address create ip --tenant other --pool single --config " + c.GetClientConfigPath()
	_, err := tryFathom(t.Context(), createAddress)
	require.ErrorContains(t, err, "has no free address")

	unblock()
	waitUntil(t, "the address is free", func() bool {
		_, err := tryFathom(t.Context(), createAddress)
		return err == nil
	})
	formerReceiver.requireNoNewDatagram(stream)
	outsideReceiver := o.receiveStream()
	outsideReceiver.requireNoNewDatagram(former.startStream(outsideIPv4))
	c.startProcesses("frontend-1")
	c.runFathom("port update %s --tenant other --public-address ip", successor.name)
	successorReceiver.waitForNewDatagram(stream)
	formerReceiver.requireNoNewDatagram(stream)
}

func TestOutsideConnectionsOutlastTheRollbackAndUpgradeOfAnAgent(t *testing.T) {
	o := startOutside(t, 1)
	c := o.cluster
	previousProgram, currentProgram := previousrelease.Load(t).Program, c.Command[0]
	web, worker := c.hosts[0].startGuest(10), c.hosts[0].startGuest(11)
	public := web.givePublicAddresses()
	c.createNAT(1024, worker)
	c.allowFromOutside("acme")
	o.startEchoServer()
	web.startEchoServer()
	var connections []*echoConnection
	// The connections of each release pass through the other.
	for _, program := range []string{previousProgram, currentProgram, previousProgram} {
		connections = append(connections, worker.connect("tcp", outsideIPv4), web.connect("tcp", outsideIPv4), web.connect("tcp", outsideIPv6),
			o.connect("tcp", public[0]), o.connect("tcp", public[1]))
		for _, connection := range connections {
			connection.requireEcho(100)
		}
		c.hosts[0].restartAs(program)
		for _, connection := range connections {
			connection.requireEcho(100)
		}
	}
}

func TestPublicAddressTakesAnOffloadedFlowFromARoute(t *testing.T) {
	o := startOutside(t, 1)
	c := o.cluster
	web, router := c.hosts[0].startGuest(10), c.hosts[1].startGuest(11)
	c.runFathom("port update %s --tenant acme --ip-forwarding", router.name)
	router.run("ip address add %s/32 dev lo", outsideIPv4)
	stream, routerReceiver, outsideReceiver := web.startStream(outsideIPv4), router.receiveStream(), o.receiveStream()
	offloadToRouter := func(routeName, prefix string) {
		c.runFathom("route create %s --tenant acme --prefix %s --next-hop %s --wait", routeName, prefix, router.name)
		outsideReceiver.requireNoNewDatagram(stream)
		routerReceiver.waitForNewDatagram(stream)
		waitUntil(t, "the flow is offloaded", func() bool {
			web.run("ping -q -f -c 200 -s 1200 %s", outsideIPv4)
			return web.hasDirectPath(outsideIPv4)
		})
	}
	offloadToRouter("default", "0.0.0.0/0")
	web.givePublicAddresses()
	routerReceiver.requireNoNewDatagram(stream)
	outsideReceiver.waitForNewDatagram(stream)

	offloadToRouter("vpn", "198.51.100.0/24")
	c.runFathom("route delete vpn --tenant acme --wait")
	routerReceiver.requireNoNewDatagram(stream)
	outsideReceiver.waitForNewDatagram(stream)
}

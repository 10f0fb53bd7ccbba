package guest

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// requireNoInvalidFrames allows for the multicast listener reports of an interface that has just come up.
func (g *guest) requireNoInvalidFrames() {
	g.t.Helper()
	require.Zero(g.t, g.getCounter("dropped_malformed"))
	require.Less(g.t, g.getCounter("dropped_unsupported"), uint64(20))
}

// enableBigTCP raises the segmentation limits of an interface, for both address families, as far as it permits.
func (g *guest) enableBigTCP(name string) {
	target, err := netns.GetFromName(g.name)
	require.NoError(g.t, err)
	defer target.Close()
	handle, err := netlink.NewHandleAt(target, unix.NETLINK_ROUTE)
	require.NoError(g.t, err)
	defer handle.Close()
	link, err := handle.LinkByName(name)
	require.NoError(g.t, err)
	limit := int(link.Attrs().TSOMaxSize)
	require.NoError(g.t, errors.Join(handle.LinkSetGSOMaxSize(link, limit), handle.LinkSetGSOIPv4MaxSize(link, limit)))
}

func TestSegmentationOffloadAbove64Kilobytes(t *testing.T) {
	c := startCluster(t, "")
	client := c.hosts[0].startGuest(10)
	server := c.hosts[1].startGuest(11)
	client.enableBigTCP("eth0")
	for _, address := range server.listAddresses() {
		require.Greater(t, runIperf(client, server, address, "--bytes 128M --length 1M").Received.Bytes, 64e6)
	}
	client.requireNoInvalidFrames()
	require.Zero(t, server.readKernelCounters()["TcpInCsumErrors"])
}

func TestUDPSegmentationOffload(t *testing.T) {
	const segmentCount, segmentLength = 50, 1000
	c := startCluster(t, "")
	client := c.hosts[0].startGuest(10)
	server := c.hosts[1].startGuest(11)
	for _, address := range server.listAddresses() {
		endpoint := net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, transferPort))
		receiver := openIn(server.namespace, func() (*net.UDPConn, error) { return net.ListenUDP("udp", endpoint) })
		sender := openIn(client.namespace, func() (*net.UDPConn, error) { return net.DialUDP("udp", nil, endpoint) })
		setSocketOption(t, sender, unix.SOL_UDP, unix.UDP_SEGMENT, segmentLength)
		_, err := sender.Write(make([]byte, segmentCount*segmentLength))
		require.NoError(t, err)
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(waitTimeout)))
		for range segmentCount {
			length, err := receiver.Read(make([]byte, 2*segmentLength))
			require.NoError(t, err)
			require.Equal(t, segmentLength, length)
		}
	}
}

func setSocketOption(t *testing.T, connection *net.UDPConn, level, option, value int) {
	socket, err := connection.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), level, option, value))
	}))
}

// TestTunnelSegmentationOffload gives the agent the frames of a VM whose hypervisor offers tunnel offloads.
func TestTunnelSegmentationOffload(t *testing.T) {
	c := startCluster(t, "")
	guests := []*guest{c.hosts[0].startGuest(10), c.hosts[1].startGuest(11)}
	defer captureResolution(guests...)()
	for family, checksum := range []string{"noudpcsum", "udpcsum"} {
		for index, g := range guests {
			g.run("ethtool -K eth0 tx-udp_tnl-segmentation on tx-udp_tnl-csum-segmentation on")
			g.run("ip link add tunnel%[1]d up type vxlan id 1 dstport 478%[1]d remote %s %s dev eth0",
				family, guests[1-index].listAddresses()[family], checksum)
			g.run("ip address add 192.168.%[1]d.%[2]d/24 dev tunnel%[1]d", family, index+1)
			g.enableBigTCP("eth0")
			g.enableBigTCP(fmt.Sprint("tunnel", family))
		}
		address := netip.MustParseAddr(fmt.Sprintf("192.168.%d.2", family))
		download := startTransfer(guests[0], guests[1], address)
		download.requireProgress("the start")
		download.isPaused.Store(true) // On a busy machine it would take the CPU time of the later transfers.
		runIperf(guests[0], guests[1], address, "--bytes 64M --length 1M --reverse")
	}
	guests[1].requireNoInvalidFrames()
	counters := guests[0].readKernelCounters()
	require.Zero(t, counters["TcpInCsumErrors"]+counters["UdpInCsumErrors"]+counters["Udp6InCsumErrors"])
}

func TestPacketsThatAVMDoesNotReadAreCounted(t *testing.T) {
	const packetCount, queueLength = 50, 10
	c := startCluster(t, "")
	client := c.hosts[0].startGuest(10)
	vm := c.hosts[1].createGuest("acme", 0, 11)
	name := generateName("tap")
	vm.host.runFathom("port attach %s --tap %s", vm.portID, name)
	requireCountedDrops := func(expectedCount uint64) {
		initialCount := vm.getCounter("dropped_guest_queue")
		_, _ = client.try("ping -q -l %[1]d -c %[1]d -W 0.1 %s", packetCount, vm.ipv4) // It gets no reply.
		waitUntil(t, "the drops are counted", func() bool {
			return vm.getCounter("dropped_guest_queue") >= initialCount+expectedCount
		})
	}
	requireCountedDrops(packetCount)

	namespace{t: t}.run("ip link set %s txqueuelen %d", name, queueLength)
	hypervisor, err := openTAP(name, allTAPOffloads)
	require.NoError(t, err)
	defer hypervisor.Close()
	requireCountedDrops(packetCount - queueLength)
}

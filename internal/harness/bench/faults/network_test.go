package faults

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/workload"
)

// repeatInNamespace runs the current test in private namespaces. It needs access to devicePath.
func repeatInNamespace(t *testing.T, devicePath string) {
	device, err := os.OpenFile(devicePath, os.O_RDWR, 0)
	if err != nil {
		t.Skip(err)
	}
	require.NoError(t, device.Close())
	command, err := NewNamespaceCommand("-test.run", "^"+t.Name()+"$")
	require.NoError(t, err)
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
}

func TestNetwork(t *testing.T) {
	network, err := NewNetwork()
	if errors.Is(err, ErrNeedsNamespace) {
		repeatInNamespace(t, "/dev/net/tun")
		return
	}
	require.NoError(t, err)
	defer network.Close()
	_, err = NewNetwork()
	require.ErrorContains(t, err, "already in use")

	listen := func(address string) *net.UDPConn {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		return socket
	}
	victim := listen("127.9.9.1:7000")
	peer := listen("127.9.9.2:7000")
	bystander := listen("127.9.9.3:7000")
	harness := listen("127.0.0.1:7000")
	// countArrivals sends one datagram, waits for the expected copies, and then briefly for others.
	countArrivals := func(sender, receiver *net.UDPConn, expectedCount int) (count int) {
		_, err := sender.WriteTo([]byte("x"), receiver.LocalAddr())
		require.NoError(t, err)
		for ; ; count++ {
			timeout := 30 * time.Millisecond
			if count < expectedCount {
				timeout = 10 * time.Second
			}
			require.NoError(t, receiver.SetReadDeadline(time.Now().Add(timeout)))
			if _, err := receiver.Read(make([]byte, 1)); err != nil {
				return count
			}
		}
	}
	const delay = 100 * time.Millisecond
	for kind, expected := range map[workload.Keyword]struct{ outbound, inbound int }{
		workload.FaultPartition: {0, 0}, workload.FaultPartitionInbound: {1, 0}, workload.FaultPartitionOutbound: {0, 1},
		workload.FaultLoss: {0, 0}, workload.FaultDuplicate: {2, 2}, workload.FaultDelay: {1, 1},
	} {
		address := netip.MustParseAddr("127.9.9.1")
		require.NoError(t, network.impair(address, getImpairment(plan.Fault{
			Kind:            kind,
			FaultParameters: workload.FaultParameters{Probability: 1, Delay: delay},
		})))
		start := time.Now()
		require.Equal(t, expected.outbound, countArrivals(victim, peer, expected.outbound), kind)
		require.True(t, kind != workload.FaultDelay || time.Since(start) >= delay)
		require.Equal(t, expected.inbound, countArrivals(peer, victim, expected.inbound), kind)
		require.Equal(t, []int{1, 1}, []int{countArrivals(peer, bystander, 1), countArrivals(harness, victim, 1)}, kind)
		require.NoError(t, network.restore(address))
		require.Equal(t, []int{1, 1}, []int{countArrivals(victim, peer, 1), countArrivals(peer, victim, 1)}, kind)
	}

	oneWay := impairment{dropsOutbound: true, peers: map[netip.Addr]bool{netip.MustParseAddr("127.9.9.2"): true}}
	require.NoError(t, network.impair(netip.MustParseAddr("127.9.9.1"), oneWay))
	require.Zero(t, countArrivals(victim, peer, 0))
	require.Equal(t, 1, countArrivals(peer, victim, 1))
	require.Equal(t, 1, countArrivals(victim, bystander, 1))
}

func TestFaultWithPeersRoutesOnlyTheirPacketsToTheDevice(t *testing.T) {
	network, err := NewNetwork()
	if errors.Is(err, ErrNeedsNamespace) {
		repeatInNamespace(t, "/dev/net/tun")
		return
	}
	require.NoError(t, err)
	defer network.Close()
	getDeviceName := func(source, destination netip.Addr) string {
		routes, err := netlink.RouteGetWithOptions(destination.AsSlice(), &netlink.RouteGetOptions{SrcAddr: source.AsSlice()})
		require.NoError(t, err)
		device, err := netlink.LinkByIndex(routes[0].LinkIndex)
		require.NoError(t, err)
		return device.Attrs().Name
	}
	victim := netip.MustParseAddr("127.9.9.1")
	peer := netip.MustParseAddr("127.9.9.2")
	bystander := netip.MustParseAddr("127.9.9.3")
	require.NoError(t, network.impair(victim, impairment{dropsOutbound: true, peers: map[netip.Addr]bool{peer: true}}))
	require.Equal(t, "lo", getDeviceName(victim, bystander))
	require.Equal(t, "lo", getDeviceName(bystander, victim))

	// Two impairments can need the same rules, which then remain until both have ended.
	require.NoError(t, network.impair(peer, impairment{dropsOutbound: true, peers: map[netip.Addr]bool{victim: true}}))
	for _, address := range []netip.Addr{victim, peer} {
		require.Equal(t, deviceName, getDeviceName(victim, peer))
		require.Equal(t, deviceName, getDeviceName(peer, victim))
		require.NoError(t, network.restore(address))
	}
	require.Equal(t, "lo", getDeviceName(victim, peer))
}

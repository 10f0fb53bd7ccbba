package guest

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/gateway/uplink"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/test/knownissues"
)

// The device is read only after the flood, which stands for a flood that is faster than the gateway.
func TestKnownIssueFloodOfOnePublicAddressDropsThePacketsOfOthers(t *testing.T) {
	const floodPacketCount = 10_000
	pool := netip.MustParsePrefix(ipv4Pool)
	flooded, other := pool.Addr().Next(), pool.Addr().Next().Next()
	outside := createNamespace(t)
	outside.run("ip address add 198.51.100.1/32 dev lo")
	device, err := uplink.Open(outside.name, 1)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, device.Close()) })
	require.NoError(t, device.Configure(uplink.Config{MTU: 1340, Forwarded: []netip.Prefix{pool}}))
	socket := openIn(outside, func() (*net.UDPConn, error) { return net.ListenUDP("udp4", nil) })
	countOtherPackets := func(floodedCount int) (otherCount int) {
		for index := range floodedCount + 1 {
			destination := flooded
			if index == floodedCount {
				destination = other
			}
			_, err := socket.WriteToUDPAddrPort(nil, netip.AddrPortFrom(destination, 9))
			require.NoError(t, err)
		}
		for isDrained := false; !isDrained; {
			var datagrams []packet.Datagram
			datagrams, isDrained, err = device.Queues[0].Read()
			require.NoError(t, err)
			for _, datagram := range datagrams {
				if info := new(packet.Info); info.Parse(datagram.Data[geneve.HeaderLength:]) == nil && info.Destination == other {
					otherCount++
				}
			}
		}
		return otherCount
	}
	waitUntil(t, "a packet arrives without a flood", func() bool { return countOtherPackets(1) > 0 })
	otherCount := countOtherPackets(floodPacketCount)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 1, otherCount) })
}

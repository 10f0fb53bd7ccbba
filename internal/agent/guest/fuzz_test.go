package guest

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/insomniacslk/dhcp/dhcpv6"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv6"

	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/virtio"
)

// FuzzDecode checks that no frame causes a panic, an invalid reply or unbounded output.
func FuzzDecode(f *testing.F) {
	for _, frame := range [][]byte{
		buildARPRequest(guestMAC, "10.0.0.10", "10.0.0.1"),
		buildDiscoveryFrame(guestIPv6, ipv6.ICMPTypeNeighborSolicitation, "fd00::1"),
		buildDiscoveryFrame(guestLocal, ipv6.ICMPTypeRouterSolicitation, "::"),
		buildDHCPv4Frame(dhcpv4.MessageTypeDiscover),
		buildDHCPv6Frame(dhcpv6.MessageTypeSolicit, "fd00::10"),
		buildGuestFrame(virtio.Header{}, packet.AppendEchoRequest(nil, guestIPv4, testPort.Routers[0], 1, 2, nil)),
		buildTCPFrame(guestIPv4, packet.TCPAck, 50, 16),
		buildTCPFrame(guestIPv6, packet.TCPAck, 50, 16),
		buildTunnelFrame(buildVXLAN, buildTCPFrame(guestIPv4, packet.TCPAck, 50, 16)),
		buildTunnelFrame(buildGRE, buildTCPFrame(guestIPv6, packet.TCPAck, 50, 16)),
	} {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var batch Batch
		if newActiveLink().Decode(slices.Clone(frame), &batch) != packet.DropNone {
			require.Equal(t, Batch{}, batch)
		}
		require.LessOrEqual(t, len(batch.Packets), virtio.MaxSegmentCount)
		for _, reply := range slices.Concat(batch.Replies, batch.Probes) {
			if parseFrameHeader(reply[0]).etherType != etherTypeARP {
				require.NoError(t, new(packet.Info).Parse(reply[1]))
			}
		}
	})
}

// FuzzDHCP reaches the DHCP parsers without the length fields of the outer headers.
func FuzzDHCP(f *testing.F) {
	const headerLength = frameHeaderLength + packet.UDPHeaderLength
	f.Add(buildDHCPv4Frame(dhcpv4.MessageTypeRequest)[headerLength+packet.IPv4HeaderLength:])
	f.Add(buildDHCPv6Frame(dhcpv6.MessageTypeRenew, "fd00::77")[headerLength+packet.IPv6HeaderLength:])
	f.Fuzz(func(t *testing.T, body []byte) {
		for destination, answer := range map[netip.Addr]service{limitedBroadcast: answerDHCPv4, allDHCPv6Servers: answerDHCPv6} {
			reply, _ := answer(&request{
				link: newActiveLink(), port: testPort, batch: new(Batch), info: packet.Info{Source: guestLocal, Destination: destination},
				body: body[:min(len(body), maxRequestLength)],
			})
			if reply != nil {
				require.NoError(t, new(packet.Info).Parse(reply))
			}
		}
	})
}

// FuzzCoalescingIsReversible changes one byte in a run of segments. Segmentation of the encoded frames must restore the run.
func FuzzCoalescingIsReversible(f *testing.F) {
	for offset := range uint8(64) {
		f.Add(true, offset, offset, uint8(1), true)
		f.Add(false, offset, offset, uint8(0x80), offset%5 != 0)
	}
	f.Fuzz(func(t *testing.T, isIPv4 bool, segmentIndex, offset, mask uint8, shouldFixChecksum bool) {
		source := guestIPv6
		if isIPv4 {
			source = guestIPv4
		}
		expected := decodePackets(t, buildTCPFrame(source, packet.TCPAck|tcpFlagPSH, 90, 20))
		changed := expected[int(segmentIndex)%len(expected)]
		changed[int(offset)%len(changed)] ^= mask
		var info packet.Info
		if info.Parse(changed) != nil || info.Length != len(changed) {
			return
		}
		if shouldFixChecksum && isIPv4 {
			packet.SetIPv4Checksum(changed)
		}
		if shouldFixChecksum && info.HasTransportHeader() {
			packet.SetTransportChecksum(changed[info.TransportOffset:], info.Source, info.Destination, info.Protocol)
		}
		var batch Batch
		for _, parts := range new(Encoder).Encode(guestMAC, expected) {
			frame := slices.Concat(parts...)
			require.NoError(t, info.Parse(frame[frameHeaderLength:]))
			require.Equal(t, packet.DropNone,
				batch.AddPacket(virtio.ParseHeader(frame), ethernetHeaderLength, frame[frameHeaderLength:], &info))
		}
		require.Equal(t, expected, batch.Packets)
	})
}

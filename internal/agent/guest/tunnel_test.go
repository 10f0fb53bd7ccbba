package guest

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/virtio"
)

func buildVXLAN(inner []byte) []byte {
	const headerLength = 8 + ethernetHeaderLength
	return packet.AppendUDP(nil, netip.AddrPortFrom(guestIPv6, 1), netip.AddrPortFrom(guestIPv6.Next(), 4789),
		slices.Concat(make([]byte, headerLength), inner))
}

func buildGRE(inner []byte) []byte {
	tunnel := slices.Concat([]byte{greFlagChecksum, 0, 8, 0, 0, 0, 0, 0}, inner)
	binary.BigEndian.PutUint16(tunnel[greChecksumOffset:], ^packet.Sum(tunnel, 0))
	outer := slices.Concat(buildVXLAN(nil)[:packet.IPv6HeaderLength], tunnel)
	outer[6] = unix.IPPROTO_GRE
	binary.BigEndian.PutUint16(outer[4:], uint16(len(tunnel)))
	return outer
}

// buildTunnelFrame encapsulates the packet of a frame of buildTCPFrame, as a guest with tunnel offload does.
func buildTunnelFrame(encapsulate func([]byte) []byte, innerFrame []byte) []byte {
	inner := innerFrame[frameHeaderLength:]
	outer := encapsulate(inner)
	offload := virtio.ParseHeader(innerFrame)
	offload.Flags = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM
	innerOffset := ethernetHeaderLength + len(outer) - len(inner)
	offload.ChecksumStart = uint16(innerOffset + packet.GetIPHeaderLength(GetDestination(inner)))
	return buildGuestFrame(offload, outer)
}

func TestTunnelSegmentationEqualsEncapsulationOfEachSegment(t *testing.T) {
	for _, encapsulate := range []func([]byte) []byte{buildVXLAN, buildGRE} {
		for _, source := range testPort.Addresses {
			frame := buildTCPFrame(source, packet.TCPAck|tcpFlagPSH, 2501, 1000)
			var expected [][]byte
			for _, segment := range decodePackets(t, slices.Clone(frame)) {
				expected = append(expected, encapsulate(segment))
			}
			require.Equal(t, expected, decodePackets(t, buildTunnelFrame(encapsulate, frame)))
		}
	}
}

func TestSegmentationOfPacketsWithoutALengthField(t *testing.T) {
	const segmentLength, segmentCount = 1000, 190
	buildOversized := func(source netip.Addr, lengthOffset int) []byte {
		frame := append(buildTCPFrame(source, packet.TCPAck, 0, segmentLength), make([]byte, segmentCount*segmentLength)...)
		binary.BigEndian.PutUint16(frame[frameHeaderLength+lengthOffset:], 0)
		return frame
	}
	jumbogram := slices.Insert(buildOversized(guestIPv6, 4), frameHeaderLength+packet.IPv6HeaderLength,
		packet.ProtocolTCP, 0, 0xc2, 4, 0, 2, 0xe6, 0x4c)
	jumbogram[frameHeaderLength+6] = unix.IPPROTO_HOPOPTS
	for _, frame := range [][]byte{buildOversized(guestIPv4, 2), buildOversized(guestIPv6, 4), jumbogram} {
		segments := decodePackets(t, frame)
		require.Len(t, segments, segmentCount)
		for index, segment := range segments {
			var info packet.Info
			require.NoError(t, info.Parse(segment))
			require.Equal(t, packet.GetIPHeaderLength(info.Source)+packet.TCPHeaderLength+segmentLength, info.Length)
			require.EqualValues(t, index*segmentLength, binary.BigEndian.Uint32(segment[info.TransportOffset+tcpSequenceOffset:]))
		}
		// Only segments with valid checksums are joined.
		for _, joined := range new(Encoder).Encode(guestMAC, segments) {
			require.Greater(t, len(joined), 2)
		}
	}
}

func TestOffloadedUDPChecksumIsNeverZero(t *testing.T) {
	const checksumOffset = packet.IPv6HeaderLength + udpChecksumOffset
	buildDatagram := func(payload []byte) []byte {
		return packet.AppendUDP(nil, netip.AddrPortFrom(guestIPv6, 1), netip.AddrPortFrom(guestIPv6.Next(), 2), payload)
	}
	// With the checksum of an empty word as its payload, a datagram's checksum computes to zero.
	partial := buildDatagram(buildDatagram([]byte{0, 0})[checksumOffset:][:2])
	binary.BigEndian.PutUint16(partial[checksumOffset:], packet.SumPseudoHeader(guestIPv6, guestIPv6.Next(), packet.ProtocolUDP, 10))
	innerFrame := buildGuestFrame(virtio.Header{ChecksumOffset: udpChecksumOffset}, partial)
	for _, encapsulate := range []func([]byte) []byte{slices.Clone[[]byte], buildVXLAN, buildGRE} {
		completed := decodePackets(t, buildTunnelFrame(encapsulate, innerFrame))[0]
		require.Equal(t, []byte{0xff, 0xff}, completed[len(completed)-len(partial)+checksumOffset:][:2])
	}
}

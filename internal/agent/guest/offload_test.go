package guest

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/virtio"
)

const (
	tcpFlagPSH, tcpFlagCWR               = 0x08, 0x80
	tcpSequenceOffset, udpChecksumOffset = 4, 6
	greFlagChecksum, greChecksumOffset   = 0x80, 4
)

// buildTCPFrame returns a frame that requests TCP segmentation of a pseudorandom payload.
func buildTCPFrame(source netip.Addr, flags uint8, payloadLength, segmentLength int) []byte {
	payload := make([]byte, payloadLength)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	offload := virtio.Header{SegmentationType: unix.VIRTIO_NET_HDR_GSO_TCPV6, SegmentLength: uint16(segmentLength)}
	if source.Is4() {
		offload.SegmentationType = unix.VIRTIO_NET_HDR_GSO_TCPV4
	}
	if flags&tcpFlagCWR != 0 {
		offload.SegmentationType |= unix.VIRTIO_NET_HDR_GSO_ECN
	}
	return buildGuestFrame(offload,
		packet.AppendTCP(nil, netip.AddrPortFrom(source, 4000), netip.AddrPortFrom(source.Next(), 4001), flags, payload))
}

func decodePackets(t testing.TB, frames ...[]byte) [][]byte {
	var batch Batch
	for _, frame := range frames {
		require.Equal(t, packet.DropNone, newActiveLink().Decode(frame, &batch))
	}
	return batch.Packets
}

func TestTCPSegmentation(t *testing.T) {
	for _, source := range testPort.Addresses {
		frame := buildTCPFrame(source, packet.TCPAck|packet.TCPFin|tcpFlagPSH|tcpFlagCWR, 2501, 1000)
		expectedPayload := slices.Clone(frame[len(frame)-2501:])
		segments := decodePackets(t, frame)
		require.Len(t, segments, 3)
		var payload []byte
		for index, segment := range segments {
			decoded := decodeIndependently(t, buildFrame(guestMAC, getEtherType(segment), segment))
			tcp := decoded.TransportLayer().(*layers.TCP)
			require.NoError(t, tcp.SetNetworkLayerForChecksum(decoded.NetworkLayer()))
			err, mismatches := decoded.VerifyChecksums()
			require.NoError(t, err)
			require.Empty(t, mismatches)
			require.EqualValues(t, len(payload), tcp.Seq)
			require.Equal(t, []bool{true, index == 0, index == 2, index == 2}, []bool{tcp.ACK, tcp.CWR, tcp.PSH, tcp.FIN})
			payload = append(payload, tcp.Payload...)
		}
		require.Equal(t, expectedPayload, payload)
	}
}

func TestUDPOffloads(t *testing.T) {
	buildDatagram := func(payload string) []byte {
		return packet.AppendUDP(nil, netip.AddrPortFrom(guestIPv6, 1), netip.AddrPortFrom(guestIPv6.Next(), 2), []byte(payload))
	}
	frame := buildGuestFrame(virtio.Header{SegmentationType: unix.VIRTIO_NET_HDR_GSO_UDP_L4, SegmentLength: 3},
		buildDatagram("abcde"))
	require.Equal(t, [][]byte{buildDatagram("abc"), buildDatagram("de")}, decodePackets(t, frame))

	partial := buildDatagram("abc")
	binary.BigEndian.PutUint16(partial[46:], packet.SumPseudoHeader(guestIPv6, guestIPv6.Next(), packet.ProtocolUDP, 11))
	frame = buildGuestFrame(virtio.Header{Flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, ChecksumStart: 54, ChecksumOffset: 6}, partial)
	require.Equal(t, [][]byte{buildDatagram("abc")}, decodePackets(t, frame))
}

func TestInvalidFramesAreDropped(t *testing.T) {
	segment := buildTCPFrame(guestIPv4, packet.TCPAck, 10, 10)[frameHeaderLength:]
	for expected, frames := range map[packet.DropReason][][]byte{
		packet.DropMalformed: {
			make([]byte, frameHeaderLength-1),
			buildGuestFrame(virtio.Header{}, segment[:30]),
			buildARPRequest(broadcastMAC, "10.0.0.10", "10.0.0.1"),
			buildTCPFrame(guestIPv4, packet.TCPAck, 100, 0),
			buildTCPFrame(guestIPv4, packet.TCPAck, virtio.MaxSegmentCount+1, 1),
			buildGuestFrame(
				virtio.Header{Flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, ChecksumStart: 14, ChecksumOffset: 12}, segment),
			buildGuestFrame(
				virtio.Header{Flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, ChecksumStart: 34, ChecksumOffset: 29}, segment),
		},
		packet.DropUnsupported: {
			make([]byte, 100),
			buildGuestFrame(virtio.Header{SegmentationType: unix.VIRTIO_NET_HDR_GSO_TCPV6, SegmentLength: 5}, segment),
		},
	} {
		for index, frame := range frames {
			var batch Batch
			require.Equal(t, expected, newActiveLink().Decode(frame, &batch), "frame %d", index)
			require.Equal(t, Batch{}, batch)
		}
	}
	require.Equal(t, packet.DropPortInactive, new(Link).Decode(buildGuestFrame(virtio.Header{}, segment), new(Batch)))
}

func TestCoalescingJoinsOnlyConsecutiveSegments(t *testing.T) {
	for _, source := range testPort.Addresses {
		segments := decodePackets(t, buildTCPFrame(source, packet.TCPAck|tcpFlagPSH, 9500, 1000))
		countPackets := func(packets [][]byte) (counts []int) {
			for _, frame := range new(Encoder).Encode(guestMAC, packets) {
				counts = append(counts, len(frame)-1)
			}
			return counts
		}
		require.Equal(t, []int{10, 10}, countPackets(slices.Concat(segments, segments)))
		require.Equal(t, []int{4, 5}, countPackets(slices.Concat(segments[:4], segments[5:])))
		segments[3][500]++
		require.Equal(t, []int{3, 1, 6}, countPackets(segments), "the guest must see an incorrect checksum")
	}
}

func TestOffloadsDoNotAllocate(t *testing.T) {
	link, frame := newActiveLink(), buildTCPFrame(guestIPv4, packet.TCPAck, 64000, 1288)
	segments := decodePackets(t, frame)
	var batch Batch
	var encoder Encoder
	require.Zero(t, testing.AllocsPerRun(10, func() {
		batch.Reset()
		link.Decode(frame, &batch)
		encoder.Encode(guestMAC, segments)
	}))
}

func BenchmarkSegmentation(b *testing.B) {
	link, frame := newActiveLink(), buildTCPFrame(guestIPv4, packet.TCPAck, 64400, 1288)
	var batch Batch
	b.SetBytes(int64(len(frame)))
	for b.Loop() {
		batch.Reset()
		link.Decode(frame, &batch)
	}
}

func BenchmarkCoalescing(b *testing.B) {
	frame := buildTCPFrame(guestIPv4, packet.TCPAck, 64400, 1288)
	segments := decodePackets(b, frame)
	var encoder Encoder
	b.SetBytes(int64(len(frame)))
	for b.Loop() {
		encoder.Encode(guestMAC, segments)
	}
}

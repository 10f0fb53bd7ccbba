package packet

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var (
	sourceIPv4      = netip.MustParseAddrPort("10.0.0.1:4000")
	destinationIPv4 = netip.MustParseAddrPort("10.0.0.2:53")
	sourceIPv6      = netip.MustParseAddrPort("[fd00::1]:4000")
	destinationIPv6 = netip.MustParseAddrPort("[fd00::2]:53")
)

func forEachFamily(t *testing.T, run func(t *testing.T, source, destination netip.AddrPort)) {
	t.Run("IPv4", func(t *testing.T) { run(t, sourceIPv4, destinationIPv4) })
	t.Run("IPv6", func(t *testing.T) { run(t, sourceIPv6, destinationIPv6) })
}

func mustParse(t *testing.T, data []byte) Info {
	t.Helper()
	var info Info
	require.NoError(t, info.Parse(data))
	return info
}

// requireValidChecksums checks data with an independent decoder.
func requireValidChecksums(t *testing.T, data []byte) {
	t.Helper()
	firstLayer := layers.LayerTypeIPv6
	if data[0]>>4 == 4 {
		firstLayer = layers.LayerTypeIPv4
	}
	decoded := gopacket.NewPacket(data, firstLayer, gopacket.Default)
	for _, layer := range decoded.Layers() {
		if transport, ok := layer.(interface {
			SetNetworkLayerForChecksum(gopacket.NetworkLayer) error
		}); ok {
			require.NoError(t, transport.SetNetworkLayerForChecksum(decoded.NetworkLayer()))
		}
	}
	err, mismatches := decoded.VerifyChecksums()
	require.NoError(t, err)
	require.Empty(t, mismatches)
}

// insertExtension inserts an 8-byte extension header directly after the IPv6 header of data.
func insertExtension(data []byte, extensionType uint8, header [8]byte) []byte {
	header[0] = data[6]
	data = slices.Insert(slices.Clone(data), IPv6HeaderLength, header[:]...)
	data[6] = extensionType
	binary.BigEndian.PutUint16(data[4:], uint16(len(data)-IPv6HeaderLength))
	return data
}

func setBytes(data []byte, index int, values ...byte) []byte {
	data = slices.Clone(data)
	copy(data[index:], values)
	return data
}

func TestBuiltPacketsParseAndHaveValidChecksums(t *testing.T) {
	forEachFamily(t, func(t *testing.T, source, destination netip.AddrPort) {
		payload := []byte("odd payload")
		udp := AppendUDP(nil, source, destination, payload)
		tcp := AppendTCP(nil, source, destination, TCPSyn, payload)
		request := AppendEchoRequest(nil, source.Addr(), destination.Addr(), 7, 9, payload)
		reply := AppendEchoReply(nil, source.Addr(), destination.Addr(), 7, 9, payload)
		for _, data := range [][]byte{udp, tcp, request, reply} {
			requireValidChecksums(t, data)
			info := mustParse(t, append(data, "padding"...))
			require.Equal(t, source.Addr(), info.Source)
			require.Equal(t, destination.Addr(), info.Destination)
			require.Equal(t, payload, data[info.PayloadOffset:info.Length])
			require.False(t, info.IsFragment())
			require.True(t, info.MayCauseICMPError())
		}
		info := mustParse(t, udp)
		require.Equal(t, []uint16{4000, 53}, []uint16{info.SourcePort, info.DestinationPort})
		require.Equal(t, TCPSyn, mustParse(t, tcp).TCPFlags)
		info = mustParse(t, request)
		require.True(t, info.IsEchoRequest())
		require.Equal(t, []uint16{7, 9}, []uint16{info.EchoID, info.EchoSequence})
		info = mustParse(t, reply)
		require.True(t, info.IsEchoReply())
	})
}

func TestPacketTooBigQuotesTheOriginalFlow(t *testing.T) {
	forEachFamily(t, func(t *testing.T, source, destination netip.AddrPort) {
		original := AppendTCP(nil, source, destination, TCPAck, make([]byte, 1400))
		originalInfo := mustParse(t, original)
		data := AppendPacketTooBig(nil, destination.Addr(), original, &originalInfo, 1340)
		requireValidChecksums(t, data)
		outer := mustParse(t, data)
		require.True(t, outer.IsICMPError())
		require.False(t, outer.MayCauseICMPError())
		require.Equal(t, source.Addr(), outer.Destination)
		require.Len(t, data, selectByFamily(source.Addr(), 576, 1280))
		require.EqualValues(t, 1340, binary.BigEndian.Uint32(data[outer.TransportOffset+4:]))

		var inner Info
		shortestQuote := data[outer.PayloadOffset:][:originalInfo.TransportOffset+8]
		require.NoError(t, inner.ParseEmbedded(shortestQuote))
		require.Equal(t, destination, netip.AddrPortFrom(inner.Destination, inner.DestinationPort))
		require.ErrorIs(t, inner.ParseEmbedded(shortestQuote[:len(shortestQuote)-1]), ErrTruncated)
	})
}

func TestParseFragments(t *testing.T) {
	ipv4 := AppendUDP(nil, sourceIPv4, destinationIPv4, nil)
	ipv6 := AppendUDP(nil, sourceIPv6, destinationIPv6, nil)
	firstIPv6 := insertExtension(insertExtension(ipv6, extensionDestination, [8]byte{}), extensionFragment,
		[8]byte{3: 1, 7: 5})
	for _, data := range [][]byte{setBytes(ipv4, 5, 5, 0x20, 0), firstIPv6} {
		info := mustParse(t, data)
		require.True(t, info.IsFragment() && info.HasTransportHeader())
		require.EqualValues(t, 5, info.FragmentID)
		require.EqualValues(t, 53, info.DestinationPort)
	}
	for _, data := range [][]byte{setBytes(ipv4, 6, 0, 3), insertExtension(ipv6, extensionFragment, [8]byte{3: 24})} {
		info := mustParse(t, data)
		require.EqualValues(t, 24, info.FragmentOffset)
		require.False(t, info.MoreFragments || info.HasTransportHeader())
		require.Zero(t, info.DestinationPort)
	}
}

func getInvalidPackets() map[string][]byte {
	ipv4 := AppendTCP(nil, sourceIPv4, destinationIPv4, 0, nil)
	ipv6 := AppendTCP(nil, sourceIPv6, destinationIPv6, 0, nil)
	longChain := ipv6
	for range maxExtensionCount + 1 {
		longChain = insertExtension(longChain, extensionDestination, [8]byte{})
	}
	return map[string][]byte{
		"empty":                          nil,
		"IP version 5":                   setBytes(ipv4, 0, 0x55),
		"IPv4 header of 16 bytes":        setBytes(ipv4, 0, 0x44),
		"IPv4 options beyond the packet": setBytes(ipv4, 0, 0x4f),
		"length beyond the data":         ipv4[:len(ipv4)-1],
		"length inside the IP header":    setBytes(ipv4, 2, 0, 10),
		"first fragment without flags":   setBytes(ipv4, 2, 0, 28, 0, 0, 0x20),
		"fragment over the TCP flags":    setBytes(ipv4, 6, 0, 1),
		"TCP header of 16 bytes":         setBytes(ipv4, 32, 0x40),
		"TCP options beyond the packet":  setBytes(ipv4, 32, 0xf0),
		"short IPv6 header":              ipv6[:30],
		"IPv4-mapped source":             setBytes(ipv6, 8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff),
		"extension beyond the packet":    insertExtension(ipv6, extensionRouting, [8]byte{1: 200}),
		"too many extensions":            longChain,
		"two fragment headers": insertExtension(insertExtension(ipv6, extensionFragment, [8]byte{}),
			extensionFragment, [8]byte{}),
	}
}

func TestParseRefusesInvalidPackets(t *testing.T) {
	for name, data := range getInvalidPackets() {
		require.Error(t, new(Info).Parse(data), name)
	}
}

func TestDecrementTTLKeepsTheChecksumValid(t *testing.T) {
	forEachFamily(t, func(t *testing.T, source, destination netip.AddrPort) {
		data := AppendIPHeader(nil, source.Addr(), destination.Addr(), 253, 255, 0)
		for ttl := 254; ttl >= 1; ttl-- {
			require.True(t, DecrementTTL(data))
			require.Equal(t, AppendIPHeader(nil, source.Addr(), destination.Addr(), 253, uint8(ttl), 0), data)
		}
		require.False(t, DecrementTTL(data))
		require.EqualValues(t, 1, mustParse(t, data).TTL)
	})
}

func TestSumEqualsWordByWordSum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := append(bytes.Repeat([]byte{0xff}, rapid.IntRange(0, 200).Draw(t, "ones")),
			rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "data")...)
		initial := rapid.Uint16().Draw(t, "initial")
		expected := uint32(initial)
		for index, value := range data {
			expected += uint32(value) << (8 * (1 - index%2))
			expected = expected>>16 + expected&0xffff
		}
		require.EqualValues(t, expected, Sum(data, initial))
	})
}

func TestDropReasonNamesAreDistinct(t *testing.T) {
	seen := map[string]bool{"": true}
	for reason := range DropReason(DropReasonCount + 1) {
		require.False(t, seen[reason.String()], "reason %d", reason)
		seen[reason.String()] = true
	}
}

func TestBuildAndParseDoNotAllocate(t *testing.T) {
	forEachFamily(t, func(t *testing.T, source, destination netip.AddrPort) {
		buffer := make([]byte, 0, 1500)
		payload := make([]byte, 100)
		require.Zero(t, testing.AllocsPerRun(100, func() {
			var info Info
			data := AppendUDP(buffer, source, destination, payload)
			if info.Parse(data) != nil || !DecrementTTL(data) {
				t.Fail()
			}
			AppendPacketTooBig(data, destination.Addr(), data, &info, 1340)
		}))
	})
}

func FuzzParse(f *testing.F) {
	for _, data := range getInvalidPackets() {
		f.Add(data)
	}
	f.Add(AppendUDP(nil, sourceIPv4, destinationIPv4, []byte("data")))
	f.Add(insertExtension(AppendUDP(nil, sourceIPv6, destinationIPv6, nil), extensionFragment, [8]byte{3: 1}))
	f.Add(AppendICMP(nil, sourceIPv4.Addr(), destinationIPv4.Addr(), ICMPUnreachable, 3, 0,
		AppendUDP(nil, destinationIPv4, sourceIPv4, nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var info, inner Info
		if inner.ParseEmbedded(data) == nil {
			require.LessOrEqual(t, inner.TransportOffset, len(data))
		}
		if info.Parse(data) != nil {
			return
		}
		require.True(t, slices.IsSorted([]int{
			IPv4HeaderLength, info.TransportOffset, info.PayloadOffset, info.Length, len(data),
		}))
		require.Equal(t, info, mustParse(t, data[:info.Length]), "padding changed the result")
		mustParse(t, AppendPacketTooBig(nil, info.Destination, data, &info, 1340))
	})
}

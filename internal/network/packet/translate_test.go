package packet

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type packetBuilder func(source, destination netip.AddrPort, payload []byte) []byte

var translatedPacketBuilders = []packetBuilder{
	func(source, destination netip.AddrPort, payload []byte) []byte {
		return AppendUDP(nil, source, destination, payload)
	},
	func(source, destination netip.AddrPort, payload []byte) []byte {
		return AppendTCP(nil, source, destination, TCPAck, payload)
	},
	func(source, destination netip.AddrPort, payload []byte) []byte {
		return AppendEchoRequest(nil, source.Addr(), destination.Addr(), source.Port(), 7, payload)
	},
}

func parseForTranslation(t require.TestingT, data []byte) *Info {
	info := new(Info)
	require.NoError(t, info.Parse(data))
	return info
}

// TestTranslationEqualsRebuilding compares the incremental updates with a packet that is built from the new addresses.
func TestTranslationEqualsRebuilding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		addressLength := rapid.SampledFrom([]int{4, 16}).Draw(t, "addressLength")
		drawEndpoint := func(label string) netip.AddrPort {
			octets := rapid.SliceOfN(rapid.Byte(), addressLength, addressLength).Draw(t, label)
			octets[0] = octets[0]&0x3f | 0x20
			address, _ := netip.AddrFromSlice(octets)
			return netip.AddrPortFrom(address, rapid.Uint16Min(1).Draw(t, label+" port"))
		}
		private, public, peer, router := drawEndpoint("private"), drawEndpoint("public"), drawEndpoint("peer"), drawEndpoint("router")
		build := rapid.SampledFrom(translatedPacketBuilders).Draw(t, "protocol")
		payload := rapid.SliceOfN(rapid.Byte(), 0, 100).Draw(t, "payload")

		outbound, expected := build(private, peer, payload), build(public, peer, payload)
		info := parseForTranslation(t, outbound)
		TranslateSource(outbound, info, public.Addr(), public.Port())
		require.Equal(t, expected, outbound)
		require.Equal(t, parseForTranslation(t, expected), info)

		buildError := func(quoted []byte) []byte {
			return AppendPacketTooBig(nil, router.Addr(), quoted, parseForTranslation(t, quoted), 1280)
		}
		inbound := buildError(outbound)
		TranslateDestination(inbound, parseForTranslation(t, inbound), private.Addr(), private.Port())
		require.Equal(t, buildError(build(private, peer, payload)), inbound)
	})
}

func TestTranslationOfFragmentsAndShortQuotes(t *testing.T) {
	private, public := netip.MustParseAddrPort("10.0.0.5:5000"), netip.MustParseAddrPort("203.0.113.1:1024")
	peer := netip.MustParseAddrPort("198.51.100.1:53")
	original, expected := AppendUDP(nil, peer, public, make([]byte, 200)), AppendUDP(nil, peer, private, make([]byte, 200))
	for _, offset := range []int{0, 104} {
		fragment, _ := AppendIPv4Fragment(nil, original, parseForTranslation(t, original), offset, 128)
		expectedFragment, _ := AppendIPv4Fragment(nil, expected, parseForTranslation(t, expected), offset, 128)
		TranslateDestination(fragment, parseForTranslation(t, fragment), private.Addr(), private.Port())
		require.Equal(t, expectedFragment, fragment)
	}

	buildError := func(local netip.AddrPort) []byte {
		quote := AppendTCP(nil, peer, local, TCPSyn, nil)[:IPv4HeaderLength+embeddedTransportLength]
		return AppendICMP(nil, local.Addr(), peer.Addr(), ICMPUnreachable, 3, 0, quote)
	}
	outbound := buildError(private)
	TranslateSource(outbound, parseForTranslation(t, outbound), public.Addr(), public.Port())
	require.Equal(t, buildError(public), outbound)

	withoutChecksum := AppendUDP(nil, private, peer, nil)
	clear(withoutChecksum[IPv4HeaderLength+6:])
	TranslateSource(withoutChecksum, parseForTranslation(t, withoutChecksum), public.Addr(), public.Port())
	require.Equal(t, []byte{0, 0}, withoutChecksum[IPv4HeaderLength+6:])
}

package geneve

import (
	"bytes"
	"fmt"
	"math"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
)

var (
	firstKey  = Key{ID: 1, Secret: bytes.Repeat([]byte{1}, 16)}
	secondKey = Key{ID: 2, Secret: bytes.Repeat([]byte{2}, 16)}

	sampleHeader = Header{
		TenantID: 0x101, Version: 1 << 52, Source: Binding{0x201, 3}, Destination: Binding{0x301, 4},
		OpenerPortID: 0x401, Service: Service{17, 4000}, OpenerService: Service{6, 53},
		Flags: FlagReply | FlagRouted, HopCount: 5, Token: 0x01020304, GatewayToken: 0x0506,
	}
	ipv4Payload = packet.AppendUDP(nil, netip.MustParseAddrPort("10.0.0.1:4000"),
		netip.MustParseAddrPort("10.0.0.2:4001"), []byte("data"))
	ipv6Payload = packet.AppendEchoRequest(nil, netip.MustParseAddr("fd00::1"), netip.MustParseAddr("fd00::2"), 1, 1,
		nil)
)

func newTestRing(t testing.TB, sendKeyID uint32, keys ...Key) *KeyRing {
	ring, err := NewKeyRing(keys, sendKeyID)
	require.NoError(t, err)
	return ring
}

func sealPayload(ring *KeyRing, header Header, payload []byte) []byte {
	datagram := append(bytes.Repeat([]byte{0xee}, HeaderLength), payload...)
	new(Codec).Seal(ring, &header, datagram)
	return datagram
}

func TestOpenReturnsWhatWasSealed(t *testing.T) {
	ring := newTestRing(t, 1, firstKey)
	for _, expected := range []Header{sampleHeader, {}, {Control: ControlGatewayProbe}} {
		datagram := sealPayload(ring, expected, ipv4Payload)
		original := slices.Clone(datagram)
		header := Header{Flags: 0xff, Control: 9}
		require.Equal(t, packet.DropNone, new(Codec).Open(ring, &header, datagram))
		require.Equal(t, expected, header)
		require.Equal(t, original, datagram)
	}
}

func TestOpenRefusesEveryChangedBitAndLength(t *testing.T) {
	ring := newTestRing(t, 1, firstKey)
	for _, length := range []int{HeadLength, maxUnsplitLength, maxUnsplitLength + 1, 1000} {
		requireTamperingFails(t, ring, sealPayload(ring, sampleHeader, make([]byte, length-HeaderLength)))
	}
	var codec Codec
	require.Equal(t, packet.DropNone, codec.Open(ring, new(Header),
		sealPayload(ring, sampleHeader, make([]byte, MaxTenantMTU))))
	require.Equal(t, packet.DropMalformed, codec.Open(ring, new(Header),
		sealPayload(ring, sampleHeader, make([]byte, MaxTenantMTU+1))))
}

func requireTamperingFails(t *testing.T, ring *KeyRing, datagram []byte) {
	var codec Codec
	for bit := range len(datagram) * 8 {
		changed := slices.Clone(datagram)
		changed[bit/8] ^= 1 << (bit % 8)
		require.NotEqual(t, packet.DropNone, codec.Open(ring, new(Header), changed), "bit %d", bit)
	}
	for length := range datagram {
		require.NotEqual(t, packet.DropNone, codec.Open(ring, new(Header), datagram[:length]), "length %d", length)
	}
	require.Equal(t, packet.DropAuthentication, codec.Open(ring, new(Header), append(datagram, 0)))
}

func TestResealAuthenticatesTheChangedHead(t *testing.T) {
	oldRing := newTestRing(t, 1, firstKey)
	for _, ring := range []*KeyRing{oldRing, newTestRing(t, 2, firstKey, secondKey)} {
		var codec Codec
		var digest TailDigest
		for _, length := range []int{TenantMTU, 20, 1000} {
			datagram := sealPayload(oldRing, sampleHeader, bytes.Repeat([]byte{byte(length)}, length))
			require.Equal(t, packet.DropNone, codec.Verify(ring, datagram, &digest))
			datagram[HeadLength-1]++
			codec.Reseal(ring, &Header{Version: 9}, datagram, &digest)
			require.Equal(t, packet.DropNone, codec.Open(ring, new(Header), datagram))
		}
	}
}

func TestKeyRotation(t *testing.T) {
	before := newTestRing(t, 1, firstKey)
	during := newTestRing(t, 1, firstKey, secondKey)
	after := newTestRing(t, 2, secondKey)
	var codec Codec
	for _, sender := range []*KeyRing{before, during, after} {
		require.Equal(t, packet.DropNone, codec.Open(during, new(Header), sealPayload(sender, sampleHeader, nil)))
	}
	datagram := sealPayload(before, sampleHeader, nil)
	require.Equal(t, packet.DropUnknownKey, codec.Open(after, new(Header), datagram))
	require.Equal(t, packet.DropUnknownKey, codec.Open(nil, new(Header), datagram))
	require.Equal(t, packet.DropAuthentication, codec.Open(newTestRing(t, 1, Key{1, secondKey.Secret}), new(Header),
		datagram))
}

func TestCacheSharesOnlyEqualKeyRings(t *testing.T) {
	var cache KeyRingCache
	getRing := func(secretByte byte, sendKeyID uint32) *KeyRing {
		ring, err := cache.GetKeyRing([]Key{{1, []byte{15: secretByte}}, {2, make([]byte, 16)}}, sendKeyID)
		require.NoError(t, err)
		return ring
	}
	require.Same(t, getRing(1, 1), getRing(1, 1))
	require.NotSame(t, getRing(1, 1), getRing(2, 1))
	require.NotSame(t, getRing(1, 1), getRing(1, 2))
}

func TestNewKeyRing(t *testing.T) {
	for message, keys := range map[string][]Key{
		"send key ID 1 is not among": {secondKey},
		"key ID 1 occurs twice":      {firstKey, firstKey},
		"has 3 bytes":                {{1, []byte("abc")}},
	} {
		_, err := NewKeyRing(keys, 1)
		require.ErrorContains(t, err, message)
	}
}

func TestNoncesAreDistinct(t *testing.T) {
	ring := newTestRing(t, 1, firstKey)
	datagram := make([]byte, HeaderLength)
	seen := map[string]bool{}
	codecs := make([]Codec, 100)
	for index := range 1000 {
		codecs[index%len(codecs)].Seal(ring, &sampleHeader, datagram)
		seen[string(datagram[offsetNonce:offsetTag])] = true
	}
	require.Len(t, seen, 1000)

	codec := Codec{isSeeded: true, nonceHigh: 7, nonceLow: math.MaxUint64}
	codec.Seal(ring, &sampleHeader, datagram)
	require.Equal(t, []byte{3: 8, 11: 0}, datagram[offsetNonce:offsetTag])
}

func TestAddHopStopsAtTheLimit(t *testing.T) {
	header := Header{HopCount: MaxHopCount - 1}
	require.True(t, header.AddHop())
	require.False(t, header.AddHop())
}

func TestSealAndOpenDoNotAllocate(t *testing.T) {
	ring := newTestRing(t, 1, firstKey)
	codec := new(Codec)
	datagram := sealPayload(ring, sampleHeader, make([]byte, TenantMTU))
	require.Zero(t, testing.AllocsPerRun(100, func() {
		var header Header
		if codec.Open(ring, &header, datagram) != packet.DropNone {
			t.Fail()
		}
		codec.Seal(ring, &header, datagram)
	}))
}

func TestTsharkDecodesWellFormedGeneve(t *testing.T) {
	if _, err := exec.LookPath("tshark"); err != nil {
		t.Skip("tshark is not installed")
	}
	ring := newTestRing(t, 1, firstKey)
	var capture bytes.Buffer
	writer := pcapgo.NewWriter(&capture)
	require.NoError(t, writer.WriteFileHeader(65535, layers.LinkTypeRaw))
	for _, datagram := range [][]byte{
		sealPayload(ring, sampleHeader, ipv4Payload),
		sealPayload(ring, sampleHeader, ipv6Payload),
		sealPayload(ring, Header{Control: ControlGatewayProbe}, []byte("body")),
	} {
		outer := packet.AppendUDP(nil, netip.MustParseAddrPort("192.0.2.1:6081"),
			netip.MustParseAddrPort("192.0.2.2:6081"), datagram)
		require.NoError(t, writer.WritePacket(gopacket.CaptureInfo{
			Timestamp:     time.Unix(1, 0),
			Length:        len(outer),
			CaptureLength: len(outer),
		}, outer))
	}
	command := exec.CommandContext(t.Context(), "tshark", "-n", "-r", "-", "-T", "fields", "-E", "separator=/s",
		"-e", "frame.protocols", "-e", "geneve.flags.oam", "-e", "geneve.flags.critical", "-e", "geneve.option.class",
		"-e", "_ws.malformed", "-e", "_ws.expert")
	command.Stdin = &capture
	output, err := command.Output()
	require.NoError(t, err)
	// Newer versions of tshark print flags as words.
	text := strings.NewReplacer("True", "1", "False", "0").Replace(string(output))
	require.Equal(t, []string{
		"raw:ip:udp:geneve:ip:udp:data", "0", "1", "0xff46",
		"raw:ip:udp:geneve:ipv6:icmpv6", "0", "1", "0xff46",
		"raw:ip:udp:geneve:data", "1", "1", "0xff46",
	}, strings.Fields(text))
}

func FuzzOpen(f *testing.F) {
	ring := newTestRing(f, 1, firstKey)
	f.Add(sealPayload(ring, sampleHeader, ipv4Payload))
	f.Add(sealPayload(ring, sampleHeader, ipv6Payload)[:HeaderLength-1])
	f.Add(sealPayload(ring, Header{Control: ControlGatewayReply}, nil))
	for _, header := range listFormat2Headers() {
		f.Add(sealPayload(ring, header, ipv4Payload))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var codec Codec
		var header, reopened Header
		datagram := slices.Clone(input)
		reason := codec.Open(ring, &header, datagram)
		require.Equal(t, input, datagram)
		if reason != packet.DropMalformed {
			codec.Seal(ring, &header, datagram)
			require.Equal(t, packet.DropNone, codec.Open(ring, &reopened, datagram))
			require.Equal(t, header, reopened)
		}
	})
}

func BenchmarkOpenAndSeal(b *testing.B) {
	ring := newTestRing(b, 1, firstKey)
	for _, length := range []int{64, TenantMTU} {
		b.Run(fmt.Sprint(length), func(b *testing.B) {
			var codec Codec
			var header Header
			datagram := sealPayload(ring, sampleHeader, make([]byte, length))
			for b.Loop() {
				if codec.Open(ring, &header, datagram) != packet.DropNone {
					b.Fatal("Open failed")
				}
				codec.Seal(ring, &header, datagram)
			}
		})
	}
}

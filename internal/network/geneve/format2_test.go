package geneve

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/packet"
)

func listFormat2Headers() []Header {
	translated, returned, proposed := sampleHeader, sampleHeader, sampleHeader
	translated.NeedsTranslation = true
	returned.NeedsTranslation, returned.Flags, returned.Destination = true, FlagReturned, Binding{}
	proposed.NATPort, proposed.Destination, proposed.SubpathIndex = 2048, Binding{}, 3
	balanced := sampleHeader
	balanced.Balancing = Balanced | Final | Pinned | FinalAttempt
	return []Header{translated, returned, proposed, balanced}
}

// isWellFormedInRelease4 is the check with which every receiver of the previous release starts.
func isWellFormedInRelease4(datagram []byte) bool {
	return datagram[0] == 26 && binary.BigEndian.Uint32(datagram[8:])&^0xe0 == 0xff468119 &&
		(datagram[1]&0x80 != 0) == (datagram[74] != 0)
}

func TestFormat1IsUnchanged(t *testing.T) {
	const expected = "1a40080000000000" + "ff46811900000001" + "0000000000000101" + "0010000000000000" +
		"0000000000000201" + "0000000000000003" + "0000000000000301" + "0102030400000004" + "0000000000000401" +
		"11050000" + "05110fa0" + "06060035"
	datagram := sealPayload(newTestRing(t, 1, firstKey), sampleHeader, ipv4Payload)
	require.Equal(t, expected, hex.EncodeToString(datagram[:offsetNonce]))
	require.True(t, isWellFormedInRelease4(datagram))
}

func TestOnlyCurrentReceiversOpenFormat2(t *testing.T) {
	ring := newTestRing(t, 1, firstKey)
	for _, expected := range listFormat2Headers() {
		datagram := sealPayload(ring, expected, ipv4Payload)
		require.False(t, isWellFormedInRelease4(datagram))
		header := Header{NeedsTranslation: true, Balancing: Balanced, NATPort: 9}
		require.Equal(t, packet.DropNone, new(Codec).Open(ring, &header, datagram))
		require.Equal(t, expected, header)
		require.Equal(t, expected.SubpathIndex, GetOuterFields(datagram).SourcePortIndex)
		require.Equal(t, expected.Destination.PortID, GetDestinationPortID(datagram))
		requireTamperingFails(t, ring, datagram)
	}
}

func TestFormat2RefusesReservedBits(t *testing.T) {
	ring := newTestRing(t, 1, firstKey)
	reservedBits := map[int]byte{6: 0xf0, 12: 0xff, 13: 0xff, 14: 0xff, 40: 0xff, 41: 0xff, 42: 0xff, 43: 0xff}
	for _, header := range listFormat2Headers() {
		datagram := sealPayload(ring, header, ipv4Payload)
		// The bits of a Balancing need Balanced, and exclude translateBit.
		reservedBits[offsetServiceFlags] = 0x3f
		if header.NeedsTranslation {
			reservedBits[offsetServiceFlags] = 0x7f
		} else if header.Balancing != 0 {
			reservedBits[offsetServiceFlags] = translateBit
		}
		for offset, mask := range reservedBits {
			for bit := range 8 {
				changed := slices.Clone(datagram)
				if changed[offset] |= mask & (1 << bit); changed[offset] != datagram[offset] {
					require.ErrorIs(t, new(Header).Decode(changed), ErrMalformed, "offset %d, bit %d", offset, bit)
				}
			}
		}
	}
}

func TestProposalEndsWithADestinationOrAReturn(t *testing.T) {
	ring := newTestRing(t, 1, firstKey)
	for _, expected := range []Header{sampleHeader, {Flags: FlagReturned}, {Control: ControlGatewayReply}} {
		sent := expected
		sent.NATPort = 2048
		datagram := sealPayload(ring, sent, ipv4Payload)
		require.True(t, isWellFormedInRelease4(datagram))
		var header Header
		require.NoError(t, header.Decode(datagram))
		require.Equal(t, expected, header)
	}
}

package sessiontick

import (
	"bytes"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testHeader = Header{
	Number: 1 << 60, Interval: 150 * time.Millisecond, StalenessMs: 7, Indexes: []uint64{3, 1 << 40},
	SuspectedGateways: []uint64{1 << 63},
}

func newTestKey(index int) *Key { return NewKey(bytes.Repeat([]byte{byte(index)}, KeyLength)) }

func getTestAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr([]string{"192.0.2.1", "2001:db8::1"}[index%2]), uint16(1000+index))
}

func getTestPart(index int) Part {
	return Part{Sequence: uint64(index), Versions: []uint64{256, uint64(index)}}
}

// sealFullBundle returns a bundle for relay 1, and its members' tokens.
func sealFullBundle() (bundle []byte, tokens []Token) {
	var sealer Sealer
	sealer.Start(&testHeader)
	for index := 0; ; index++ {
		token, isAdded := sealer.Add(getTestAddress(index), newTestKey(index), getTestPart(index))
		if !isAdded {
			return sealer.Finish(nil, 1, newTestKey(1)), tokens
		}
		tokens = append(tokens, token)
	}
}

func TestEachMemberOpensOnlyItsOwnTick(t *testing.T) {
	datagram, tokens := sealFullBundle()
	require.LessOrEqual(t, len(datagram), maxBundleLength)
	_, isAuthentic := newTestKey(0).OpenBundle(datagram)
	require.False(t, isAuthentic)
	bundle, isAuthentic := newTestKey(1).OpenBundle(datagram)
	require.True(t, isAuthentic)
	var receipts []Receipt
	bundle.VisitTicks(func(index int, address netip.AddrPort, encoded []byte) {
		var tick Tick
		require.Equal(t, getTestAddress(index), address)
		require.False(t, newTestKey(index+1).Open(encoded, &tick))
		require.True(t, newTestKey(index).Open(encoded, &tick))
		require.Equal(t, Tick{testHeader, getTestPart(index), Receipt{uint8(index), tokens[index]}}, tick)
		receipts = append(receipts, tick.Receipt)
	})
	require.Len(t, receipts, len(tokens))
	number, parsed := ParseReceipts(AppendReceipts(nil, testHeader.Number, receipts...))
	require.Equal(t, testHeader.Number, number)
	require.Equal(t, receipts, slices.Collect(parsed))
}

func TestAlteredDatagramsAreRefused(t *testing.T) {
	bundle, _ := sealFullBundle()
	var sealer Sealer
	sealer.Start(&testHeader)
	sealer.Add(getTestAddress(0), newTestKey(0), Part{Versions: slices.Repeat([]uint64{math.MaxUint64}, 2*MaxVersionCount)})
	single := sealer.Finish(nil, 0, nil)
	require.True(t, newTestKey(0).Open(single, new(Tick)))
	for offset := 1; offset < len(bundle); offset++ {
		altered := slices.Clone(bundle)
		altered[offset] ^= 1
		_, isAuthentic := newTestKey(1).OpenBundle(altered)
		require.False(t, isAuthentic, "offset %d", offset)
	}
	for offset := prefixLength; offset < len(single); offset++ {
		altered := slices.Clone(single)
		altered[offset] ^= 1
		require.False(t, newTestKey(0).Open(altered, new(Tick)), "offset %d", offset)
		require.False(t, newTestKey(0).Open(single[:offset], new(Tick)), "length %d", offset)
	}
}

package model

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
)

// EncodePrefix returns the encoding of prefix in statev1 messages.
func EncodePrefix(prefix netip.Prefix) []byte {
	return append(prefix.Addr().AsSlice(), byte(prefix.Bits()))
}

// RouterAddress returns the address of a subnet's virtual router, which no port can own.
func RouterAddress(subnet netip.Prefix) netip.Addr { return subnet.Addr().Next() }

// addressBits is an address aligned to the most significant bit of high.
type addressBits struct{ high, low uint64 }

func toAddressBits(address netip.Addr) addressBits {
	if address.Is4() {
		// As4 is faster than As16, whose result is stored in two halves and then copied as a whole.
		octets := address.As4()
		return addressBits{high: uint64(binary.BigEndian.Uint32(octets[:])) << 32}
	}
	octets := address.As16()
	return addressBits{binary.BigEndian.Uint64(octets[:8]), binary.BigEndian.Uint64(octets[8:])}
}

func (a addressBits) toAddress(isIPv6 bool) netip.Addr {
	var octets [16]byte
	binary.BigEndian.PutUint64(octets[:8], a.high)
	if !isIPv6 {
		return netip.AddrFrom4([4]byte(octets[:4]))
	}
	binary.BigEndian.PutUint64(octets[8:], a.low)
	return netip.AddrFrom16(octets)
}

// truncate clears all but the first length bits.
func (a addressBits) truncate(length int) addressBits {
	const allBits = ^uint64(0)
	if length <= 64 {
		return addressBits{high: a.high &^ (allBits >> length)}
	}
	return addressBits{a.high, a.low &^ (allBits >> (length - 64))}
}

func (a addressBits) countCommonBits(b addressBits) int {
	if a.high != b.high {
		return bits.LeadingZeros64(a.high ^ b.high)
	}
	return 64 + bits.LeadingZeros64(a.low^b.low)
}

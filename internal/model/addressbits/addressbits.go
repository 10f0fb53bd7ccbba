// Package addressbits converts IP addresses to integers, for comparisons and hashes on the packet path.
package addressbits

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
)

// Bits is an address aligned to the most significant bit of High.
type Bits struct{ High, Low uint64 }

// Convert returns the bits of a valid address.
func Convert(address netip.Addr) Bits {
	if address.Is4() {
		// As4 is faster than As16, whose result is stored in two halves and then copied as a whole.
		octets := address.As4()
		return Bits{High: uint64(binary.BigEndian.Uint32(octets[:])) << 32}
	}
	octets := address.As16()
	return Bits{binary.BigEndian.Uint64(octets[:8]), binary.BigEndian.Uint64(octets[8:])}
}

// ToAddress reverses Convert.
func (a Bits) ToAddress(isIPv6 bool) netip.Addr {
	var octets [16]byte
	binary.BigEndian.PutUint64(octets[:8], a.High)
	if !isIPv6 {
		return netip.AddrFrom4([4]byte(octets[:4]))
	}
	binary.BigEndian.PutUint64(octets[8:], a.Low)
	return netip.AddrFrom16(octets)
}

// Truncate clears all but the first length bits.
func (a Bits) Truncate(length int) Bits {
	const allBits = ^uint64(0)
	if length <= 64 {
		return Bits{High: a.High &^ (allBits >> length)}
	}
	return Bits{a.High, a.Low &^ (allBits >> (length - 64))}
}

// CountCommonBits returns the length of the longest common prefix.
func (a Bits) CountCommonBits(b Bits) int {
	if a.High != b.High {
		return bits.LeadingZeros64(a.High ^ b.High)
	}
	return 64 + bits.LeadingZeros64(a.Low^b.Low)
}

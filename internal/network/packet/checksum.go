package packet

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
)

// Sum adds data to the partial one's complement sum initial (RFC 1071) and returns the folded sum,
// not complemented. Only the last of several chained calls may have data of odd length.
func Sum(data []byte, initial uint16) uint16 {
	// The sum is independent of byte order, so it is computed in little-endian words and swapped.
	sum := uint64(bits.ReverseBytes16(initial))
	carry := uint64(0)
	for ; len(data) >= 128; data = data[128:] {
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data), 0)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[8:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[16:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[24:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[32:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[40:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[48:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[56:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[64:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[72:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[80:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[88:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[96:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[104:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[112:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[120:]), carry)
		sum, carry = bits.Add64(sum, 0, carry)
		sum += carry
	}
	for ; len(data) >= 32; data = data[32:] {
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data), 0)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[8:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[16:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[24:]), carry)
		sum, carry = bits.Add64(sum, 0, carry)
		sum += carry
	}
	sum = sum>>32 + sum&0xffffffff
	for ; len(data) >= 4; data = data[4:] {
		sum += uint64(binary.LittleEndian.Uint32(data))
	}
	for index, value := range data {
		sum += uint64(value) << (8 * index)
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return bits.ReverseBytes16(uint16(sum))
}

// SumPseudoHeader returns the partial sum of the pseudo-header of a transport segment.
func SumPseudoHeader(source, destination netip.Addr, protocol uint8, segmentLength int) uint16 {
	// The 0xffff in an IPv4-mapped address is zero in one's complement, so one layout serves both families.
	var header [36]byte
	*(*[16]byte)(header[:]) = source.As16()
	*(*[16]byte)(header[16:]) = destination.As16()
	header[33] = protocol
	binary.BigEndian.PutUint16(header[34:], uint16(segmentLength))
	return Sum(header[:], 0)
}

// SetIPv4Checksum recomputes the header checksum of the valid IPv4 packet in data.
func SetIPv4Checksum(data []byte) {
	data[10] = 0
	data[11] = 0
	binary.BigEndian.PutUint16(data[10:], ^Sum(data[:int(data[0]&0x0f)*4], 0))
}

// SetTransportChecksum recomputes the checksum of a whole TCP, UDP, ICMP or ICMPv6 segment.
// It leaves a segment of any other protocol unchanged.
func SetTransportChecksum(segment []byte, source, destination netip.Addr, protocol uint8) {
	var field []byte
	switch protocol {
	case ProtocolTCP:
		field = segment[16:18]
	case ProtocolUDP:
		field = segment[6:8]
	case ProtocolICMP, ProtocolICMPv6:
		field = segment[2:4]
	default:
		return
	}
	var initial uint16
	if protocol != ProtocolICMP {
		initial = SumPseudoHeader(source, destination, protocol, len(segment))
	}
	clear(field)
	checksum := ^Sum(segment, initial)
	if checksum == 0 && protocol == ProtocolUDP {
		checksum = 0xffff // Zero means that the datagram has no checksum.
	}
	binary.BigEndian.PutUint16(field, checksum)
}

// DecrementTTL decrements the TTL or hop limit of the valid IP packet in data. If the value is
// 1 or 0 it changes nothing and returns false: the packet must not be forwarded.
func DecrementTTL(data []byte) bool {
	isIPv4 := data[0]>>4 == 4
	ttl := &data[7]
	if isIPv4 {
		ttl = &data[8]
	}
	if *ttl <= 1 {
		return false
	}
	*ttl--
	if isIPv4 {
		// The incremental update (RFC 1624) keeps an incorrect checksum incorrect.
		sum := uint32(^binary.BigEndian.Uint16(data[10:])) + 0xfeff
		binary.BigEndian.PutUint16(data[10:], ^uint16(sum+sum>>16))
	}
	return true
}

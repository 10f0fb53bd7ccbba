package packet

import "encoding/binary"

// ECN is the explicit congestion notification field of an IP header (RFC 3168).
type ECN uint8

// The codepoints of the field.
const (
	ECNNotCapable ECN = 0
	ECNCapable1   ECN = 1
	ECNCapable0   ECN = 2
	ECNCongestion ECN = 3
	// ECNMask selects the field in a traffic class.
	ECNMask = 3
)

// GetECN returns the field of the IP packet in data, or ECNNotCapable if data is too short.
func GetECN(data []byte) ECN {
	switch {
	case len(data) < IPv4HeaderLength:
		return ECNNotCapable
	case data[0]>>4 == 4:
		return ECN(data[1] & ECNMask)
	}
	return ECN(data[1] >> 4 & ECNMask)
}

// SetECN sets the field of the IP packet in data. An incorrect IPv4 checksum stays incorrect (RFC 1624).
func SetECN(data []byte, value ECN) {
	if data[0]>>4 != 4 {
		data[1] = data[1]&^(ECNMask<<4) | byte(value)<<4
		return
	}
	sum := uint32(^binary.BigEndian.Uint16(data[10:])) + uint32(^binary.BigEndian.Uint16(data))
	data[1] = data[1]&^ECNMask | byte(value)
	binary.BigEndian.PutUint16(data[10:], ^Sum(data[:2], uint16(sum+sum>>16)))
}

// DecapsulateECN applies the field of an outer header to the inner IP packet in data (RFC 6040, section 4.2). It
// returns false if the packet must be dropped, because its sender understands no other signal of congestion.
func DecapsulateECN(data []byte, outer ECN) bool {
	if outer == ECNNotCapable {
		return true
	}
	switch inner := GetECN(data); {
	case inner == ECNNotCapable:
		return outer != ECNCongestion
	case outer == ECNCongestion, outer == ECNCapable1 && inner == ECNCapable0:
		SetECN(data, outer)
	}
	return true
}

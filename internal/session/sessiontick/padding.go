package sessiontick

import "encoding/binary"

// paddedPrefixLength covers the kind and the length of a datagram of KindPadded.
const paddedPrefixLength = 1 + 2

// AppendPadded appends a datagram of paddedLength that contains datagram, or only datagram if that does not fit.
func AppendPadded(buffer, datagram []byte, paddedLength int) []byte {
	zeroCount := paddedLength - paddedPrefixLength - len(datagram)
	if zeroCount < 0 {
		return append(buffer, datagram...)
	}
	buffer = binary.LittleEndian.AppendUint16(append(buffer, byte(KindPadded)), uint16(len(datagram)))
	return append(append(buffer, datagram...), make([]byte, zeroCount)...)
}

// RemovePadding reverses AppendPadded. paddedLength is 0 if datagram is not a valid one of KindPadded.
func RemovePadding(datagram []byte) (content []byte, paddedLength int) {
	if kind, _ := GetKind(datagram); kind != KindPadded {
		return datagram, 0
	}
	end := paddedPrefixLength + int(binary.LittleEndian.Uint16(datagram[1:]))
	if end > len(datagram) {
		return datagram, 0
	}
	return datagram[paddedPrefixLength:end], len(datagram)
}

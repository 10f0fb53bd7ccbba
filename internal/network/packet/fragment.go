package packet

import "encoding/binary"

const (
	ipv4OptionEnd       = 0
	ipv4OptionNoOp      = 1
	ipv4OptionCopiedBit = 0x80
	ipv4MoreFragments   = 0x2000
)

// AppendIPv4Fragment appends the fragment of the IPv4 packet in data that starts at byte offset of its payload and is
// at most mtu bytes long. It returns the offset of the next fragment, or 0 after the last one. The packet, whose
// parsed headers are info, may itself be a fragment; mtu must be at least 68.
func AppendIPv4Fragment(buffer, data []byte, info *Info, offset, mtu int) (result []byte, nextOffset int) {
	payload := data[info.TransportOffset+offset : info.Length]
	fragmentField := (info.FragmentOffset + uint16(offset)) >> 3
	if capacity := mtu - info.TransportOffset; len(payload) > capacity {
		payload = payload[:capacity&^7]
		nextOffset = offset + len(payload)
	}
	if nextOffset != 0 || info.MoreFragments {
		fragmentField |= ipv4MoreFragments
	}
	start := len(buffer)
	buffer = append(append(buffer, data[:info.TransportOffset]...), payload...)
	fragment := buffer[start:]
	if offset != 0 {
		eraseUncopiedOptions(fragment[IPv4HeaderLength:info.TransportOffset])
	}
	binary.BigEndian.PutUint16(fragment[2:], uint16(len(fragment)))
	binary.BigEndian.PutUint16(fragment[6:], fragmentField)
	SetIPv4Checksum(fragment)
	return buffer, nextOffset
}

// eraseUncopiedOptions replaces the options that belong only in the first fragment (RFC 791) with no-operation options.
func eraseUncopiedOptions(options []byte) {
	for len(options) >= 2 && options[0] != ipv4OptionEnd {
		length := 1
		if options[0] != ipv4OptionNoOp {
			length = min(max(int(options[1]), 2), len(options))
		}
		if options[0]&ipv4OptionCopiedBit == 0 {
			for index := range length {
				options[index] = ipv4OptionNoOp
			}
		}
		options = options[length:]
	}
}

package core

import (
	"encoding/binary"
	"net/netip"
)

type pathFlags uint8

const (
	// pathRequest asks the receiver to confirm that it accepts the sender's direct packets.
	pathRequest pathFlags = 1 << iota
	// pathSolicit, with pathRequest, asks a receiver without a rule to request one from its frontend.
	pathSolicit
	// pathConfirm says that the sender accepts the receiver's direct packets.
	pathConfirm
	// pathReject says that the sender has no rule for the receiver's direct packets, and returns them to a gateway.
	pathReject
	// pathHandoff is the first byte of a relayed message that is part of a handoff, and no pathMessage.
	pathHandoff
)

// pathMessage is the body of a controlDirectPath message, whose header names the tenant and both bindings. It is
// encoded as the flags, the rate (8 bytes), the sender's local and remote prefix (16 bytes and the length each; IPv4
// prefixes are IPv4-mapped) and the two tokens (4 bytes each). Padding may follow.
type pathMessage struct {
	flags          pathFlags
	bytesPerSecond uint64
	// key is from the side of the host that holds this value: decodePathMessage exchanges the prefixes.
	key flowKey
	// requestToken identifies a pathRequest. confirmedToken is that of the request that a pathConfirm answers.
	requestToken, confirmedToken uint32
}

const (
	encodedPrefixLength = 17
	pathPrefixesOffset  = 9
	pathTokensOffset    = pathPrefixesOffset + 2*encodedPrefixLength
	pathMessageLength   = pathTokensOffset + 8
)

// encode returns the message, padded to minLength.
func (message *pathMessage) encode(minLength int) []byte {
	body := make([]byte, max(pathMessageLength, minLength))
	body[0] = byte(message.flags)
	binary.BigEndian.PutUint64(body[1:], message.bytesPerSecond)
	for index, prefix := range [...]netip.Prefix{message.key.local, message.key.remote} {
		field := body[pathPrefixesOffset+index*encodedPrefixLength:]
		*(*[16]byte)(field) = prefix.Addr().As16()
		field[16] = byte(prefix.Bits())
	}
	binary.BigEndian.PutUint32(body[pathTokensOffset:], message.requestToken)
	binary.BigEndian.PutUint32(body[pathTokensOffset+4:], message.confirmedToken)
	return body
}

func decodePathMessage(body []byte) (message pathMessage, isValid bool) {
	if len(body) < pathTokensOffset {
		return message, false
	}
	decodePrefix := func(index int) netip.Prefix {
		field := body[pathPrefixesOffset+index*encodedPrefixLength:]
		return netip.PrefixFrom(netip.AddrFrom16([16]byte(field)).Unmap(), int(field[16]))
	}
	// Absent tokens are zero, so that the messages of hosts that await an upgrade do not count as malformed.
	var tokens [8]byte
	copy(tokens[:], body[pathTokensOffset:])
	message = pathMessage{
		flags:          pathFlags(body[0]),
		bytesPerSecond: binary.BigEndian.Uint64(body[1:]),
		key:            flowKey{remote: decodePrefix(0), local: decodePrefix(1)},
		requestToken:   binary.BigEndian.Uint32(tokens[:]),
		confirmedToken: binary.BigEndian.Uint32(tokens[4:]),
	}
	return message, message.key.local.IsValid() && message.key.remote.IsValid()
}

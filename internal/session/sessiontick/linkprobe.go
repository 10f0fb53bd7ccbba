package sessiontick

import "encoding/binary"

// linkProbeLength is that of the answer too, so a frontend amplifies nothing.
const linkProbeLength = 1 + numberLength + tokenLength

// BuildLinkProbe returns a datagram of KindLinkProbe. Its number is 0, which selects the frontend's first socket.
func BuildLinkProbe(nonce uint64) []byte { return encodeLinkMessage(KindLinkProbe, nonce) }

// BuildLinkAnswer returns the answer to datagram, or nil unless that is a link probe.
func BuildLinkAnswer(datagram []byte) []byte {
	if nonce, isProbe := parseLinkMessage(KindLinkProbe, datagram); isProbe {
		return encodeLinkMessage(KindLinkAnswer, nonce)
	}
	return nil
}

// ParseLinkAnswer returns the nonce of the probe that datagram answers.
func ParseLinkAnswer(datagram []byte) (nonce uint64, isAnswer bool) {
	return parseLinkMessage(KindLinkAnswer, datagram)
}

func encodeLinkMessage(kind Kind, nonce uint64) []byte {
	datagram := make([]byte, 1+numberLength, linkProbeLength)
	datagram[0] = byte(kind)
	return binary.LittleEndian.AppendUint64(datagram, nonce)
}

func parseLinkMessage(kind Kind, datagram []byte) (nonce uint64, isValid bool) {
	if len(datagram) != linkProbeLength || Kind(datagram[0]) != kind {
		return 0, false
	}
	return binary.LittleEndian.Uint64(datagram[1+numberLength:]), true
}

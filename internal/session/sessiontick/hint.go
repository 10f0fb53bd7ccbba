package sessiontick

import (
	"encoding/binary"
	"slices"
)

// MaxHintLength is the length of a hint's content at most, which keeps its datagram within that of a bundle.
const MaxHintLength = maxBundleLength - hintPrefixLength - tagLength

// hintPrefixLength covers the kind and the number.
const hintPrefixLength = 1 + numberLength

// MakeFirstHintNumber is MakeFirstNumber for a sender's hints. No tick of that sender reaches the result.
func MakeFirstHintNumber(seed uint64, senderIndex int) uint64 {
	return MakeFirstNumber(seed>>1, senderIndex) | 1<<55
}

// SealHint returns the datagram with content, and the token of its receipt. A sender uses each number once with a key.
func (k *Key) SealHint(number uint64, content []byte) (datagram []byte, token Token) {
	prefix := binary.LittleEndian.AppendUint64([]byte{byte(KindHint)}, number)
	copy(k.nonce[:], prefix)
	datagram = k.aead.Seal(slices.Grow(prefix, len(content)+tagLength), k.nonce[:], content, nil)
	return datagram, k.computeHintToken(datagram)
}

// OpenHint takes a datagram for which GetKind returns KindHint. It returns false unless the frontend sealed that with k.
func (k *Key) OpenHint(datagram []byte) (number uint64, content []byte, receipt Receipt, isAuthentic bool) {
	copy(k.nonce[:], datagram[:hintPrefixLength])
	content, err := k.aead.Open(nil, k.nonce[:], datagram[hintPrefixLength:], nil)
	if err != nil {
		return 0, nil, Receipt{}, false
	}
	return binary.LittleEndian.Uint64(datagram[1:]), content, Receipt{Token: k.computeHintToken(datagram)}, true
}

// computeHintToken uses the nonce of KindReceipts, under which nothing is sealed.
func (k *Key) computeHintToken(datagram []byte) Token {
	_, token := k.authenticate(KindReceipts, datagram[1:], nil)
	return token
}

package policy

import (
	"math"
	"math/bits"
	"slices"

	"fathom.example/fathom/internal/model/ruleset"
)

const (
	portWordCount = portCount / 64
	tcpWordOffset = protocolCount
	udpWordOffset = tcpWordOffset + portWordCount
)

// serviceBitmap is the form in which a ServiceSet is built. It has one word for each protocol without ports, all of
// whose bits are equal, followed by a bit for each TCP port and each UDP port.
type serviceBitmap [udpWordOffset + portWordCount]uint64

func (b *serviceBitmap) getWords(protocol uint8) []uint64 {
	switch protocol {
	case ruleset.ProtocolTCP:
		return b[tcpWordOffset:][:portWordCount]
	case ruleset.ProtocolUDP:
		return b[udpWordOffset:][:portWordCount]
	default:
		return b[protocol:][:1]
	}
}

var allServices = slices.Repeat([]uint64{math.MaxUint64}, len(serviceBitmap{}))

// fillWords sets each word to value, whose bits are all equal.
func fillWords(words []uint64, value uint64) {
	if value == 0 {
		clear(words)
	} else {
		copy(words, allServices)
	}
}

// assignRule sets the bits of the services that rule matches to those of value.
func (b *serviceBitmap) assignRule(rule *ruleset.Rule, value uint64) {
	words := b[:]
	if rule.Protocol() != 0 {
		words = b.getWords(rule.Protocol())
	}
	if len(rule.PortRanges()) == 0 {
		fillWords(words, value)
	}
	// The ranges are in ascending order but may overlap, and no port is assigned twice.
	nextPort := 0
	for _, packed := range rule.PortRanges() {
		first, last := ruleset.UnpackPortRange(packed)
		nextPort = max(nextPort, int(first))
		for nextPort <= int(last) {
			bitCount := min(64-nextPort%64, int(last)-nextPort+1)
			mask := uint64(math.MaxUint64) >> (64 - bitCount) << (nextPort % 64)
			words[nextPort/64] = words[nextPort/64]&^mask | value&mask
			nextPort += bitCount
			wholeWordCount := (int(last) + 1 - nextPort) / 64
			fillWords(words[nextPort/64:][:wholeWordCount], value)
			nextPort += 64 * wholeWordCount
		}
	}
}

// appendTo appends the boundaries of the bitmap to an empty set.
func (b *serviceBitmap) appendTo(set ServiceSet) ServiceSet {
	var previousBit uint64
	for protocol := range protocolCount {
		for index, word := range b.getWords(uint8(protocol)) {
			for edges := word ^ (word<<1 | previousBit); edges != 0; edges &= edges - 1 {
				set = append(set, uint32(protocol*portCount+index*64+bits.TrailingZeros64(edges)))
			}
			previousBit = word >> 63
		}
	}
	if previousBit == 1 {
		set = append(set, protocolCount*portCount)
	}
	return set
}

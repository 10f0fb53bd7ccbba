package ruleset

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"
	"sort"
)

const (
	wordBitCount  = 32
	ipv4WordCount = 1
	ipv6WordCount = 4
)

// Address is an IP address in the form that rules are compared with.
type Address struct {
	words     [ipv6WordCount]uint32
	wordCount int
}

// MakeAddress converts a valid address.
func MakeAddress(address netip.Addr) (converted Address) {
	converted.Set(address)
	return converted
}

// Set is MakeAddress without a copy, which would wait for the separate stores of the words.
func (a *Address) Set(address netip.Addr) {
	if address.Is4() {
		octets := address.As4()
		a.words[0] = binary.BigEndian.Uint32(octets[:])
		a.wordCount = ipv4WordCount
		return
	}
	octets := address.As16()
	for index := range a.words {
		a.words[index] = binary.BigEndian.Uint32(octets[4*index:])
	}
	a.wordCount = ipv6WordCount
}

// prefixList is a view of a rule's prefixes of one family, ordered by address and length.
type prefixList struct {
	terms     []uint32
	wordCount int
	count     int
}

func (l prefixList) get(index int) (words []uint32, length int) {
	terms := l.terms[index*(l.wordCount+1):]
	return terms[:l.wordCount], int(terms[l.wordCount])
}

func (l prefixList) decode(index int) netip.Prefix {
	words, length := l.get(index)
	octets := make([]byte, 0, 4*ipv6WordCount)
	for _, word := range words {
		octets = binary.BigEndian.AppendUint32(octets, word)
	}
	address, _ := netip.AddrFromSlice(octets)
	return netip.PrefixFrom(address, length)
}

func (l prefixList) contains(address *Address) bool {
	for index := range l.count {
		if words, length := l.get(index); address.countCommonBits(words) >= length {
			return true
		}
	}
	return false
}

func (a *Address) countCommonBits(words []uint32) int {
	for index, word := range words {
		if difference := word ^ a.words[index]; difference != 0 {
			return index*wordBitCount + bits.LeadingZeros32(difference)
		}
	}
	return len(words) * wordBitCount
}

// ComputeUniformLength returns the length of the widest prefix around address that is entirely inside or
// entirely outside each of the rule's remote prefixes. The two neighbors of address in the list decide that.
func (r *Rule) ComputeUniformLength(address *Address) (uniformLength int) {
	prefixes := r.getPrefixes(address.wordCount)
	successor := sort.Search(prefixes.count, func(index int) bool {
		words, _ := prefixes.get(index)
		return slices.Compare(words, address.words[:address.wordCount]) > 0
	})
	for index := max(successor-1, 0); index < min(successor+1, prefixes.count); index++ {
		words, length := prefixes.get(index)
		uniformLength = max(uniformLength, min(length, address.countCommonBits(words)+1))
	}
	return uniformLength
}

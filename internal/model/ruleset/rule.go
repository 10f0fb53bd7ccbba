// Package ruleset stores the firewall rules of one tenant, and finds those that match a query.
// Rule.Matches defines matching; the index of a large table only gives the same result sooner.
// Package policy decides which queries a packet needs and what their results mean.
package ruleset

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/network/netipcodec"
)

// The protocols whose rules may have port ranges.
const (
	ProtocolTCP = 6
	ProtocolUDP = 17
)

// The number of terms that one remote prefix occupies: the words of the address, then the length.
const (
	ipv4PrefixTermCount = 2
	ipv6PrefixTermCount = 5
)

// Bits of record.flags.
const (
	flagEgress = 1 << iota
	flagDeny
	flagRemoteInternal
	flagRemoteExternal
)

// record is 24 bytes without pointers. Its lists are consecutive in Table.terms from termOffset,
// in the order of the counts.
type record struct {
	id         uint64
	termOffset uint32
	priority   uint16
	// portBuckets has the bit computePortBucket(port) set for each port that the rule can match.
	portBuckets uint16
	protocol    uint8
	flags       uint8

	portRangeCount  uint8
	targetTagCount  uint8
	remoteTagCount  uint8
	ipv4PrefixCount uint8
	ipv6PrefixCount uint8
}

// countServiceAndTagTerms returns the number of terms that precede the prefixes.
func (r *record) countServiceAndTagTerms() int {
	return int(r.portRangeCount) + int(r.targetTagCount) + int(r.remoteTagCount)
}

func (r *record) countTerms() int {
	return r.countServiceAndTagTerms() +
		int(r.ipv4PrefixCount)*ipv4PrefixTermCount + int(r.ipv6PrefixCount)*ipv6PrefixTermCount
}

// rankBitCount is the width of the result of getRank.
const rankBitCount = 17

// getRank orders rules by priority number, then deny before allow.
func (r *record) getRank() uint32 {
	if r.flags&flagDeny != 0 {
		return uint32(r.priority) << 1
	}
	return uint32(r.priority)<<1 | 1
}

// precedes orders rules by rank, then by age.
func (r *record) precedes(other *record) bool {
	return cmp.Or(cmp.Compare(r.getRank(), other.getRank()), cmp.Compare(r.id, other.id)) < 0
}

// Rule is an immutable firewall rule. It stays valid after changes to its table.
type Rule struct {
	record record
	terms  []uint32
}

// Exists reports whether r is not the zero value.
func (r *Rule) Exists() bool { return r.record.id != 0 }

// ID returns the rule's ID.
func (r *Rule) ID() uint64 { return r.record.id }

// Priority returns the rule's priority number.
func (r *Rule) Priority() uint16 { return r.record.priority }

// Egress reports whether the rule's direction is egress rather than ingress.
func (r *Rule) Egress() bool { return r.record.flags&flagEgress != 0 }

// Deny reports whether the rule's action is deny rather than allow.
func (r *Rule) Deny() bool { return r.record.flags&flagDeny != 0 }

// RemoteInternal reports whether the rule matches every remote address in a subnet of the tenant.
func (r *Rule) RemoteInternal() bool { return r.record.flags&flagRemoteInternal != 0 }

// RemoteExternal reports whether the rule matches every peer beyond an uplink.
func (r *Rule) RemoteExternal() bool { return r.record.flags&flagRemoteExternal != 0 }

// Protocol returns the IP protocol number, or 0 for every protocol.
func (r *Rule) Protocol() uint8 { return r.record.protocol }

// PortRanges returns the destination port ranges in ascending order, each made by PackPortRange.
func (r *Rule) PortRanges() []uint32 { return slices.Clip(r.terms[:r.record.portRangeCount]) }

// PackPortRange encodes an inclusive range of ports.
func PackPortRange(first, last uint16) uint32 { return uint32(first)<<16 | uint32(last) }

// UnpackPortRange is the inverse of PackPortRange.
func UnpackPortRange(packed uint32) (first, last uint16) { return uint16(packed >> 16), uint16(packed) }

// TargetTags returns the TagID values of the ports that the rule applies to.
func (r *Rule) TargetTags() []uint32 {
	return slices.Clip(r.terms[r.record.portRangeCount:][:r.record.targetTagCount])
}

// RemoteTags returns the TagID values of the peers that the rule matches.
func (r *Rule) RemoteTags() []uint32 {
	return slices.Clip(r.terms[r.record.portRangeCount:][r.record.targetTagCount:][:r.record.remoteTagCount])
}

// RestrictsRemote reports whether the rule matches only some peers.
func (r *Rule) RestrictsRemote() bool {
	return r.record.flags&(flagRemoteInternal|flagRemoteExternal) != 0 || r.record.remoteTagCount > 0 || r.RemotePrefixCount() > 0
}

// RemotePrefixCount returns the number of remote prefixes.
func (r *Rule) RemotePrefixCount() int {
	return int(r.record.ipv4PrefixCount) + int(r.record.ipv6PrefixCount)
}

// RemotePrefix returns one remote prefix. They are ordered by family, address and length.
func (r *Rule) RemotePrefix(index int) netip.Prefix {
	if ipv4Count := int(r.record.ipv4PrefixCount); index >= ipv4Count {
		return r.getPrefixes(ipv6WordCount).decode(index - ipv4Count)
	}
	return r.getPrefixes(ipv4WordCount).decode(index)
}

// getPrefixes returns the remote prefixes of the family whose addresses have wordCount words.
func (r *Rule) getPrefixes(wordCount int) prefixList {
	terms := r.terms[r.record.countServiceAndTagTerms():]
	ipv4TermCount := int(r.record.ipv4PrefixCount) * ipv4PrefixTermCount
	if wordCount == ipv4WordCount {
		return prefixList{terms: terms, wordCount: wordCount, count: int(r.record.ipv4PrefixCount)}
	}
	return prefixList{terms: terms[ipv4TermCount:], wordCount: wordCount, count: int(r.record.ipv6PrefixCount)}
}

// Encode returns the message that recreates the rule.
func (r *Rule) Encode() *statev1.Rule {
	message := &statev1.Rule{
		Id:             r.ID(),
		Priority:       uint32(r.Priority()),
		Egress:         r.Egress(),
		Deny:           r.Deny(),
		Protocol:       uint32(r.Protocol()),
		PortRanges:     append([]uint32(nil), r.PortRanges()...),
		TargetTagIds:   append([]uint32(nil), r.TargetTags()...),
		RemoteTagIds:   append([]uint32(nil), r.RemoteTags()...),
		RemoteInternal: r.RemoteInternal(),
		RemoteExternal: r.RemoteExternal(),
	}
	for index := range r.RemotePrefixCount() {
		message.RemotePrefixes = append(message.RemotePrefixes, netipcodec.Encode(r.RemotePrefix(index)))
	}
	return message
}

// Decode overwrites r with message. It reuses the memory of r, so r must be the zero value
// or must not have been copied by anything but Table.InsertCopy.
func (r *Rule) Decode(message *statev1.Rule) error {
	if err := checkRule(message); err != nil {
		return fmt.Errorf("rule %d: %w", message.Id, err)
	}
	decoded := record{
		id:             message.Id,
		priority:       uint16(message.Priority),
		portBuckets:    computePortBuckets(message.PortRanges),
		protocol:       uint8(message.Protocol),
		portRangeCount: uint8(len(message.PortRanges)),
		targetTagCount: uint8(len(message.TargetTagIds)),
		remoteTagCount: uint8(len(message.RemoteTagIds)),
		flags: uint8(convertBool(message.Egress)*flagEgress | convertBool(message.Deny)*flagDeny |
			convertBool(message.RemoteInternal)*flagRemoteInternal | convertBool(message.RemoteExternal)*flagRemoteExternal),
	}
	termCount := decoded.countServiceAndTagTerms()
	for _, encoded := range message.RemotePrefixes {
		termCount += len(encoded)/4 + 1
	}
	terms := append(slices.Grow(r.terms[:0], termCount), message.PortRanges...)
	slices.Sort(terms)
	terms = append(terms, message.TargetTagIds...)
	terms = append(terms, message.RemoteTagIds...)
	prefixes := message.RemotePrefixes
	if !slices.IsSortedFunc(prefixes, compareEncodedPrefixes) {
		prefixes = slices.SortedFunc(slices.Values(prefixes), compareEncodedPrefixes)
	}
	for _, encoded := range prefixes {
		if len(encoded) == 4*ipv4WordCount+1 {
			decoded.ipv4PrefixCount++
		} else {
			decoded.ipv6PrefixCount++
		}
		for ; len(encoded) > 1; encoded = encoded[4:] {
			terms = append(terms, binary.BigEndian.Uint32(encoded))
		}
		terms = append(terms, uint32(encoded[0]))
	}
	*r = Rule{decoded, terms}
	return nil
}

func compareEncodedPrefixes(a, b []byte) int { return cmp.Or(len(a)-len(b), bytes.Compare(a, b)) }

// checkRule refuses a message that a record cannot represent exactly.
func checkRule(message *statev1.Rule) error {
	longestCount := max(
		len(message.PortRanges), len(message.TargetTagIds), len(message.RemoteTagIds), len(message.RemotePrefixes))
	switch {
	case longestCount > math.MaxUint8:
		return fmt.Errorf("a list has %d elements; the limit is %d", longestCount, math.MaxUint8)
	case message.Id == 0 || message.Priority > math.MaxUint16 || message.Protocol > math.MaxUint8:
		return fmt.Errorf("its ID, priority %d or protocol %d is out of range", message.Priority, message.Protocol)
	case len(message.PortRanges) > 0 && message.Protocol != ProtocolTCP && message.Protocol != ProtocolUDP:
		return fmt.Errorf("protocol %d cannot have port ranges", message.Protocol)
	}
	for _, encoded := range message.RemotePrefixes {
		byteCount := len(encoded) - 1
		if byteCount != 4*ipv4WordCount && byteCount != 4*ipv6WordCount || int(encoded[byteCount]) > 8*byteCount {
			return fmt.Errorf("prefix %x is malformed: expected 4 or 16 bytes and a length", encoded)
		}
	}
	return nil
}

// convertBool compiles to code without a branch.
func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}

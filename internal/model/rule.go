package model

import (
	"fmt"
	"iter"
	"math"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/network/netipcodec"
)

// Words that one remote prefix occupies in ruleTable.terms: the length, then the address.
const (
	ipv4PrefixWordCount = 2
	ipv6PrefixWordCount = 5
)

// ruleRecord is 24 bytes without pointers. Its lists are consecutive in
// ruleTable.terms from termOffset, in the order of the counts.
type ruleRecord struct {
	id         uint64
	termOffset uint32
	priority   uint16
	// portBuckets has the bit computePortBucket(port) set for each port that the rule can match.
	portBuckets  uint16
	protocol     uint8
	egress, deny bool

	portRangeCount, targetTagCount, remoteTagCount, ipv4PrefixCount, ipv6PrefixCount uint8
}

func (r *ruleRecord) countTerms() int {
	return int(r.portRangeCount) + int(r.targetTagCount) + int(r.remoteTagCount) +
		int(r.ipv4PrefixCount)*ipv4PrefixWordCount + int(r.ipv6PrefixCount)*ipv6PrefixWordCount
}

const portBucketCount, portsPerBucket = 16, 64

func computePortBucket(port uint16) uint16 { return port / portsPerBucket % portBucketCount }

func computePortBuckets(portRanges []uint32) (buckets uint16) {
	if len(portRanges) == 0 {
		return math.MaxUint16
	}
	for _, packed := range portRanges {
		first, last := UnpackPortRange(packed)
		for offset := range min(last/portsPerBucket-first/portsPerBucket+1, portBucketCount) {
			buckets |= 1 << computePortBucket(first+offset*portsPerBucket)
		}
	}
	return buckets
}

// Rule is a read-only view of a firewall rule, valid until the next change to
// the shard. Only Exists may be called on the zero value.
type Rule struct {
	record *ruleRecord
	table  *ruleTable
}

// Exists reports whether r refers to a rule.
func (r Rule) Exists() bool { return r.record != nil }

// ID returns the rule's ID.
func (r Rule) ID() uint64 { return r.record.id }

// Priority returns the rule's priority number.
func (r Rule) Priority() uint16 { return r.record.priority }

// Egress reports whether the rule's direction is egress rather than ingress.
func (r Rule) Egress() bool { return r.record.egress }

// Deny reports whether the rule's action is deny rather than allow.
func (r Rule) Deny() bool { return r.record.deny }

// Protocol returns the IP protocol number, or 0 for every protocol.
func (r Rule) Protocol() uint8 { return r.record.protocol }

func (r Rule) sliceTerms(start, count int) []uint32 {
	return r.table.terms[int(r.record.termOffset)+start:][:count]
}

// PortRanges returns the destination port ranges, each made by PackPortRange.
func (r Rule) PortRanges() []uint32 { return r.sliceTerms(0, int(r.record.portRangeCount)) }

// PackPortRange encodes an inclusive range of ports.
func PackPortRange(first, last uint16) uint32 { return uint32(first)<<16 | uint32(last) }

// UnpackPortRange is the inverse of PackPortRange.
func UnpackPortRange(packed uint32) (first, last uint16) { return uint16(packed >> 16), uint16(packed) }

// TargetTags returns the TagID values of the ports that the rule applies to.
func (r Rule) TargetTags() []uint32 {
	return r.sliceTerms(int(r.record.portRangeCount), int(r.record.targetTagCount))
}

// RemoteTags returns the TagID values of the peers that the rule matches.
func (r Rule) RemoteTags() []uint32 {
	return r.sliceTerms(int(r.record.portRangeCount)+int(r.record.targetTagCount), int(r.record.remoteTagCount))
}

// RemotePrefixCount returns the number of remote prefixes.
func (r Rule) RemotePrefixCount() int {
	return int(r.record.ipv4PrefixCount) + int(r.record.ipv6PrefixCount)
}

// RemotePrefix returns one remote prefix. IPv4 prefixes precede IPv6 prefixes.
func (r Rule) RemotePrefix(index int) netip.Prefix {
	record := r.record
	start := int(record.portRangeCount) + int(record.targetTagCount) + int(record.remoteTagCount)
	ipv4Count := int(record.ipv4PrefixCount)
	if index < ipv4Count {
		words := r.sliceTerms(start+index*ipv4PrefixWordCount, ipv4PrefixWordCount)
		return netip.PrefixFrom(addressBits{high: uint64(words[1]) << 32}.toAddress(false), int(words[0]))
	}
	words := r.sliceTerms(start+ipv4Count*ipv4PrefixWordCount+(index-ipv4Count)*ipv6PrefixWordCount, ipv6PrefixWordCount)
	address := addressBits{uint64(words[1])<<32 | uint64(words[2]), uint64(words[3])<<32 | uint64(words[4])}
	return netip.PrefixFrom(address.toAddress(true), int(words[0]))
}

// Encode returns the message that recreates the rule.
func (r Rule) Encode() *statev1.Rule {
	message := &statev1.Rule{
		Id: r.ID(), Priority: uint32(r.Priority()), Egress: r.Egress(), Deny: r.Deny(), Protocol: uint32(r.Protocol()),
		PortRanges:   slices.Clone(r.PortRanges()),
		TargetTagIds: slices.Clone(r.TargetTags()),
		RemoteTagIds: slices.Clone(r.RemoteTags()),
	}
	for i := range r.RemotePrefixCount() {
		message.RemotePrefixes = append(message.RemotePrefixes, EncodePrefix(r.RemotePrefix(i)))
	}
	return message
}

// ruleTable holds a tenant's rules in no particular order.
type ruleTable struct {
	records []ruleRecord
	// terms is append-only between compactions, so captures can share it.
	terms []uint32
	// index is nil until the table exceeds maxUnindexedRuleCount.
	index           *ruleIndex
	unusedTermCount int
}

func (t *ruleTable) get(position int) Rule { return Rule{&t.records[position], t} }

func (t *ruleTable) iterate() iter.Seq[Rule] {
	return func(yield func(Rule) bool) {
		for i := range t.records {
			if !yield(t.get(i)) {
				return
			}
		}
	}
}

// find returns the position of the rule with this ID, or -1.
func (t *ruleTable) find(id uint64) int {
	for i := range t.records {
		if t.records[i].id == id {
			return i
		}
	}
	return -1
}

// insert adds a rule whose ID is not in the table.
func (t *ruleTable) insert(message *statev1.Rule) error {
	longest := max(len(message.PortRanges), len(message.TargetTagIds), len(message.RemoteTagIds), len(message.RemotePrefixes))
	if longest > math.MaxUint8 {
		return fmt.Errorf("rule %d has a list of %d elements; the limit is %d", message.Id, longest, math.MaxUint8)
	}
	record := ruleRecord{
		id: message.Id, termOffset: uint32(len(t.terms)),
		priority: uint16(message.Priority), protocol: uint8(message.Protocol), egress: message.Egress, deny: message.Deny,
		portBuckets:    computePortBuckets(message.PortRanges),
		portRangeCount: uint8(len(message.PortRanges)),
		targetTagCount: uint8(len(message.TargetTagIds)),
		remoteTagCount: uint8(len(message.RemoteTagIds)),
	}
	terms := append(append(append(t.terms, message.PortRanges...), message.TargetTagIds...), message.RemoteTagIds...)
	var ipv6Terms []uint32
	for _, encoded := range message.RemotePrefixes {
		prefix, err := netipcodec.DecodePrefix(encoded)
		if err != nil {
			return fmt.Errorf("rule %d: %w", message.Id, err)
		}
		length, address := uint32(prefix.Bits()), toAddressBits(prefix.Addr())
		if prefix.Addr().Is4() {
			record.ipv4PrefixCount++
			terms = append(terms, length, uint32(address.high>>32))
		} else {
			record.ipv6PrefixCount++
			ipv6Terms = append(ipv6Terms, length,
				uint32(address.high>>32), uint32(address.high), uint32(address.low>>32), uint32(address.low))
		}
	}
	t.terms, t.records = append(terms, ipv6Terms...), append(t.records, record)
	switch count := len(t.records); {
	case t.index != nil && count <= t.index.capacity():
		t.index.update(t.get(count-1), count-1, true)
	case count > maxUnindexedRuleCount:
		t.index = buildRuleIndex(t)
	}
	return nil
}

// remove deletes the rule at position and moves the last rule there.
func (t *ruleTable) remove(position int) {
	last := len(t.records) - 1
	if t.index != nil {
		t.index.update(t.get(position), position, false)
		if position != last {
			t.index.update(t.get(last), last, false)
			t.index.update(t.get(last), position, true)
		}
	}
	t.unusedTermCount += t.records[position].countTerms()
	t.records[position] = t.records[last]
	t.records = t.records[:last]
	if t.unusedTermCount*2 > len(t.terms) {
		t.compactTerms()
	}
}

func (t *ruleTable) compactTerms() {
	terms := make([]uint32, 0, len(t.terms)-t.unusedTermCount)
	for i := range t.records {
		record := &t.records[i]
		offset := len(terms)
		terms = append(terms, t.terms[record.termOffset:][:record.countTerms()]...)
		record.termOffset = uint32(offset)
	}
	t.terms, t.unusedTermCount = terms, 0
}

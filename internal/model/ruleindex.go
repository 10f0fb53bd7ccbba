package model

import (
	"math/bits"
	"net/netip"
	"slices"
)

// maxUnindexedRuleCount is the table size up to which a scan replaces the
// index; see journal/rule-lookup.md. scanCandidates supports at most 64.
const maxUnindexedRuleCount = 32

const (
	protocolBucketCount = 6 // The smallest modulus that separates TCP, UDP, ICMP and ICMPv6.
	portDigitBits       = 4
	portDigitCount      = 16 / portDigitBits
	portDigitValueCount = 1 << portDigitBits
	tagBucketCount      = 64
	prefixBucketCount   = 256
)

// First rows of the sections of a ruleIndex.
const (
	directionRows    = 0
	protocolRows     = directionRows + 2
	portRows         = protocolRows + protocolBucketCount
	anyTargetRow     = portRows + portDigitCount*portDigitValueCount
	targetTagRows    = anyTargetRow + 1
	anyRemoteRow     = targetTagRows + tagBucketCount
	remoteTagRows    = anyRemoteRow + 1
	remotePrefixRows = remoteTagRows + tagBucketCount
	ruleIndexRows    = remotePrefixRows + prefixBucketCount
)

// RuleQuery describes one end of a flow for VisitCandidateRules.
type RuleQuery struct {
	Egress                 bool
	TargetTags, RemoteTags []TagID
	RemoteAddress          netip.Addr
	// AnyService makes the query ignore Protocol and Port.
	AnyService bool
	Protocol   uint8
	Port       uint16
}

// scanCandidates is VisitCandidateRules for a table without an index. The scan has no branch
// that depends on a rule, because the CPU mispredicts those when each packet is of another tenant.
func (t *ruleTable) scanCandidates(query *RuleQuery, visit func(Rule)) {
	isEgress, protocol, portBucket, isAnyService := query.Egress, query.Protocol, computePortBucket(query.Port), boolToInt(query.AnyService)
	var candidates uint64
	for i := len(t.records) - 1; i >= 0; i-- {
		record := &t.records[i]
		hasService := (boolToInt(record.protocol == protocol) | boolToInt(record.protocol == 0)) & int(record.portBuckets>>portBucket)
		candidates = candidates<<1 | uint64(boolToInt(record.egress == isEgress)&(hasService|isAnyService))
	}
	for ; candidates != 0; candidates &= candidates - 1 {
		visit(t.get(bits.TrailingZeros64(candidates)))
	}
}

// ruleIndex is a bit matrix with a column per rule and a row per bucket of
// field values. Intersecting a query's rows gives a superset of the matching
// rules. Adding or removing a rule changes only its column.
type ruleIndex struct {
	words       []uint64
	wordsPerRow int
	// prefixLengths lists, by family, the lengths of remote prefixes in use.
	prefixLengths [2][]prefixLengthUse
}

type prefixLengthUse struct{ length, count int32 }

func buildRuleIndex(table *ruleTable) *ruleIndex {
	wordsPerRow := 1 << bits.Len(uint(len(table.records)-1)/64)
	index := &ruleIndex{words: make([]uint64, ruleIndexRows*wordsPerRow), wordsPerRow: wordsPerRow}
	for position := range table.records {
		index.update(table.get(position), position, true)
	}
	return index
}

func (x *ruleIndex) capacity() int { return x.wordsPerRow * 64 }

func boolToInt(value bool) int {
	if value {
		return 1
	}
	return 0
}

func computePortRow(digit int, value uint32) int {
	return portRows + digit*portDigitValueCount + int(value%portDigitValueCount)
}

func computePrefixRow(address addressBits, length int) int {
	address = address.truncate(length)
	return remotePrefixRows + int(mixWords(mixWords(address.high, address.low), uint64(length))%prefixBucketCount)
}

// update sets or clears the bits of rule in the column at position.
func (x *ruleIndex) update(rule Rule, position int, isPresent bool) {
	column, bit := x.words[position/64:], uint64(1)<<(position%64)
	value := bit * uint64(boolToInt(isPresent))
	mark := func(row int) { column[row*x.wordsPerRow] = column[row*x.wordsPerRow]&^bit | value }

	mark(directionRows + boolToInt(rule.Egress()))
	for bucket := range protocolBucketCount {
		if rule.Protocol() == 0 || int(rule.Protocol())%protocolBucketCount == bucket {
			mark(protocolRows + bucket)
		}
	}
	ranges := rule.PortRanges()
	if len(ranges) == 0 {
		ranges = []uint32{PackPortRange(0, 65535)}
	}
	for _, packed := range ranges {
		first, last := UnpackPortRange(packed)
		for digit := range portDigitCount {
			low, high := uint32(first)>>(digit*portDigitBits), uint32(last)>>(digit*portDigitBits)
			for value := low; value <= min(high, low+portDigitValueCount-1); value++ {
				mark(computePortRow(digit, value))
			}
		}
	}
	if len(rule.TargetTags()) == 0 {
		mark(anyTargetRow)
	}
	for _, tag := range rule.TargetTags() {
		mark(targetTagRows + int(tag%tagBucketCount))
	}
	if len(rule.RemoteTags()) == 0 && rule.RemotePrefixCount() == 0 {
		mark(anyRemoteRow)
	}
	for _, tag := range rule.RemoteTags() {
		mark(remoteTagRows + int(tag%tagBucketCount))
	}
	for i := range rule.RemotePrefixCount() {
		prefix := rule.RemotePrefix(i)
		mark(computePrefixRow(toAddressBits(prefix.Addr()), prefix.Bits()))
		x.countPrefixLength(prefix, isPresent)
	}
}

func (x *ruleIndex) countPrefixLength(prefix netip.Prefix, isAdded bool) {
	uses := &x.prefixLengths[boolToInt(prefix.Addr().Is4())]
	length := int32(prefix.Bits())
	switch i := slices.IndexFunc(*uses, func(use prefixLengthUse) bool { return use.length == length }); {
	case i < 0:
		*uses = append(*uses, prefixLengthUse{length, 1})
	case isAdded:
		(*uses)[i].count++
	case (*uses)[i].count > 1:
		(*uses)[i].count--
	default:
		*uses = slices.Delete(*uses, i, i+1)
	}
}

// ruleBlockWordCount is the number of words of each row that a query processes at a time.
const ruleBlockWordCount = 16

func (x *ruleIndex) visitCandidates(table *ruleTable, query *RuleQuery, visit func(Rule)) {
	wordCount := (len(table.records) + 63) / 64
	for start := 0; start < wordCount; start += ruleBlockWordCount {
		var block [ruleBlockWordCount]uint64
		candidates := block[:min(ruleBlockWordCount, wordCount-start)]
		x.computeCandidates(query, start, candidates)
		for i, word := range candidates {
			for ; word != 0; word &= word - 1 {
				visit(table.get((start+i)*64 + bits.TrailingZeros64(word)))
			}
		}
	}
}

// computeCandidates fills the zeroed candidates with the query's result from word start.
func (x *ruleIndex) computeCandidates(query *RuleQuery, start int, candidates []uint64) {
	getRow := func(row int) []uint64 { return x.words[row*x.wordsPerRow+start:][:len(candidates)] }
	addRow := func(union []uint64, row int) {
		for i, word := range getRow(row)[:len(union)] {
			union[i] |= word
		}
	}
	var block [ruleBlockWordCount]uint64
	remotes := block[:len(candidates)]
	for _, tag := range query.TargetTags {
		addRow(candidates, targetTagRows+int(tag%tagBucketCount))
	}
	for _, tag := range query.RemoteTags {
		addRow(remotes, remoteTagRows+int(tag%tagBucketCount))
	}
	address := toAddressBits(query.RemoteAddress)
	for _, use := range x.prefixLengths[boolToInt(query.RemoteAddress.Is4())] {
		addRow(remotes, computePrefixRow(address, int(use.length)))
	}
	anyTarget, anyRemote := getRow(anyTargetRow), getRow(anyRemoteRow)
	direction := getRow(directionRows + boolToInt(query.Egress))
	for i := range candidates {
		candidates[i] = (candidates[i] | anyTarget[i]) & (remotes[i] | anyRemote[i]) & direction[i]
	}
	if query.AnyService {
		return
	}
	port := uint32(query.Port)
	protocol := getRow(protocolRows + int(query.Protocol)%protocolBucketCount)
	digit0, digit1 := getRow(computePortRow(0, port)), getRow(computePortRow(1, port>>portDigitBits))
	digit2, digit3 := getRow(computePortRow(2, port>>(2*portDigitBits))), getRow(computePortRow(3, port>>(3*portDigitBits)))
	for i := range candidates {
		candidates[i] &= protocol[i] & digit0[i] & digit1[i] & digit2[i] & digit3[i]
	}
}

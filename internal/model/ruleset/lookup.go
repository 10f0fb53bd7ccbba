package ruleset

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"
)

const (
	portBucketCount = 16
	portsPerBucket  = 64
)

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

// scan calls visit with the offset of each rule that matches query and is not in an index.
func (t *Table) scan(query *Query, visit func(offset int)) {
	if t.index != nil && t.index.unindexedCount == 0 {
		return
	}
	for start := 0; start < len(t.records); start += 64 {
		candidates := selectCandidates(t.records[start:min(start+64, len(t.records))], query)
		for ; candidates != 0; candidates &= candidates - 1 {
			offset := start + bits.TrailingZeros64(candidates)
			if t.index != nil && t.index.columns[offset] != noColumn {
				continue
			}
			if rule := t.getRule(offset); rule.Matches(query) {
				visit(offset)
			}
		}
	}
}

// selectCandidates returns a bit for each of at most 64 records that may match query. It has no branch
// that depends on a rule, because the CPU mispredicts those when each packet is of another tenant.
func selectCandidates(records []record, query *Query) (candidates uint64) {
	direction := uint8(convertBool(query.Egress) * flagEgress)
	protocol := query.Protocol
	portBucket := computePortBucket(query.Port)
	isAnyService := convertBool(query.AnyService)
	for offset := len(records) - 1; offset >= 0; offset-- {
		stored := &records[offset]
		hasProtocol := convertBool(stored.protocol == protocol) | convertBool(stored.protocol == 0)
		hasService := hasProtocol&int(stored.portBuckets>>portBucket) | isAnyService
		candidates = candidates<<1 | uint64(convertBool(stored.flags&flagEgress == direction)&hasService)
	}
	return candidates
}

// FindDeciding returns the matching rule with the lowest priority number, where deny wins a tie, or the
// ID 0 if no rule matches. Among a few equal rules it returns the oldest. It does not allocate.
func (t *Table) FindDeciding(query *Query) (id uint64, isDeny bool) {
	var best *record
	consider := func(offset int) {
		if candidate := &t.records[offset]; best == nil || candidate.precedes(best) {
			best = candidate
		}
	}
	t.scan(query, consider)
	if t.index != nil {
		t.index.directions[convertBool(query.Egress)].visitLowestRanks(query, consider)
	}
	if best == nil {
		return 0, false
	}
	return best.id, best.flags&flagDeny != 0
}

// Matches is the set of rules that match a query, valid until the next change to their table.
// It can be reused, which avoids allocations.
type Matches struct {
	table *Table
	// columns has a bit for each matching rule of classifier.
	classifier *classifier
	columns    []uint64
	// scannedOffsets holds the other matching rules.
	scannedOffsets []uint16
	sortKeys       []uint64
}

// FindAll overwrites matches with the rules that match query.
func (t *Table) FindAll(query *Query, matches *Matches) {
	matches.table = t
	matches.columns = matches.columns[:0]
	matches.scannedOffsets = matches.scannedOffsets[:0]
	t.scan(query, func(offset int) { matches.scannedOffsets = append(matches.scannedOffsets, uint16(offset)) })
	if t.index == nil {
		return
	}
	matches.classifier = &t.index.directions[convertBool(query.Egress)]
	wordCount := matches.classifier.wordCount
	buffer := slices.Grow(matches.columns, 2*wordCount)[:2*wordCount]
	matches.columns = matches.classifier.match(query, buffer)
}

// AppendKey appends a self-delimiting encoding of the set. Sets with equal keys have equal rules.
func (m *Matches) AppendKey(key []byte) []byte {
	key = binary.LittleEndian.AppendUint64(key, m.table.revision)
	key = binary.LittleEndian.AppendUint16(key, uint16(len(m.columns)))
	key = binary.LittleEndian.AppendUint16(key, uint16(len(m.scannedOffsets)))
	for _, word := range m.columns {
		key = binary.LittleEndian.AppendUint64(key, word)
	}
	for _, offset := range m.scannedOffsets {
		key = binary.LittleEndian.AppendUint16(key, offset)
	}
	return key
}

// InOverrideOrder iterates over the rules so that each one overrides those before it.
func (m *Matches) InOverrideOrder() iter.Seq[Rule] {
	return func(yield func(Rule) bool) {
		m.sortKeys = m.sortKeys[:0]
		add := func(offset int) {
			m.sortKeys = append(m.sortKeys, uint64(m.table.records[offset].getRank())<<16|uint64(offset))
		}
		for _, offset := range m.scannedOffsets {
			add(int(offset))
		}
		m.classifier.visitOffsets(m.columns, maxRuleCount, add)
		slices.Sort(m.sortKeys)
		for _, key := range slices.Backward(m.sortKeys) {
			if !yield(m.table.getRule(int(uint16(key)))) {
				return
			}
		}
	}
}

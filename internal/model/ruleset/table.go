package ruleset

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"unsafe"
)

// maxRuleCount lets 16 bits hold an offset or a column. It is above the highest quota.
const maxRuleCount = math.MaxUint16 - 1

// A table within both limits is scanned and has no index; see journal/decisions/rule-lookup.md.
const (
	maxScannedRuleCount = 64
	maxScannedTermCount = 256
)

// Table holds rules in no particular order. The zero value is empty.
type Table struct {
	records []record
	// terms is append-only and is replaced as a whole, so that rules and captures can share it.
	terms []uint32
	// large, unless it is nil, replaces terms.
	large *largeTable
	// index is nil unless UpdateIndex has found the table too large to scan.
	index         *tableIndex
	revision      uint64
	usedTermCount int
}

// A table gets a largeTable when it exceeds one of these limits.
const (
	maxCompactRuleCount = 256
	maxCompactTermCount = 2048
)

// largeTable makes a change take constant time: it neither searches the records nor copies terms.
type largeTable struct {
	// terms is parallel to Table.records.
	terms   [][]uint32
	offsets map[uint64]int
}

// lastRevision is shared by all tables, so that a revision also identifies its table.
var lastRevision atomic.Uint64

func (t *Table) advanceRevision() { t.revision = lastRevision.Add(1) }

// Len returns the number of rules.
func (t *Table) Len() int { return len(t.records) }

func (t *Table) getRule(offset int) Rule {
	stored := &t.records[offset]
	if t.large != nil {
		return Rule{record: *stored, terms: t.large.terms[offset]}
	}
	return Rule{record: *stored, terms: t.terms[stored.termOffset:][:stored.countTerms()]}
}

// All iterates over the rules.
func (t *Table) All() iter.Seq[Rule] {
	return func(yield func(Rule) bool) {
		for offset := range t.records {
			if !yield(t.getRule(offset)) {
				return
			}
		}
	}
}

// findOffset returns the offset in records of the rule with this ID, or -1.
func (t *Table) findOffset(id uint64) int {
	if t.large != nil {
		if offset, found := t.large.offsets[id]; found {
			return offset
		}
		return -1
	}
	for offset := range t.records {
		if t.records[offset].id == id {
			return offset
		}
	}
	return -1
}

// Get returns the rule with this ID.
func (t *Table) Get(id uint64) (Rule, bool) {
	if offset := t.findOffset(id); offset >= 0 {
		return t.getRule(offset), true
	}
	return Rule{}, false
}

// growSlowly makes room for count more elements, and for an eighth of the length. append would double a short slice, which
// wastes a quarter of the memory of a million small tables.
func growSlowly[T any](elements []T, count int) []T {
	if len(elements)+count <= cap(elements) {
		return elements
	}
	return append(slices.Grow([]T(nil), len(elements)+len(elements)/8+count), elements...)
}

// Insert adds a rule whose ID is not in the table. Lookups scan it until UpdateIndex has reached it.
func (t *Table) Insert(rule Rule) error {
	if len(t.records) == maxRuleCount {
		return fmt.Errorf("rule %d exceeds the limit of %d rules", rule.ID(), maxRuleCount)
	}
	if t.large != nil {
		t.large.appendRule(rule)
	} else {
		rule.record.termOffset = uint32(len(t.terms))
		t.terms = append(growSlowly(t.terms, len(rule.terms)), rule.terms...)
	}
	t.records = append(growSlowly(t.records, 1), rule.record)
	t.usedTermCount += len(rule.terms)
	if t.large == nil && (t.Len() > maxCompactRuleCount || t.usedTermCount > maxCompactTermCount) {
		t.convertToLarge()
	}
	if t.index != nil {
		t.index.appendUnindexed()
	}
	t.advanceRevision()
	return nil
}

// InsertCopy is Insert for a rule whose memory the caller reuses.
func (t *Table) InsertCopy(rule Rule) error {
	if t.large != nil {
		rule.terms = slices.Clone(rule.terms)
	}
	return t.Insert(rule)
}

func (l *largeTable) appendRule(rule Rule) {
	l.offsets[rule.ID()] = len(l.terms)
	l.terms = append(l.terms, rule.terms)
}

func (t *Table) convertToLarge() {
	large := &largeTable{offsets: map[uint64]int{}}
	for rule := range t.All() {
		large.appendRule(rule)
	}
	t.large = large
	t.terms = nil
}

// Remove deletes and returns the rule with this ID.
func (t *Table) Remove(id uint64) (Rule, bool) {
	offset := t.findOffset(id)
	if offset < 0 {
		return Rule{}, false
	}
	removed := t.getRule(offset)
	if t.index != nil {
		t.index.remove(t, offset)
	}
	lastOffset := len(t.records) - 1
	t.records[offset] = t.records[lastOffset]
	if t.large != nil {
		t.large.terms[offset] = t.large.terms[lastOffset]
		t.large.terms = slices.Delete(t.large.terms, lastOffset, lastOffset+1)
		t.large.offsets[t.records[offset].id] = offset
		delete(t.large.offsets, id)
	}
	t.records = t.records[:lastOffset]
	t.usedTermCount -= len(removed.terms)
	if len(t.terms) > 2*t.usedTermCount {
		t.compactTerms()
	}
	t.advanceRevision()
	return removed, true
}

func (t *Table) compactTerms() {
	terms := make([]uint32, 0, t.usedTermCount)
	for offset := range t.records {
		ruleTerms := t.getRule(offset).terms
		t.records[offset].termOffset = uint32(len(terms))
		terms = append(terms, ruleTerms...)
	}
	t.terms = terms
}

// Capture returns a table that shares memory with t and supports only All. Unshare must precede the next change to t.
func (t *Table) Capture() Table { return Table{records: t.records, terms: t.terms, large: t.large} }

// Unshare keeps later changes from affecting earlier captures.
func (t *Table) Unshare() {
	t.records = slices.Clone(t.records)
	if t.large != nil {
		t.large = &largeTable{terms: slices.Clone(t.large.terms), offsets: t.large.offsets}
	}
}

// Extract moves the rules of a table without an index to a new table of their exact size. It leaves t empty
// and overwrites its memory later, so no rule of t may have been retained.
func (t *Table) Extract() Table {
	extracted := *t
	extracted.records = slices.Clone(t.records)
	extracted.terms = slices.Clone(t.terms)
	*t = Table{records: t.records[:0], terms: t.terms[:0]}
	return extracted
}

// GetLookupMemory returns the memory that a lookup reads first, for prefetching.
func (t *Table) GetLookupMemory() (first, second []byte) {
	if t.index != nil {
		return viewBytes(unsafe.Slice(t.index, 1)), nil
	}
	return viewBytes(t.records), viewBytes(t.terms)
}

func viewBytes[T any](values []T) []byte {
	first := unsafe.SliceData(values)
	return unsafe.Slice((*byte)(unsafe.Pointer(first)), uintptr(len(values))*unsafe.Sizeof(*first))
}

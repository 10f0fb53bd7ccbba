package ruleset

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

// maxRuleCount lets 16 bits hold an offset or a column. It is above the highest quota.
const maxRuleCount = math.MaxUint16 - 1

// A table within both limits is scanned and has no index; see journal/rule-lookup.md.
const (
	maxScannedRuleCount = 32
	maxScannedTermCount = 192
)

// Table holds rules in no particular order. The zero value is empty.
type Table struct {
	records []record
	// terms is append-only and is replaced as a whole, so that rules and captures can share it.
	terms []uint32
	// index is nil unless UpdateIndex has found the table too large to scan.
	index           *tableIndex
	revision        uint64
	unusedTermCount int
}

// lastRevision is shared by all tables, so that a revision also identifies its table.
var lastRevision atomic.Uint64

func (t *Table) advanceRevision() { t.revision = lastRevision.Add(1) }

// Len returns the number of rules.
func (t *Table) Len() int { return len(t.records) }

func (t *Table) getRule(offset int) Rule {
	stored := &t.records[offset]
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

// Insert adds a rule whose ID is not in the table. Lookups scan it until UpdateIndex has reached it.
func (t *Table) Insert(message *statev1.Rule) (Rule, error) {
	if len(t.records) == maxRuleCount {
		return Rule{}, fmt.Errorf("rule %d exceeds the limit of %d rules", message.Id, maxRuleCount)
	}
	decoded, terms, err := decodeRule(message, t.terms)
	if err != nil {
		return Rule{}, err
	}
	t.terms = terms
	t.records = append(t.records, decoded)
	if t.index != nil {
		t.index.appendUnindexed()
	}
	t.advanceRevision()
	return t.getRule(len(t.records) - 1), nil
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
	t.records = t.records[:lastOffset]
	t.unusedTermCount += len(removed.terms)
	if t.unusedTermCount*2 > len(t.terms) {
		t.compactTerms()
	}
	t.advanceRevision()
	return removed, true
}

func (t *Table) compactTerms() {
	terms := make([]uint32, 0, len(t.terms)-t.unusedTermCount)
	for offset := range t.records {
		ruleTerms := t.getRule(offset).terms
		t.records[offset].termOffset = uint32(len(terms))
		terms = append(terms, ruleTerms...)
	}
	t.terms = terms
	t.unusedTermCount = 0
}

// Capture returns a table for reading that shares memory with t. Unshare must precede the next change to t.
func (t *Table) Capture() Table {
	return Table{records: t.records, terms: t.terms, revision: lastRevision.Add(1)}
}

// Unshare keeps later changes from affecting earlier captures.
func (t *Table) Unshare() { t.records = slices.Clone(t.records) }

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

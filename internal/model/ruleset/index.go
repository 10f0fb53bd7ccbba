package ruleset

import (
	"math"
	"slices"
)

const noColumn = math.MaxUint16

// tableIndex keeps a classifier per direction in step with a Table. A change takes effect in constant time:
// a new rule is scanned and a removed one is masked, until UpdateIndex has added or removed their keys.
type tableIndex struct {
	unindexedCount int
	// directions has the classifier of the ingress rules, then that of the egress rules.
	directions [2]classifier
	// columns is parallel to Table.records. It has noColumn for each of the unindexedCount scanned rules.
	columns []uint16
	// masked holds the removed rules whose keys are still in a classifier.
	masked []maskedRule
}

type maskedRule struct {
	rule   Rule
	column int
}

func (x *tableIndex) getClassifier(stored *record) *classifier {
	return &x.directions[convertBool(stored.flags&flagEgress != 0)]
}

func (x *tableIndex) appendUnindexed() {
	x.columns = append(x.columns, noColumn)
	x.unindexedCount++
}

// remove is called before table replaces the rule at offset with its last rule.
func (x *tableIndex) remove(table *Table, offset int) {
	if column := int(x.columns[offset]); column == noColumn {
		x.unindexedCount--
	} else {
		x.getClassifier(&table.records[offset]).mask(column)
		x.masked = append(x.masked, maskedRule{table.getRule(offset), column})
	}
	lastOffset := len(x.columns) - 1
	if column := int(x.columns[lastOffset]); column != noColumn {
		x.getClassifier(&table.records[lastOffset]).offsets[column] = uint16(offset)
	}
	x.columns[offset] = x.columns[lastOffset]
	x.columns = x.columns[:lastOffset]
}

// UpdateIndex adds or removes about maxKeyCount keys of the index, at about 100 ns each, and reports whether the
// index is then complete. It changes the cost of lookups, never their result.
func (t *Table) UpdateIndex(maxKeyCount int) (isComplete bool) {
	if t.index == nil && !t.isScannable(1) {
		t.index = &tableIndex{columns: slices.Repeat([]uint16{noColumn}, t.Len()), unindexedCount: t.Len()}
	}
	index := t.index
	if index == nil || index.isComplete() {
		return true
	}
	t.advanceRevision()
	if t.isScannable(2) {
		t.index = nil
		return true
	}
	// A classifier reuses every column that is not live, so masked rules must leave before any rule is added.
	for maxKeyCount > 0 && len(index.masked) > 0 {
		masked := &index.masked[0]
		maxKeyCount -= index.getClassifier(&masked.rule.record).remove(&masked.rule, masked.column)
		*masked = maskedRule{}
		index.masked = index.masked[1:]
	}
	for offset := 0; maxKeyCount > 0 && index.unindexedCount > 0; offset++ {
		if index.columns[offset] == noColumn {
			rule := t.getRule(offset)
			column, keyCount := index.getClassifier(&rule.record).add(&rule, offset)
			index.columns[offset] = uint16(column)
			index.unindexedCount--
			maxKeyCount -= keyCount
		}
	}
	return index.isComplete()
}

func (x *tableIndex) isComplete() bool { return x.unindexedCount == 0 && len(x.masked) == 0 }

// isScannable reports whether a table of factor times this size needs no index.
func (t *Table) isScannable(factor int) bool {
	return factor*t.Len() <= maxScannedRuleCount && factor*t.usedTermCount <= maxScannedTermCount
}

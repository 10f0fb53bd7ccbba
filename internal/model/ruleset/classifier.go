package ruleset

import (
	"math"
	"math/bits"
)

// The conditions of a rule. It matches a query that meets all three.
const (
	serviceCondition = iota
	targetCondition
	remoteCondition
	conditionCount
)

// The rows of a classifier.
const (
	liveRow = iota
	remoteInternalRow
	remoteExternalRow
	// unconditionalRows mark, for each condition, the rules for which every query meets it.
	unconditionalRows
	// rankRows hold the ranks transposed, so that the lowest of many is found 64 rules at a time.
	rankRows = unconditionalRows + conditionCount
	rowCount = rankRows + rankBitCount
)

const (
	// maxComparedRuleCount is the number of matching rules up to which their ranks are compared one by one.
	maxComparedRuleCount = 16
	// The sizes of stack buffers for a small classifier, and for one at the default and at the highest rule quota.
	smallWordCount  = 4
	mediumWordCount = 32
	largeWordCount  = 160
)

// classifier finds the matching rules of one direction without visiting any rule. Each rule has a column, a
// query's keys give a set of columns for each condition, and the intersection of those sets is the exact result.
type classifier struct {
	// rows holds rowCount bitmaps of wordCount words, with a bit for each column.
	rows      []uint64
	wordCount int
	// offsets locates each column's rule in Table.records.
	offsets []uint16
	keys    keyTable
}

func (c *classifier) getRow(row int) []uint64 { return c.rows[row*c.wordCount:][:c.wordCount] }

func (c *classifier) assignBit(row, column, value int) {
	word := &c.getRow(row)[column/64]
	*word = *word&^(1<<(column%64)) | uint64(value)<<(column%64)
}

// mask keeps the rule in column from matching.
func (c *classifier) mask(column int) { c.assignBit(liveRow, column, 0) }

// allocateColumn returns the lowest column that is not live.
func (c *classifier) allocateColumn() int {
	for index, word := range c.getRow(liveRow) {
		if word != math.MaxUint64 {
			return index*64 + bits.TrailingZeros64(^word)
		}
	}
	rows := make([]uint64, rowCount*(c.wordCount+1))
	for row := range rowCount {
		copy(rows[row*(c.wordCount+1):], c.getRow(row))
	}
	c.rows = rows
	c.wordCount++
	c.offsets = append(c.offsets, make([]uint16, 64)...)
	return (c.wordCount - 1) * 64
}

// add returns the column of rule and the number of keys added.
func (c *classifier) add(rule *Rule, offset int) (column, keyCount int) {
	column = c.allocateColumn()
	c.offsets[column] = uint16(offset)
	c.assignBit(liveRow, column, 1)
	c.assignBit(remoteInternalRow, column, convertBool(rule.RemoteInternal()))
	c.assignBit(remoteExternalRow, column, convertBool(rule.RemoteExternal()))
	c.assignBit(unconditionalRows+serviceCondition, column, convertBool(rule.Protocol() == 0))
	c.assignBit(unconditionalRows+targetCondition, column, convertBool(len(rule.TargetTags()) == 0))
	c.assignBit(unconditionalRows+remoteCondition, column, convertBool(!rule.RestrictsRemote()))
	for index := range rankBitCount {
		c.assignBit(rankRows+index, column, int(rule.record.getRank()>>index&1))
	}
	return column, c.keys.update(rule, keyUpdate{column: column, delta: 1})
}

// remove deletes the keys of a masked rule, and returns their number.
func (c *classifier) remove(rule *Rule, column int) (keyCount int) {
	return c.keys.update(rule, keyUpdate{column: column, delta: -1})
}

// match returns the columns that match query. It stores them in buffer, which needs 2*wordCount words.
func (c *classifier) match(query *Query, buffer []uint64) []uint64 {
	columns := buffer[:c.wordCount]
	union := buffer[c.wordCount:][:len(columns)]
	copy(columns, c.getRow(liveRow))
	for condition := range conditionCount {
		unconditional := c.getRow(unconditionalRows + condition)
		if condition == serviceCondition && query.AnyService || isSubset(columns, unconditional) {
			continue
		}
		copy(union, unconditional)
		if condition == remoteCondition && query.IsRemoteInternal {
			addBitmap(union, c.getRow(remoteInternalRow))
		}
		if condition == remoteCondition && query.IsRemoteExternal {
			addBitmap(union, c.getRow(remoteExternalRow))
		}
		c.keys.addMatches(union, condition, query)
		for index := range columns {
			columns[index] &= union[index]
		}
	}
	return columns
}

func isSubset(bitmap, other []uint64) bool {
	for index, word := range other[:len(bitmap)] {
		if bitmap[index]&^word != 0 {
			return false
		}
	}
	return true
}

// addBitmap adds bitmap to union, which is at least as long. The loop is unrolled because it dominates large lookups.
func addBitmap(union, bitmap []uint64) {
	for len(bitmap) >= 8 && len(union) >= 8 {
		union[0] |= bitmap[0]
		union[1] |= bitmap[1]
		union[2] |= bitmap[2]
		union[3] |= bitmap[3]
		union[4] |= bitmap[4]
		union[5] |= bitmap[5]
		union[6] |= bitmap[6]
		union[7] |= bitmap[7]
		union = union[8:]
		bitmap = bitmap[8:]
	}
	for index, word := range bitmap {
		union[index] |= word
	}
}

// visitLowestRanks calls visit with the offsets of a few matching rules, one of which has the lowest rank.
func (c *classifier) visitLowestRanks(query *Query, visit func(offset int)) {
	var buffer []uint64
	switch count := c.wordCount; {
	case count == 0:
		return
	case count <= smallWordCount:
		buffer = make([]uint64, 2*smallWordCount)
	case count <= mediumWordCount:
		buffer = make([]uint64, 2*mediumWordCount)
	case count <= largeWordCount:
		buffer = make([]uint64, 2*largeWordCount)
	default:
		buffer = make([]uint64, 2*count)
	}
	columns := c.match(query, buffer)
	matchCount := 0
	for _, word := range columns {
		matchCount += bits.OnesCount64(word)
	}
	for bitIndex := rankBitCount - 1; bitIndex >= 0 && matchCount > maxComparedRuleCount; bitIndex-- {
		lower := buffer[len(columns):][:len(columns)]
		rankBits := c.getRow(rankRows + bitIndex)[:len(columns)]
		lowerCount := 0
		for index, word := range columns {
			lower[index] = word &^ rankBits[index]
			lowerCount += bits.OnesCount64(lower[index])
		}
		if lowerCount > 0 {
			copy(columns, lower)
			matchCount = lowerCount
		}
	}
	c.visitOffsets(columns, maxComparedRuleCount, visit)
}

// visitOffsets calls visit with the offsets of the first maxCount rules of columns.
func (c *classifier) visitOffsets(columns []uint64, maxCount int, visit func(offset int)) {
	for index, word := range columns {
		for ; word != 0 && maxCount > 0; word &= word - 1 {
			visit(int(c.offsets[index*64+bits.TrailingZeros64(word)]))
			maxCount--
		}
	}
}

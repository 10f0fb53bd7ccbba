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

const (
	groupSize = 64
	// maxComparedRuleCount is the number of matching rules up to which their ranks are compared one by one.
	maxComparedRuleCount = 16
	// The sizes of stack buffers for a small classifier, and for one at the highest rule quota.
	smallGroupCount = 4
	largeGroupCount = 160
)

// classifier finds the matching rules of one direction without visiting any rule. Each rule has a column, a
// query's keys give a set of columns for each condition, and the intersection of those sets is the exact result.
type classifier struct {
	groups []columnGroup
	keys   keyTable
}

// columnGroup describes groupSize consecutive columns, with one bit for each.
type columnGroup struct {
	live uint64
	// unconditional marks the rules whose condition is met by every query.
	unconditional  [conditionCount]uint64
	remoteInternal uint64
	// offsets locates the rules in Table.records.
	offsets [groupSize]uint16
	// rankBits holds the ranks transposed, so that the lowest of many is found 64 rules at a time.
	rankBits [rankBitCount]uint64
}

func (c *classifier) setOffset(column, offset int) {
	c.groups[column/groupSize].offsets[column%groupSize] = uint16(offset)
}

// mask keeps the rule in column from matching.
func (c *classifier) mask(column int) { c.groups[column/groupSize].live &^= 1 << (column % groupSize) }

// add gives rule the lowest column that is not live, and returns it with the number of keys added.
func (c *classifier) add(rule *Rule, offset int) (column, keyCount int) {
	groupIndex := 0
	for groupIndex < len(c.groups) && c.groups[groupIndex].live == math.MaxUint64 {
		groupIndex++
	}
	if groupIndex == len(c.groups) {
		c.groups = append(c.groups, columnGroup{})
	}
	group := &c.groups[groupIndex]
	bitIndex := bits.TrailingZeros64(^group.live)
	assignBit := func(word *uint64, isSet bool) { *word = *word&^(1<<bitIndex) | uint64(convertBool(isSet))<<bitIndex }
	group.live |= 1 << bitIndex
	assignBit(&group.unconditional[serviceCondition], rule.Protocol() == 0)
	assignBit(&group.unconditional[targetCondition], len(rule.TargetTags()) == 0)
	assignBit(&group.unconditional[remoteCondition], !rule.RestrictsRemote())
	assignBit(&group.remoteInternal, rule.RemoteInternal())
	for index := range group.rankBits {
		assignBit(&group.rankBits[index], rule.record.getRank()>>index&1 == 1)
	}
	column = groupIndex*groupSize + bitIndex
	c.setOffset(column, offset)
	return column, c.keys.update(rule, keyUpdate{column: column, delta: 1})
}

// remove deletes the keys of a masked rule, and returns their number.
func (c *classifier) remove(rule *Rule, column int) (keyCount int) {
	return c.keys.update(rule, keyUpdate{column: column, delta: -1})
}

// match returns the columns that match query. It stores them in buffer, which needs two words per group.
func (c *classifier) match(query *Query, buffer []uint64) []uint64 {
	groups := c.groups
	columns := buffer[:len(groups)]
	union := buffer[len(groups):][:len(groups)]
	for index := range groups {
		columns[index] = groups[index].live
	}
	for condition := range conditionCount {
		if condition == serviceCondition && query.AnyService {
			continue
		}
		internalMask := -uint64(convertBool(condition == remoteCondition && query.IsRemoteInternal))
		var undecided uint64
		for index := range groups {
			union[index] = groups[index].unconditional[condition] | groups[index].remoteInternal&internalMask
			undecided |= columns[index] &^ union[index]
		}
		if undecided == 0 {
			continue
		}
		c.keys.addMatches(union, condition, query)
		for index := range groups {
			columns[index] &= union[index]
		}
	}
	return columns
}

// visitLowestRanks calls visit with the offsets of a few matching rules, one of which has the lowest rank.
func (c *classifier) visitLowestRanks(query *Query, visit func(offset int)) {
	var buffer []uint64
	switch count := len(c.groups); {
	case count == 0:
		return
	case count <= smallGroupCount:
		buffer = make([]uint64, 2*smallGroupCount)
	case count <= largeGroupCount:
		buffer = make([]uint64, 2*largeGroupCount)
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
		lowerCount := 0
		for index, word := range columns {
			lower[index] = word &^ c.groups[index].rankBits[bitIndex]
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
			visit(int(c.groups[index].offsets[bits.TrailingZeros64(word)]))
			maxCount--
		}
	}
}

// Package packedmap is an ordered map of short byte strings. Records are packed into leaves without pointers, so the
// garbage collector does not scan them, and leaves are copy-on-write, so a capture does not copy them. A record omits
// the bytes that its key shares with the previous one. See journal/decisions/controller-memory.md.
package packedmap

import (
	"iter"
	"slices"
	"sort"
	"sync/atomic"
)

// MaxLength is the limit of a key and of a value, in bytes.
const MaxLength = 255

// maxBranchLength bounds the leaves that a split or merge moves.
const maxBranchLength = 64

type branch struct {
	// firstPrefix is a copy of that of the first leaf, which saves a search one cache miss for each branch that it passes.
	firstPrefix keyPrefix
	leaves      []leaf
}

func makeBranch(leaves []leaf) branch { return branch{leaves[0].firstPrefix, leaves} }

func (b *branch) startsAbove(prefix *keyPrefix, key []byte) bool {
	if b.firstPrefix != *prefix {
		return b.firstPrefix.isAbove(prefix)
	}
	return b.leaves[0].startsAbove(prefix, key)
}

// Map is empty at its zero value. Any number of goroutines may read or capture
// it, but not concurrently with a change.
type Map struct {
	// branches holds all leaves in key order. No branch and no leaf is empty.
	branches     []branch
	count        int
	captureCount atomic.Uint64
}

// Len returns the number of keys.
func (m *Map) Len() int { return m.count }

// findLeaf returns the last leaf that does not start above key, or else the first. The map must not be empty.
func (m *Map) findLeaf(key []byte) (branchIndex, leafIndex int) {
	prefix := makeKeyPrefix(key)
	branchIndex = sort.Search(len(m.branches)-1, func(i int) bool { return m.branches[i+1].startsAbove(&prefix, key) })
	leaves := m.branches[branchIndex].leaves
	return branchIndex, sort.Search(len(leaves)-1, func(i int) bool { return leaves[i+1].startsAbove(&prefix, key) })
}

// Get returns the value of key, which is valid until the next change.
func (m *Map) Get(key []byte) (value []byte, found bool) {
	if m.count == 0 {
		return nil, false
	}
	branchIndex, leafIndex := m.findLeaf(key)
	data := m.branches[branchIndex].leaves[leafIndex].data
	at := data.search(key)
	if !at.isFound {
		return nil, false
	}
	return data[at.offset:].getValue(), true
}

func checkLengths(key, value []byte) {
	if len(key) > MaxLength || len(value) > MaxLength {
		panic("packedmap: key or value is longer than MaxLength")
	}
}

// Insert adds a copy of key and value. It returns false, and changes nothing, if the map has key.
func (m *Map) Insert(key, value []byte) bool {
	checkLengths(key, value)
	captureCount := m.captureCount.Load()
	if m.count == 0 {
		m.branches = []branch{makeBranch([]leaf{makeLeaf(records(nil).insert(position{}, key, value), captureCount)})}
		m.count = 1
		return true
	}
	branchIndex, leafIndex := m.findLeaf(key)
	target := &m.branches[branchIndex].leaves[leafIndex]
	at := target.data.search(key)
	if at.isFound {
		return false
	}
	m.count++
	isLast := at.offset == len(target.data)
	data := target.editRecords(captureCount, recordHeaderSize+len(key)-at.previousLength+len(value)).insert(at, key, value)
	if len(data) <= maxLeafSize {
		m.replaceLeaves(branchIndex, leafIndex, 1, makeLeaf(data, captureCount))
		return true
	}
	// Ascending keys never return to the lower leaf, so they leave it full.
	splitOffset := len(data) / 2
	if isLast {
		splitOffset = at.offset
	}
	lower, upper := data.split(splitOffset)
	m.replaceLeaves(branchIndex, leafIndex, 1, makeLeaf(lower, captureCount), makeLeaf(upper, captureCount))
	return true
}

// Delete removes key, and reports whether the map had it.
func (m *Map) Delete(key []byte) bool {
	if m.count == 0 {
		return false
	}
	branchIndex, leafIndex := m.findLeaf(key)
	leaves := m.branches[branchIndex].leaves
	at := leaves[leafIndex].data.search(key)
	if !at.isFound {
		return false
	}
	m.count--
	captureCount := m.captureCount.Load()
	data := leaves[leafIndex].editRecords(captureCount, 0).remove(at.offset)
	switch {
	case len(data) == 0:
		m.replaceLeaves(branchIndex, leafIndex, 1)
	case leafIndex+1 < len(leaves) && len(data)+len(leaves[leafIndex+1].data) <= maxMergedSize:
		m.replaceLeaves(branchIndex, leafIndex, 2, makeLeaf(concatenate(data, leaves[leafIndex+1].data), captureCount))
	case leafIndex > 0 && len(leaves[leafIndex-1].data)+len(data) <= maxMergedSize:
		m.replaceLeaves(branchIndex, leafIndex-1, 2, makeLeaf(concatenate(leaves[leafIndex-1].data, data), captureCount))
	default:
		m.replaceLeaves(branchIndex, leafIndex, 1, makeLeaf(data, captureCount))
	}
	return true
}

// replaceLeaves replaces count leaves of a branch, and removes or splits the branch if necessary.
func (m *Map) replaceLeaves(branchIndex, leafIndex, count int, replacements ...leaf) {
	leaves := m.branches[branchIndex].leaves
	if count == len(replacements) {
		copy(leaves[leafIndex:], replacements)
	} else {
		leaves = slices.Replace(leaves, leafIndex, leafIndex+count, replacements...)
	}
	switch middle := len(leaves) / 2; {
	case len(leaves) == 0:
		m.branches = slices.Delete(m.branches, branchIndex, branchIndex+1)
	case len(leaves) > maxBranchLength:
		m.branches = slices.Replace(m.branches, branchIndex, branchIndex+1,
			makeBranch(slices.Clone(leaves[:middle])), makeBranch(slices.Clone(leaves[middle:])))
	case leafIndex == 0:
		m.branches[branchIndex] = makeBranch(leaves)
	default:
		m.branches[branchIndex].leaves = leaves
	}
}

// AscendFrom iterates in order over the keys at or above first, and their values. A key is valid until the next one.
// The caller must not modify them or change the map meanwhile.
func (m *Map) AscendFrom(first []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if m.count == 0 {
			return
		}
		keyBuffer := make([]byte, 0, MaxLength)
		branchIndex, leafIndex := m.findLeaf(first)
		offset := m.branches[branchIndex].leaves[leafIndex].data.search(first).offset
		for _, current := range m.branches[branchIndex:] {
			for i := leafIndex; i < len(current.leaves); i++ {
				if !current.leaves[i].data.visitFrom(offset, keyBuffer, yield) {
					return
				}
				offset = 0
			}
			leafIndex = 0
		}
	}
}

// Capture returns an iterator over the current keys and values, as AscendFrom yields them. It may
// run concurrently with later changes. The cost is one slice header for each leaf.
func (m *Map) Capture() iter.Seq2[[]byte, []byte] {
	m.captureCount.Add(1)
	leafCount := 0
	for _, current := range m.branches {
		leafCount += len(current.leaves)
	}
	captured := make([]records, 0, leafCount)
	for _, current := range m.branches {
		for i := range current.leaves {
			captured = append(captured, current.leaves[i].data)
		}
	}
	return func(yield func(key, value []byte) bool) {
		keyBuffer := make([]byte, 0, MaxLength)
		for _, data := range captured {
			if !data.visitFrom(0, keyBuffer, yield) {
				return
			}
		}
	}
}

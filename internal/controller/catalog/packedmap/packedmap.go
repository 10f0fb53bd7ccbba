// Package packedmap is an ordered map of short byte strings. Records are packed
// into leaves without pointers, so the garbage collector does not scan them, and
// leaves are copy-on-write, so a capture does not copy them.
// See journal/decisions/controller-write-path.md.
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
const maxBranchLength = 128

// Map is empty at its zero value. Any number of goroutines may read or capture
// it, but not concurrently with a change.
type Map struct {
	// branches holds all leaves in key order. No branch and no leaf is empty.
	branches     [][]leaf
	count        int
	captureCount atomic.Uint64
}

// Len returns the number of keys.
func (m *Map) Len() int { return m.count }

// findLeaf returns the last leaf that does not start above key, or else the first. The map must not be empty.
func (m *Map) findLeaf(key []byte) (branchIndex, leafIndex int) {
	prefix := makeKeyPrefix(key)
	branchIndex = sort.Search(len(m.branches)-1, func(i int) bool { return m.branches[i+1][0].startsAbove(prefix, key) })
	branch := m.branches[branchIndex]
	return branchIndex, sort.Search(len(branch)-1, func(i int) bool { return branch[i+1].startsAbove(prefix, key) })
}

// Get returns the value of key, which is valid until the next change.
func (m *Map) Get(key []byte) (value []byte, found bool) {
	if m.count == 0 {
		return nil, false
	}
	branchIndex, leafIndex := m.findLeaf(key)
	data := m.branches[branchIndex][leafIndex].data
	offset, found := data.search(key)
	if found {
		_, value, _ = data[offset:].split()
	}
	return value, found
}

// Insert adds a copy of key and value. It returns false, and changes nothing, if the map has key.
func (m *Map) Insert(key, value []byte) bool {
	if len(key) > MaxLength || len(value) > MaxLength {
		panic("packedmap: key or value is longer than MaxLength")
	}
	captureCount := m.captureCount.Load()
	if m.count == 0 {
		m.branches = [][]leaf{{makeLeaf(records(nil).insert(0, key, value), captureCount)}}
		m.count = 1
		return true
	}
	branchIndex, leafIndex := m.findLeaf(key)
	target := &m.branches[branchIndex][leafIndex]
	offset, found := target.data.search(key)
	if found {
		return false
	}
	m.count++
	data := target.editRecords(captureCount).insert(offset, key, value)
	if len(data) <= maxLeafSize {
		*target = makeLeaf(data, captureCount)
		return true
	}
	// Ascending keys never return to the lower half, so it gets no spare capacity.
	middle := data.findMiddle()
	lower := makeLeaf(slices.Clone(data[:middle]), captureCount)
	m.replaceLeaves(branchIndex, leafIndex, 1, lower, makeLeaf(slices.Delete(data, 0, middle), captureCount))
	return true
}

// Delete removes key, and reports whether the map had it.
func (m *Map) Delete(key []byte) bool {
	if m.count == 0 {
		return false
	}
	branchIndex, leafIndex := m.findLeaf(key)
	branch := m.branches[branchIndex]
	offset, found := branch[leafIndex].data.search(key)
	if !found {
		return false
	}
	m.count--
	captureCount := m.captureCount.Load()
	data := branch[leafIndex].editRecords(captureCount).remove(offset)
	switch {
	case len(data) == 0:
		m.replaceLeaves(branchIndex, leafIndex, 1)
	case leafIndex+1 < len(branch) && len(data)+len(branch[leafIndex+1].data) <= maxMergedSize:
		m.replaceLeaves(branchIndex, leafIndex, 2, makeLeaf(append(data, branch[leafIndex+1].data...), captureCount))
	case leafIndex > 0 && len(branch[leafIndex-1].data)+len(data) <= maxMergedSize:
		m.replaceLeaves(
			branchIndex, leafIndex-1, 2, makeLeaf(slices.Insert(data, 0, branch[leafIndex-1].data...), captureCount),
		)
	default:
		branch[leafIndex] = makeLeaf(data, captureCount)
	}
	return true
}

// replaceLeaves replaces count leaves of a branch, and removes or splits the branch if necessary.
func (m *Map) replaceLeaves(branchIndex, leafIndex, count int, replacements ...leaf) {
	branch := slices.Replace(m.branches[branchIndex], leafIndex, leafIndex+count, replacements...)
	m.branches[branchIndex] = branch
	if len(branch) == 0 {
		m.branches = slices.Delete(m.branches, branchIndex, branchIndex+1)
	} else if middle := len(branch) / 2; len(branch) > maxBranchLength {
		m.branches = slices.Replace(m.branches, branchIndex, branchIndex+1, slices.Clone(branch[:middle]),
			slices.Clone(branch[middle:]))
	}
}

// AscendFrom iterates in order over the keys at or above first, and their values.
// The caller must not modify them or change the map meanwhile.
func (m *Map) AscendFrom(first []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if m.count == 0 {
			return
		}
		branchIndex, leafIndex := m.findLeaf(first)
		offset, _ := m.branches[branchIndex][leafIndex].data.search(first)
		for _, branch := range m.branches[branchIndex:] {
			for _, current := range branch[leafIndex:] {
				if !current.data[offset:].visitAll(yield) {
					return
				}
				offset = 0
			}
			leafIndex = 0
		}
	}
}

// Capture returns an iterator over the current keys and values, in order. It may
// run concurrently with later changes. The cost is one slice header for each leaf.
func (m *Map) Capture() iter.Seq2[[]byte, []byte] {
	m.captureCount.Add(1)
	captured := make([]records, 0, len(m.branches)*maxBranchLength)
	for _, branch := range m.branches {
		for i := range branch {
			captured = append(captured, branch[i].data)
		}
	}
	return func(yield func(key, value []byte) bool) {
		for _, data := range captured {
			if !data.visitAll(yield) {
				return
			}
		}
	}
}

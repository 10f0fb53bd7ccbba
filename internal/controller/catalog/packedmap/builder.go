package packedmap

import (
	"bytes"
	"slices"
)

// Builder fills an empty Map without a search for each key, as long as the keys ascend.
type Builder struct {
	target *Map
	// pending is the next leaf. lastKey is the highest key so far.
	pending records
	lastKey []byte
}

// NewBuilder returns a builder of target, which nothing else may use until Flush.
func NewBuilder(target *Map) *Builder { return &Builder{target: target} }

// Add is like Map.Insert.
func (b *Builder) Add(key, value []byte) bool {
	checkLengths(key, value)
	if b.target.count > 0 && bytes.Compare(key, b.lastKey) <= 0 {
		b.Flush()
		return b.target.Insert(key, value)
	}
	sharedLength := countSharedBytes(key, b.lastKey)
	if len(b.pending)+recordHeaderSize+len(key)-sharedLength+len(value) > maxLeafSize {
		b.Flush()
	}
	if len(b.pending) == 0 {
		sharedLength = 0
	}
	b.pending = append(appendRecordHeader(b.pending, sharedLength, len(value), key[sharedLength:]), value...)
	b.lastKey = append(b.lastKey[:0], key...)
	b.target.count++
	return true
}

// Flush completes the map with the keys so far.
func (b *Builder) Flush() {
	if len(b.pending) == 0 {
		return
	}
	m := b.target
	added := makeLeaf(slices.Clone(b.pending), m.captureCount.Load())
	b.pending = b.pending[:0]
	if last := len(m.branches) - 1; last >= 0 && len(m.branches[last].leaves) < maxBranchLength {
		m.branches[last].leaves = append(m.branches[last].leaves, added)
	} else {
		m.branches = append(m.branches, makeBranch([]leaf{added}))
	}
}

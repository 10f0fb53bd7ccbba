package catalog

import (
	"math/bits"

	"fathom.example/fathom/internal/base/densemap"
)

const (
	allocatorLevelCount = 4
	// allocatorCapacity is the number of indexes that an owner can use. It exceeds
	// the addresses of a tenant at MaxPortQuota, so the lowest free index is in range.
	allocatorCapacity = 1 << (6 * allocatorLevelCount)
)

// allocator finds each owner's lowest free index in constant time. It is a
// sparse 64-ary trie of bitmaps: a bit of level 0 marks a used index, and a bit of
// a higher level marks a full word below it. The result depends only on the set
// of used indexes, so it is the same after a rollback or a snapshot load.
type allocator struct {
	words densemap.Map[allocatorKey, uint64]
}

type allocatorKey struct {
	ownerID     uint64
	level, word uint32
}

func (a *allocator) findLowestFree(ownerID uint64) uint32 {
	var index uint32
	for level := allocatorLevelCount - 1; level >= 0; level-- {
		index = index*64 + uint32(bits.TrailingZeros64(^a.words.Get(allocatorKey{ownerID, uint32(level), index})))
	}
	return index
}

func (a *allocator) setUsed(ownerID uint64, index uint32, isUsed bool) {
	const fullWord = ^uint64(0)
	for level := range uint32(allocatorLevelCount) {
		key := allocatorKey{ownerID, level, index / 64}
		bit := uint64(1) << (index % 64)
		before := a.words.Get(key)
		after := before &^ bit
		if isUsed {
			after |= bit
		}
		if after == 0 {
			a.words.Delete(key)
		} else {
			a.words.Set(key, after)
		}
		if (before == fullWord) == (after == fullWord) {
			return
		}
		index /= 64
	}
}

package model

import (
	"math/bits"
	"math/rand/v2"
	"net/netip"

	"fathom.example/fathom/internal/model/addressbits"
)

// hashSeeds keep tenants from choosing addresses that collide. No output depends on them.
var hashSeeds = [2]uint64{rand.Uint64(), rand.Uint64()}

func mixWords(a, b uint64) uint64 {
	high, low := bits.Mul64(a^hashSeeds[0], b^hashSeeds[1])
	return high ^ low
}

func hashID(id uint64) uint32 { return uint32(mixWords(mixWords(id, 0), 0)) }

func hashAddress(scope uint64, address netip.Addr) uint32 {
	words := addressbits.Convert(address)
	return uint32(mixWords(mixWords(words.High, words.Low), scope))
}

const (
	// minHashTableSize is the size of a new table, and minShrinkSize the least from which one shrinks.
	minHashTableSize = 8
	minShrinkSize    = 4096
	// resizeStepCount is the work that each change adds to a resize. That ends before the next one is due.
	resizeStepCount = 32
)

// hashIndex maps hashes to slab slots. It stores no keys: the caller compares the key in the slot's record.
// It resizes gradually, because moving a million entries at once would stop all readers for tens of milliseconds.
type hashIndex struct {
	// At most 3/4 of the entries are used.
	entries hashTable
	count   int
	// previous holds the entries that a resize has yet to move. They are at or after resizeOffset.
	previous     hashTable
	resizeOffset int
}

// find returns the slot with this hash for which hasKey is true, or 0.
func (h *hashIndex) find(hash uint32, hasKey func(slot uint32) bool) uint32 {
	for _, table := range [...]hashTable{h.entries, h.previous} {
		for i := hash; len(table) > 0; i++ {
			entry := table[i&uint32(len(table)-1)]
			if entry.slot == 0 {
				break
			}
			if entry.hash == hash && hasKey(entry.slot) {
				return entry.slot
			}
		}
	}
	return 0
}

// reserve sizes an empty index for count entries.
func (h *hashIndex) reserve(count int) {
	if h.count == 0 {
		*h = hashIndex{entries: make(hashTable, max(minHashTableSize, 1<<bits.Len(uint(count*4/3))))}
	}
}

func (h *hashIndex) insert(hash, slot uint32) {
	h.count++
	if h.previous == nil && h.count*4 > len(h.entries)*3 {
		h.startResize(max(2*len(h.entries), minHashTableSize))
	}
	h.advanceResize()
	h.entries.insert(hashEntry{hash, slot})
}

// remove deletes an entry that must exist.
func (h *hashIndex) remove(hash, slot uint32) {
	wasFound := h.entries.remove(hashEntry{hash, slot})
	if !wasFound {
		h.previous.remove(hashEntry{hash, slot})
	}
	h.count--
	if h.previous == nil && h.count*8 < len(h.entries) && len(h.entries) >= minShrinkSize {
		h.startResize(len(h.entries) / 2)
	}
	h.advanceResize()
}

func (h *hashIndex) advanceResize() {
	for step := 0; step < resizeStepCount && h.resizeOffset < len(h.previous); step++ {
		if entry := h.previous[h.resizeOffset]; entry.slot != 0 {
			h.previous.remove(entry)
			h.entries.insert(entry)
		} else {
			h.resizeOffset++
		}
	}
	if h.resizeOffset == len(h.previous) {
		h.previous = nil
	}
}

func (h *hashIndex) startResize(size int) {
	h.previous = h.entries
	h.entries = make(hashTable, size)
	h.resizeOffset = 0
}

// hashTable uses linear probing. Its length is 0 or a power of two.
type hashTable []hashEntry

// hashEntry is unused if slot is 0.
type hashEntry struct{ hash, slot uint32 }

func (t hashTable) insert(entry hashEntry) {
	mask := uint32(len(t) - 1)
	i := entry.hash & mask
	for t[i].slot != 0 {
		i = (i + 1) & mask
	}
	t[i] = entry
}

// remove shifts later entries of the probe sequence backward, so that churn leaves no tombstones.
func (t hashTable) remove(entry hashEntry) (wasFound bool) {
	mask := uint32(len(t) - 1)
	gap := entry.hash & mask
	for ; t[gap] != entry; gap = (gap + 1) & mask {
		if t[gap].slot == 0 {
			return false
		}
	}
	for i := (gap + 1) & mask; t[i].slot != 0; i = (i + 1) & mask {
		if (i-t[i].hash)&mask >= (i-gap)&mask {
			t[gap] = t[i]
			gap = i
		}
	}
	t[gap] = hashEntry{}
	return true
}

package model

import (
	"math/bits"
	"math/rand/v2"
	"net/netip"
)

// hashSeeds keep tenants from choosing addresses that collide. No output depends on them.
var hashSeeds = [2]uint64{rand.Uint64(), rand.Uint64()}

func mixWords(a, b uint64) uint64 {
	high, low := bits.Mul64(a^hashSeeds[0], b^hashSeeds[1])
	return high ^ low
}

func hashID(id uint64) uint32 { return uint32(mixWords(mixWords(id, 0), 0)) }

func hashAddress(scope uint64, address netip.Addr) uint32 {
	words := toAddressBits(address)
	return uint32(mixWords(mixWords(words.high, words.low), scope))
}

// hashIndex maps hashes to slab slots by linear probing. It stores no keys:
// the caller compares the key in the slot's record.
type hashIndex struct {
	// The length is 0 or a power of two, and at most 3/4 of the entries are used.
	entries []hashEntry
	count   int
}

// hashEntry is unused if slot is 0.
type hashEntry struct{ hash, slot uint32 }

// find returns the slot with this hash for which hasKey is true, or 0.
func (h *hashIndex) find(hash uint32, hasKey func(slot uint32) bool) uint32 {
	if h.count == 0 {
		return 0
	}
	mask := uint32(len(h.entries) - 1)
	for i := hash & mask; ; i = (i + 1) & mask {
		entry := h.entries[i]
		if entry.slot == 0 || entry.hash == hash && hasKey(entry.slot) {
			return entry.slot
		}
	}
}

// reserve makes room for count entries in total.
func (h *hashIndex) reserve(count int) {
	if count*4 <= len(h.entries)*3 {
		return
	}
	previous := h.entries
	h.entries = make([]hashEntry, 1<<bits.Len(uint(count*4/3)))
	h.count = 0
	for _, entry := range previous {
		if entry.slot != 0 {
			h.insert(entry.hash, entry.slot)
		}
	}
}

func (h *hashIndex) insert(hash, slot uint32) {
	h.reserve(h.count + 1)
	mask := uint32(len(h.entries) - 1)
	i := hash & mask
	for h.entries[i].slot != 0 {
		i = (i + 1) & mask
	}
	h.entries[i] = hashEntry{hash, slot}
	h.count++
}

// remove deletes an entry that must exist. It shifts later entries of the probe
// sequence backward, so that churn leaves no tombstones.
func (h *hashIndex) remove(hash, slot uint32) {
	mask := uint32(len(h.entries) - 1)
	gap := hash & mask
	for h.entries[gap] != (hashEntry{hash, slot}) {
		gap = (gap + 1) & mask
	}
	for i := (gap + 1) & mask; h.entries[i].slot != 0; i = (i + 1) & mask {
		if (i-h.entries[i].hash)&mask >= (i-gap)&mask {
			h.entries[gap] = h.entries[i]
			gap = i
		}
	}
	h.entries[gap] = hashEntry{}
	h.count--
}

package requestlog

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"math/rand/v2"
)

const (
	offsetBits = 17
	// maxSegmentCount segments hold 4 GiB.
	maxSegmentCount = 1 << (32 - offsetBits)
)

// location addresses a record by its segment's number, modulo maxSegmentCount, and its offset.
type location uint32

func makeLocation(segmentNumber uint32, offset int) location {
	return location(segmentNumber<<offsetBits | uint32(offset))
}

func (l location) getSegmentNumber() uint32 { return uint32(l) >> offsetBits }
func (l location) getOffset() int           { return int(l) % (1 << offsetBits) }

// minSlotCount is a power of two, as every size of a keyIndex is.
const minSlotCount = 64

// indexSlot is free if fingerprint is 0.
type indexSlot struct {
	fingerprint uint32
	at          location
}

// keyIndex is a hash table with linear probing. Each write looks up several absent keys, and this costs one cache miss
// for each where a map costs three. It stores only a fingerprint of each key, so callers compare the record's key.
type keyIndex struct {
	slots     []indexSlot
	usedCount int
	// multiplier is odd and random, so that a client cannot choose request IDs that share a slot.
	multiplier uint32
}

func newKeyIndex() keyIndex {
	return keyIndex{slots: make([]indexSlot, minSlotCount), multiplier: rand.Uint32() | 1}
}

func (k Key) getFingerprint() uint32 { return max(1, binary.LittleEndian.Uint32(k[:])) }

// getFirstSlot returns the index at which the search for fingerprint starts.
func (i *keyIndex) getFirstSlot(fingerprint uint32) int {
	return int(fingerprint * i.multiplier >> bits.LeadingZeros32(uint32(len(i.slots)-1)))
}

func (i *keyIndex) getNextSlot(index int) int { return (index + 1) & (len(i.slots) - 1) }

// listCandidates iterates over the slot indexes and the locations that may have key.
func (i *keyIndex) listCandidates(key Key) iter.Seq2[int, location] {
	return func(yield func(int, location) bool) {
		fingerprint := key.getFingerprint()
		for index := i.getFirstSlot(fingerprint); i.slots[index].fingerprint != 0; index = i.getNextSlot(index) {
			if i.slots[index].fingerprint == fingerprint && !yield(index, i.slots[index].at) {
				return
			}
		}
	}
}

func (i *keyIndex) addKey(key Key, at location) {
	if i.usedCount++; i.usedCount > len(i.slots)*3/4 {
		i.resize(2 * len(i.slots))
	}
	i.insertSlot(indexSlot{key.getFingerprint(), at})
}

func (i *keyIndex) insertSlot(inserted indexSlot) {
	index := i.getFirstSlot(inserted.fingerprint)
	for i.slots[index].fingerprint != 0 {
		index = i.getNextSlot(index)
	}
	i.slots[index] = inserted
}

// resize reads and writes sequentially, because slots are in the order of the hash's highest bits.
func (i *keyIndex) resize(slotCount int) {
	previous := i.slots
	i.slots = make([]indexSlot, slotCount)
	for _, moved := range previous {
		if moved.fingerprint != 0 {
			i.insertSlot(moved)
		}
	}
}

// removeKey does nothing if key has moved to another location.
func (i *keyIndex) removeKey(key Key, at location) {
	for index, candidate := range i.listCandidates(key) {
		if candidate == at {
			i.removeSlot(index)
			return
		}
	}
}

// removeSlot moves back the following slots whose search would otherwise end at the free one.
func (i *keyIndex) removeSlot(freeIndex int) {
	mask := len(i.slots) - 1
	for index := i.getNextSlot(freeIndex); i.slots[index].fingerprint != 0; index = i.getNextSlot(index) {
		if (index-i.getFirstSlot(i.slots[index].fingerprint))&mask >= (index-freeIndex)&mask {
			i.slots[freeIndex], freeIndex = i.slots[index], index
		}
	}
	i.slots[freeIndex] = indexSlot{}
	if i.usedCount--; i.usedCount < len(i.slots)/8 && len(i.slots) > minSlotCount {
		i.resize(len(i.slots) / 2)
	}
}

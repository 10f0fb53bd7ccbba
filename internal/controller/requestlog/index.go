package requestlog

import "encoding/binary"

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

// keyIndex takes a third of the memory of a map by Key, because most keys differ in their first four bytes.
type keyIndex struct {
	byPrefix map[uint32]location
	// collisions has the keys whose prefix was in use when they were added.
	collisions map[Key]location
}

func newKeyIndex() keyIndex {
	return keyIndex{byPrefix: map[uint32]location{}, collisions: map[Key]location{}}
}

func (k Key) getPrefix() uint32 { return binary.LittleEndian.Uint32(k[:]) }

// findCandidate returns the only location that can have key. The caller must compare the record's key.
func (i keyIndex) findCandidate(key Key) (location, bool) {
	at, found := i.collisions[key]
	if !found {
		at, found = i.byPrefix[key.getPrefix()]
	}
	return at, found
}

func (i keyIndex) addKey(key Key, at location) {
	if _, isUsed := i.byPrefix[key.getPrefix()]; isUsed {
		i.collisions[key] = at
	} else {
		i.byPrefix[key.getPrefix()] = at
	}
}

// removeKey does nothing if key has moved to another location.
func (i keyIndex) removeKey(key Key, at location) {
	if current, _ := i.findCandidate(key); current != at {
		return
	}
	if _, isCollision := i.collisions[key]; isCollision {
		delete(i.collisions, key)
	} else {
		delete(i.byPrefix, key.getPrefix())
	}
}

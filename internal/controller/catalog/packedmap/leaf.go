package packedmap

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Sizes in bytes.
const (
	recordHeaderSize = 2
	// leafCapacity includes the typical record that causes a split.
	leafCapacity  = 640
	maxLeafSize   = leafCapacity - 64
	maxMergedSize = maxLeafSize * 3 / 4
)

// keyPrefix is the first 16 bytes of a key, padded with zeros, as big-endian words.
type keyPrefix struct{ high, low uint64 }

func makeKeyPrefix(key []byte) keyPrefix {
	var padded [16]byte
	copy(padded[:], key)
	return keyPrefix{binary.BigEndian.Uint64(padded[:8]), binary.BigEndian.Uint64(padded[8:])}
}

type leaf struct {
	// firstPrefix lets a search pass the leaf without reading data.
	firstPrefix keyPrefix
	data        records
	// data may be shared with a capture if captureCount differs from the map's.
	captureCount uint64
}

func makeLeaf(data records, captureCount uint64) leaf {
	key, _, _ := data.split()
	return leaf{makeKeyPrefix(key), data, captureCount}
}

// startsAbove reports whether the leaf's first key is above key, whose prefix is given.
func (l *leaf) startsAbove(prefix keyPrefix, key []byte) bool {
	if l.firstPrefix != prefix {
		return l.firstPrefix.high > prefix.high || l.firstPrefix.high == prefix.high && l.firstPrefix.low > prefix.low
	}
	firstKey, _, _ := l.data.split()
	return bytes.Compare(firstKey, key) > 0
}

// editRecords returns the leaf's records in a buffer of leafCapacity that no capture shares.
func (l *leaf) editRecords(captureCount uint64) records {
	if l.captureCount == captureCount && cap(l.data) >= leafCapacity {
		return l.data
	}
	return append(make(records, 0, leafCapacity), l.data...)
}

// records is a sequence, in key order, of: key length (1) | value length (1) | key | value.
type records []byte

// split returns the first record and those after it.
func (r records) split() (key, value []byte, rest records) {
	keyEnd := recordHeaderSize + int(r[0])
	valueEnd := keyEnd + int(r[1])
	return r[recordHeaderSize:keyEnd], r[keyEnd:valueEnd], r[valueEnd:]
}

// search returns the offset of the first record whose key is not below key.
func (r records) search(key []byte) (offset int, found bool) {
	// A comparison costs more than skipping a record, so the first pass compares every fourth key.
	for _, stride := range [...]int{4, 1} {
		for probe := r.skip(offset, stride-1); probe < len(r); probe = r.skip(offset, stride-1) {
			current, _, rest := r[probe:].split()
			order := bytes.Compare(current, key)
			if order == 0 {
				return probe, true
			}
			if order > 0 {
				break
			}
			offset = len(r) - len(rest)
		}
	}
	return offset, false
}

// skip returns the offset count records after offset, or the end.
func (r records) skip(offset, count int) int {
	for ; count > 0 && offset < len(r); count-- {
		offset += recordHeaderSize + int(r[offset]) + int(r[offset+1])
	}
	return offset
}

// findMiddle returns the offset of a record near the middle, and never that of the first.
func (r records) findMiddle() int {
	_, _, upper := r.split()
	for {
		_, _, rest := upper.split()
		if len(rest) < len(r)/2 {
			return len(r) - len(upper)
		}
		upper = rest
	}
}

func (r records) insert(offset int, key, value []byte) records {
	size := recordHeaderSize + len(key) + len(value)
	r = slices.Grow(r, size)[:len(r)+size]
	copy(r[offset+size:], r[offset:])
	r[offset] = byte(len(key))
	r[offset+1] = byte(len(value))
	copy(r[offset+recordHeaderSize:], key)
	copy(r[offset+recordHeaderSize+len(key):], value)
	return r
}

func (r records) remove(offset int) records {
	_, _, rest := r[offset:].split()
	return append(r[:offset], rest...)
}

// visitAll calls visit for each record, and returns false as soon as visit does.
func (r records) visitAll(visit func(key, value []byte) bool) bool {
	for len(r) > 0 {
		key, value, rest := r.split()
		if !visit(key, value) {
			return false
		}
		r = rest
	}
	return true
}

package packedmap

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Sizes in bytes.
const (
	recordHeaderSize = 3
	maxLeafSize      = 512
	maxMergedSize    = maxLeafSize * 3 / 4
	// maxSpareCapacity bounds the memory that deletions leave unused in a leaf.
	maxSpareCapacity = 128
)

// keyPrefix is the first 24 bytes of a key, padded with zeros, as big-endian words.
type keyPrefix struct{ high, middle, low uint64 }

func makeKeyPrefix(key []byte) keyPrefix {
	var padded [24]byte
	copy(padded[:], key)
	return keyPrefix{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:]), binary.BigEndian.Uint64(padded[16:])}
}

// isAbove requires that p differs from other.
func (p *keyPrefix) isAbove(other *keyPrefix) bool {
	if p.high != other.high {
		return p.high > other.high
	}
	if p.middle != other.middle {
		return p.middle > other.middle
	}
	return p.low > other.low
}

type leaf struct {
	// firstPrefix lets a search pass the leaf without reading data.
	firstPrefix keyPrefix
	data        records
	// data may be shared with a capture if captureCount differs from the map's.
	captureCount uint64
}

func makeLeaf(data records, captureCount uint64) leaf {
	return leaf{makeKeyPrefix(data.getSuffix()), data, captureCount}
}

// startsAbove reports whether the leaf's first key is above key, whose prefix is given.
func (l *leaf) startsAbove(prefix *keyPrefix, key []byte) bool {
	if l.firstPrefix != *prefix {
		return l.firstPrefix.isAbove(prefix)
	}
	return bytes.Compare(l.data.getSuffix(), key) > 0
}

// editRecords returns the leaf's records in a buffer that no capture shares, and that has room for addedSize bytes.
// Most leaves never change again, so a buffer grows only to the allocator's next size class.
func (l *leaf) editRecords(captureCount uint64, addedSize int) records {
	if spare := cap(l.data) - len(l.data) - addedSize; l.captureCount == captureCount && spare >= 0 && spare <= maxSpareCapacity {
		return l.data
	}
	return append(slices.Grow(records(nil), len(l.data)+addedSize), l.data...)
}

// records is a sequence, in key order, of: shared length (1) | suffix length (1) | value length (1) | suffix | value.
// The shared length is that of the longest prefix that the key has in common with the previous one, and 0 in the first
// record. The suffix is the remainder of the key.
type records []byte

// The following methods read the first record.

func (r records) getSharedLength() int { return int(r[0]) }

func (r records) getSuffix() []byte { return r[recordHeaderSize:][:r[1]] }

func (r records) getValue() []byte { return r[recordHeaderSize+int(r[1]):][:r[2]] }

func (r records) getSize() int { return recordHeaderSize + int(r[1]) + int(r[2]) }

// completeKey returns the record's key in the memory of previousKey.
func (r records) completeKey(previousKey []byte) []byte {
	return append(previousKey[:r.getSharedLength()], r.getSuffix()...)
}

func countSharedBytes(a, b []byte) (count int) {
	for count < len(a) && count < len(b) && a[count] == b[count] {
		count++
	}
	return count
}

// position is where a key is in records, or would be inserted.
type position struct {
	// offset is that of the first record whose key is not below the key.
	offset  int
	isFound bool
	// The key shares previousLength bytes with the record before offset, and nextLength with the one at offset.
	previousLength, nextLength int
}

// search reads the suffix only of those records that differ from their predecessor where key does.
func (r records) search(key []byte) position {
	matched := 0
	for offset := 0; offset < len(r); offset += r[offset:].getSize() {
		shared := int(r[offset])
		if shared > matched {
			continue
		}
		if shared < matched {
			return position{offset: offset, previousLength: matched, nextLength: shared}
		}
		suffix, rest := r[offset:].getSuffix(), key[matched:]
		length := countSharedBytes(suffix, rest)
		if length == len(rest) || length < len(suffix) && suffix[length] > rest[length] {
			return position{offset, length == len(suffix), matched, matched + length}
		}
		matched += length
	}
	return position{offset: len(r), previousLength: matched}
}

// appendRecordHeader appends everything of a record but its value. suffix may have several parts.
func appendRecordHeader(buffer []byte, sharedLength, valueLength int, suffix ...[]byte) []byte {
	start := len(buffer)
	buffer = append(buffer, byte(sharedLength), 0, byte(valueLength))
	for _, part := range suffix {
		buffer = append(buffer, part...)
	}
	buffer[start+1] = byte(len(buffer) - start - recordHeaderSize)
	return buffer
}

// editBuffer holds a record and the header of its successor.
type editBuffer [2*(recordHeaderSize+MaxLength) + MaxLength]byte

// insert adds a record at a position that search has returned for key.
func (r records) insert(at position, key, value []byte) records {
	var buffer editBuffer
	inserted := append(appendRecordHeader(buffer[:0], at.previousLength, len(value), key[at.previousLength:]), value...)
	end := at.offset
	if next := r[at.offset:]; len(next) > 0 {
		inserted = appendRecordHeader(inserted, at.nextLength, len(next.getValue()), next.getSuffix()[at.nextLength-next.getSharedLength():])
		end += recordHeaderSize + len(next.getSuffix())
	}
	return slices.Replace(r, at.offset, end, inserted...)
}

func (r records) remove(offset int) records {
	removed := r[offset:]
	next := removed[removed.getSize():]
	if len(next) == 0 || next.getSharedLength() <= removed.getSharedLength() {
		return append(r[:offset], next...)
	}
	var buffer editBuffer
	inherited := removed.getSuffix()[:next.getSharedLength()-removed.getSharedLength()]
	header := appendRecordHeader(buffer[:0], removed.getSharedLength(), len(next.getValue()), inherited, next.getSuffix())
	return slices.Replace(r, offset, offset+removed.getSize()+recordHeaderSize+len(next.getSuffix()), header...)
}

// split returns copies of the records before and from the first one at or after minOffset, or else the last one.
// r must have two records, and minOffset must be positive.
func (r records) split(minOffset int) (lower, upper records) {
	var buffer [MaxLength]byte
	key, offset := r.completeKey(buffer[:0]), 0
	for offset < minOffset && offset+r[offset:].getSize() < len(r) {
		offset += r[offset:].getSize()
		key = r[offset:].completeKey(key)
	}
	first := r[offset:]
	upper = slices.Grow(upper, len(first)+first.getSharedLength())
	upper = appendRecordHeader(upper, 0, len(first.getValue()), key)
	return slices.Clone(r[:offset]), append(upper, first[recordHeaderSize+len(first.getSuffix()):]...)
}

// concatenate returns a copy of lower and upper, whose keys are all higher.
func concatenate(lower, upper records) records {
	merged := append(slices.Grow(records(nil), len(lower)+len(upper)), lower...)
	merged = merged.insert(lower.search(upper.getSuffix()), upper.getSuffix(), upper.getValue())
	return append(merged, upper[upper.getSize():]...)
}

// visitFrom calls visit for each record from startOffset, and returns false as soon as visit does.
// It builds the keys in keyBuffer, which has the capacity MaxLength.
func (r records) visitFrom(startOffset int, keyBuffer []byte, visit func(key, value []byte) bool) bool {
	for offset := 0; offset < len(r); offset += r[offset:].getSize() {
		keyBuffer = r[offset:].completeKey(keyBuffer)
		if offset >= startOffset && !visit(keyBuffer, r[offset:].getValue()) {
			return false
		}
	}
	return true
}

package ruleset

import "slices"

// columnSets maps keys to sets of columns. The zero value is empty.
type columnSets struct {
	byKey map[uint64]columnSet
	// bitmaps holds the sets that have outgrown a columnSet. A free element is nil.
	bitmaps     [][]uint64
	freeIndexes []uint32
}

// columnSet is a list of up to four values of column+1, padded with zeros. If its first element is
// bitmapMarker, the next two hold an index of columnSets.bitmaps instead.
type columnSet [4]uint16

const bitmapMarker = maxRuleCount + 1

func (s columnSet) getBitmapIndex() uint32 { return uint32(s[1]) | uint32(s[2])<<16 }

// addTo adds the set of key to the bitmap union.
func (c *columnSets) addTo(union []uint64, key uint64) {
	set := c.byKey[key]
	if set[0] == bitmapMarker {
		addBitmap(union, c.bitmaps[set.getBitmapIndex()])
		return
	}
	for _, value := range set {
		if value == 0 {
			return
		}
		union[(value-1)/64] |= 1 << ((value - 1) % 64)
	}
}

func (c *columnSets) insert(key uint64, column int) {
	if c.byKey == nil {
		c.byKey = map[uint64]columnSet{}
	}
	set := c.byKey[key]
	if set[0] != bitmapMarker {
		for index, value := range set {
			if value == 0 || value == uint16(column+1) {
				set[index] = uint16(column + 1)
				c.byKey[key] = set
				return
			}
		}
		set = c.convertToBitmap(set)
		c.byKey[key] = set
	}
	c.setBit(set.getBitmapIndex(), column)
}

func (c *columnSets) convertToBitmap(full columnSet) columnSet {
	index := uint32(len(c.bitmaps))
	if count := len(c.freeIndexes); count > 0 {
		index = c.freeIndexes[count-1]
		c.freeIndexes = c.freeIndexes[:count-1]
	} else {
		c.bitmaps = append(c.bitmaps, nil)
	}
	for _, value := range full {
		c.setBit(index, int(value-1))
	}
	return columnSet{bitmapMarker, uint16(index), uint16(index >> 16)}
}

func (c *columnSets) setBit(bitmapIndex uint32, column int) {
	bitmap := &c.bitmaps[bitmapIndex]
	if missingCount := column/64 + 1 - len(*bitmap); missingCount > 0 {
		*bitmap = append(*bitmap, make([]uint64, missingCount)...)
	}
	(*bitmap)[column/64] |= 1 << (column % 64)
}

// remove does nothing if the set of key lacks column, which happens when two terms of a rule share a key.
func (c *columnSets) remove(key uint64, column int) {
	set := c.byKey[key]
	if set[0] == bitmapMarker {
		bitmap := c.bitmaps[set.getBitmapIndex()]
		bitmap[column/64] &^= 1 << (column % 64)
		if slices.Max(bitmap) == 0 {
			c.bitmaps[set.getBitmapIndex()] = nil
			c.freeIndexes = append(c.freeIndexes, set.getBitmapIndex())
			delete(c.byKey, key)
		}
		return
	}
	if len(slices.DeleteFunc(set[:], func(value uint16) bool { return value == 0 || value == uint16(column+1) })) > 0 {
		c.byKey[key] = set
	} else {
		delete(c.byKey, key)
	}
}

package ruleset

// Mean sizes of one element, with the unused capacity of its container.
const (
	recordBytes      = 32
	termBytes        = 5
	largeRecordBytes = 64
	keyBytes         = 30
	childSpaceBytes  = 44
)

// EstimateBytes returns about the memory of the table and its index, in constant time.
func (t *Table) EstimateBytes() int {
	byteCount := t.Len()*recordBytes + t.usedTermCount*termBytes
	if t.large != nil {
		byteCount += t.Len() * largeRecordBytes
	}
	if t.index == nil {
		return byteCount
	}
	for direction := range t.index.directions {
		classifier := &t.index.directions[direction]
		sets := &classifier.keys.sets
		bitmapCount := rowCount + len(sets.bitmaps) - len(sets.freeIndexes)
		byteCount += len(sets.byKey)*keyBytes + len(classifier.keys.childSpaces)*childSpaceBytes +
			bitmapCount*classifier.wordCount*8
	}
	return byteCount
}

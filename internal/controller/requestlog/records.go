package requestlog

import (
	"encoding/binary"
	"errors"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

const (
	// KeySize is the length of a Key in bytes.
	KeySize = 16

	recordHeaderSize = KeySize + 8
	segmentSize      = 1 << offsetBits
)

// Key identifies a request. It is part of a cryptographic hash.
type Key [KeySize]byte

// Derive returns another key for each pair of values, and k itself for two zeros.
func (k Key) Derive(first, second uint64) Key {
	binary.LittleEndian.PutUint64(k[:], binary.LittleEndian.Uint64(k[:])^first)
	binary.LittleEndian.PutUint64(k[8:], binary.LittleEndian.Uint64(k[8:])^second)
	return k
}

// record is a key, an 8-byte content hash, a varint length and an encoded commandv1.Result.
type record []byte

func (r record) getContentHash() uint64 { return binary.LittleEndian.Uint64(r[KeySize:]) }

func (r record) getResult() []byte {
	_, width := binary.Uvarint(r[recordHeaderSize:])
	return r[recordHeaderSize+width:]
}

func (r record) decodeResult() *commandv1.Result {
	result := &commandv1.Result{}
	if err := result.UnmarshalVT(r.getResult()); err != nil {
		panic(err)
	}
	return result
}

// getFirstRecord returns nil if data is truncated.
func getFirstRecord(data []byte) record {
	if len(data) <= recordHeaderSize {
		return nil
	}
	size, width := binary.Uvarint(data[recordHeaderSize:])
	if width <= 0 || size > uint64(len(data)-recordHeaderSize-width) {
		return nil
	}
	return data[:recordHeaderSize+width+int(size)]
}

type segment struct {
	data []byte
	// elapsedMs is the log's clock at the last record.
	elapsedMs int64
}

// recordList holds records in append-only segments without pointers, so the
// garbage collector does not scan them and a snapshot does not copy them.
type recordList struct {
	segments           []segment
	firstSegmentNumber uint32
	index              keyIndex
	byteCount          int
}

func newRecordList() recordList { return recordList{index: newKeyIndex()} }

func (l *recordList) getSegment(at location) segment {
	return l.segments[(at.getSegmentNumber()-l.firstSegmentNumber)%maxSegmentCount]
}

// findRecord returns the record of key, or nil.
func (l *recordList) findRecord(key Key) record {
	found, _ := l.locateRecord(key)
	return found
}

// locateRecord is findRecord, and also returns the location of a record that exists.
func (l *recordList) locateRecord(key Key) (record, location) {
	for _, at := range l.index.listCandidates(key) {
		if data := l.getSegment(at).data[at.getOffset():]; Key(data) == key {
			return getFirstRecord(data), at
		}
	}
	return nil, 0
}

func (l *recordList) appendRecord(key Key, contentHash uint64, result *commandv1.Result, elapsedMs int64) record {
	resultSize := result.SizeVT()
	recordSize := recordHeaderSize + binary.MaxVarintLen32 + resultSize
	if len(l.segments) == 0 || len(l.segments[len(l.segments)-1].data)+recordSize > segmentSize {
		l.segments = append(l.segments, segment{data: make([]byte, 0, max(segmentSize, recordSize))})
	}
	last := &l.segments[len(l.segments)-1]
	offset := len(last.data)
	data := binary.LittleEndian.AppendUint64(append(last.data, key[:]...), contentHash)
	data = slices.Grow(binary.AppendUvarint(data, uint64(resultSize)), resultSize)
	data = data[:len(data)+resultSize]
	if _, err := result.MarshalToSizedBufferVT(data); err != nil {
		panic(err)
	}
	last.data = data
	last.elapsedMs = elapsedMs
	l.indexRecord(data[offset:], offset)
	return data[offset:]
}

// indexRecord registers the record at offset in the last segment.
func (l *recordList) indexRecord(added record, offset int) {
	segmentNumber := l.firstSegmentNumber + uint32(len(l.segments)-1)
	l.index.addKey(Key(added), makeLocation(segmentNumber, offset))
	l.byteCount += len(added)
}

// appendSegment retains the data of loaded, and passes each of its records to visit.
func (l *recordList) appendSegment(loaded segment, visit func(record)) error {
	l.segments = append(l.segments, loaded)
	for offset := 0; offset < len(loaded.data); {
		next := getFirstRecord(loaded.data[offset:])
		if next == nil {
			return errors.New("request segment has a truncated record")
		}
		if earlier, at := l.locateRecord(Key(next)); earlier != nil {
			l.index.removeKey(Key(next), at) // The record was renewed.
		}
		l.indexRecord(next, offset)
		visit(next)
		offset += len(next)
	}
	return nil
}

// discardOldestSegment passes each discarded record to visit.
func (l *recordList) discardOldestSegment(visit func(record)) {
	for data := l.segments[0].data; len(data) > 0; {
		discarded := getFirstRecord(data)
		l.index.removeKey(Key(discarded), makeLocation(l.firstSegmentNumber, len(l.segments[0].data)-len(data)))
		l.byteCount -= len(discarded)
		visit(discarded)
		data = data[len(discarded):]
	}
	l.segments[0] = segment{}
	l.segments = l.segments[1:]
	l.firstSegmentNumber++
}

// Package requestlog retains the results of recent writes by request ID, so
// that a retry returns the first result. It is deterministic: replicas that
// make the same calls retain the same results.
//
// Results are kept in append-only segments without pointers, so the garbage
// collector does not scan them and a snapshot does not copy them.
package requestlog

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// A result is discarded only when it is older than MinRetention and newer results fill RetainedBytes.
const (
	MinRetention  = 60 * time.Second
	RetainedBytes = 16 << 20
)

const (
	// KeySize is the length of a Key in bytes.
	KeySize = 16

	recordHeaderSize = KeySize + 8
	segmentSize      = 128 << 10
	// maxClockStep bounds the retention that a jump of the leader's clock can remove.
	maxClockStep = 2 * time.Second
)

// Key identifies a request.
type Key [KeySize]byte

type segment struct {
	data []byte
	// elapsedMs is the log's clock at the last record.
	elapsedMs int64
}

// location addresses a record. Segment numbers wrap around.
type location struct{ segmentNumber, offset uint32 }

// Log is not safe for concurrent use.
type Log struct {
	segments           []segment
	firstSegmentNumber uint32
	locations          map[Key]location
	byteCount          int
	// elapsedMs advances with lastUnixMs, but never backwards and by at most maxClockStep at a time.
	elapsedMs, lastUnixMs int64
}

// New returns an empty log whose clock continues from clock, which may be nil.
func New(clock *commandv1.RequestClock) *Log {
	return &Log{locations: map[Key]location{}, elapsedMs: clock.GetElapsedMs(), lastUnixMs: clock.GetLastUnixMs()}
}

// Size returns the size of the retained results in bytes.
func (l *Log) Size() int { return l.byteCount }

// Find returns the content hash and the encoded result of a request. The caller must not modify result.
func (l *Log) Find(key Key) (contentHash uint64, result []byte, ok bool) {
	at, ok := l.locations[key]
	if !ok {
		return 0, nil, false
	}
	record := l.segments[at.segmentNumber-l.firstSegmentNumber].data[at.offset:]
	result, _ = splitRecord(record)
	return binary.LittleEndian.Uint64(record[KeySize:]), result, true
}

// Add retains the result of a request that Find does not know.
func (l *Log) Add(key Key, contentHash uint64, result *commandv1.Result) {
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
	last.data, last.elapsedMs = data, l.elapsedMs
	l.byteCount += len(data) - offset
	l.locations[key] = location{l.firstSegmentNumber + uint32(len(l.segments)-1), uint32(offset)}
}

// AdvanceClock takes the time of the next log entry, and discards expired results.
// It discards at most two segments, so that no entry is delayed for long.
func (l *Log) AdvanceClock(now time.Time) {
	l.elapsedMs += min(max(now.UnixMilli()-l.lastUnixMs, 0), maxClockStep.Milliseconds())
	l.lastUnixMs = now.UnixMilli()
	for range 2 {
		if len(l.segments) == 0 {
			return
		}
		oldest := l.segments[0]
		if l.byteCount-len(oldest.data) < RetainedBytes || l.elapsedMs-oldest.elapsedMs <= (MinRetention+maxClockStep).Milliseconds() {
			return
		}
		for records := oldest.data; len(records) > 0; _, records = splitRecord(records) {
			delete(l.locations, Key(records))
		}
		l.byteCount -= len(oldest.data)
		l.segments[0], l.segments = segment{}, l.segments[1:]
		l.firstSegmentNumber++
	}
}

// splitRecord returns the result in the first record and the records after it; result is nil if records is truncated.
func splitRecord(records []byte) (result, rest []byte) {
	if len(records) <= recordHeaderSize {
		return nil, nil
	}
	size, width := binary.Uvarint(records[recordHeaderSize:])
	if width <= 0 || size > uint64(len(records)-recordHeaderSize-width) {
		return nil, nil
	}
	body := records[recordHeaderSize+width:]
	return body[:size], body[size:]
}

// Capture returns the state for New and LoadSegment. It stays valid while the log changes.
func (l *Log) Capture() (*commandv1.RequestClock, []*commandv1.RequestSegment) {
	segments := make([]*commandv1.RequestSegment, len(l.segments))
	for index, captured := range l.segments {
		segments[index] = &commandv1.RequestSegment{Data: slices.Clip(captured.data), ElapsedMs: captured.elapsedMs}
	}
	return &commandv1.RequestClock{ElapsedMs: l.elapsedMs, LastUnixMs: l.lastUnixMs}, segments
}

// LoadSegment appends the next captured segment, and retains its data.
func (l *Log) LoadSegment(captured *commandv1.RequestSegment) error {
	data := captured.GetData()
	for records := data; len(records) > 0; {
		result, rest := splitRecord(records)
		if result == nil {
			return errors.New("request segment has a truncated record")
		}
		l.locations[Key(records)] = location{l.firstSegmentNumber + uint32(len(l.segments)), uint32(len(data) - len(records))}
		records = rest
	}
	l.segments = append(l.segments, segment{data: data, elapsedMs: captured.GetElapsedMs()})
	l.byteCount += len(data)
	return nil
}

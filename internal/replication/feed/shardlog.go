package feed

import (
	"fmt"
	"sort"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/wire"
)

// entryOverhead approximates the memory of a logEntry beyond its frame, in bytes.
const entryOverhead = 64

// logEntry is one encoded batch. It is immutable.
type logEntry struct {
	index         uint64
	registryIndex uint64
	frame         []byte
}

// shardLog retains the batches of one shard above baseIndex, up to headIndex.
type shardLog struct {
	isStarted bool
	epoch     uint64
	baseIndex uint64
	headIndex uint64
	entries   []logEntry
	byteCount int
}

func encodeEntry(batch *feedv1.Batch) logEntry {
	entry := logEntry{index: batch.Index, frame: wire.AppendFrame(nil, &feedv1.Frame{Kind: &feedv1.Frame_Batch{Batch: batch}})}
	for _, record := range batch.Records {
		entry.registryIndex = max(entry.registryIndex, record.RegistryIndex)
	}
	return entry
}

// appendEntry adds entry and discards the oldest entries beyond maxByteCount. Discarded
// entries are not cleared, because streams read slices of entries without a lock.
func (l *shardLog) appendEntry(entry logEntry, maxByteCount int) {
	l.entries = append(l.entries, entry)
	l.headIndex = entry.index
	l.byteCount += len(entry.frame) + entryOverhead
	for l.byteCount > maxByteCount && len(l.entries) > 1 {
		l.baseIndex = l.entries[0].index
		l.byteCount -= len(l.entries[0].frame) + entryOverhead
		l.entries = l.entries[1:]
	}
}

// getEntriesAfter returns the entries that reach above index.
func (l *shardLog) getEntriesAfter(index uint64) []logEntry {
	return l.entries[sort.Search(len(l.entries), func(i int) bool { return l.entries[i].index > index }):]
}

// checkRecord returns an error if the log covers the index of digest and holds no such record there.
func (l *shardLog) checkRecord(digest *feedv1.RecordDigest) error {
	if digest.Index <= l.baseIndex || digest.Index > l.headIndex {
		return nil
	}
	var frame feedv1.Frame
	if err := frame.UnmarshalVT(l.getEntriesAfter(digest.Index - 1)[0].frame[wire.LengthSize:]); err != nil {
		return err
	}
	for _, record := range frame.GetBatch().GetRecords() {
		if record.Index == digest.Index && computeChecksum(record) == digest.Checksum {
			return nil
		}
	}
	return fmt.Errorf("histories have forked at or before index %d", digest.Index)
}

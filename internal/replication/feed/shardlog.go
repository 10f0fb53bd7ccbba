package feed

import (
	"fmt"
	"sort"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

// entryOverhead approximates the memory of a logEntry beyond its encoding, in bytes.
const entryOverhead = 64

// logEntry is one batch. It is immutable.
type logEntry struct {
	index uint64
	// sequence orders the entries of all shards by age.
	sequence uint64
	// encoded is a Frame with only this batch. Concatenated frames decode as one that has all their batches.
	encoded []byte
}

func (e logEntry) getSize() int { return len(e.encoded) + entryOverhead }

func encodeEntry(batch *feedv1.Batch) logEntry {
	frame := feedv1.Frame{Batches: []*feedv1.Batch{batch}}
	encoded, _ := frame.MarshalVT() // Encoding into a new buffer cannot fail.
	return logEntry{index: batch.Index, encoded: encoded}
}

// shardLog retains the batches of one shard above baseIndex, up to headIndex.
type shardLog struct {
	epoch     uint64
	baseIndex uint64
	headIndex uint64
	entries   []logEntry
	byteCount int
	// snapshot is the latest one that subscribers may still share, or nil.
	snapshot *encodedSnapshot
	// If hasCatchUp is set, a subscriber of a recent snapshot has received nothing above catchUpIndex.
	hasCatchUp   bool
	catchUpIndex uint64
}

func (l *shardLog) appendEntry(entry logEntry) {
	l.entries = append(l.entries, entry)
	l.headIndex = entry.index
	l.byteCount += entry.getSize()
	for l.byteCount > retainedBytesPerShard && len(l.entries) > 1 && !l.isOldestNeeded() {
		l.discardOldest()
	}
}

func (l *shardLog) discardOldest() {
	oldest := l.entries[0]
	l.baseIndex = oldest.index
	l.entries[0] = logEntry{}
	l.entries = l.entries[1:]
	l.byteCount -= oldest.getSize()
}

// getEntriesAfter returns the entries that reach above index.
func (l *shardLog) getEntriesAfter(index uint64) []logEntry {
	if index >= l.headIndex {
		return nil
	}
	// Every entry advances the index, which bounds the search to the few newest ones for a current subscriber.
	recent := l.entries[len(l.entries)-int(min(l.headIndex-index, uint64(len(l.entries)))):]
	return recent[sort.Search(len(recent), func(i int) bool { return recent[i].index > index }):]
}

// checkRecord returns an error if the log covers the index of digest and holds no such record there.
func (l *shardLog) checkRecord(digest *feedv1.RecordDigest) error {
	if digest.Index <= l.baseIndex || digest.Index > l.headIndex {
		return nil
	}
	var frame feedv1.Frame
	if err := frame.UnmarshalVT(l.getEntriesAfter(digest.Index - 1)[0].encoded); err != nil {
		return err
	}
	for _, record := range frame.Batches[0].Records {
		if record.Index == digest.Index && computeChecksum(record) == digest.Checksum {
			return nil
		}
	}
	return fmt.Errorf("histories have forked at or before index %d", digest.Index)
}

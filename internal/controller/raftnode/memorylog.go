package raftnode

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// storedEntry has one pointer where a raftpb.Entry has five, which shortens garbage collection.
type storedEntry struct {
	term      uint64
	entryType raftpb.EntryType
	data      []byte
}

// memoryLog holds the end of one shard's log, and implements the log methods of
// raft.Storage. It is not safe for concurrent use.
type memoryLog struct {
	// base is the entry before the first of entries.
	base    entryID
	entries []storedEntry
}

func (l *memoryLog) FirstIndex() (uint64, error) { return l.base.index + 1, nil }

func (l *memoryLog) LastIndex() (uint64, error) { return l.base.index + uint64(len(l.entries)), nil }

func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.index:
		return 0, raft.ErrCompacted
	case index == l.base.index:
		return l.base.term, nil
	case index-l.base.index > uint64(len(l.entries)):
		return 0, raft.ErrUnavailable
	}
	return l.getEntry(index).term, nil
}

func (l *memoryLog) getEntry(index uint64) storedEntry { return l.entries[index-l.base.index-1] }

// Entries returns at least one entry, and further ones before end while their data fits in maxSize bytes.
func (l *memoryLog) Entries(first, end, maxSize uint64) ([]*raftpb.Entry, error) {
	if first <= l.base.index {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	for index, size := first, uint64(0); index < end; index++ {
		stored := l.getEntry(index)
		size += uint64(len(stored.data))
		if size > maxSize && index > first {
			break
		}
		entries = append(
			entries, &raftpb.Entry{Term: &stored.term, Index: new(index), Type: &stored.entryType, Data: stored.data},
		)
	}
	return entries, nil
}

// appendEntries replaces the entries at and above the first index of entries, which is above base.
func (l *memoryLog) appendEntries(entries []*raftpb.Entry) {
	if len(entries) > 0 {
		l.entries = slices.Delete(l.entries, int(entries[0].GetIndex()-l.base.index-1), len(l.entries))
	}
	for _, entry := range entries {
		l.entries = append(l.entries, storedEntry{entry.GetTerm(), entry.GetType(), entry.Data})
	}
}

// discardEntries discards the entries up to index, except the last retainedSize bytes of them.
func (l *memoryLog) discardEntries(index, retainedSize uint64) {
	for size := uint64(0); index > l.base.index && size < retainedSize; index-- {
		size += uint64(len(l.getEntry(index).data)) + entryOverhead
	}
	if index > l.base.index {
		*l = memoryLog{entryID{l.getEntry(index).term, index}, slices.Clone(l.entries[index-l.base.index:])}
	}
}

package feed

// A subscriber applies no change until it has installed its snapshots, and reads no frame while it installs them. The
// changes of that time wait in its queues and in its source's log. If either discarded them, the snapshot would start
// again, and under a high write rate never end. See journal/decisions/cold-start.md.

import (
	"maps"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
)

const (
	// minSnapshotBacklogBytes, and as many bytes as the snapshots have, may wait for those in all queues together.
	minSnapshotBacklogBytes = 256 << 20
	// For catchUpTime after the last chunk of a snapshot, a source retains what the subscriber lacks, up to
	// catchUpRetentionFactor times RetainedBytes.
	catchUpTime            = 2 * time.Minute
	catchUpRetentionFactor = 4
)

// isQueueFull reports whether the next batch of progress must be discarded.
func (a *applier) isQueueFull(progress *shardProgress) bool {
	if progress.queuedBytes <= maxQueuedBytes {
		return false
	}
	remainingBytes, awaitsSnapshot := minSnapshotBacklogBytes, false
	for shard := range a.shards {
		other := &a.shards[shard]
		remainingBytes += other.snapshotBytes - other.queuedBytes
		awaitsSnapshot = awaitsSnapshot || other.phase != phaseFollowing
	}
	return !awaitsSnapshot || remainingBytes < 0
}

// findCatchUpIndexes returns, by shard, the lowest index of the subscribers that are loading a snapshot or just have.
func (s *Source) findCatchUpIndexes() map[uint32]uint64 {
	s.mutex.RLock()
	streams := slices.Collect(maps.Keys(s.streams))
	s.mutex.RUnlock()
	indexes := map[uint32]uint64{}
	now := time.Now()
	for _, stream := range streams {
		stream.mutex.Lock()
		for _, c := range stream.cursors {
			index := c.Index
			if c.snapshot != nil {
				index = max(index, c.snapshot.minIndex)
			}
			lowestIndex, hasIndex := indexes[c.Shard]
			if (c.Kind == feedv1.Subscription_KIND_SNAPSHOT || now.Before(c.catchUpEnd)) && (!hasIndex || index < lowestIndex) {
				indexes[c.Shard] = index
			}
		}
		stream.mutex.Unlock()
	}
	return indexes
}

// isOldestNeeded reports whether a subscriber that is catching up lacks the oldest entry, which must exist.
func (l *shardLog) isOldestNeeded() bool { return l.hasCatchUp && l.entries[0].index > l.catchUpIndex }

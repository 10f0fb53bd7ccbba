package audit

// A store keeps the entries of the writes that a restore or recovery discards. Whether a write is discarded cannot be
// stored with its entry, because the restore of a later backup brings it back. Each read therefore compares the entry's
// position with the lineage of its shard's state, which that state carries through snapshots and backups.

import (
	"maps"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model"
)

// SetLineage records the immutable lineage of a state that the shard has reached, unless a better one is known. A state
// machine also passes through earlier epochs, whenever it loads a backup or replays a log.
func (s *Store) SetLineage(shardIndex int, lineage *commandv1.ShardLineage) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isBetterLineage(lineage, s.lineages[uint32(shardIndex)]) {
		lineages := map[uint32]*commandv1.ShardLineage{}
		maps.Copy(lineages, s.lineages)
		lineages[uint32(shardIndex)] = lineage
		s.lineages = lineages
	}
}

func (s *Store) getLineages() map[uint32]*commandv1.ShardLineage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lineages
}

// isBetterLineage reports whether a is of a later epoch than b, or reaches further back. Either may be nil.
func isBetterLineage(a, b *commandv1.ShardLineage) bool {
	return a.GetEpoch() > b.GetEpoch() || a.GetEpoch() == b.GetEpoch() && len(a.GetEnds()) > len(b.GetEnds())
}

// markDiscarded sets IsDiscarded in each of entries by the best lineage in pages. The controller that holds an entry
// may have no current replica of its shard.
func markDiscarded(entries []*commandv1.AuditEntry, pages ...*commandv1.AuditPage) {
	lineages := selectBestLineages(pages)
	for _, entry := range entries {
		entry.IsDiscarded = isDiscarded(entry, lineages[uint32(model.ShardOfID(entry.TenantId))])
	}
}

// MarkUnconfirmed sets IsUnconfirmed in each of entries that precedes the best lineage in pages, unless isDecided. A cluster
// begins with epoch 0, so that lineage has lost its start in a restore or a snapshot of release 4 or earlier.
func MarkUnconfirmed(entries []*commandv1.AuditEntry, pages []*commandv1.AuditPage, isDecided func(*commandv1.AuditEntry) bool) {
	lineages := selectBestLineages(pages)
	for _, entry := range entries {
		lineage := lineages[uint32(model.ShardOfID(entry.TenantId))]
		firstEpoch := lineage.GetEpoch()
		if len(lineage.GetEnds()) > 0 {
			firstEpoch = lineage.Ends[0].Epoch
		}
		if entry.Epoch < firstEpoch && (entry.LogIndex != 0 || entry.UnixMs <= int64(firstEpoch/1000)) && !isDecided(entry) {
			entry.IsUnconfirmed = true
		}
	}
}

func selectBestLineages(pages []*commandv1.AuditPage) map[uint32]*commandv1.ShardLineage {
	lineages := map[uint32]*commandv1.ShardLineage{}
	for _, page := range pages {
		for shardIndex, lineage := range page.GetLineages() {
			if isBetterLineage(lineage, lineages[shardIndex]) {
				lineages[shardIndex] = lineage
			}
		}
	}
	return lineages
}

// isDiscarded reports whether entry lies between the end of one of the lineage's epochs and the start of the next.
// An epoch is the time of its preparation, which places the entries that have no position.
func isDiscarded(entry *commandv1.AuditEntry, lineage *commandv1.ShardLineage) bool {
	position := &commandv1.AuditPosition{Epoch: entry.Epoch, Index: entry.LogIndex}
	for index, end := range lineage.GetEnds() {
		nextEpoch := lineage.Epoch
		if index+1 < len(lineage.Ends) {
			nextEpoch = lineage.Ends[index+1].Epoch
		}
		// A recovery can continue the log of a deposed leader, which has other entries at the indexes of saved ones.
		isReplaced := entry.Epoch == end.Epoch && end.Term != 0 && entry.LogTerm > end.Term
		if entry.LogIndex != 0 && (comparePositions(position, end) > 0 || isReplaced) && entry.Epoch < nextEpoch ||
			entry.LogIndex == 0 && entry.UnixMs > end.UnixMs && entry.UnixMs <= int64(nextEpoch/1000) {
			return true
		}
	}
	return false
}

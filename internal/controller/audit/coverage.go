package audit

import (
	"cmp"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model/feature"
)

// maxClockRewind is the step back in the entries' times that a copy allows for. After a larger one, it reads all hours.
const maxClockRewind = time.Minute

// maxHeldRangeCount bounds the ranges inside a gap. The entries of later ones count as missing.
const maxHeldRangeCount = 100

// coverageKey holds a commandv1.AuditCoverage, which is written in the same batches as the entries. It precedes every
// entry's key and is no page's start, so the previous release ignores it.
var coverageKey = encodeKey(0, 0, 0)

var firstEntryKey = encodeKey(0, 0, 1)

// Progress is the position of a shard's state machine, with the time of its last command.
type Progress struct {
	ShardIndex     int
	Epoch, Index   uint64
	Time           time.Time
	FeatureVersion feature.Version
}

func comparePositions(a, b *commandv1.AuditPosition) int {
	return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

// getCoveredPosition returns the position up to which shard has no gap.
func getCoveredPosition(shard *commandv1.ShardCoverage) *commandv1.AuditPosition {
	if gap := shard.GetGap(); gap != nil {
		return gap.After
	}
	return shard.GetLast()
}

// findShard returns nil if coverage has nothing of the shard.
func findShard(coverage *commandv1.AuditCoverage, shardIndex int) *commandv1.ShardCoverage {
	if shardIndex < len(coverage.GetShards()) {
		return coverage.Shards[shardIndex]
	}
	return nil
}

// editShard requires s.mutex.
func (s *Store) editShard(shardIndex int) *commandv1.ShardCoverage {
	for len(s.coverage.Shards) <= shardIndex {
		s.coverage.Shards = append(s.coverage.Shards, &commandv1.ShardCoverage{})
	}
	s.isCoverageChanged = true
	return s.coverage.Shards[shardIndex]
}

// RecordApplied follows the Append calls of the log entry at progress.
func (s *Store) RecordApplied(progress Progress) { s.recordProgress(progress, false) }

// RecordSkipped says that a snapshot has replaced the log entries up to progress.
func (s *Store) RecordSkipped(progress Progress) { s.recordProgress(progress, true) }

// RecordLoss says that each of shardCount shards may have had entries before unixMs that no store holds. 0 has no effect.
func (s *Store) RecordLoss(shardCount int, unixMs int64) {
	if s == nil || unixMs == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// One store that reports this is enough. One of an earlier release knows of no recovery.
	s.coverage.DiscardedBeforeMs = max(s.coverage.DiscardedBeforeMs, unixMs)
	for shardIndex := range shardCount {
		shard := s.editShard(shardIndex)
		shard.LostBeforeMs = max(shard.LostBeforeMs, unixMs)
	}
}

func (s *Store) recordProgress(progress Progress, isSkipped bool) {
	if s == nil {
		return
	}
	position := &commandv1.AuditPosition{Epoch: progress.Epoch, Index: progress.Index, UnixMs: progress.Time.UnixMilli()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCoverageEnabled = s.isCoverageEnabled || progress.FeatureVersion >= feature.Version3
	shard := s.editShard(progress.ShardIndex)
	isSkipped = isSkipped || s.hasDroppedEntry[progress.ShardIndex]
	s.hasDroppedEntry[progress.ShardIndex] = false
	if position.Epoch < shard.Last.GetEpoch() {
		recordEarlierEpoch(shard, position, isSkipped)
	}
	if comparePositions(position, shard.Last) <= 0 {
		return
	}
	if shard.Last != nil && position.Epoch > shard.Last.Epoch {
		raiseEpochEnd(shard, shard.Last)
	}
	if isSkipped {
		s.gapCounts[progress.ShardIndex]++
		isInherited := s.isInherited && shard.Last == nil || shard.Gap.GetIsInherited()
		shard.Gap = &commandv1.AuditGap{
			After: getCoveredPosition(shard), Through: position, IsInherited: isInherited, Held: listHeldRanges(shard),
		}
	}
	if position.UnixMs < shard.Last.GetUnixMs()-maxClockRewind.Milliseconds() {
		shard.ClockRewind = position
	}
	shard.Last = position
}

// listHeldRanges returns the ranges after the start of the shard's gap whose entries the store has.
func listHeldRanges(shard *commandv1.ShardCoverage) []*commandv1.AuditRange {
	held := shard.Gap.GetHeld()
	if shard.Gap == nil || comparePositions(shard.Last, shard.Gap.Through) <= 0 || len(held) == maxHeldRangeCount {
		return held
	}
	return append(slices.Clone(held), &commandv1.AuditRange{After: shard.Gap.Through, Through: shard.Last})
}

// shrinkGap returns what remains of gap once the entries up to copied are stored, or nil.
func shrinkGap(gap *commandv1.AuditGap, copied *commandv1.AuditPosition) *commandv1.AuditGap {
	held := gap.Held
	for ; len(held) > 0 && comparePositions(held[0].After, copied) <= 0; held = held[1:] {
		copied = slices.MaxFunc([]*commandv1.AuditPosition{copied, held[0].Through}, comparePositions)
	}
	if comparePositions(copied, gap.Through) >= 0 {
		return nil
	}
	return &commandv1.AuditGap{After: copied, Through: gap.Through, Held: held}
}

// discardCoverage records that every entry is gone.
func (s *Store) discardCoverage() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardCount++
	s.coverage.FirstEpoch = unusedEpoch
	s.isInherited = false
	for shardIndex, shard := range s.coverage.Shards {
		if shard.Last != nil {
			s.editShard(shardIndex).Gap = &commandv1.AuditGap{Through: shard.Last}
		}
	}
}

// GetCoverage returns a copy of what the store holds, or nil until the cluster has feature version 3.
func (s *Store) GetCoverage() *commandv1.AuditCoverage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isCoverageEnabled {
		return nil
	}
	return s.coverage.CloneVT()
}

// HasReached reports whether the store has followed the shard's log up to index in epoch.
func (s *Store) HasReached(shardIndex int, epoch, index uint64) bool {
	if s == nil {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := findShard(s.coverage, shardIndex).GetLast()
	return comparePositions(last, &commandv1.AuditPosition{Epoch: epoch, Index: index}) >= 0
}

// IsCopying reports whether the store has yet to copy entries of the shard that it has skipped or lost.
// The merging of stores that the previous release wrote does not count, because all controllers do that at once.
func (s *Store) IsCopying(shardIndex int) bool {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gap := findShard(s.coverage, shardIndex).GetGap()
	return s.isCoverageEnabled && gap != nil && !gap.IsInherited
}

// FindMissingBefore returns the Unix millisecond from which pages, the answers of all controllers, are known to lack no
// entry of the shard. found is false if none is from a current replica.
func FindMissingBefore(pages []*commandv1.AuditPage, shardIndex int) (unixMs int64, found bool) {
	var times []int64
	for _, page := range pages {
		unixMs = max(unixMs, page.GetCoverage().GetDiscardedBeforeMs())
		if !slices.Contains(page.GetCurrentShards(), uint32(shardIndex)) {
			continue
		}
		shard := findShard(page.Coverage, shardIndex)
		missingBeforeMs := max(page.Coverage.GetExpiredBeforeMs(), shard.GetLostBeforeMs())
		if gap := shard.GetGap(); gap != nil && !gap.IsInherited {
			missingBeforeMs = max(missingBeforeMs, getGapEndMs(gap))
		}
		times = append(times, missingBeforeMs)
	}
	if len(times) == 0 {
		return 0, false
	}
	return max(unixMs, slices.Min(times)), true
}

// getGapEndMs returns a Unix millisecond after the gap's entries, or 0 if the shard had no command until its end.
func getGapEndMs(gap *commandv1.AuditGap) int64 {
	if unixMs := max(gap.After.GetUnixMs(), gap.Through.GetUnixMs()); unixMs > 0 {
		return unixMs + 1
	}
	return 0
}

package audit

// A store that has reached a later epoch need not have all of an earlier one: a restore can continue that from a
// position that the store never saw. So each store records how far it followed every epoch.

import (
	"cmp"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// findEpochEnd returns the last position that shard has reached in epoch or before it, or nil if that is not recorded.
func findEpochEnd(shard *commandv1.ShardCoverage, epoch uint64) (found *commandv1.AuditPosition) {
	for _, end := range shard.GetEpochEnds() {
		if end.Epoch <= epoch {
			found = end
		}
	}
	return found
}

// listCoveredEnds returns the last position that shard has reached without a gap in each epoch that it has left, or that
// precedes currentEpoch.
func listCoveredEnds(shard *commandv1.ShardCoverage, currentEpoch uint64) []*commandv1.AuditPosition {
	ends := slices.Clone(shard.GetEpochEnds())
	if last := shard.GetLast(); last != nil && last.Epoch < currentEpoch {
		ends = append(ends, last)
	}
	return slices.DeleteFunc(ends, func(end *commandv1.AuditPosition) bool {
		return comparePositions(end, getCoveredPosition(shard)) > 0
	})
}

func raiseEpochEnd(shard *commandv1.ShardCoverage, position *commandv1.AuditPosition) {
	index, found := slices.BinarySearchFunc(shard.EpochEnds, position.Epoch,
		func(end *commandv1.AuditPosition, epoch uint64) int { return cmp.Compare(end.Epoch, epoch) })
	if !found {
		shard.EpochEnds = slices.Insert(shard.EpochEnds, index, position)
	} else if position.Index > shard.EpochEnds[index].Index {
		shard.EpochEnds[index] = position
	}
}

// getCoveredPositionIn is getCoveredPosition for a log that ends in epoch.
func getCoveredPositionIn(shard *commandv1.ShardCoverage, epoch uint64) *commandv1.AuditPosition {
	covered := getCoveredPosition(shard)
	if covered.GetEpoch() <= epoch {
		return covered
	}
	return cmp.Or(findEpochEnd(shard, epoch), covered)
}

// recordEarlierEpoch takes a position from before the epoch of shard.Last.
func recordEarlierEpoch(shard *commandv1.ShardCoverage, position *commandv1.AuditPosition, isSkipped bool) {
	end := findEpochEnd(shard, position.Epoch)
	if end == nil || comparePositions(position, end) <= 0 {
		return
	}
	raiseEpochEnd(shard, position)
	switch {
	case !isSkipped:
	case shard.Gap == nil:
		shard.Gap = &commandv1.AuditGap{After: end, Through: position}
	default:
		// Only a store that has reached the epoch that starts from position can close both gaps.
		shard.Gap = &commandv1.AuditGap{
			After:   slices.MinFunc([]*commandv1.AuditPosition{end, shard.Gap.After}, comparePositions),
			Through: &commandv1.AuditPosition{Epoch: shard.Last.Epoch + 1, UnixMs: max(position.UnixMs, shard.Last.UnixMs)},
		}
	}
}

// getEpochStartMs returns the Unix millisecond after the preparation of the newest epoch. It requires s.mutex.
func (s *Store) getEpochStartMs() (unixMs int64) {
	for _, shard := range s.coverage.Shards {
		unixMs = max(unixMs, int64(shard.Last.GetEpoch()/1000)+1)
	}
	return unixMs
}

package audit

// a2b6ac0 merges the stores that it inherits without looking for a loss, and its coverage then shows none. So each store
// compares its entries of every shard with the state once.

import (
	"context"
	"log/slog"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
)

const verificationInterval = 500 * time.Millisecond

func (s *Store) verifyPeriodically(ctx context.Context, listPeers func() []Peer) {
	for notify.Sleep(ctx, verificationInterval) == nil {
		s.verifyShards(ctx, listPeers)
	}
}

func (s *Store) verifyShards(ctx context.Context, listPeers func() []Peer) {
	var sources []copySource
	for shardIndex, shard := range s.GetCoverage().GetShards() {
		if shard.IsVerified || shard.Last == nil || shard.Gap != nil || s.IsShardCurrent == nil || !s.IsShardCurrent(shardIndex) {
			continue
		}
		if sources == nil {
			sources = querySources(ctx, listPeers())
		}
		if err := s.verifyShard(ctx, shardIndex, shard.Last, sources); err != nil {
			slog.Debug("cannot verify the audit records yet", "shard", shardIndex, "error", err)
		}
	}
}

// verifyShard records a loss before last if the entries do not account for the shard's state.
func (s *Store) verifyShard(ctx context.Context, shardIndex int, last *commandv1.AuditPosition, sources []copySource) (err error) {
	isCompleteOnPeer := slices.ContainsFunc(sources, func(source copySource) bool {
		shard := findShard(source.summary.GetCoverage(), shardIndex)
		return shard.GetIsVerified() && shard.LostBeforeMs == 0
	})
	s.mutex.Lock()
	shard, gapCount := s.coverage.Shards[shardIndex], s.gapCounts[shardIndex]+s.discardCount
	hadGap := shard.Gap != nil
	// A known loss or an expiry would explain every missing entry.
	isKnownIncomplete := max(shard.LostBeforeMs, s.coverage.ExpiredBeforeMs, s.coverage.DiscardedBeforeMs) > 0
	s.mutex.Unlock()
	isLost := false
	if !isCompleteOnPeer && !isKnownIncomplete {
		if isLost, err = s.lacksEntries(ctx, shardIndex, &commandv1.AuditGap{Through: last}); err != nil {
			return err
		}
	}
	isCurrent := s.IsShardCurrent(shardIndex)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hadGap || !isCurrent || gapCount != s.gapCounts[shardIndex]+s.discardCount {
		return nil
	}
	s.editShard(shardIndex).IsVerified = true
	if isLost && s.coverage.ExpiredBeforeMs == 0 {
		shard.LostBeforeMs = max(shard.LostBeforeMs, last.UnixMs+1)
		slog.Warn("an earlier release has lost audit records of a shard", "shard", shardIndex)
	}
	return nil
}

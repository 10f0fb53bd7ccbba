package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
)

const (
	repairInterval = 100 * time.Millisecond
	// copyPageLimit leaves the size of a page to maxPageBytes.
	copyPageLimit = maxPageBytes
)

// Peer is another controller.
type Peer struct {
	// IsLeaving is set if the controller is being removed, and so may never answer.
	IsLeaving bool
	ReadPage  func(context.Context, *commandv1.AuditQuery) (*commandv1.AuditPage, error)
}

// copySource is a peer with its answer to a query for no entries. summary is nil if it gave none.
type copySource struct {
	Peer
	summary *commandv1.AuditPage
}

// RepairGaps copies from the peers the entries that the store lacks, until ctx ends.
func (s *Store) RepairGaps(ctx context.Context, listPeers func() []Peer) {
	for notify.Sleep(ctx, repairInterval) == nil {
		var sources []copySource
		for shardIndex, shard := range s.GetCoverage().GetShards() {
			if shard.Gap == nil {
				continue
			}
			if sources == nil {
				sources = querySources(ctx, listPeers())
			}
			if err := s.repairGap(ctx, shardIndex, sources); err != nil {
				slog.Debug("cannot copy audit records yet", "shard", shardIndex, "error", err)
			}
		}
	}
}

func querySources(ctx context.Context, peers []Peer) []copySource {
	sources := make([]copySource, len(peers))
	var calls sync.WaitGroup
	for index, peer := range peers {
		sources[index].Peer = peer
		calls.Go(func() {
			if summary, err := peer.ReadPage(ctx, &commandv1.AuditQuery{}); err == nil && summary.Coverage != nil {
				sources[index].summary = summary
			}
		})
	}
	calls.Wait()
	return sources
}

// gapRepair is one attempt to close the gap of a shard, or its first part.
type gapRepair struct {
	store        *Store
	shardIndex   int
	gap          *commandv1.AuditGap
	discardCount int
	// lostBeforeMs and clockRewind are what the copied entries add to the shard's coverage.
	lostBeforeMs int64
	clockRewind  *commandv1.AuditPosition
}

// repairGap copies from one peer that has the start of the gap. If none has it, it copies what each has, and records
// the rest as lost.
func (s *Store) repairGap(ctx context.Context, shardIndex int, sources []copySource) error {
	s.mutex.Lock()
	r := &gapRepair{store: s, shardIndex: shardIndex, gap: s.coverage.Shards[shardIndex].Gap, discardCount: s.discardCount}
	s.mutex.Unlock()
	candidates := slices.DeleteFunc(slices.Clone(sources), func(source copySource) bool {
		return comparePositions(r.getCoveredPosition(source.summary), r.gap.After) <= 0
	})
	if len(candidates) > 0 && !r.gap.IsInherited {
		best := slices.MinFunc(candidates, func(a, b copySource) int {
			return cmp.Or(cmp.Compare(r.getLostBeforeMs(a.summary), r.getLostBeforeMs(b.summary)),
				comparePositions(r.getCoveredPosition(b.summary), r.getCoveredPosition(a.summary)))
		})
		if err := r.copyEntries(ctx, best); err != nil {
			return err
		}
		return r.finish(r.getCoveredPosition(best.summary))
	}
	isInherited := r.gap.IsInherited
	for _, source := range sources {
		isLoading := slices.Contains(source.summary.GetLoadingShards(), uint32(shardIndex))
		if !source.IsLeaving && (source.summary == nil || isLoading) {
			return errors.New("a controller that may have them does not answer, or is starting")
		}
		isInherited = isInherited || findShard(source.summary.GetCoverage(), shardIndex).GetGap().GetIsInherited()
	}
	for _, source := range sources {
		if source.summary == nil {
			continue
		}
		if err := r.copyEntries(ctx, source); err != nil {
			return err
		}
	}
	if endMs := getGapEndMs(r.gap); !isInherited && endMs > 0 {
		r.lostBeforeMs = max(r.lostBeforeMs, endMs)
		slog.Warn("no controller has all audit records of a shard", "shard", shardIndex, "before", time.UnixMilli(endMs).UTC())
	}
	return r.finish(r.gap.Through)
}

func (r *gapRepair) getCoveredPosition(page *commandv1.AuditPage) *commandv1.AuditPosition {
	return getCoveredPosition(findShard(page.GetCoverage(), r.shardIndex))
}

// getLostBeforeMs returns the time before which the sender of page lacks entries of the gap, or 0.
func (r *gapRepair) getLostBeforeMs(page *commandv1.AuditPage) int64 {
	unixMs := max(page.Coverage.GetExpiredBeforeMs(), findShard(page.Coverage, r.shardIndex).GetLostBeforeMs())
	if unixMs <= r.gap.After.GetUnixMs() {
		return 0
	}
	return unixMs
}

// copyEntries saves the source's entries of the shard from the start of the gap on.
func (r *gapRepair) copyEntries(ctx context.Context, source copySource) error {
	startMs := max(0, r.gap.After.GetUnixMs()-maxClockRewind.Milliseconds())
	if rewind := findShard(source.summary.Coverage, r.shardIndex).GetClockRewind(); comparePositions(rewind, r.gap.After) > 0 {
		startMs = 0
		r.clockRewind = slices.MaxFunc([]*commandv1.AuditPosition{r.clockRewind, rewind}, comparePositions)
	}
	query := &commandv1.AuditQuery{
		ShardIndex: new(uint32(r.shardIndex)),
		StartMs:    startMs,
		Cursor:     NewStartCursor(time.UnixMilli(startMs)),
		Limit:      copyPageLimit,
	}
	for len(query.Cursor) > 0 {
		page, err := source.ReadPage(ctx, query)
		if err != nil {
			return err
		}
		if comparePositions(r.getCoveredPosition(page), r.getCoveredPosition(source.summary)) < 0 {
			return errors.New("the source has lost entries meanwhile")
		}
		r.lostBeforeMs = max(r.lostBeforeMs, r.getLostBeforeMs(page))
		for _, entry := range page.Entries {
			if !r.store.appendEntry(entry) {
				return fmt.Errorf("%d bytes of entries are not saved yet", maxUnsyncedSize)
			}
		}
		if err := r.store.Sync(); err != nil {
			return err
		}
		query.Cursor = page.NextCursor
	}
	return nil
}

// finish records that the entries up to copied are stored.
func (r *gapRepair) finish(copied *commandv1.AuditPosition) error {
	s := r.store
	s.mutex.Lock()
	if s.discardCount == r.discardCount {
		shard := s.editShard(r.shardIndex)
		shard.LostBeforeMs = max(shard.LostBeforeMs, r.lostBeforeMs)
		shard.ClockRewind = slices.MaxFunc([]*commandv1.AuditPosition{shard.ClockRewind, r.clockRewind}, comparePositions)
		// The gap may have grown during the copy.
		shard.Gap = &commandv1.AuditGap{After: copied, Through: shard.Gap.Through}
		if comparePositions(copied, shard.Gap.Through) >= 0 {
			shard.Gap = nil
		}
	}
	s.mutex.Unlock()
	return s.Sync()
}

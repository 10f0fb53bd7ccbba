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
	// tailCheckInterval separates the comparisons of how far the stores have followed earlier epochs.
	tailCheckInterval = 2 * time.Second
	// copyPageLimit leaves the size of a page to maxPageBytes.
	copyPageLimit = maxPageBytes
	// maxPageAttempts is above 1 because a failed page makes the copy of its shard start again.
	maxPageAttempts = 5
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

func (p Peer) readPageWithRetries(ctx context.Context, query *commandv1.AuditQuery) (*commandv1.AuditPage, error) {
	for attemptCount := 1; ; attemptCount++ {
		page, err := p.ReadPage(ctx, query)
		if err == nil || attemptCount == maxPageAttempts || notify.Sleep(ctx, repairInterval) != nil {
			return page, err
		}
	}
}

// RepairGaps copies from the peers the entries that the store lacks, until ctx ends.
func (s *Store) RepairGaps(ctx context.Context, listPeers func() []Peer) {
	var verifier sync.WaitGroup
	defer verifier.Wait()
	verifier.Go(func() { s.verifyPeriodically(ctx, listPeers) })
	for elapsed := time.Duration(0); notify.Sleep(ctx, repairInterval) == nil; elapsed += repairInterval {
		s.countSurvivingStores(ctx, listPeers)
		var sources []copySource
		for shardIndex, shard := range s.GetCoverage().GetShards() {
			if shard.Gap == nil && (shard.Last.GetEpoch() == 0 || elapsed%tailCheckInterval != 0) {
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
	// own is the shard's coverage at the start of the attempt.
	own *commandv1.ShardCoverage
	// The remaining fields are what the copied entries add to the shard's coverage.
	lostBeforeMs    int64
	clockRewind     *commandv1.AuditPosition
	epochEnds       []*commandv1.AuditPosition
	lastUnconfirmed *commandv1.AuditPosition
}

// repairGap copies from one peer that has the start of the gap. If none has it, it copies what each has, and records
// the rest as lost.
func (s *Store) repairGap(ctx context.Context, shardIndex int, sources []copySource) error {
	s.mutex.Lock()
	own := s.coverage.Shards[shardIndex].CloneVT()
	r := &gapRepair{store: s, shardIndex: shardIndex, gap: own.Gap, discardCount: s.discardCount, own: own}
	epochStartMs := min(s.getEpochStartMs(), time.Now().UnixMilli())
	s.mutex.Unlock()
	if r.gap == nil {
		return r.finish(ctx, sources, nil)
	}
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
		return r.finish(ctx, sources, r.getCoveredPosition(best.summary))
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
	isLost := !isInherited
	if isInherited {
		var err error
		if isLost, err = s.lacksEntries(ctx, shardIndex, r.gap); err != nil {
			return err
		}
	}
	if endMs := getGapEndMs(r.gap); isLost && endMs > 0 {
		// The entries that a restore has discarded are lost with those of the backup.
		endMs = max(endMs, epochStartMs)
		r.lostBeforeMs = max(r.lostBeforeMs, endMs)
		slog.Warn("no controller has all audit records of a shard", "shard", shardIndex, "before", time.UnixMilli(endMs).UTC())
	}
	return r.finish(ctx, sources, r.gap.Through)
}

func (r *gapRepair) getCoveredPosition(page *commandv1.AuditPage) *commandv1.AuditPosition {
	return getCoveredPositionIn(findShard(page.GetCoverage(), r.shardIndex), r.gap.Through.GetEpoch())
}

// getLostBeforeMs returns the time before which the sender of page lacks entries of the gap, or 0.
func (r *gapRepair) getLostBeforeMs(page *commandv1.AuditPage) int64 {
	lostBeforeMs := findShard(page.Coverage, r.shardIndex).GetLostBeforeMs()
	if unixMs := max(page.Coverage.GetExpiredBeforeMs(), lostBeforeMs); unixMs > r.gap.After.GetUnixMs() {
		return unixMs
	}
	if r.gap.After.GetEpoch() < r.gap.Through.GetEpoch() {
		// The later epoch may continue another history, whose entries can be older than the gap.
		return lostBeforeMs
	}
	return 0
}

// copyEntries saves the source's entries of the shard from the start of the gap on.
func (r *gapRepair) copyEntries(ctx context.Context, source copySource) error {
	shard := findShard(source.summary.Coverage, r.shardIndex)
	startMs := r.gap.After.GetUnixMs()
	for _, end := range listCoveredEnds(shard, r.own.Last.GetEpoch()) {
		r.epochEnds = append(r.epochEnds, end)
		if ownEnd := findEpochEnd(r.own, end.Epoch); comparePositions(ownEnd, end) < 0 {
			startMs = min(startMs, ownEnd.GetUnixMs())
		}
	}
	if r.hasNewUnconfirmed(shard) {
		r.lastUnconfirmed = shard.LastUnconfirmed
		startMs = min(startMs, shard.LastUnconfirmed.UnixMs)
	}
	startMs = max(0, startMs-maxClockRewind.Milliseconds())
	if rewind := shard.GetClockRewind(); comparePositions(rewind, r.gap.After) > 0 {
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
		page, err := source.readPageWithRetries(ctx, query)
		if err != nil {
			return err
		}
		if comparePositions(r.getCoveredPosition(page), r.getCoveredPosition(source.summary)) < 0 {
			return errors.New("the source has lost entries meanwhile")
		}
		r.lostBeforeMs = max(r.lostBeforeMs, r.getLostBeforeMs(page))
		var unconfirmed []*commandv1.AuditEntry
		for _, entry := range page.Entries {
			if entry.IsUnconfirmed {
				unconfirmed = append(unconfirmed, entry)
			} else if !r.store.appendEntry(entry) {
				return fmt.Errorf("%d bytes of entries are not saved yet", maxUnsyncedSize)
			}
		}
		if err := errors.Join(r.store.Sync(), r.store.saveUnconfirmed(unconfirmed)); err != nil {
			return err
		}
		query.Cursor = page.NextCursor
	}
	return nil
}

// hasNewUnconfirmed reports whether source has later unconfirmed entries than the store and the sources before it.
func (r *gapRepair) hasNewUnconfirmed(source *commandv1.ShardCoverage) bool {
	return comparePositions(source.GetLastUnconfirmed(), cmp.Or(r.lastUnconfirmed, r.own.LastUnconfirmed)) > 0
}

// copyEpochTails copies from each source that has followed an earlier epoch further. No log has those entries.
func (r *gapRepair) copyEpochTails(ctx context.Context, sources []copySource) error {
	isBeyondOwnEnd := func(end *commandv1.AuditPosition) bool {
		return comparePositions(findEpochEnd(r.own, end.Epoch), end) < 0
	}
	for _, source := range sources {
		for _, end := range r.epochEnds {
			raiseEpochEnd(r.own, end)
		}
		shard := findShard(source.summary.GetCoverage(), r.shardIndex)
		if !slices.ContainsFunc(listCoveredEnds(shard, r.own.Last.GetEpoch()), isBeyondOwnEnd) && !r.hasNewUnconfirmed(shard) {
			continue
		}
		tail := *r
		tail.gap = &commandv1.AuditGap{After: r.own.Last, Through: r.own.Last}
		if err := tail.copyEntries(ctx, source); err != nil {
			return err
		}
		r.epochEnds, r.lastUnconfirmed = tail.epochEnds, tail.lastUnconfirmed
		r.lostBeforeMs = max(r.lostBeforeMs, shard.GetLostBeforeMs())
	}
	return nil
}

// finish calls copyEpochTails, and records that the entries of the gap, if there is one, are stored up to copied.
func (r *gapRepair) finish(ctx context.Context, sources []copySource, copied *commandv1.AuditPosition) error {
	if err := r.copyEpochTails(ctx, sources); err != nil || r.gap == nil && r.epochEnds == nil && r.lastUnconfirmed == nil {
		return err
	}
	s := r.store
	s.mutex.Lock()
	// The gap may have grown during the copy, at either end.
	shard := s.editShard(r.shardIndex)
	if s.discardCount == r.discardCount && comparePositions(shard.Gap.GetAfter(), r.gap.GetAfter()) == 0 {
		shard.LostBeforeMs = max(shard.LostBeforeMs, r.lostBeforeMs)
		shard.ClockRewind = slices.MaxFunc([]*commandv1.AuditPosition{shard.ClockRewind, r.clockRewind}, comparePositions)
		raiseLastUnconfirmed(shard, r.lastUnconfirmed)
		for _, end := range r.epochEnds {
			raiseEpochEnd(shard, end)
		}
		if r.gap != nil {
			shard.Gap = shrinkGap(shard.Gap, copied)
		}
	}
	s.mutex.Unlock()
	return s.Sync()
}

package witness

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// ProgressFileName is the file of a ProgressStore in a credentials directory.
	ProgressFileName = "progress.json"
	// saveInterval separates the writes of that file, except for saveBurst of them after an idle period.
	saveInterval = 250 * time.Millisecond
	saveBurst    = 32
)

// NewProgress returns the progress of shards that have reached indexes.
func NewProgress(epoch uint64, indexes []uint64) *witnessv1.Progress {
	progress := &witnessv1.Progress{Epoch: epoch}
	for _, index := range indexes {
		progress.Shards = append(progress.Shards, &witnessv1.ShardProgress{MaxIndex: index})
	}
	return progress
}

// GetShardProgress returns nil if progress says nothing about that shard in epoch.
func GetShardProgress(progress *witnessv1.Progress, epoch uint64, shardIndex int) *witnessv1.ShardProgress {
	if progress.GetEpoch() != epoch || shardIndex >= len(progress.GetShards()) {
		return nil
	}
	return progress.Shards[shardIndex]
}

// MergeShardProgress returns what a and b, which may be nil, show together.
func MergeShardProgress(a, b *witnessv1.ShardProgress) *witnessv1.ShardProgress {
	maxIndex := max(a.GetMaxIndex(), a.GetIndex(), b.GetMaxIndex(), b.GetIndex())
	if b.GetTerm() > a.GetTerm() || b.GetTerm() == a.GetTerm() && b.GetIndex() > a.GetIndex() {
		a = b
	}
	return &witnessv1.ShardProgress{Term: a.GetTerm(), Index: a.GetIndex(), MaxIndex: maxIndex}
}

// MergeProgress returns what a and b, which may be nil, show about the later of their epochs.
func MergeProgress(a, b *witnessv1.Progress) *witnessv1.Progress {
	merged := &witnessv1.Progress{ClusterId: a.GetClusterId(), Epoch: max(a.GetEpoch(), b.GetEpoch())}
	for shardIndex := range max(len(a.GetShards()), len(b.GetShards())) {
		merged.Shards = append(merged.Shards, MergeShardProgress(
			GetShardProgress(a, merged.Epoch, shardIndex), GetShardProgress(b, merged.Epoch, shardIndex),
		))
	}
	return merged
}

// ProgressStore holds the progress that one process knows of. It is safe for concurrent use.
type ProgressStore struct {
	file recordFile
	// progress has an immutable target.
	progress     atomic.Pointer[witnessv1.Progress]
	saveRequests chan struct{}
	// saved belongs to Run.
	saved *witnessv1.Progress
}

// OpenProgressStore is like OpenStore.
func OpenProgressStore(credentials *auth.Credentials) *ProgressStore {
	s := &ProgressStore{file: newRecordFile(credentials, ProgressFileName), saved: &witnessv1.Progress{}}
	s.saveRequests = make(chan struct{}, 1)
	if !s.file.readRecord(s.saved) {
		s.saved = &witnessv1.Progress{ClusterId: s.file.clusterID}
	}
	s.progress.Store(addAcknowledgedEntries(s.saved, credentials))
	return s
}

// GetProgress includes what is not saved yet. The pointer changes only when the content does.
func (s *ProgressStore) GetProgress() *witnessv1.Progress { return s.progress.Load() }

// AddProgress merges added, which may be nil, into the store. It does not block.
func (s *ProgressStore) AddProgress(added *witnessv1.Progress) {
	previous := s.GetProgress()
	if s.mergeProgress(added); s.GetProgress() != previous {
		s.RequestSave()
	}
}

func (s *ProgressStore) mergeProgress(added *witnessv1.Progress) {
	for added != nil {
		current := s.progress.Load()
		if merged := MergeProgress(current, added); merged.EqualVT(current) || s.progress.CompareAndSwap(current, merged) {
			return
		}
	}
}

// RequestSave makes Run save as soon as its rate permits. It does not block.
func (s *ProgressStore) RequestSave() { notify.Wake(s.saveRequests) }

// Run saves the progress after each change, and when ctx ends. It first adds the result of getLatest, which may be nil.
func (s *ProgressStore) Run(ctx context.Context, getLatest func() *witnessv1.Progress) {
	limiter := rate.NewLimiter(rate.Every(saveInterval), saveBurst)
	for isRunning := true; isRunning; {
		select {
		case <-s.saveRequests:
		case <-ctx.Done():
		}
		isRunning = notify.Sleep(ctx, limiter.Reserve().Delay()) == nil && ctx.Err() == nil
		s.mergeProgress(getLatest())
		if current := s.GetProgress(); current != s.saved && s.file.writeRecord(current) {
			s.saved = current
		}
	}
}

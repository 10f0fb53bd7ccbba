package audit

// The entries of the writes that a restore discards are in no log, so their loss leaves no gap. Each is in the stores
// of a quorum, and can be missing only if that many stores did not survive until the restore.

import (
	"context"
	"math"
	"time"

	"fathom.example/fathom/internal/model"
)

// unusedEpoch is the AuditCoverage.FirstEpoch of an empty store.
const unusedEpoch = math.MaxUint64

// maxQuorumSize is that of a shard with five replicas.
const maxQuorumSize = 3

// countSurvivingStores sets AuditCoverage.DiscardedBeforeMs once in each epoch. Shard 0 must have served.
func (s *Store) countSurvivingStores(ctx context.Context, listPeers func() []Peer) {
	s.mutex.Lock()
	epoch := findShard(s.coverage, model.SystemShard).GetLast().GetEpoch()
	if s.coverage.FirstEpoch == unusedEpoch {
		s.coverage.FirstEpoch = epoch
		s.isCoverageChanged = true
	}
	isCounted := !s.isCoverageEnabled || s.coverage.CountedEpoch >= epoch
	s.mutex.Unlock()
	if isCounted {
		return
	}
	sources := querySources(ctx, listPeers())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var newCount, unknownCount int
	if s.coverage.FirstEpoch >= epoch {
		newCount++
	}
	for _, source := range sources {
		coverage := source.summary.GetCoverage()
		if coverage == nil {
			unknownCount++
		} else if coverage.FirstEpoch >= epoch {
			newCount++
		}
		// A later count would include the disks that have been replaced since.
		isCounted = isCounted || coverage.GetCountedEpoch() >= epoch
		s.coverage.DiscardedBeforeMs = max(s.coverage.DiscardedBeforeMs, coverage.GetDiscardedBeforeMs())
	}
	switch quorumSize := min((len(sources)+1)/2+1, maxQuorumSize); {
	case isCounted:
	case newCount >= quorumSize:
		s.coverage.DiscardedBeforeMs = max(s.coverage.DiscardedBeforeMs, min(s.getEpochStartMs(), time.Now().UnixMilli()))
	case newCount+unknownCount >= quorumSize:
		return
	}
	s.coverage.CountedEpoch = epoch
	s.isCoverageChanged = true
}

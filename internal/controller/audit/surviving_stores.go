package audit

// The entries of the writes that a restore discards are in no log, so their loss leaves no gap. Each is in the stores
// of a quorum, and can be missing only if that many stores did not survive until the restore.

import (
	"cmp"
	"context"
	"math"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model"
)

// unusedEpoch is the AuditCoverage.FirstEpoch of an empty store.
const unusedEpoch = math.MaxUint64

// maxQuorumSize is that of a shard with five replicas.
const maxQuorumSize = 3

// countSurvivingStores sets AuditCoverage.DiscardedBeforeMs once in each epoch. Shard 0 must have served.
func (s *Store) countSurvivingStores(ctx context.Context, listPeers func() []Peer) {
	peers := listPeers()
	s.mutex.Lock()
	epoch := findShard(s.coverage, model.SystemShard).GetLast().GetEpoch()
	if s.coverage.FirstEpoch == unusedEpoch {
		s.coverage.FirstEpoch = epoch
		s.isCoverageChanged = true
	}
	isCounted := !s.isCoverageEnabled || s.coverage.CountedEpoch >= epoch
	if count := uint32(len(peers) + 1); isCounted && s.coverage.ControllerCount != count {
		s.coverage.ControllerCount = count
		s.isCoverageChanged = true
	}
	s.mutex.Unlock()
	if isCounted {
		return
	}
	sources := querySources(ctx, peers)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var survivorCount, unknownCount int
	// previousCount is the number of controllers before the epoch.
	var previousCount uint32
	countStore := func(coverage *commandv1.AuditCoverage) {
		if coverage == nil {
			unknownCount++
		} else if coverage.FirstEpoch < epoch {
			survivorCount++
			previousCount = max(previousCount, coverage.ControllerCount)
		}
	}
	countStore(s.coverage)
	for _, source := range sources {
		coverage := source.summary.GetCoverage()
		countStore(coverage)
		// A later count would include the disks that have been replaced since.
		isCounted = isCounted || coverage.GetCountedEpoch() >= epoch
		s.coverage.DiscardedBeforeMs = max(s.coverage.DiscardedBeforeMs, coverage.GetDiscardedBeforeMs())
	}
	controllerCount := cmp.Or(int(previousCount), len(peers)+1)
	lostCount := controllerCount - survivorCount
	switch quorumSize := min(controllerCount/2+1, maxQuorumSize); {
	case isCounted:
	case lostCount-unknownCount >= quorumSize:
		s.coverage.DiscardedBeforeMs = max(s.coverage.DiscardedBeforeMs, min(s.getEpochStartMs(), time.Now().UnixMilli()))
	case lostCount >= quorumSize:
		return
	}
	s.coverage.CountedEpoch = epoch
	s.isCoverageChanged = true
}

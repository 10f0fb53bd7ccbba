package raftnode

import (
	"io"
	"math"
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
	"fathom.example/fathom/internal/replication/witness"
)

// LogArchiver is a state machine that derives records from its entries, and relies on a replay after a crash.
type LogArchiver interface {
	// ArchiveLog precedes the discarding of log by a restore.
	ArchiveLog(log ArchivedLog) error
}

// ArchivedLog is a log whose entries are known to be committed up to Committed. No stored data shows whether those from
// there to Last were: they are either the last writes before a crash, or those of a deposed leader.
type ArchivedLog struct {
	Committed, Last Position
	// ReplayCommitted brings an empty state machine to Committed, and ReplayRest continues from there to Last.
	ReplayCommitted func(StateMachine) error
	ReplayRest      func(StateMachine)
}

// archiveLogs offers the logs that the restore of next replaces to the state machines. No store of directory may be open.
func (n *Node) archiveLogs(directory *storage.Directory, next *shardv1.Cluster) {
	for shardIndex, replica := range n.replicas {
		archiver, isArchiver := replica.stateMachine.(LogArchiver)
		if !isArchiver {
			continue
		}
		log, err := directory.ReadLog(shardIndex, func(*shardv1.Snapshot, io.Reader) error { return nil })
		if err == nil && len(log.Entries) > 0 {
			commitIndex, lastIndex := findArchivedIndexes(log, n.listKnownCommits(shardIndex, findLastEpoch(log, math.MaxUint64), next))
			err = archiver.ArchiveLog(ArchivedLog{
				Committed:       Position{Epoch: findLastEpoch(log, commitIndex), Index: commitIndex},
				Last:            Position{Epoch: findLastEpoch(log, lastIndex), Index: lastIndex},
				ReplayCommitted: func(empty StateMachine) error { return replayShard(directory, shardIndex, commitIndex, empty) },
				ReplayRest:      func(stateMachine StateMachine) { replayEntries(stateMachine, log, commitIndex, lastIndex) },
			})
		}
		if err != nil {
			n.logger.Error("cannot replay a log that a restore discards", "shard", shardIndex, "error", err)
		}
	}
}

// listKnownCommits returns the entries of the shard in epoch that the backup, the prepared member and this one know to
// be committed. An element may be nil. After a rollback they prove nothing, because a later term then lacks entries
// that were saved before it.
func (n *Node) listKnownCommits(shardIndex int, epoch uint64, next *shardv1.Cluster) []*witnessv1.ShardProgress {
	if slices.ContainsFunc(n.cluster.Load().Rollbacks, (&shardv1.Rollback{Epoch: epoch, ShardIndex: uint32(shardIndex)}).EqualVT) {
		return nil
	}
	return []*witnessv1.ShardProgress{
		witness.GetShardProgress(next.ReplacedProgress, epoch, shardIndex),
		witness.GetShardProgress(n.progress.GetProgress(), epoch, shardIndex),
	}
}

// findArchivedIndexes returns the indexes of ArchivedLog for log, which has entries. Its own commit index is saved
// late, but an entry is also committed if a later one of its term is in knownCommits. If a later term than the log's
// has committed, that term's replicas have every entry that was saved, so the unconfirmed ones are left out.
func findArchivedIndexes(log storage.Log, knownCommits []*witnessv1.ShardProgress) (commitIndex, lastIndex uint64) {
	commitIndex = max(log.HardState.GetCommit(), log.Snapshot.GetIndex())
	last := getEntryID(log.Entries[len(log.Entries)-1])
	isSuperseded := false
	for _, known := range knownCommits {
		isSuperseded = isSuperseded || known.GetTerm() > last.term
		for _, entry := range log.Entries {
			if entry.GetTerm() == known.GetTerm() && entry.GetIndex() <= known.GetIndex() {
				commitIndex = max(commitIndex, entry.GetIndex())
			}
		}
	}
	if isSuperseded {
		return commitIndex, commitIndex
	}
	return commitIndex, last.index
}

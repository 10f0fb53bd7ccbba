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
	// ArchiveLog precedes the discarding of a log that is committed up to last. replay applies that part to an empty state machine.
	ArchiveLog(last Position, replay func(StateMachine) error) error
}

// ArchiveRetractor is optional for a LogArchiver.
type ArchiveRetractor interface {
	// TrackUnconfirmed calls archive, and returns a function that undoes it for the entries after committed.
	TrackUnconfirmed(committed Position, archive func() error) (retract func() error, _ error)
}

// archivedTail is the end of an archived log, after its commit index.
type archivedTail struct {
	// epoch and term are those of its last entry.
	epoch, term uint64
	retract     func() error
}

// archiveLogs offers the logs that the restore of next replaces to the state machines, and adds their committed terms
// to next.ArchivedProgress. No store of directory may be open.
func (n *Node) archiveLogs(directory *storage.Directory, next *shardv1.Cluster) {
	for shardIndex := range n.replicas {
		log, err := directory.ReadLog(shardIndex, func(*shardv1.Snapshot, io.Reader) error { return nil })
		if err == nil && len(log.Entries) > 0 {
			err = n.archiveLog(directory, shardIndex, log, next)
		}
		if err != nil {
			n.logger.Error("cannot replay a log that a restore discards", "shard", shardIndex, "error", err)
			continue
		}
		next.ArchivedProgress = witness.MergeProgress(next.ArchivedProgress, findLastCommitted(log).NewProgress(shardIndex))
	}
}

func (n *Node) archiveLog(directory *storage.Directory, shardIndex int, log storage.Log, next *shardv1.Cluster) error {
	archiver, isArchiver := n.replicas[shardIndex].stateMachine.(LogArchiver)
	if !isArchiver {
		return nil
	}
	epoch := findLastEpoch(log, math.MaxUint64)
	index := findLastArchivedIndex(log, witness.MergeShardProgress(
		witness.GetShardProgress(next.ReplacedProgress, epoch, shardIndex), witness.GetShardProgress(next.ArchivedProgress, epoch, shardIndex)))
	// After a rollback, a later term does not have the entries that were saved before it.
	hasForked := slices.ContainsFunc(n.cluster.Load().Rollbacks, (&shardv1.Rollback{Epoch: epoch, ShardIndex: uint32(shardIndex)}).EqualVT)
	if hasForked {
		index = findLastArchivedIndex(log, nil)
	}
	archive := func() error {
		last := Position{Epoch: findLastEpoch(log, index), Index: index}
		return archiver.ArchiveLog(last, func(empty StateMachine) error { return replayShard(directory, shardIndex, index, empty) })
	}
	retractor, isRetractor := archiver.(ArchiveRetractor)
	committed := findLastCommitted(log)
	if !isRetractor || hasForked || index <= committed.Index {
		return archive()
	}
	retract, err := retractor.TrackUnconfirmed(Position{Epoch: committed.Epoch, Index: committed.Index}, archive)
	n.archivedTails.Store(shardIndex, &archivedTail{epoch, log.Entries[len(log.Entries)-1].GetTerm(), retract})
	return err
}

func findLastCommitted(log storage.Log) witness.AcknowledgedEntry {
	commit := log.HardState.GetCommit()
	committed := witness.AcknowledgedEntry{Epoch: findLastEpoch(log, commit), Term: log.Snapshot.GetTerm(), Index: log.Snapshot.GetIndex()}
	for _, entry := range log.Entries {
		if entry.GetIndex() <= commit {
			committed.Term, committed.Index = entry.GetTerm(), entry.GetIndex()
		}
	}
	return committed
}

// mergeArchivedProgress learns what a peer in this epoch has archived, and retracts the tails that a later term has
// superseded. All voters exchange hellos before the epoch starts. Any goroutine may call it.
func (e *engine) mergeArchivedProgress(archived *witnessv1.Progress) {
	if archived == nil {
		return
	}
	e.mutex.Lock()
	cluster := copyCluster(e.node.cluster.Load())
	if merged := witness.MergeProgress(cluster.ArchivedProgress, archived); !merged.EqualVT(cluster.ArchivedProgress) {
		cluster.ArchivedProgress = merged
		e.node.cluster.Store(cluster)
	}
	e.mutex.Unlock()
	for shardIndex, value := range e.node.archivedTails.Range {
		tail := value.(*archivedTail)
		if witness.GetShardProgress(archived, tail.epoch, shardIndex.(int)).GetTerm() <= tail.term ||
			!e.node.archivedTails.CompareAndDelete(shardIndex, tail) {
			continue
		}
		if err := tail.retract(); err != nil {
			e.node.logger.Error("cannot delete the records of unsaved writes", "shard", shardIndex, "error", err)
		}
	}
}

// findLastArchivedIndex includes the entries after the commit index, because the last acknowledged write usually is one
// of them, unless known shows that a later term has committed. That term's replicas then have those that were saved.
func findLastArchivedIndex(log storage.Log, known *witnessv1.ShardProgress) uint64 {
	if last := getEntryID(log.Entries[len(log.Entries)-1]); last.term >= known.GetTerm() {
		return last.index
	}
	return log.HardState.GetCommit()
}

package raftnode

import (
	"io"
	"math"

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

// archiveLogs offers the logs that a restore replaces to the state machines. No store of directory may be open.
func (n *Node) archiveLogs(directory *storage.Directory, next *shardv1.Cluster) {
	replaced := next.ReplacedProgress
	for shardIndex, replica := range n.replicas {
		archiver, isArchiver := replica.stateMachine.(LogArchiver)
		if !isArchiver {
			continue
		}
		log, err := directory.ReadLog(shardIndex, func(*shardv1.Snapshot, io.Reader) error { return nil })
		if err == nil && len(log.Entries) > 0 {
			index := findLastArchivedIndex(log, witness.GetShardProgress(replaced, findLastEpoch(log, math.MaxUint64), shardIndex))
			last := Position{Epoch: findLastEpoch(log, index), Index: index}
			err = archiver.ArchiveLog(last, func(empty StateMachine) error { return replayShard(directory, shardIndex, index, empty) })
		}
		if err != nil {
			n.logger.Error("cannot replay a log that a restore discards", "shard", shardIndex, "error", err)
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

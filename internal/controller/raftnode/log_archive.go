package raftnode

import (
	"io"
	"math"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// LogArchiver is a state machine that derives records from its entries, and relies on a replay after a crash.
type LogArchiver interface {
	// ArchiveLog precedes the discarding of a log that ends at last. replay applies that log to an empty state machine.
	ArchiveLog(last Position, replay func(StateMachine) error) error
}

// archiveLogs offers the logs that a restore replaces to the state machines. No store of directory may be open.
func (n *Node) archiveLogs(directory *storage.Directory) {
	for shardIndex, replica := range n.replicas {
		archiver, isArchiver := replica.stateMachine.(LogArchiver)
		if !isArchiver {
			continue
		}
		log, err := directory.ReadLog(shardIndex, func(*shardv1.Snapshot, io.Reader) error { return nil })
		if err == nil && len(log.Entries) > 0 {
			last := Position{Epoch: findLastEpoch(log, math.MaxUint64), Index: log.Entries[len(log.Entries)-1].GetIndex()}
			err = archiver.ArchiveLog(last, func(empty StateMachine) error { return replayShard(directory, shardIndex, empty) })
		}
		if err != nil {
			n.logger.Error("cannot replay a log that a restore discards", "shard", shardIndex, "error", err)
		}
	}
}

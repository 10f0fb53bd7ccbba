package raftnode

import (
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
	"fathom.example/fathom/internal/replication/witness"
)

// logEnd describes the last entry of a log.
type logEnd struct {
	entryID
	epoch uint64
	// commandTerm is at least the term of the last command, which may be in the snapshot.
	commandTerm uint64
	// committedTerm is that of the last entry that the log knows to be committed.
	committedTerm uint64
}

func findLogEnd(log storage.Log) logEnd {
	term := log.Snapshot.Term
	end := logEnd{entryID{term, log.Snapshot.Index}, findLastEpoch(log, math.MaxUint64), term, term}
	for _, entry := range log.Entries {
		end.entryID = getEntryID(entry)
		if entry.GetType() == raftpb.EntryNormal && entryData(entry.Data).getKind() == kindCommand {
			end.commandTerm = end.term
		}
		if end.index <= log.HardState.GetCommit() {
			end.committedTerm = end.term
		}
	}
	return end
}

// ReplacedHistory is what the data directories of stopped nodes know together.
type ReplacedHistory struct {
	logEnds *witnessv1.Progress
	// lastCommandTimeUs is the highest result of findLastCommandTime.
	lastCommandTimeUs uint64
	servers           []*shardv1.Server
	// systemTerms has the highest committed term of the system shard, by epoch.
	systemTerms map[uint64]uint64
	rollbacks   []*shardv1.Rollback
}

// ReadReplacedHistory skips what is unreadable, and modifies no file. fileSystem may be nil.
func ReadReplacedHistory(fileSystem vfs.FS, paths []string) *ReplacedHistory {
	h := &ReplacedHistory{systemTerms: map[uint64]uint64{}}
	for _, path := range paths {
		h.addDirectory(fileSystem, path)
	}
	return h
}

func (h *ReplacedHistory) addDirectory(fileSystem vfs.FS, path string) {
	directory, manifest, err := openStoppedDirectory(fileSystem, path)
	if err != nil {
		return
	}
	defer directory.Close()
	h.servers = addServers(addServers(h.servers, manifest.Cluster.Membership.Servers), manifest.InheritedServers)
	// The directory may be that of a restore that has not started.
	h.logEnds = witness.MergeProgress(h.logEnds, manifest.Cluster.ReplacedLogEnds)
	for shardIndex := range int(manifest.Cluster.ShardCount) {
		if log, err := directory.ReadLog(shardIndex, func(*shardv1.Snapshot, io.Reader) error { return nil }); err == nil {
			end := findLogEnd(log)
			entry := witness.AcknowledgedEntry{Epoch: end.epoch, Term: end.term, Index: end.index}
			h.logEnds = witness.MergeProgress(h.logEnds, entry.NewProgress(shardIndex))
			h.lastCommandTimeUs = max(h.lastCommandTimeUs, findLastCommandTime(log))
			if shardIndex == systemShard {
				h.addSystemLog(end, manifest.Cluster)
			}
		}
	}
}

// addSystemLog reports whether a later term than that of end has committed. The log that knows that has each of this
// one's entries that was saved, unless the shard was rolled back. cluster may be nil.
func (h *ReplacedHistory) addSystemLog(end logEnd, cluster *shardv1.Cluster) (isSuperseded bool) {
	h.systemTerms[end.epoch] = max(h.systemTerms[end.epoch], end.committedTerm)
	h.rollbacks = append(h.rollbacks, cluster.GetRollbacks()...)
	rollback := &shardv1.Rollback{Epoch: end.epoch, ShardIndex: systemShard}
	return h.systemTerms[end.epoch] > end.term && !slices.ContainsFunc(h.rollbacks, rollback.EqualVT)
}

// systemLogComparer is a state machine of shard 0 that embeds a ReplacedHistory. It is loaded without the uncommitted
// entries of a superseded log, so the caller must load every directory of that history.
type systemLogComparer interface {
	addSystemLog(end logEnd, cluster *shardv1.Cluster) (isSuperseded bool)
}

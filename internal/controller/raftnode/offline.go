package raftnode

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// EpochPayloadFunc returns the payload of a new epoch. loadSystemShard fills an empty state machine with the
// state that the epoch starts from.
type EpochPayloadFunc func(clusterID string, loadSystemShard func(StateMachine) error) ([]byte, error)

// addPayload adds the function's result to cluster. Earlier payloads stay, because their epoch may never have started.
func (build EpochPayloadFunc) addPayload(cluster *shardv1.Cluster, directory *storage.Directory) error {
	if build == nil {
		return nil
	}
	payload, err := build(cluster.ClusterId, func(stateMachine StateMachine) error {
		return replayShard(directory, systemShard, math.MaxUint64, stateMachine)
	})
	if len(payload) > 0 {
		cluster.EpochPayloads = &shardv1.EpochPayloads{Payloads: append(cluster.EpochPayloads.GetPayloads(), payload)}
	}
	return err
}

// openStoppedDirectory opens the data directory of a node that is not running.
func openStoppedDirectory(fileSystem vfs.FS, path string) (*storage.Directory, *shardv1.Manifest, error) {
	fileSystem = cmp.Or(fileSystem, vfs.Default)
	if _, err := fileSystem.Stat(path); err != nil {
		return nil, nil, newInvalidArgumentError("data directory %q: %v", path, err)
	}
	directory, err := storage.OpenDirectory(fileSystem, path)
	if err != nil {
		return nil, nil, err
	}
	manifest, err := directory.ReadManifest()
	if err == nil && manifest == nil {
		err = newInvalidArgumentError("data directory %q holds no node", path)
	}
	if err != nil {
		return nil, nil, errors.Join(err, directory.Close())
	}
	return directory, manifest, nil
}

// maxClockLead bounds how far a command can move an epoch ahead of the clock. A later restore must exceed that epoch.
const maxClockLead = time.Hour

// findLastCommandTime returns the time of the last command after the snapshot in Unix microseconds, or 0.
// It ignores commands beyond maxClockLead.
func findLastCommandTime(log storage.Log) uint64 {
	maxTime := time.Now().Add(maxClockLead)
	for _, entry := range slices.Backward(log.Entries) {
		data := entryData(entry.Data)
		if entry.GetType() == raftpb.EntryNormal && data.getKind() == kindCommand && !data.getTime().After(maxTime) {
			return uint64(data.getTime().UnixMicro())
		}
	}
	return 0
}

// LoadSystemShard is LoadShard for shard 0.
func LoadSystemShard(path, clusterID string, stateMachine StateMachine) error {
	return LoadShard(path, clusterID, systemShard, stateMachine)
}

// LoadShard fills an empty state machine from the data directory of a stopped node, and modifies no file.
// It applies the whole log, because the node may not have learned that its last entries were committed.
func LoadShard(path, clusterID string, shardIndex int, stateMachine StateMachine) error {
	directory, manifest, err := openStoppedDirectory(nil, path)
	if err != nil {
		return err
	}
	defer directory.Close()
	if manifest.Cluster.ClusterId != clusterID {
		return newInvalidArgumentError(
			"data directory %q is of cluster %q, expected %q", path, manifest.Cluster.ClusterId, clusterID,
		)
	}
	return replayShard(directory, shardIndex, math.MaxUint64, stateMachine)
}

// replayShard applies the snapshot, and the entries up to maxIndex.
func replayShard(directory *storage.Directory, shardIndex int, maxIndex uint64, stateMachine StateMachine) error {
	log, err := directory.ReadLog(shardIndex, func(snapshot *shardv1.Snapshot, input io.Reader) error {
		return stateMachine.Restore(Position{Epoch: snapshot.State.Epoch, Index: snapshot.Index}, input)
	})
	if err != nil {
		return err
	}
	// A restore in progress has no manifest yet, and a recovery in progress has the previous one.
	manifest, err := directory.ReadManifest()
	if comparer, ok := stateMachine.(systemLogComparer); ok && comparer.addSystemLog(findLogEnd(log), manifest.GetCluster()) {
		maxIndex = log.HardState.GetCommit()
	}
	epoch := replayEntries(stateMachine, log, log.Snapshot.GetIndex(), maxIndex)
	loadPendingEpoch(stateMachine, epoch, manifest.GetCluster())
	return err
}

// replayEntries applies the entries of log after afterIndex, up to maxIndex, and returns the epoch of the last one.
func replayEntries(stateMachine StateMachine, log storage.Log, afterIndex, maxIndex uint64) (epoch uint64) {
	epoch = findLastEpoch(log, afterIndex)
	for _, stored := range log.Entries {
		if index := stored.GetIndex(); index > afterIndex && index <= maxIndex {
			decodeStoredEntry(stored, &epoch).applyTo(stateMachine)
		}
	}
	return epoch
}

// decodeStoredEntry returns what a state machine needs of stored. It advances epoch, which is that of the previous entry.
func decodeStoredEntry(stored *raftpb.Entry, epoch *uint64) committedEntry {
	entry := committedEntry{Entry: Entry{Index: stored.GetIndex(), Term: stored.GetTerm()}}
	switch data := entryData(stored.Data); {
	case stored.GetType() != raftpb.EntryNormal:
	case data.getKind() == kindEpoch && data.getSequence() > *epoch:
		*epoch = data.getSequence()
		entry.startedEpoch, entry.epochPayloads = *epoch, data.getPayload()
	case data.getKind() == kindCommand:
		entry.Time, entry.Command = data.getTime(), data.getPayload()
	}
	return entry
}

func (e committedEntry) applyTo(stateMachine StateMachine) {
	if e.startedEpoch != 0 {
		startEpoch(stateMachine, Position{Epoch: e.startedEpoch, Index: e.Index}, e.epochPayloads)
	} else {
		stateMachine.Apply([]Entry{e.Entry})
	}
}

// startEpoch applies an entry of kindEpoch, whose payload is a shardv1.EpochPayloads.
func startEpoch(stateMachine StateMachine, position Position, encodedPayloads []byte) {
	payloads := new(shardv1.EpochPayloads)
	mustSucceed(payloads.UnmarshalVT(encodedPayloads))
	for _, payload := range payloads.Payloads {
		stateMachine.(EpochPayloadApplier).ApplyEpochPayload(payload)
	}
	stateMachine.StartEpoch(position)
}

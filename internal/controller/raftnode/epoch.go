package raftnode

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// identityChange stops an engine whose epoch or member ID is superseded by cluster.
type identityChange struct {
	cluster *shardv1.Cluster
}

func (c *identityChange) Error() string {
	return fmt.Sprintf("adopting roster version %d of epoch %d", c.cluster.Roster.Version, c.cluster.Roster.Epoch)
}

// observeCluster learns from a peer's record. It returns an error unless this
// engine and the peer are in the same epoch of the same cluster.
func (e *engine) observeCluster(other *shardv1.Cluster) error {
	own := e.node.cluster.Load()
	switch {
	case other.GetRoster() == nil || other.InitialRoster == nil:
		return errors.New("the peer sent no roster")
	case other.ClusterId != own.ClusterId || other.ShardCount != own.ShardCount:
		return fmt.Errorf("the peer is in cluster %q with %d shards, expected %q with %d",
			other.ClusterId, other.ShardCount, own.ClusterId, own.ShardCount)
	case other.Roster.Epoch != e.epoch:
		if other.Roster.Epoch > e.epoch {
			e.stop(&identityChange{other})
		}
		return fmt.Errorf("the peer is in epoch %d, expected %d", other.Roster.Epoch, e.epoch)
	case !other.InitialRoster.EqualVT(own.InitialRoster):
		return errors.New("the peer has another bootstrap member list")
	}
	e.observeRoster(other.Roster)
	return context.Cause(e.ctx)
}

// observeRoster learns a committed roster of this epoch. Any goroutine may call it.
func (e *engine) observeRoster(roster *shardv1.Roster) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if roster.Version <= e.getRoster().Version {
		return
	}
	cluster := e.node.cluster.Load().CloneVT()
	cluster.Roster = roster
	if findMemberByName(roster, e.node.name).GetId() != e.selfID {
		e.stop(&identityChange{cluster})
		return
	}
	e.node.cluster.Store(cluster)
	e.post(e.updatePeers)
}

// adoptCluster makes next the directory's record, and discards logs that are not
// this member's logs in next. The logs of a non-member stay until it is added.
func (n *Node) adoptCluster(directory *storage.Directory, previous, next *shardv1.Cluster) error {
	id := findMemberByName(next.Roster, n.name).GetId()
	n.logger.Info("adopting a new identity", "epoch", next.Roster.Epoch, "member_id", id)
	isContinued := id == findMemberByName(previous.Roster, n.name).GetId() &&
		findMemberByID(next.InitialRoster, id) != nil && slices.Contains(next.AncestorEpochs, previous.Roster.Epoch)
	if id != 0 && !isContinued {
		if err := n.discardData(directory, "they belong to another epoch or member ID"); err != nil {
			return err
		}
	}
	return directory.WriteManifest(&shardv1.Manifest{MemberName: n.name, Cluster: next})
}

// chooseEpoch returns the time in Unix microseconds, or the successor of
// knownEpoch if the clock is behind it.
func chooseEpoch(knownEpoch uint64) uint64 {
	return max(uint64(time.Now().UnixMicro()), knownEpoch+1)
}

// RecoverConfig configures Recover.
type RecoverConfig struct {
	DataDirectory string
	// MemberNames are the surviving members, including this one. All others
	// are removed.
	MemberNames []string
	// BuildEpochPayload is optional.
	BuildEpochPayload EpochPayloadFunc
	// FS defaults to the operating system's file system.
	FS vfs.FS
}

// Recover is the operator's override for a cluster that cannot prove safety.
// It prepares one stopped node to start a new epoch from the most recent log
// among the survivors, and returns the epoch. Writes that only the removed
// members hold are lost. The cluster serves once all survivors are running.
func Recover(config RecoverConfig) (uint64, error) {
	directory, manifest, err := openStoppedDirectory(config.FS, config.DataDirectory)
	if err != nil {
		return 0, err
	}
	defer directory.Close()
	cluster := manifest.Cluster
	for _, name := range config.MemberNames {
		if findMemberByName(cluster.Roster, name) == nil {
			return 0, newInvalidArgumentError("no member is named %q", name)
		}
	}
	if !slices.Contains(config.MemberNames, manifest.MemberName) {
		return 0, newInvalidArgumentError("members %q omit %q, which owns the data directory", config.MemberNames, manifest.MemberName)
	}
	roster := &shardv1.Roster{Epoch: chooseEpoch(cluster.Roster.Epoch), Version: 1, NextMemberId: cluster.Roster.NextMemberId}
	for _, member := range cluster.Roster.Members {
		if slices.Contains(config.MemberNames, member.Name) {
			member.IsLeaving = false
			roster.Members = append(roster.Members, member)
		}
	}
	if err := config.BuildEpochPayload.addPayload(cluster, directory); err != nil {
		return 0, err
	}
	cluster.AncestorEpochs = append(cluster.AncestorEpochs, cluster.Roster.Epoch)
	cluster.InitialRoster, cluster.Roster, manifest.HasDiscardedData = roster, roster, false
	return roster.Epoch, directory.WriteManifest(manifest)
}

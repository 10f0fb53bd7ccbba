package raftnode

import (
	"context"
	"errors"
	"fmt"
	"io"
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
	return fmt.Sprintf(
		"adopting membership version %d of epoch %d", c.cluster.Membership.Version, c.cluster.Membership.Epoch,
	)
}

// observeCluster learns from a peer's record. It returns an error unless this
// engine and the peer are in the same epoch of the same cluster.
func (e *engine) observeCluster(other *shardv1.Cluster) error {
	own := e.node.cluster.Load()
	switch {
	case other.GetMembership() == nil || other.InitialMembership == nil:
		return errors.New("the peer sent no membership")
	case other.ClusterId != own.ClusterId || other.ShardCount != own.ShardCount:
		return fmt.Errorf("the peer is in cluster %q with %d shards, expected %q with %d",
			other.ClusterId, other.ShardCount, own.ClusterId, own.ShardCount)
	case other.Membership.Epoch != e.epoch:
		if other.Membership.Epoch > e.epoch {
			e.stop(&identityChange{other})
		}
		return fmt.Errorf("the peer is in epoch %d, expected %d", other.Membership.Epoch, e.epoch)
	case !other.InitialMembership.EqualVT(own.InitialMembership):
		return errors.New("the peer has another bootstrap member list")
	}
	e.observeMembership(other.Membership)
	return context.Cause(e.ctx)
}

// observeMembership learns a committed membership of this epoch. Any goroutine may call it.
func (e *engine) observeMembership(membership *shardv1.Membership) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if membership.Version <= e.getMembership().Version {
		return
	}
	cluster := e.node.cluster.Load().CloneVT()
	cluster.Membership = membership
	if findMemberByName(membership, e.node.name).GetId() != e.selfID {
		e.stop(&identityChange{cluster})
		return
	}
	e.node.cluster.Store(cluster)
	e.node.leadersChanged.Broadcast()
	e.post(e.followMembership)
}

// adoptCluster makes next the directory's record, and discards logs that are not
// this member's logs in next. The logs of a non-member stay until it is added.
func (n *Node) adoptCluster(directory *storage.Directory, previous, next *shardv1.Cluster) error {
	id := findMemberByName(next.Membership, n.name).GetId()
	n.logger.Info("adopting a new identity", "epoch", next.Membership.Epoch, "member_id", id)
	isContinued := id == findMemberByName(previous.Membership, n.name).GetId() &&
		findMemberByID(next.InitialMembership, id) != nil &&
		slices.Contains(next.AncestorEpochs, previous.Membership.Epoch)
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
	// Backup, if set, supplies the shards of which no survivor has a replica.
	Backup io.Reader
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
		if findMemberByName(cluster.Membership, name) == nil {
			return 0, newInvalidArgumentError("no member is named %q", name)
		}
	}
	if !slices.Contains(config.MemberNames, manifest.MemberName) {
		return 0, newInvalidArgumentError(
			"members %q omit %q, which owns the data directory", config.MemberNames, manifest.MemberName,
		)
	}
	if err := config.supplyLostShards(directory, manifest); err != nil {
		return 0, err
	}
	// This node's placements may be outdated. So every survivor starts with every shard, which finds the most recent
	// log wherever it is, and the balancer then removes the surplus replicas.
	membership := &shardv1.Membership{
		Epoch:        chooseEpoch(cluster.Membership.Epoch),
		Version:      1,
		NextMemberId: cluster.Membership.NextMemberId,
	}
	for _, member := range cluster.Membership.Members {
		if slices.Contains(config.MemberNames, member.Name) {
			member.IsLeaving = false
			membership.Members = append(membership.Members, member)
		}
	}
	if err := config.BuildEpochPayload.addPayload(cluster, directory); err != nil {
		return 0, err
	}
	cluster.AncestorEpochs = append(cluster.AncestorEpochs, cluster.Membership.Epoch)
	cluster.RefusesEmptyShards = true
	cluster.InitialMembership = membership
	cluster.Membership = membership
	manifest.HasDiscardedData = false
	return membership.Epoch, directory.WriteManifest(manifest)
}

// supplyLostShards imports from the backup the shards of which no survivor is a voter.
func (c RecoverConfig) supplyLostShards(directory *storage.Directory, manifest *shardv1.Manifest) error {
	cluster := manifest.Cluster
	var lostShards []int
	for shardIndex, placement := range cluster.Membership.Placements {
		voterIDs := placement.ReplicaIds
		if placement.Configuration != nil {
			voterIDs = placement.Configuration.VoterIds
		}
		hasSurvivor := slices.ContainsFunc(c.MemberNames, func(name string) bool {
			return findReplicaID(voterIDs, findMemberByName(cluster.Membership, name).Id) != 0
		})
		if !hasSurvivor && shardIndex != systemShard {
			lostShards = append(lostShards, shardIndex)
		}
	}
	if c.Backup == nil && len(lostShards) > 0 {
		return newInvalidArgumentError(
			"no survivor has a replica of shards %v; name more survivors, or give a backup that supplies them",
			lostShards,
		)
	}
	if c.Backup == nil {
		return nil
	}
	input := newBackupReader(c.Backup)
	if err := input.readHeader(cluster.ClusterId, int(cluster.ShardCount)); err != nil {
		return err
	}
	selfID := findMemberByName(cluster.Membership, manifest.MemberName).Id
	_, _, err := importSnapshots(directory, int(cluster.ShardCount), input, func(shardIndex int) bool {
		// A shard that is placed here and empty is one for which an earlier recovery found no data.
		_, state := findPlacedReplica(getPlacement(cluster.Membership, shardIndex), selfID)
		return slices.Contains(lostShards, shardIndex) || state == Placed
	})
	return err
}

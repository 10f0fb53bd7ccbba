package raftnode

import (
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// RecoverConfig configures Recover.
type RecoverConfig struct {
	DataDirectory string
	// MemberNames are the surviving members, including this one. All others
	// are removed.
	MemberNames []string
	// Backup, if set, supplies the shards of which no survivor has a more recent replica.
	Backup io.Reader
	// ReplacedDirectories are data directories of other members. The frontends and gateways that they know stay known.
	ReplacedDirectories []string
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
			return 0, newInvalidArgumentError(
				"no member is named %q; if it was added while this controller was down, prepare it instead", name,
			)
		}
	}
	if !slices.Contains(config.MemberNames, manifest.MemberName) {
		return 0, newInvalidArgumentError(
			"members %q omit %q, which owns the data directory", config.MemberNames, manifest.MemberName,
		)
	}
	history, err := readLogHistory(directory, cluster)
	if err != nil {
		return 0, err
	}
	// The logs may be empty, or behind an epoch that has started on other members.
	cluster.RecoveredEpoch = max(cluster.RecoveredEpoch, history.epoch)
	if hasServed(cluster) {
		cluster.RecoveredEpoch = cluster.Membership.Epoch
	}
	if err := config.supplyLostShards(directory, manifest); err != nil {
		return 0, err
	}
	// This node's placements may be outdated. So every survivor starts with every shard, which finds the most recent
	// log wherever it is, and the balancer then removes the surplus replicas.
	membership := &shardv1.Membership{
		Epoch:        chooseEpoch(max(cluster.Membership.Epoch, history.lastCommandTimeUs, manifest.OvertakenRestoreEpoch)),
		Version:      1,
		NextMemberId: cluster.Membership.NextMemberId,
		Servers:      addServers(cluster.Membership.Servers, ReadReplacedHistory(config.FS, config.ReplacedDirectories).servers),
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

// supplyLostShards imports the shards in which the backup is ahead of directory. It requires a backup if no survivor is
// a voter of some shard.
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
	_, _, err := importSnapshots(directory, int(cluster.ShardCount), input, func(_ int, snapshot *shardv1.Snapshot) error {
		epoch := snapshot.State.Epoch
		if epoch < cluster.RecoveredEpoch {
			// The backup may be of a discarded history, whose terms must not outrank the log of a survivor.
			snapshot.Term = 1
		} else if !slices.Contains(listEpochs(cluster), epoch) {
			return newInvalidArgumentError(
				"the backup is of epoch %d, which this controller has missed; prepare another survivor, or restore the backup",
				epoch,
			)
		}
		return nil
	})
	return err
}

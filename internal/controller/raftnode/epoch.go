package raftnode

import (
	"context"
	"errors"
	"fmt"
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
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

// observeCluster learns from the record of the peer with peerName. It returns an error unless this
// engine and the peer are in the same epoch of the same cluster.
func (e *engine) observeCluster(peerName string, other *shardv1.Cluster) error {
	own := e.node.cluster.Load()
	switch {
	case other.GetMembership() == nil || other.InitialMembership == nil:
		return errors.New("the peer sent no membership")
	case other.ClusterId != own.ClusterId || other.ShardCount != own.ShardCount:
		return fmt.Errorf("the peer is in cluster %q with %d shards, expected %q with %d",
			other.ClusterId, other.ShardCount, own.ClusterId, own.ShardCount)
	case other.Membership.Epoch != e.epoch:
		if other.Membership.Epoch > max(e.epoch, e.node.refusal.Load().getEpoch()) {
			if err := e.checkRestoreSource(peerName, other); err != nil {
				return err
			}
			e.stop(&identityChange{other})
		} else if e.isRestoreAbandoned(peerName, other) {
			e.stop(errRestoreAbandoned)
		} else if other.Membership.Epoch < e.epoch && isUnservedRestore(own) && own.RestoredMemberName != e.node.name {
			return newUnstartedRestoreError(e.node.name, own)
		}
		return fmt.Errorf("the peer is in epoch %d, expected %d", other.Membership.Epoch, e.epoch)
	case e.node.refusal.Load() != nil:
		return e.node.refusal.Load()
	case !other.InitialMembership.EqualVT(own.InitialMembership):
		return errors.New("the peer has another bootstrap member list")
	}
	e.recordRollbacks(other.Rollbacks...)
	e.mergeEpochPayloads(other.EpochPayloads)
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
	cluster := copyCluster(e.node.cluster.Load())
	cluster.Membership = membership
	if findMemberByName(membership, e.node.name).GetId() != e.selfID {
		e.stop(&identityChange{cluster})
		return
	}
	e.node.recordChangeTimes(membership, e.getMembership())
	e.node.recordChangeTimes(e.getMembership(), membership)
	e.node.cluster.Store(cluster)
	e.node.leadersChanged.Broadcast()
	e.post(e.followMembership)
}

// chooseEpoch returns the time in Unix microseconds, unless the clock is behind knownEpoch. A tenant's versions count
// from the epoch, so the result then leaves room for those of knownEpoch.
func chooseEpoch(knownEpoch uint64) uint64 {
	if now := uint64(time.Now().UnixMicro()); now > knownEpoch {
		return now
	}
	return knownEpoch + uint64(time.Minute.Microseconds())
}

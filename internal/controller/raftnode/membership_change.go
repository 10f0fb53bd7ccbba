package raftnode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/base/notify"
)

// membershipPollInterval separates checks of a membership change's progress.
const membershipPollInterval = 100 * time.Millisecond

// AddMember adds a member, which receives replicas once it is running. The
// node may be started before or after. Adding an existing member again succeeds.
// Errors are as for Propose.
func (n *Node) AddMember(ctx context.Context, member Member) error {
	return n.updateMembership(ctx, func(membership *shardv1.Membership) error {
		existing := findMemberByName(membership, member.Name)
		if existing != nil && !existing.IsLeaving && existing.PeerAddress == member.PeerAddress {
			return nil
		}
		makePlacementsExplicit(membership, len(n.replicas))
		if err := appendMember(membership, member); err != nil {
			return err
		}
		return n.checkWitnessesReachable(membership)
	})
}

// RemoveMember moves a member's replicas to others, and returns when it is gone
// from Members. It refuses a removal that would leave no reachable quorum.
// Errors are as for Propose.
func (n *Node) RemoveMember(ctx context.Context, name string) error {
	id, err := n.markLeaving(ctx, name)
	for err == nil && findMemberByID(n.cluster.Load().Membership, id) != nil {
		if err := notify.Sleep(ctx, membershipPollInterval); err != nil {
			return newOutcomeUnknownError(fmt.Errorf("the removal of member %q continues: %w", name, err))
		}
	}
	return err
}

// GetChangeTime returns when this node last learned that a member with this name was added or removed, or the zero time.
func (n *Node) GetChangeTime(name string) time.Time {
	stored, _ := n.changeTimes.Load(name)
	changeTime, _ := stored.(time.Time)
	return changeTime
}

// recordChangeTimes records the members of membership that other lacks.
func (n *Node) recordChangeTimes(membership, other *shardv1.Membership) {
	for _, member := range membership.Members {
		if findMemberByID(other, member.Id) == nil {
			n.changeTimes.Store(member.Name, time.Now())
		}
	}
}

// markLeaving returns the ID of the member, whose replicas the balancer then moves.
func (n *Node) markLeaving(ctx context.Context, name string) (id uint64, err error) {
	err = n.updateMembership(ctx, func(membership *shardv1.Membership) error {
		member := findMemberByName(membership, name)
		if member == nil {
			return newInvalidArgumentError("no member is named %q", name)
		}
		id = member.Id
		if member.IsLeaving {
			return nil
		}
		makePlacementsExplicit(membership, len(n.replicas))
		member.IsLeaving = true
		return cmp.Or(n.checkQuorumReachable(membership, name), n.checkWitnessesReachable(membership))
	})
	return id, err
}

// checkQuorumReachable checks that each shard keeps a reachable quorum without the members that are leaving.
func (n *Node) checkQuorumReachable(membership *shardv1.Membership, removedName string) error {
	if !slices.ContainsFunc(membership.Members, func(member *shardv1.Member) bool { return !member.IsLeaving }) {
		return newInvalidArgumentError("removing member %q would leave 0 voters", removedName)
	}
	view := n.view.Load()
	for shardIndex := range n.replicas {
		placement := getPlacement(membership, shardIndex)
		var voterCount, reachableCount, spareCount int
		for _, member := range membership.Members {
			isVoter := findReplicaID(placement.ReplicaIds, member.Id) != 0
			isReachable := view.members[member.Id].isConnected && view.members[member.Id].commitDelay <= maxReliableDelay
			switch {
			case member.IsLeaving:
			case isVoter && isReachable:
				voterCount++
				reachableCount++
			case isVoter:
				voterCount++
			case isReachable:
				spareCount++
			}
		}
		addedCount := min(spareCount, max(0, n.config.Bootstrap.getReplicaCount()-voterCount))
		voterCount += addedCount
		reachableCount += addedCount
		if reachableCount < getQuorumSize(voterCount) {
			return newInvalidArgumentError(
				"removing member %q would leave %d voters of which %d are reachable in shard %d, and a quorum needs %d",
				removedName, voterCount, reachableCount, shardIndex, getQuorumSize(voterCount))
		}
	}
	return nil
}

// updateMembership lets edit change a copy of the current membership and commits the
// result. It repeats that if another change commits first.
func (n *Node) updateMembership(ctx context.Context, edit func(*shardv1.Membership) error) error {
	for {
		if _, err := n.ReadBarrier(ctx, systemShard); err != nil {
			return newNotSavedError(err)
		}
		current := n.cluster.Load().Membership
		next := current.CloneVT()
		if err := edit(next); err != nil {
			return newNotSavedError(err)
		}
		if next.EqualVT(current) {
			return nil
		}
		next.Version++
		if next.Witnesses != nil && (current.Witnesses == nil || !newWitnessRecord(next).EqualVT(newWitnessRecord(current))) {
			next.Witnesses.Version = next.Version
		}
		result, err := n.proposeAndWait(ctx, systemShard, kindMembership, mustEncode(next.MarshalVT()))
		if isApplied, _ := result.Value.(bool); err != nil || isApplied {
			return err
		}
	}
}

// maintainMembership saves the membership, publishes this node's metadata, and runs the balancer.
func (e *engine) maintainMembership() {
	manifest := e.manifest.CloneVT()
	ticker := time.NewTicker(membershipPollInterval)
	defer ticker.Stop()
	for {
		// The last pass starts after the stop, and so saves the final membership, which a recovery or a restore reads.
		isLastPass := e.ctx.Err() != nil
		cluster := e.node.cluster.Load()
		if cluster.Membership.Version > manifest.Cluster.Membership.Version {
			manifest.Cluster = cluster
			if err := e.directory.WriteManifest(manifest); err != nil {
				e.stop(err)
			}
		}
		if isLastPass {
			return
		}
		corrected := cluster.Membership.CloneVT()
		e.correctMembership(corrected)
		if e.node.ShardStatus(systemShard).IsServing && !corrected.EqualVT(cluster.Membership) {
			err := e.node.updateMembership(e.ctx, func(membership *shardv1.Membership) error {
				previousMembers := slices.Clone(membership.Members)
				e.correctMembership(membership)
				return e.prepareRemovals(previousMembers, membership)
			})
			if err != nil && !errors.Is(err, context.Canceled) {
				e.node.logger.Debug("membership update failed", "error", err)
			}
		}
		select {
		case <-e.ctx.Done():
		case <-ticker.C:
		}
	}
}

// prepareRemovals calls Config.BeforeRemoval for each of members that next lacks.
func (e *engine) prepareRemovals(members []*shardv1.Member, next *shardv1.Membership) error {
	for _, member := range members {
		if prepare := e.node.config.BeforeRemoval; prepare != nil && findMemberByID(next, member.Id) == nil {
			if err := prepare(e.ctx, convertMember(member)); err != nil {
				return err
			}
		}
	}
	return nil
}

// correctMembership publishes this node's metadata and servers in membership. The leader of the system shard also
// balances it, and chooses its witnesses.
func (e *engine) correctMembership(membership *shardv1.Membership) {
	config := &e.node.config
	if self := findMemberByID(membership, e.selfID); self != nil {
		self.Metadata = config.Metadata
		self.Zone = config.Zone
	}
	membership.Servers = e.node.mergeServers(membership.Servers)
	if config.Witnesses != nil && config.Witnesses.IsEnabled() && e.node.ShardStatus(systemShard).IsLeader {
		membership.Witnesses = cmp.Or(membership.Witnesses, &shardv1.Witnesses{})
		e.node.witnessView.Load().excludeLostHolders().updateWitnesses(membership)
	}
	view := e.node.view.Load()
	// A member that sends no reports may run a build that expects every shard on every member.
	mayIgnorePlacements := slices.ContainsFunc(membership.Members, func(member *shardv1.Member) bool {
		return !member.IsLeaving && !view.members[member.Id].hasReported
	})
	needsBalancer := len(membership.Placements) > 0 || len(membership.Members) > 1 && !mayIgnorePlacements
	if needsBalancer && e.node.ShardStatus(systemShard).IsLeader {
		makePlacementsExplicit(membership, len(e.groups))
		balancer{membership: membership, replicaCount: config.Bootstrap.getReplicaCount(), view: view}.updatePlacements()
	}
}

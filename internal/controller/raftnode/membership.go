package raftnode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

// rosterPollInterval separates checks of a membership change's progress.
const rosterPollInterval = 100 * time.Millisecond

// AddMember adds a learner, which becomes a voter when it has caught up. The
// node may be started before or after. Adding an existing member again succeeds.
// Errors are as for Propose.
func (n *Node) AddMember(ctx context.Context, member Member) error {
	return n.updateRoster(ctx, func(roster *shardv1.Roster) error {
		existing := findMemberByName(roster, member.Name)
		if existing != nil && !existing.IsLeaving && existing.PeerAddress == member.PeerAddress {
			return nil
		}
		return appendMember(roster, member)
	})
}

// RemoveMember removes a member from every shard, and returns when it is gone
// from Members. It refuses a removal that would leave no reachable quorum.
// Errors are as for Propose.
func (n *Node) RemoveMember(ctx context.Context, name string) error {
	var id uint64
	err := n.updateRoster(ctx, func(roster *shardv1.Roster) error {
		member := findMemberByName(roster, name)
		if member == nil {
			return newInvalidArgumentError("no member is named %q", name)
		}
		id, member.IsLeaving = member.Id, true
		return n.checkQuorumReachable(roster, name)
	})
	for err == nil && findMemberByID(n.cluster.Load().Roster, id) != nil {
		select {
		case <-ctx.Done():
			err = newOutcomeUnknownError(fmt.Errorf("the removal of member %q continues: %w", name, ctx.Err()))
		case <-time.After(rosterPollInterval):
		}
	}
	return err
}

// checkQuorumReachable checks the voters that remain active in roster.
func (n *Node) checkQuorumReachable(roster *shardv1.Roster, removedName string) error {
	voterCount, reachableCount := 0, 0
	for _, member := range n.Status().Members {
		if !member.IsLearner && isActiveMember(roster, member.ID) {
			voterCount++
			if member.IsReachable {
				reachableCount++
			}
		}
	}
	if reachableCount < getQuorumSize(voterCount) {
		return newInvalidArgumentError("removing member %q would leave %d voters of which %d are reachable, and a quorum needs %d",
			removedName, voterCount, reachableCount, getQuorumSize(voterCount))
	}
	return nil
}

// updateRoster lets edit change a copy of the current roster and commits the
// result. It repeats that if another change commits first.
func (n *Node) updateRoster(ctx context.Context, edit func(*shardv1.Roster) error) error {
	for {
		if _, err := n.ReadBarrier(ctx, 0); err != nil {
			return newNotSavedError(err)
		}
		current := n.cluster.Load().Roster
		next := current.CloneVT()
		if err := edit(next); err != nil {
			return newNotSavedError(err)
		}
		if next.EqualVT(current) {
			return nil
		}
		next.Version++
		result, err := n.proposeAndWait(ctx, 0, kindRoster, mustEncode(next.MarshalVT()))
		if isApplied, _ := result.Value.(bool); err != nil || isApplied {
			return err
		}
	}
}

// maintainRoster saves the roster, publishes this node's metadata, and completes removals.
func (e *engine) maintainRoster() {
	manifest := e.manifest.CloneVT()
	ticker := time.NewTicker(rosterPollInterval)
	defer ticker.Stop()
	for {
		cluster := e.node.cluster.Load()
		if cluster.Roster.Version > manifest.Cluster.Roster.Version {
			manifest.Cluster = cluster
			if err := e.directory.WriteManifest(manifest); err != nil {
				e.stop(err)
			}
		}
		if e.isReady.Load() && e.correctRoster(cluster.Roster.CloneVT()) {
			err := e.node.updateRoster(e.ctx, func(roster *shardv1.Roster) error {
				e.correctRoster(roster)
				return nil
			})
			if err != nil && !errors.Is(err, context.Canceled) {
				e.node.logger.Debug("roster update failed", "error", err)
			}
		}
		select {
		case <-e.ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// correctRoster reports whether it changed roster. The leader of shard 0 deletes
// a leaving member once no shard's configuration contains it.
func (e *engine) correctRoster(roster *shardv1.Roster) bool {
	self, metadata := findMemberByID(roster, e.selfID), e.node.config.Metadata
	if self == nil || self.IsLeaving {
		return false
	}
	isChanged := !bytes.Equal(self.Metadata, metadata)
	self.Metadata = metadata
	if !e.node.ShardStatus(0).IsLeader {
		return isChanged
	}
	memberCount := len(roster.Members)
	roster.Members = slices.DeleteFunc(roster.Members, func(member *shardv1.Member) bool {
		return member.IsLeaving && !slices.ContainsFunc(e.node.replicas, func(r *replica) bool {
			configuration := r.getStatus().configuration
			return configuration == nil || isInConfiguration(configuration, member.Id)
		})
	})
	return isChanged || len(roster.Members) < memberCount
}

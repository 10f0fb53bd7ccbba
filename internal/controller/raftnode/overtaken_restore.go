package raftnode

// A restore gives up the writes from before the operator stopped all controllers. Members that do not know the prepared
// one cannot wait for it, and may serve again. That takes an election, so the terms order their writes and the
// preparation without a clock. See journal/bugs/restore/restore-under-a-new-name.md.

import (
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/replication/witness"
)

// describeLaterWrites returns "" unless next continues a restore, and the members of previous may have saved a command
// after its preparation.
func (h logHistory) describeLaterWrites(previous, next *shardv1.Cluster) string {
	restoreEpoch, name := listEpochs(next)[0], next.RestoredMemberName
	known, prepared := findMemberByName(previous.Membership, name), findMemberByName(next.InitialMembership, name)
	isAwaited := isAwaitedAtColdStart(known) && (prepared == nil || prepared.PeerAddress == known.PeerAddress)
	if h.epoch >= restoreEpoch || name == "" {
		return ""
	}
	// Logs from before the first epoch of previous are those of a backup, or have been given up already.
	discarded := witness.MergeProgress(next.ReplacedProgress, witness.NewProgress(listEpochs(previous)[0], nil))
	hasLaterCommand, hasLaterEntry := h.compareTerms(witness.MergeProgress(discarded, next.ReplacedLogEnds))
	isLaterByClock := h.lastCommandTimeUs > restoreEpoch
	switch {
	case h.hasRecentCommand && h.hasLaterQuorum && !isLaterByClock && hasPartialMembers(previous):
		// If the replicas of those refuse, their recovery needs this member's shards too.
		return "it kept running, and other shards may have saved writes since the restore was prepared on " + name
	case isAwaited && h.hasRecentCommand && h.isRestoreAheadOfClock && !isLaterByClock:
		return "it kept running, and has saved writes that may be later than the restore that was prepared on " + name
	case isAwaited && (!isLaterByClock || !hasLaterCommand && !h.hasRecentCommand):
		// They serve without the prepared directory only if the operator abandons it or does not stop them, so a clock is not enough.
	case h.hasRecentCommand || isLaterByClock:
		return "it has saved writes since the restore was prepared on " + name
	case hasLaterCommand:
		return "it has saved writes that may be later than the restore that was prepared on " + name
	case hasLaterEntry && replacesQuorum(previous, next):
		return "the controllers that are replaced may have saved writes after the restore was prepared on " + name
	}
	return ""
}

// hasPartialMembers reports whether some member lacks a replica of a shard.
func hasPartialMembers(cluster *shardv1.Cluster) bool {
	return slices.ContainsFunc(cluster.Membership.Placements, func(placement *shardv1.Placement) bool {
		return len(placement.ReplicaIds) < len(cluster.Membership.Members)
	})
}

// compareTerms reports whether a log has a command, and any entry, of a later term than known.
func (h logHistory) compareTerms(known *witnessv1.Progress) (hasLaterCommand, hasLaterEntry bool) {
	for shardIndex, end := range h.ends {
		if end.epoch >= known.Epoch {
			knownTerm := witness.GetShardProgress(known, end.epoch, shardIndex).GetTerm()
			hasLaterCommand = hasLaterCommand || end.commandTerm > knownTerm
			hasLaterEntry = hasLaterEntry || end.term > knownTerm
		}
	}
	return hasLaterCommand, hasLaterEntry
}

// replacesQuorum reports whether members of previous that next does not start with can commit in some shard.
func replacesQuorum(previous, next *shardv1.Cluster) bool {
	for shardIndex := range int(previous.ShardCount) {
		replicaIDs, replacedCount := getPlacement(previous.Membership, shardIndex).ReplicaIds, 0
		for _, id := range replicaIDs {
			member := findMemberByID(previous.Membership, getMemberID(id))
			if findMemberByName(next.InitialMembership, member.GetName()) == nil {
				replacedCount++
			}
		}
		if replacedCount >= getQuorumSize(len(replicaIDs)) {
			return true
		}
	}
	return false
}

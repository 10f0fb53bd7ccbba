package raftnode

// The election timeout bounds silence, which a delay does not lengthen: heartbeats arrive as often as before. But the
// library also uses it for two round trips, those of a vote and of a leader's check of its quorum. Both follow the
// measured round trip here. See journal/raft-elections.md.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// computeQuorumRoundTrip returns the latest round trip to the slowest voter of the fastest quorum. If no quorum is
// responsive, it returns that to the slowest responsive voter, or 0.
func (g *group) computeQuorumRoundTrip(now time.Time) time.Duration {
	voterIDs := g.state.Configuration.VoterIds
	roundTrips := make([]time.Duration, 1, DefaultReplicaCount) // The first element is for this replica.
	for _, id := range voterIDs {
		if p := g.engine.peers[getMemberID(id)]; g.engine.isResponsive(p, now) {
			roundTrips = append(roundTrips, p.health.latestRoundTrip)
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[min(getQuorumSize(len(voterIDs)), len(roundTrips))-1]
}

func (g *group) getRoundTripTicks() uint64 {
	return uint64(g.leadership.quorumRoundTrip * electionTicks / g.engine.node.config.ElectionTimeout)
}

// isRaftTickDue slows the library's clock while there is no leader, so that a campaign lasts at least two round trips.
func (g *group) isRaftTickDue() bool {
	return g.leaderID != raft.None || g.engine.tickCount%(1+2*g.getRoundTripTicks()/electionTicks) == 0
}

// confirmDistantFollower counts a report toward the quorum of the shards that this node leads, if its sender is too
// distant to have answered their recent heartbeats. echoAge is the age of the report that it echoes.
func (e *engine) confirmDistantFollower(memberID uint64, echoAge time.Duration) {
	if echoAge < e.node.config.ElectionTimeout/2 || echoAge > peerTimeout {
		return
	}
	for g := range e.listGroups() {
		if g.isLeader() {
			g.substituteHeartbeat(memberID)
		}
	}
}

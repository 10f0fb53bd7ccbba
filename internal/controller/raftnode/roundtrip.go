package raftnode

// The election timeout bounds silence, which a delay does not lengthen: heartbeats arrive as often as before. But the
// library also uses it for two round trips, those of a vote and of a leader's check of its quorum. Both follow the
// measured round trip here. See journal/decisions/raft-elections.md.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// computeQuorumRoundTrip returns the latest round trip to the slowest voter of the fastest quorum, with syncCount of its
// fsyncs. If no quorum is responsive, it returns that to the slowest responsive voter, or 0.
func (g *group) computeQuorumRoundTrip(now time.Time, syncCount int) time.Duration {
	voterIDs := g.state.Configuration.VoterIds
	roundTrips := make([]time.Duration, 1, DefaultReplicaCount) // The first element is for this replica.
	for _, id := range voterIDs {
		if p := g.engine.peers[getMemberID(id)]; g.engine.isResponsive(p, now) {
			syncDelay := max(0, time.Duration(p.health.report.CommitDelayUs)*time.Microsecond-p.health.latestRoundTrip)
			roundTrips = append(roundTrips, p.health.latestRoundTrip+time.Duration(syncCount)*syncDelay)
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[min(getQuorumSize(len(voterIDs)), len(roundTrips))-1]
}

// updateVoteDelay estimates the time that an election takes. Each vote waits for a running fsync and for its own.
func (g *group) updateVoteDelay(now time.Time) {
	const syncCount = 2
	delay := max(g.computeQuorumRoundTrip(now, syncCount), syncCount*g.engine.syncTimer.getDelay(now))
	if previous := g.leadership.voteDelay; delay >= previous {
		g.leadership.voteDelayPeakTime = now
	} else if g.leaderID == raft.None && now.Sub(g.leadership.voteDelayPeakTime) < g.engine.node.config.ElectionTimeout+g.leadership.quorumRoundTrip {
		// A vote is still in transit when its fsync has ended, for a time that does not depend on the fsync's duration.
		delay = max(delay, previous-previous/delaySmoothing)
	}
	g.leadership.voteDelay = delay
}

func (g *group) convertToTicks(duration time.Duration) uint64 {
	return uint64(duration * electionTicks / g.engine.node.config.ElectionTimeout)
}

// isRaftTickDue slows the library's clock while there is no leader, so that a campaign outlasts two rounds of votes.
// It stops that clock until the votes of the current term can have arrived.
func (g *group) isRaftTickDue() bool {
	tickCount, voteTicks := g.engine.tickCount, g.convertToTicks(g.leadership.voteDelay)
	return g.leaderID != raft.None || tickCount >= g.leadership.termTick+voteTicks && tickCount%(1+2*voteTicks/electionTicks) == 0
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

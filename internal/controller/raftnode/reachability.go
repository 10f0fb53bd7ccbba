package raftnode

// maxUnacknowledgedPollCount outlasts one retransmission timeout of TCP.
const maxUnacknowledgedPollCount = 5

// isQuorumReachable tells a partition from a stall or an election: the kernel of a stalled voter still acknowledges segments.
// It counts polls, so this node's own stall is no silence of its peers.
func (g *group) isQuorumReachable() bool {
	voterIDs, reachableCount := g.state.Configuration.GetVoterIds(), 0
	for _, id := range voterIDs {
		p := g.engine.peers[getMemberID(id)]
		if id == g.replicaID || p != nil && p.stream != nil && p.health.loss.unacknowledgedPollCount <= maxUnacknowledgedPollCount {
			reachableCount++
		}
	}
	return reachableCount >= getQuorumSize(len(voterIDs)) && !g.isCutOffFromLeader()
}

// isCutOffFromLeader reports whether the machine of the current term's leader acknowledges no segments. The other voters may
// still follow that leader, and serve calls. A new term or a closed connection, as after a crash, indicates an election instead.
func (g *group) isCutOffFromLeader() bool {
	p := g.engine.peers[getMemberID(g.leadership.lastLeaderID)]
	return p != nil && p.stream != nil && p.health.loss.unacknowledgedPollCount > maxUnacknowledgedPollCount &&
		g.leadership.termTick <= g.leadership.leaderContactTick
}

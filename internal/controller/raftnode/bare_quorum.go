package raftnode

// After the loss of a zone, the remaining voters can be a bare quorum: each commit and each election needs all of them.
// Another leader would wait for the same stalls, and its election for one more. So the leader stays. See
// journal/bugs/raft/bare-quorum-repeats-elections.md.

import "time"

// listVoterPeers returns the other voters that have a connection and have sent a report.
func (g *group) listVoterPeers() (peers []*peer) {
	for _, id := range g.state.Configuration.VoterIds {
		if p := g.engine.peers[getMemberID(id)]; p != nil && p.stream != nil && p.health.report != nil {
			peers = append(peers, p)
		}
	}
	return peers
}

// isQuorumBare reports whether a quorum is connected, and the voter that was heard last reaches none without this leader.
// That voter's report outlasts the stall of any other, and it shows a quorum from which only this leader is cut off.
func (g *group) isQuorumBare(voters []*peer) bool {
	var latest *peer
	for _, p := range voters {
		if latest == nil || p.health.receiptTime.After(latest.health.receiptTime) {
			latest = p
		}
	}
	quorumSize := getQuorumSize(len(g.state.Configuration.VoterIds))
	return latest != nil && len(voters)+1 >= quorumSize && int(latest.health.report.ResponsiveCount) < quorumSize
}

// keepBareQuorum returns isQuorumBare. It then counts the stalled voters toward the library's check of the quorum, until
// their connections time out. That check only frees the followers for another leader: no read or commit relies on it.
func (g *group) keepBareQuorum(now time.Time) (isBare bool) {
	voters := g.listVoterPeers()
	if !g.isQuorumBare(voters) {
		return false
	}
	for _, p := range voters {
		if now.Sub(p.health.receiptTime) > g.engine.node.config.ElectionTimeout/2 {
			g.substituteHeartbeat(p.member.ID)
		}
	}
	return true
}

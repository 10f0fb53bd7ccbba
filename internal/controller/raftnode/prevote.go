package raftnode

// The library lets two replicas win a pre-vote at once. They then split the vote whenever the election needs every
// survivor, as after the loss of a zone, and the shard waits for another election timeout. So a replica supports one
// candidate at a time: it gives up its own campaign for the one that it grants, and of two simultaneous candidates only
// the later-ranked grants. These rules drop or delay messages, which Raft's safety allows. See
// journal/decisions/zone-failover.md.

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// supportTicks, plus the vote delay, is the time for which a campaign excludes others.
const supportTicks = electionTicks / 2

func (g *group) isPreCandidate() bool {
	return g.raft.BasicStatus().RaftState == raft.StatePreCandidate
}

// yieldToCandidate postpones this replica's campaign if message supports another. A vote needs two fsyncs, which can
// outlast the stagger. A campaign in that time would depose the winner, and then lose for lack of its first entry.
func (g *group) yieldToCandidate(message *raftpb.Message) {
	isVote := message.GetType() == raftpb.MsgVoteResp || message.GetType() == raftpb.MsgPreVoteResp
	if isVote && !message.GetReject() && message.GetTo() != g.replicaID && (g.leadership.campaignTick != 0 || g.isPreCandidate()) {
		g.scheduleCampaign(message.GetTo())
		g.leadership.campaignTick += supportTicks
		g.leadership.hasYielded = true
		g.leadership.precedenceEndTick = 0
	}
}

// isAbandonedPreVote reports whether message answers a campaign that this replica has given up for another.
func (g *group) isAbandonedPreVote(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject() && g.leadership.hasYielded && g.leadership.campaignTick != 0
}

// stepPreVote answers another replica's campaign, unless this replica's own has precedence.
func (g *group) stepPreVote(request *raftpb.Message) {
	// Followers notice a silence at different times. The library would ignore the first candidate, which asks once.
	g.forgetSilentLeader(electionTicks / 2)
	if g.hasPrecedence(request) {
		_ = g.raft.Campaign() // The sender may have ignored the first request, because it still heard the leader.
	} else {
		g.step(request)
	}
	g.processReady() // A grant takes effect before the next message.
}

// hasPrecedence reports whether this replica has just begun a pre-vote, and the sender of request is to support that.
// The precedence expires, because this replica may be unable to reach a quorum.
func (g *group) hasPrecedence(request *raftpb.Message) bool {
	if g.engine.tickCount >= g.leadership.precedenceEndTick || !g.isPreCandidate() || request.GetTerm() != g.hardState.GetTerm()+1 {
		return false
	}
	ranked := g.rankVoters()
	return g.lastEntry == entryID{request.GetLogTerm(), request.GetIndex()} &&
		slices.Index(ranked, g.replicaID) < slices.Index(ranked, request.GetFrom())
}

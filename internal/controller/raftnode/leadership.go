package raftnode

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// silentLeaderTicks is the silence after which a follower campaigns. The library's own timeout is a random one of
	// electionTicks or more, which lets candidates collide.
	silentLeaderTicks = electionTicks * 3 / 4
	// campaignStaggerTicks, or a longer round trip, separates the early campaigns of successive candidates.
	campaignStaggerTicks = 2
	// balanceInterval separates one shard's attempts to move its leader for
	// balance. A failed attempt blocks writes for one election timeout.
	balanceInterval = 5 * time.Second
	// maxCaughtUpLag is the number of entries that a caught-up follower may lack.
	maxCaughtUpLag = 1024
)

type leadershipState struct {
	// campaignTick is the tick of an early campaign, or 0.
	campaignTick uint64
	// hasYielded adds voteDelay to campaignTick. That of an idle disk is known only while the vote is being saved.
	hasYielded bool
	// Until precedenceEndTick, this replica's early campaign excludes those of later-ranked replicas.
	precedenceEndTick uint64
	// lastLeaderID is group.leaderID, but keeps its value while no leader is known.
	lastLeaderID uint64
	// leaderContactTick is the tick of the last message from the leader.
	leaderContactTick uint64
	// termTick is the tick at which this replica entered its term.
	termTick        uint64
	nextBalanceTime time.Time
	// quorumRoundTrip and voteDelay are updated at each poll.
	quorumRoundTrip, voteDelay time.Duration
	// voteDelayPeakTime is the last poll at which voteDelay did not fall.
	voteDelayPeakTime time.Time
}

func (g *group) setLeader(leaderID uint64) {
	if leaderID == g.leaderID {
		return
	}
	g.leaderID = leaderID
	g.proposals.isBlocked = false
	g.reads.isRequestDue = true
	g.reads.isRequestInFlight = false
	if leaderID != 0 {
		g.leadership.campaignTick = 0
		g.leadership.leaderContactTick = g.engine.tickCount
		g.leadership.lastLeaderID = leaderID
		g.reads.isQuorumReachable = g.isQuorumReachable()
	}
	if g.isLeader() {
		g.postponeRemovals()
		g.engine.node.metrics.electionsWon.Inc()
		g.logger.Info("became leader", "term", g.hardState.GetTerm())
		if g.state.Epoch < g.engine.epoch {
			var payloads []byte
			if g.index == systemShard {
				payloads = mustEncode(g.engine.node.cluster.Load().EpochPayloads.MarshalVT())
			}
			g.appendEntries(newEntryData(kindEpoch, 0, g.engine.epoch, payloads))
		}
	}
}

// rankVoters orders the voters by their claim to lead the shard: by member ID, cyclically from the preferred leader.
// The shards of a failed leader thus keep sharing their rounds.
func (g *group) rankVoters() []uint64 {
	getRank := func(id uint64) uint64 { return getMemberID(id) - getMemberID(g.placement.LeaderId) }
	return slices.SortedFunc(slices.Values(g.state.Configuration.VoterIds), func(a, b uint64) int {
		return cmp.Compare(getRank(a), getRank(b))
	})
}

// scheduleCampaign campaigns before the election timeout unless a leader appears.
// Ranks stagger the candidates, and pre-vote protects a leader that is healthy.
func (g *group) scheduleCampaign(excludedID uint64) {
	ranked := slices.DeleteFunc(g.rankVoters(), func(id uint64) bool {
		p := g.engine.peers[getMemberID(id)]
		isSilent := p != nil && p.health.report != nil &&
			time.Since(p.health.receiptTime) > g.engine.node.config.ElectionTimeout/2
		return isSilent || id == excludedID
	})
	rank := slices.Index(ranked, g.replicaID)
	if rank < 0 {
		return
	}
	isQuickPeer := func(id uint64) bool {
		p := g.engine.peers[getMemberID(id)]
		return id != g.replicaID && (p == nil || !p.health.report.GetIsSlow())
	}
	// A slow member would hand the shard on at once.
	if g.mustYieldLeadership() || g.engine.load.isSlow(time.Now()) && slices.ContainsFunc(ranked, isQuickPeer) {
		rank += len(ranked)
	}
	staggerTicks := max(campaignStaggerTicks, g.convertToTicks(g.leadership.quorumRoundTrip))
	g.leadership.campaignTick = g.engine.tickCount + 1 + uint64(rank)*staggerTicks
	g.leadership.hasYielded = false
}

// forgetSilentLeader treats the leader as lost if this follower has had no message from it for minSilentTicks.
func (g *group) forgetSilentLeader(minSilentTicks uint64) {
	if g.leaderID != 0 && !g.isLeader() && g.engine.tickCount-g.leadership.leaderContactTick >= minSilentTicks {
		g.handlePeerLoss(getMemberID(g.leaderID))
	}
}

// handlePeerLoss reacts to silence or to a broken connection, which a killed process causes at once.
func (g *group) handlePeerLoss(memberID uint64) {
	g.processReady()
	if leaderID := g.leaderID; getMemberID(leaderID) == memberID {
		g.isDirty = true
		_ = g.raft.ForgetLeader()
		g.scheduleCampaign(leaderID)
	}
}

// substituteHeartbeat stands in for a heartbeat, or its response, that is queued
// behind a peer's bulk data. It carries no commit index and no read context, so it
// affects only the election and check-quorum timers.
func (g *group) substituteHeartbeat(memberID uint64) {
	configuration := g.state.Configuration
	senderID := findReplicaID(
		slices.Concat([]uint64{g.leaderID}, configuration.VoterIds, configuration.LearnerIds), memberID,
	)
	if senderID == 0 || g.leaderID == 0 {
		return
	}
	message := &raftpb.Message{From: &senderID, To: new(g.replicaID), Term: new(g.hardState.GetTerm())}
	switch g.leaderID {
	case senderID:
		message.Type = raftpb.MsgHeartbeat.Enum()
	case g.replicaID:
		message.Type = raftpb.MsgHeartbeatResp.Enum()
	default:
		return
	}
	g.step(message)
}

func (g *group) campaignIfDue() {
	dueTick := g.leadership.campaignTick
	if g.leadership.hasYielded {
		dueTick += g.convertToTicks(g.leadership.voteDelay)
	}
	if g.leadership.campaignTick == 0 || g.engine.tickCount < dueTick {
		return
	}
	g.leadership.campaignTick = 0
	status := g.raft.BasicStatus()
	if status.Lead == 0 && status.RaftState != raft.StateCandidate && !g.engine.isDraining {
		g.leadership.precedenceEndTick = g.engine.tickCount + supportTicks + g.convertToTicks(g.leadership.voteDelay)
		_ = g.raft.Campaign()
	}
}

// isDeparting reports whether this replica is about to stop voting.
func (g *group) isDeparting() bool { return g.engine.isDraining || g.placementState == Leaving }

func (g *group) mustYieldLeadership() bool { return g.isDeparting() || g.engine.health.isImpaired }

// transferLeadership does nothing if successorID is 0 or a transfer is in progress.
func (g *group) transferLeadership(successorID uint64, now time.Time) {
	status := g.raft.BasicStatus()
	if successorID != 0 && status.RaftState == raft.StateLeader && status.LeadTransferee == 0 {
		g.leadership.nextBalanceTime = now.Add(balanceInterval)
		g.raft.TransferLeader(successorID)
	}
}

// chooseUrgentSuccessor returns the best-ranked voter that can take over, or 0. Only a departing leader accepts an
// impaired one.
func (g *group) chooseUrgentSuccessor() (fallbackID uint64) {
	for _, id := range g.rankVoters() {
		switch {
		case !g.canLead(id):
		case !g.engine.peers[getMemberID(id)].health.report.GetIsImpaired():
			return id
		case g.isDeparting():
			fallbackID = id
		}
	}
	return fallbackID
}

// balanceLeadership hands the shard to its preferred leader, if that is healthy and either leads more shards than this
// node or is to share the load. The placement alone may still name a leader that has just been replaced.
func (g *group) balanceLeadership(now time.Time) {
	id := g.placement.LeaderId
	if id == g.replicaID || now.Before(g.leadership.nextBalanceTime) || !g.canLead(id) {
		return
	}
	view := g.engine.node.view.Load()
	memberID := getMemberID(id)
	// view is one poll old, and may be from before that member's restart or handover.
	report := g.engine.peers[memberID].health.report
	isDue := view.members[memberID].canReceiveLoad()
	if !view.isSpread {
		isDue = len(report.GetLedShards()) > 0 && !view.members[memberID].isImpaired && view.compareLeaders(memberID, g.engine.selfID) > 0
	}
	if isDue && view.members[memberID].isConfirmedBy(report) {
		g.transferLeadership(id, now)
	}
}

func (g *group) canLead(id uint64) bool {
	return slices.Contains(g.placement.ReplicaIds, id) && slices.Contains(g.state.Configuration.VoterIds, id) &&
		g.isCaughtUp(id)
}

// isCaughtUp reports whether another replica is serving, and replicating near the end of the leader's log.
func (g *group) isCaughtUp(id uint64) bool {
	p := g.engine.peers[getMemberID(id)]
	if p == nil || p.readyTime.IsZero() || slices.Contains(p.health.report.GetLoadingShards(), uint32(g.index)) {
		return false
	}
	if p.health.report != nil && !g.engine.isResponsive(p, time.Now()) {
		return false
	}
	progress := g.getProgress(id)
	return progress.State == tracker.StateReplicate && progress.Match+maxCaughtUpLag >= g.lastEntry.index
}

// needsDraining reports whether stopping now would cost a failover or an unknown outcome.
func (g *group) needsDraining() bool {
	// A former leader stays until its vote has elected the successor.
	isTransferring := g.leaderID == 0 &&
		time.Until(g.leadership.nextBalanceTime) > balanceInterval-g.engine.node.config.ElectionTimeout
	return isTransferring || g.isLeader() && g.chooseUrgentSuccessor() != 0 ||
		g.leaderID != 0 && len(g.proposals.submitted) > 0
}

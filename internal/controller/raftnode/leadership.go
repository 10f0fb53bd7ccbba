package raftnode

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// campaignStaggerTicks separates the early campaigns of successive candidates.
	campaignStaggerTicks = 2
	// minReadyDuration is how long a peer must be ready before leaders move to it for balance.
	minReadyDuration = time.Second
	// balanceInterval separates one shard's attempts to move its leader for
	// balance. A failed attempt blocks writes for one election timeout.
	balanceInterval = 5 * time.Second
	// maxCaughtUpLag is the number of entries that a caught-up follower may lack.
	maxCaughtUpLag = 1024
)

type leadershipState struct {
	// campaignTick is the tick of an early campaign, or 0.
	campaignTick uint64
	// leaderContactTick is the tick of the last message from the leader.
	leaderContactTick uint64
	nextBalanceTime   time.Time
}

func (g *group) setLeader(leaderID uint64) {
	if leaderID == g.leaderID {
		return
	}
	g.leaderID = leaderID
	g.proposals.isBlocked = false
	g.reads.isRequestDue, g.reads.isRequestInFlight = true, false
	if leaderID != 0 {
		g.leadership.campaignTick, g.leadership.leaderContactTick = 0, g.engine.tickCount
	}
	if g.isLeader() {
		g.engine.node.metrics.electionsWon.Inc()
		g.logger.Info("became leader", "term", g.hardState.GetTerm())
		if g.state.Epoch < g.engine.epoch {
			var payloads []byte
			if g.index == systemShard {
				payloads = mustEncode(g.engine.manifest.Cluster.EpochPayloads.MarshalVT())
			}
			g.appendEntries(newEntryData(kindEpoch, 0, g.engine.epoch, payloads))
		}
	}
}

// rankVoters orders voterIDs by their claim to lead the shard. First choices go
// round robin, and the shards of one first choice have different second choices.
func rankVoters(voterIDs []uint64, shardIndex int) []uint64 {
	others := slices.Sorted(slices.Values(voterIDs))
	firstIndex := shardIndex % len(others)
	ranked := []uint64{others[firstIndex]}
	others = slices.Concat(others[firstIndex+1:], others[:firstIndex])
	for i := range others {
		ranked = append(ranked, others[(i+shardIndex/len(voterIDs))%len(others)])
	}
	return ranked
}

// scheduleCampaign campaigns before the election timeout unless a leader appears.
// Ranks stagger the candidates, and pre-vote protects a leader that is healthy.
func (g *group) scheduleCampaign(excludedID uint64) {
	ranked := slices.DeleteFunc(rankVoters(g.state.Configuration.VoterIds, g.index), func(id uint64) bool { return id == excludedID })
	if rank := slices.Index(ranked, g.engine.selfID); rank >= 0 {
		g.leadership.campaignTick = g.engine.tickCount + 1 + uint64(rank)*campaignStaggerTicks
	}
}

// handlePeerLoss reacts to silence or to a broken connection, which a killed process causes at once.
func (g *group) handlePeerLoss(id uint64) {
	g.processReady()
	if g.leaderID == id {
		g.isDirty = true
		_ = g.raft.ForgetLeader()
		g.scheduleCampaign(id)
	}
}

// substituteHeartbeat stands in for a heartbeat, or its response, that is queued
// behind a peer's bulk data. It carries no commit index and no read context, so it
// affects only the election and check-quorum timers.
func (g *group) substituteHeartbeat(senderID uint64) {
	message := &raftpb.Message{From: &senderID, To: new(g.engine.selfID), Term: new(g.hardState.GetTerm())}
	switch g.leaderID {
	case senderID:
		message.Type = raftpb.MsgHeartbeat.Enum()
	case g.engine.selfID:
		message.Type = raftpb.MsgHeartbeatResp.Enum()
	default:
		return
	}
	g.step(message)
}

func (g *group) tickLeadership() {
	// The library's random timeout is up to twice as long, and lets candidates collide.
	if g.leaderID != 0 && !g.isLeader() && g.engine.tickCount-g.leadership.leaderContactTick >= electionTicks {
		g.handlePeerLoss(g.leaderID)
	}
	if tick := g.leadership.campaignTick; tick != 0 && g.engine.tickCount >= tick {
		g.leadership.campaignTick = 0
		if status := g.raft.BasicStatus(); status.Lead == 0 && status.RaftState == raft.StateFollower && !g.engine.isDraining {
			_ = g.raft.Campaign()
		}
	}
	if !g.isLeader() || g.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	mustLeave := g.engine.isDraining || !isActiveMember(g.engine.getRoster(), g.engine.selfID)
	if !mustLeave && time.Now().Before(g.leadership.nextBalanceTime) {
		return
	}
	if id := g.chooseSuccessor(mustLeave); id != 0 {
		g.leadership.nextBalanceTime = time.Now().Add(balanceInterval)
		g.raft.TransferLeader(id)
	}
}

// chooseSuccessor returns the best-ranked voter that can take over, or 0. Unless
// mustLeave is set, it must outrank this node and have been ready for a while.
func (g *group) chooseSuccessor(mustLeave bool) uint64 {
	for _, id := range rankVoters(g.state.Configuration.VoterIds, g.index) {
		if id == g.engine.selfID && !mustLeave {
			break
		}
		if g.isCaughtUp(id) && isActiveMember(g.engine.getRoster(), id) &&
			(mustLeave || time.Since(g.engine.peers[id].readyTime) >= minReadyDuration) {
			return id
		}
	}
	return 0
}

// isCaughtUp reports whether a peer is ready and replicating near the end of the leader's log.
func (g *group) isCaughtUp(id uint64) bool {
	if p := g.engine.peers[id]; p == nil || p.readyTime.IsZero() {
		return false
	}
	progress := g.getProgress(id)
	return progress.State == tracker.StateReplicate && progress.Match+maxCaughtUpLag >= g.lastEntry.index
}

// needsDraining reports whether stopping now would cost a failover or an unknown outcome.
func (g *group) needsDraining() bool {
	// A former leader stays until its vote has elected the successor.
	isTransferring := g.leaderID == 0 && time.Until(g.leadership.nextBalanceTime) > balanceInterval-g.engine.node.config.ElectionTimeout
	return isTransferring || g.isLeader() && g.chooseSuccessor(true) != 0 || g.leaderID != 0 && len(g.proposals.submitted) > 0
}

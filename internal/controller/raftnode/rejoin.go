package raftnode

// A replica cannot tell whether its disk was rolled back, so after every start it
// assumes that it has forgotten votes and acknowledged entries. It passes through
// three phases, which spec/rejoin.pml models and journal/decisions/rejoin.md explains:
//
//  1. Silent: it ignores Raft, and asks its peers for a floor, which is a term and
//     a last log entry.
//  2. Restricted: its term is at least the floor's, and it abstains in that term. It
//     replicates, but never campaigns, and votes only for logs at or above the floor.
//  3. Complete: its own log has reached the floor. It is an ordinary replica.
//
// Either of two proofs yields a floor:
//
//   - A grant. The leader commits a new marker entry without the silent replica.
//     The marker follows everything that was ever acknowledged, and the quorum that
//     holds it rejects any candidacy that a forgotten vote supports.
//   - Reports from all other voters, whatever their phase. The floor is their highest
//     term and their most recent log. This needs no leader, so it ends a cold start.
//     In the system shard, witnesses must show that those are the current voters.
//     In every shard, the floor must reach what other processes know: see progress.go.

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// placeholderID is a Raft ID that no member has. See resetProgress.
const placeholderID = math.MaxUint64 / 2

type rejoinState struct {
	isComplete bool
	// floor is valid once group.raft is set.
	floor entryID
	// isGranted is set if floor is a committed marker.
	isGranted bool
	// round increases whenever a peer connects. All reports of one round are
	// therefore from incarnations that were running at the same time.
	round   uint64
	reports map[uint64]*shardv1.RejoinReport
	// pendingMarkers holds the uncommitted marker that this node, as leader, appended for each replica ID.
	pendingMarkers map[uint64]pendingMarker
}

type pendingMarker struct{ incarnation, term uint64 }

// permitsMessage reports whether the replica's phase lets Raft see message.
func (g *group) permitsMessage(message *raftpb.Message) bool {
	// A learner of the system shard acknowledges entries beyond the leader's log if all voters have lost them.
	// The library would panic.
	if message.GetType() == raftpb.MsgAppResp && message.GetIndex() > g.lastEntry.index && !message.GetReject() {
		return false
	}
	if g.raft == nil || g.rejoin.isComplete {
		return g.rejoin.isComplete
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !entryID{message.GetLogTerm(), message.GetIndex()}.isBefore(g.rejoin.floor)
	default:
		return message.GetType() != raftpb.MsgTimeoutNow
	}
}

func (g *group) needsReports() bool {
	return g.replicaID != 0 && !g.rejoin.isComplete && !g.rejoin.isGranted
}

func (g *group) startRejoinRound() {
	g.rejoin.round++
	clear(g.rejoin.reports)
	g.pollRejoin()
}

func (g *group) pollRejoin() {
	if !g.needsReports() {
		return
	}
	g.isDirty = true
	request := &shardv1.RejoinRequest{
		Incarnation: g.incarnation,
		Round:       g.rejoin.round,
		IsSilent:    g.raft == nil,
		ReplicaId:   g.replicaID,
	}
	for _, id := range slices.Concat(g.listRequiredFollowers(), g.placement.LeavingIds) {
		g.sendEnvelope(id, &shardv1.Envelope{Payload: &shardv1.Envelope_RejoinRequest{RejoinRequest: request}})
	}
	g.evaluateReports()
}

func (g *group) newRejoinReport(request *shardv1.RejoinRequest) *shardv1.RejoinReport {
	return &shardv1.RejoinReport{
		Request:       request,
		ReplicaId:     g.replicaID,
		Term:          g.hardState.GetTerm(),
		LastTerm:      g.lastEntry.term,
		LastIndex:     g.lastEntry.index,
		Configuration: g.state.Configuration,
		HasHistory:    g.hasHistory(),
		IsStarting:    !g.isServing(),
		Progress:      g.getKnownProgress(),

		IsConfirmedByOperator: g.engine.node.confirmationCount.Load() > 0,
	}
}

// hasHistory reports whether the shard is known to have committed entries in the
// engine's epoch. An empty node is in epoch 0 until a peer shows it a later one.
func (g *group) hasHistory() bool {
	e := g.engine
	return g.dispatched.index > 0 && g.state.Epoch == e.epoch || e.manifest.HasDiscardedData ||
		g.placement.GetConfiguration() != nil || e.node.config.HasServed && e.epoch == 0
}

func (g *group) handleRejoinRequest(senderID uint64, request *shardv1.RejoinRequest) {
	senderID = cmp.Or(request.ReplicaId, senderID)
	if g.isLeader() && request.IsSilent && isInConfiguration(g.state.Configuration, senderID) {
		g.appendMarker(senderID, request.Incarnation)
	}
	report := g.newRejoinReport(request)
	g.sendEnvelope(senderID, &shardv1.Envelope{Payload: &shardv1.Envelope_RejoinReport{RejoinReport: report}})
}

// appendMarker does nothing while an equal marker is uncommitted. The library counts
// new progress as recently active, so repeated resets would defeat CheckQuorum.
func (g *group) appendMarker(replicaID, incarnation uint64) {
	marker := pendingMarker{incarnation, g.hardState.GetTerm()}
	if g.rejoin.pendingMarkers[replicaID] == marker {
		return
	}
	g.resetProgress(replicaID)
	if g.appendEntries(newEntryData(kindMarker, incarnation, replicaID, nil)) {
		g.rejoin.pendingMarkers[replicaID] = marker
	}
}

// resetProgress makes the leader forget what a follower has acknowledged. The
// library never lowers that index within a term. It would not resend lost entries,
// and its heartbeats would commit whatever the follower holds in their place.
//
// Removing and adding the follower locally creates new progress. A placeholder
// voter, which acknowledges nothing, keeps the quorum from shrinking meanwhile.
// Connections are ordered, so no older acknowledgement arrives afterwards, and the
// follower is silent until a message that is sent afterwards arrives.
func (g *group) resetProgress(id uint64) {
	restoreType := raftpb.ConfChangeAddLearnerNode
	if slices.Contains(g.state.Configuration.VoterIds, id) {
		restoreType = raftpb.ConfChangeAddNode
	}
	g.raft.ApplyConfChange(newConfChange(raftpb.ConfChangeAddNode, placeholderID))
	g.raft.ApplyConfChange(newConfChange(raftpb.ConfChangeRemoveNode, id))
	g.raft.ApplyConfChange(newConfChange(restoreType, id))
	g.raft.ApplyConfChange(newConfChange(raftpb.ConfChangeRemoveNode, placeholderID))
}

// grantRejoin answers a committed marker if this leader appended it.
func (g *group) grantRejoin(marker entryData, id entryID) {
	if g.isLeader() && id.term == g.hardState.GetTerm() {
		delete(g.rejoin.pendingMarkers, marker.getSequence())
		grant := &shardv1.RejoinGrant{Incarnation: marker.getIncarnation(), Term: id.term, Index: id.index}
		g.sendEnvelope(marker.getSequence(),
			&shardv1.Envelope{Payload: &shardv1.Envelope_RejoinGrant{RejoinGrant: grant}})
	}
}

func (g *group) handleRejoinGrant(grant *shardv1.RejoinGrant) {
	floor := entryID{grant.Term, grant.Index}
	if g.raft == nil && grant.Incarnation == g.incarnation && !g.isRefutedByWitnesses(floor) &&
		!g.engine.isRolledBack(g.index) {
		g.rejoin.isGranted = true
		g.endSilence(grant.Term, floor)
	}
}

func (g *group) handleRejoinReport(senderID uint64, report *shardv1.RejoinReport) {
	request := report.GetRequest()
	if g.needsReports() && request.GetIncarnation() == g.incarnation && request.Round == g.rejoin.round {
		g.rejoin.reports[cmp.Or(report.ReplicaId, senderID)] = report
		g.evaluateReports()
	}
}

// reportSummary is what the reports of one round prove.
type reportSummary struct {
	term  uint64
	floor entryID
	// missingIDs are the voters that have not reported.
	missingIDs []uint64
	// hasLostQuorum is set if a quorum of voters is empty although the shard
	// has committed entries. Those may have been only on the empty disks.
	hasLostQuorum bool
	// isQuorumRestart is set if a quorum of voters has restarted, and may have forgotten a term. See divergence.go.
	isQuorumRestart bool
	// hasLostAllReplicas is set if no voter has the data that a restore or recovery started the epoch with.
	hasLostAllReplicas bool
}

// summarizeReports takes the voters from the most recent configuration in reports, because the replica's own may have
// been rolled back. configuration is the one that the placement has recorded, or nil. Voters of earlier ones may have
// deleted their data.
func summarizeReports(reports map[uint64]*shardv1.RejoinReport, configuration *shardv1.Configuration) reportSummary {
	var summary reportSummary
	hasHistory := false
	for _, report := range reports {
		if report.Configuration.GetVersion() > configuration.GetVersion() {
			configuration = report.Configuration
		}
		hasHistory = hasHistory || report.HasHistory
	}
	var emptyCount, startingCount int
	for _, id := range configuration.GetVoterIds() {
		report := reports[id]
		if report == nil {
			summary.missingIDs = append(summary.missingIDs, id)
			continue
		}
		summary.term = max(summary.term, report.Term)
		if last := (entryID{report.LastTerm, report.LastIndex}); summary.floor.isBefore(last) {
			summary.floor = last
		}
		if report.LastIndex == 0 {
			emptyCount++
		}
		if report.IsStarting {
			startingCount++
		}
	}
	quorumSize := getQuorumSize(len(configuration.GetVoterIds()))
	summary.hasLostQuorum = hasHistory && emptyCount >= quorumSize
	summary.isQuorumRestart = hasHistory && startingCount >= quorumSize
	return summary
}

func (g *group) summarizeRound() reportSummary {
	g.rejoin.reports[g.replicaID] = g.newRejoinReport(nil)
	summary := summarizeReports(g.rejoin.reports, g.placement.Configuration)
	summary.hasLostAllReplicas = g.engine.epoch > 0 && len(summary.missingIDs) == 0 && summary.floor.index == 0
	return summary
}

func (g *group) evaluateReports() {
	summary := g.summarizeRound()
	switch {
	case g.describeMissingProof(summary) != "":
	case g.raft == nil && summary.isQuorumRestart:
		g.endSilence(getUnusedTerm(summary.term), summary.floor)
	case g.raft == nil:
		// An epoch is a time. A term from it makes the epoch's logs outrank those of the histories that it discards.
		g.endSilence(max(summary.term, uint64(time.UnixMicro(int64(g.engine.epoch)).Unix())), summary.floor)
	case summary.floor.isBefore(g.rejoin.floor):
		// Each complete set of reports is a proof. The higher floor was an
		// uncommitted entry that no replica holds any longer.
		g.rejoin.floor = summary.floor
	}
}

// endSilence ends the silent phase.
func (g *group) endSilence(term uint64, floor entryID) {
	vote := g.hardState.GetVote()
	if term > g.hardState.GetTerm() || vote == 0 {
		vote = g.replicaID
	}
	g.hardState = &raftpb.HardState{Term: new(max(term, g.hardState.GetTerm())), Vote: &vote, Commit: g.hardState.Commit}
	// Every later acknowledgement and vote is queued behind this write.
	g.enqueueWrite(storage.Update{HardState: g.hardState, MustSync: true}, nil)
	g.rejoin.floor = floor
	g.startRaft()
}

func (g *group) completeRejoinIfCaughtUp() {
	if g.raft == nil || g.rejoin.isComplete || g.lastEntry.isBefore(g.rejoin.floor) {
		return
	}
	g.rejoin.isComplete = true
	g.logger.Debug("rejoined", "floor", g.rejoin.floor, "is_granted", g.rejoin.isGranted)
	g.scheduleCampaign(0)
}

func (g *group) describeRejoinWait() string {
	if g.raft != nil {
		return fmt.Sprintf("rejoining: the log ends at %s, and must reach %s", g.lastEntry, g.rejoin.floor)
	}
	return cmp.Or(g.describeMissingProof(g.summarizeRound()), "rejoining")
}

// describeMissingProof returns "" if summary yields a floor.
func (g *group) describeMissingProof(summary reportSummary) string {
	switch {
	case g.engine.isRolledBack(g.index):
		return rollbackReason
	case summary.hasLostQuorum:
		return "cannot prove safety: a majority of the members lost their data, and acknowledged writes may be lost with it; " +
			"restore their disks or a backup, or accept the loss with `fathom cluster recover`"
	case summary.hasLostAllReplicas:
		return "no member has a replica; run `fathom cluster restore`, or `fathom cluster recover` with --backup"
	case len(summary.missingIDs) > 0:
		return g.describeMissingReports(summary.missingIDs)
	default:
		return cmp.Or(g.describeWitnessWait(summary.floor), g.describeProgressWait(summary))
	}
}

func (g *group) describeMissingReports(replicaIDs []uint64) string {
	var missing []string
	for _, id := range replicaIDs {
		missing = append(missing, g.engine.describePeer(getMemberID(id)))
	}
	return "cannot prove yet that this disk is current: that needs a leader with a quorum of other members, " +
		"or an answer from " + strings.Join(missing, " and ")
}

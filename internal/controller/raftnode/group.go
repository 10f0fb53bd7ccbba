package raftnode

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// Flow control of one shard.
const (
	maxAppendBytes      = 1 << 20
	maxProbeBytes       = 64 << 10
	maxInflightCount    = 1024
	maxInflightBytes    = 4 << 20
	maxUncommittedBytes = 64 << 20
	maxApplyingBytes    = 16 << 20
)

// group is one shard's Raft state in one engine. Only the event loop uses it.
type group struct {
	engine  *engine
	index   int
	replica *replica
	applier *applier
	logger  *slog.Logger
	// incarnation is random. It tells this group's requests from those of earlier ones.
	incarnation uint64
	// ctx ends when the engine stops or isRemoved has been set. Any goroutine may read both.
	ctx       context.Context
	cancel    context.CancelFunc
	isRemoved atomic.Bool

	// replicaID is 0, and membership and placement are nil, until followPlacements has confirmed the replica.
	replicaID      uint64
	membership     *shardv1.Membership
	placement      *shardv1.Placement
	placementState PlacementState
	// removalTick is the first tick at which this leader may remove a leaving voter.
	removalTick uint64

	// raft is nil while the replica is silent: see rejoin.go.
	raft *raft.RawNode
	// log, hardState and lastEntry include what is still queued for the log writer. log also holds some entries before
	// the snapshot.
	log       memoryLog
	hardState *raftpb.HardState
	lastEntry entryID
	// leaderID is a replica ID.
	leaderID uint64
	// isDirty is set when flush may have work.
	isDirty bool
	// isProbing is set while Raft handles a message to which a leader responds with a probe.
	isProbing bool

	// dispatched is the last committed entry that was passed to the applier,
	// and state is the result of the entries up to it. Its target is immutable.
	dispatched entryID
	state      *shardv1.ShardState
	// applied is the last position that the applier has reported.
	applied Position
	// durableConfiguration is the configuration that a restart would begin with.
	durableConfiguration *shardv1.Configuration

	rejoin     rejoinState
	proposals  proposalState
	reads      readState
	snapshots  snapshotState
	leadership leadershipState
	stop       stopState
	// logRate counts the bytes of the entries that are committed while this replica serves.
	logRate rateMeter
}

// newGroup loads log and starts applying its committed entries.
func newGroup(e *engine, shardIndex int, log storage.Log) *group {
	g := &group{
		engine:      e,
		index:       shardIndex,
		replica:     e.node.replicas[shardIndex],
		logger:      e.node.logger.With("shard", shardIndex),
		hardState:   log.HardState,
		isDirty:     true,
		incarnation: rand.Uint64(),
		rejoin: rejoinState{
			reports:        make(map[uint64]*shardv1.RejoinReport),
			pendingMarkers: make(map[uint64]pendingMarker),
		},
		proposals: proposalState{submitted: make(map[uint64]*proposal)},
		snapshots: snapshotState{isSendingTo: make(map[uint64]bool)},
	}
	g.ctx, g.cancel = context.WithCancel(e.ctx)
	g.applier = &applier{group: g, tasks: newQueue[applyTask]()}
	if supervisor := g.replica.supervisor; supervisor != nil {
		supervisor.group.Store(g)
	}
	g.resetToSnapshot(log.Snapshot)
	g.log.base = g.lastEntry
	g.durableConfiguration = g.state.Configuration
	g.log.appendEntries(log.Entries)
	if len(log.Entries) > 0 {
		g.lastEntry = getEntryID(log.Entries[len(log.Entries)-1])
	}
	g.dispatchCommitted(log.Entries[:log.HardState.GetCommit()-log.Snapshot.Index], nil)
	return g
}

// raftStorage is the view that the Raft library has of a group.
type raftStorage struct {
	*memoryLog
	group *group
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.group.hardState, newConfState(s.group.state.Configuration), nil
}

// Entries gives a probe only one entry. The library repeats a probe for every heartbeat response, and reading a returned
// follower's whole backlog for each would stall the event loop.
func (s raftStorage) Entries(first, end, maxSize uint64) ([]*raftpb.Entry, error) {
	if s.group.isProbing {
		maxSize = 0
	}
	return s.memoryLog.Entries(first, end, maxSize)
}

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return newRaftSnapshot(s.group.snapshots.current), nil
}

func (g *group) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        g.replicaID,
		ElectionTick:              electionTicks,
		HeartbeatTick:             pollTicks,
		Storage:                   raftStorage{&g.log, g},
		Applied:                   g.dispatched.index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(g.logger),
	})
	mustSucceed(err)
	g.raft = node
}

func (g *group) isLeader() bool { return g.leaderID != 0 && g.leaderID == g.replicaID }

func (g *group) isServing() bool { return !g.reads.lastQuorumContact.IsZero() }

func (g *group) tick(now time.Time) {
	if g.proposals.isBlocked {
		g.proposals.isBlocked = false
		g.isDirty = true
	}
	g.forgetSilentLeader(silentLeaderTicks)
	if g.rejoin.isComplete {
		// The library's timeout would start a campaign out of turn.
		if g.isRaftTickDue() && g.leadership.campaignTick == 0 {
			g.raft.Tick()
		}
		g.campaignIfDue()
		if g.isLeader() && (g.mustYieldLeadership() || g.isStopped()) {
			g.transferLeadership(g.chooseUrgentSuccessor(), now)
		}
		g.isDirty = g.isDirty || g.raft.HasReady()
	}
}

func (g *group) poll(now time.Time) {
	g.isDirty = true
	g.leadership.quorumRoundTrip = g.computeQuorumRoundTrip(now, 0)
	g.updateVoteDelay(now)
	g.expireProposals(now)
	g.pollReads(now)
	g.pollRejoin()
	g.retryIfDue(now)
	g.startSnapshotIfDue()
	if g.isLeader() {
		g.reconcileConfiguration()
		if !g.keepBareQuorum(now) {
			g.leaveStallingLeader(now)
		}
		g.balanceLeadership(now)
	}
}

// receive handles a message from a peer.
func (g *group) receive(senderID uint64, message peerMessage) {
	g.isDirty = true
	if message.raftMessage != nil {
		g.stepPeerMessage(message.raftMessage)
		return
	}
	// The handlers below read the term, the leader and the last entry.
	g.processReady()
	switch payload := message.envelope.Payload.(type) {
	case *shardv1.Envelope_Forward:
		g.handleForward(senderID, payload.Forward)
	case *shardv1.Envelope_ForwardRejection:
		g.handleForwardRejection(payload.ForwardRejection)
	case *shardv1.Envelope_RejoinRequest:
		g.handleRejoinRequest(senderID, payload.RejoinRequest)
	case *shardv1.Envelope_RejoinReport:
		g.handleRejoinReport(senderID, payload.RejoinReport)
	case *shardv1.Envelope_RejoinGrant:
		g.handleRejoinGrant(payload.RejoinGrant)
	}
}

func (g *group) stepPeerMessage(message *raftpb.Message) {
	isFromLeader := message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat
	if p := g.engine.peers[getMemberID(message.GetFrom())]; isFromLeader && p != nil && p.health.isExcluded {
		return
	}
	switch {
	case message.GetTo() != g.replicaID || !g.permitsMessage(message) || g.holdProbe(message) || g.refusesAppend(message):
	case g.contradictsCommittedEntries(message):
		g.handleDivergence()
	case g.isAbandonedPreVote(message):
	case message.GetType() == raftpb.MsgPreVote:
		g.stepPreVote(message)
	default:
		// A rejection starts probing, and sendAppend would take the appends that are still queued for probes.
		if message.GetType() == raftpb.MsgAppResp && message.GetReject() {
			g.processReady()
		}
		g.step(message)
	}
}

// step ignores errors, which only say that Raft dropped the message.
func (g *group) step(message *raftpb.Message) {
	g.isDirty = true
	if message.GetFrom() == g.leaderID {
		g.leadership.leaderContactTick = g.engine.tickCount
	}
	g.isProbing = message.GetType() == raftpb.MsgHeartbeatResp
	_ = g.raft.Step(message)
	g.isProbing = false
}

// flush submits queued calls and carries out what Raft asks for.
func (g *group) flush() {
	g.processReady()
	g.submitProposals()
	g.requestReadIndex()
	g.processReady()
	g.completeReads()
	g.isDirty = false
}

// processReady drives the library with AsyncStorageWrites: messages to peers leave at once, and each local storage queue
// is processed in order. appendToLog departs from the library's contract in one respect.
func (g *group) processReady() {
	for g.raft != nil && g.raft.HasReady() {
		ready := g.raft.Ready()
		if !raft.IsEmptyHardState(ready.HardState) {
			if ready.GetTerm() != g.hardState.GetTerm() {
				g.leadership.termTick = g.engine.tickCount
			}
			g.hardState = ready.HardState
		}
		if ready.SoftState != nil {
			g.setLeader(ready.Lead)
		}
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				g.appendToLog(message, ready.MustSync)
			case raft.LocalApplyThread:
				g.dispatchCommitted(message.Entries, message.Responses)
			default:
				g.deliver(message)
			}
		}
		for _, state := range ready.ReadStates {
			g.confirmReads(state)
		}
	}
	g.completeRejoinIfCaughtUp()
}

// appendToLog queues a MsgStorageAppend for the log writer.
//
// The library requires that all responses of that message follow a durable write. That holds for acknowledgements and
// votes, this replica's own included, so only durable copies count toward a commit or an election. It deliberately does
// not hold for the MsgStorageAppendResp, which is stepped at once. That one only makes the library read the entries
// from g.log, which has them already, and lets it apply them once they are committed. A replica thus applies what a
// quorum of others has saved, and its slow disk delays no result. If it then crashes, it has applied entries that its log
// lacks. That is safe, because the state machine is in memory, a snapshot's record is queued behind those entries, and
// a restarted replica neither votes nor serves until it has caught up (see rejoin.go).
func (g *group) appendToLog(message *raftpb.Message, mustSync bool) {
	update := storage.Update{Entries: message.Entries, MustSync: mustSync}
	if message.Term != nil {
		update.HardState = g.hardState
	}
	var replaced *shardv1.Snapshot
	if message.Snapshot != nil {
		replaced = g.snapshots.current
		g.installSnapshot(message.Snapshot)
		update.Snapshot = g.snapshots.current
		g.log = memoryLog{base: g.lastEntry}
		update.TruncateIndex = g.lastEntry.index + 1
		update.MustSync = true
	}
	if len(message.Entries) > 0 {
		if firstIndex := message.Entries[0].GetIndex(); firstIndex <= g.lastEntry.index {
			update.TruncateIndex = firstIndex
		}
		g.lastEntry = getEntryID(message.Entries[len(message.Entries)-1])
	}
	g.log.appendEntries(message.Entries)
	for _, response := range message.Responses {
		g.yieldToCandidate(response)
	}
	onWritten := func() {
		if replaced != nil {
			g.durableConfiguration = update.Snapshot.State.Configuration
			g.removeSnapshotFile(replaced)
		}
		for _, response := range message.Responses {
			if !isStorageResponse(response) {
				g.deliver(response)
			}
		}
	}
	if update.MustSync || len(message.Entries) > 0 || slices.ContainsFunc(message.Responses, isAwaitedResponse) {
		g.enqueueWrite(update, onWritten)
	} else {
		g.enqueueDeferredWrite(update, onWritten)
	}
	if index := slices.IndexFunc(message.Responses, isStorageResponse); index >= 0 {
		g.step(message.Responses[index])
	}
}

// isStorageResponse reports whether response tells the library that it can read the entries from the group's log.
func isStorageResponse(response *raftpb.Message) bool {
	return response.GetType() == raftpb.MsgStorageAppendResp
}

// isAwaitedResponse reports whether the response to a write without entries tells
// its recipient anything new. A repeated acknowledgement does not.
func isAwaitedResponse(response *raftpb.Message) bool {
	return response.GetReject() || response.GetType() != raftpb.MsgAppResp && !isStorageResponse(response)
}

// isDeferrable reports whether message may wait for the next poll. A leader's own
// probe sends a heartbeat, which has a context, at every poll.
func isDeferrable(message *raftpb.Message) bool {
	return isProbeMessage(message) || message.GetType() == raftpb.MsgHeartbeat && len(message.Context) == 0
}

// deliver routes a message that Raft has produced.
func (g *group) deliver(message *raftpb.Message) {
	g.yieldToCandidate(message)
	switch {
	case message.GetTo() == g.replicaID && g.isAbandonedPreVote(message):
	case message.GetTo() == g.replicaID:
		g.step(message)
	case message.GetType() == raftpb.MsgSnap:
		g.sendSnapshot(message)
	case message.GetType() == raftpb.MsgApp:
		g.sendAppend(message)
	default:
		g.engine.send(
			getMemberID(message.GetTo()),
			peerMessage{shardIndex: g.index, raftMessage: message, isDeferrable: isDeferrable(message)},
		)
	}
}

// sendAppend reduces a probe to its first entry, or to none if that is large. The library repeats a probe after every
// heartbeat, and large copies would delay the answer that ends them. All copies must end at the same index: the leader
// continues from the first answer, and a follower ignores an append that starts before an entry that it has committed.
func (g *group) sendAppend(message *raftpb.Message) {
	outgoing := peerMessage{shardIndex: g.index, raftMessage: message}
	probeLength := 1
	if len(message.Entries) > 0 && len(message.Entries[0].Data) > maxProbeBytes {
		probeLength = 0
	}
	if len(message.Entries) > probeLength && g.getProgress(message.GetTo()).State == tracker.StateProbe {
		message.Entries = message.Entries[:probeLength]
	}
	if !g.engine.send(getMemberID(message.GetTo()), outgoing) {
		g.raft.ReportUnreachable(message.GetTo())
	}
}

// getProgress returns the leader's record of a follower, or the zero value.
func (g *group) getProgress(id uint64) (result tracker.Progress) {
	g.raft.WithProgress(func(progressID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progressID == id {
			result = progress
		}
	})
	return result
}

// sendEnvelope takes a member or replica ID. It returns false if envelope was certainly not sent.
func (g *group) sendEnvelope(recipientID uint64, envelope *shardv1.Envelope) bool {
	return g.engine.send(getMemberID(recipientID), peerMessage{shardIndex: g.index, envelope: envelope})
}

// appendEntries stamps entries with the time and appends them to the leader's
// log. It appends all of them or, returning false, none.
func (g *group) appendEntries(entries ...[]byte) bool {
	now := time.Now()
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(g.replicaID)}
	for _, data := range entries {
		entryData(data).setTime(now)
		message.Entries = append(message.Entries, &raftpb.Entry{Data: data})
	}
	return g.raft.Step(message) == nil
}

// failPendingProposals ends the proposals that a stopped engine cannot complete.
func (g *group) failPendingProposals() {
	g.expireProposals(time.Now().Add(commitTimeout))
	g.applier.abandonTasks()
}

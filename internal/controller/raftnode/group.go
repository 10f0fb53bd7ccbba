package raftnode

import (
	"log/slog"
	"slices"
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

	// raft is nil while the replica is silent: see rejoin.go.
	raft *raft.RawNode
	// log holds the entries that are on disk, and some before the snapshot.
	log memoryLog
	// hardState and lastEntry include what is still queued for the log writer.
	hardState *raftpb.HardState
	lastEntry entryID
	leaderID  uint64
	// isDirty is set when flush may have work.
	isDirty bool

	// dispatched is the last committed entry that was passed to the applier,
	// and state is the result of the entries up to it. Its target is immutable.
	dispatched entryID
	state      *shardv1.ShardState
	// applied is the last position that the applier has reported.
	applied Position

	rejoin     rejoinState
	proposals  proposalState
	reads      readState
	snapshots  snapshotState
	leadership leadershipState
}

// newGroup loads log and starts applying its committed entries.
func newGroup(e *engine, shardIndex int, log storage.Log) *group {
	g := &group{
		engine:    e,
		index:     shardIndex,
		replica:   e.node.replicas[shardIndex],
		logger:    e.node.logger.With("shard", shardIndex),
		hardState: log.HardState,
		isDirty:   true,
		rejoin:    rejoinState{reports: make(map[uint64]*shardv1.RejoinReport), pendingMarkers: make(map[uint64]pendingMarker)},
		proposals: proposalState{submitted: make(map[uint64]*proposal)},
		snapshots: snapshotState{isSendingTo: make(map[uint64]bool)},
	}
	g.applier = &applier{group: g, tasks: newQueue[applyTask]()}
	g.resetToSnapshot(log.Snapshot)
	g.log.base = g.lastEntry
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

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return newRaftSnapshot(s.group.snapshots.current), nil
}

func (g *group) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        g.engine.selfID,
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

func (g *group) isLeader() bool { return g.leaderID == g.engine.selfID }

func (g *group) isServing() bool { return !g.reads.lastQuorumContact.IsZero() }

func (g *group) tick(isPollTick bool) {
	g.isDirty = true
	g.proposals.isBlocked = false
	if g.rejoin.isComplete {
		g.raft.Tick()
		g.processReady()
		g.tickLeadership()
	} else if g.raft != nil {
		// Lets the lease of a dead leader expire, without campaigning.
		g.raft.TickQuiesced()
	}
	if !isPollTick {
		return
	}
	now := time.Now()
	g.expireProposals(now)
	g.pollReads(now)
	g.pollRejoin()
	g.startSnapshotIfDue()
	if g.isLeader() {
		g.reconcileConfiguration()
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
	if g.permitsMessage(message) && !g.holdProbe(message) {
		g.step(message)
	}
}

// step ignores errors, which only say that Raft dropped the message.
func (g *group) step(message *raftpb.Message) {
	g.isDirty = true
	if message.GetFrom() == g.leaderID {
		g.leadership.leaderContactTick = g.engine.tickCount
	}
	_ = g.raft.Step(message)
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

// processReady follows the library's contract for AsyncStorageWrites: messages to
// peers leave at once, and each local storage queue is processed in order before
// the responses that it carries are delivered.
func (g *group) processReady() {
	for g.raft != nil && g.raft.HasReady() {
		ready := g.raft.Ready()
		if !raft.IsEmptyHardState(ready.HardState) {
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
func (g *group) appendToLog(message *raftpb.Message, mustSync bool) {
	update := storage.Update{Entries: message.Entries, MustSync: mustSync}
	if message.Term != nil {
		update.HardState = g.hardState
	}
	var replaced *shardv1.Snapshot
	if message.Snapshot != nil {
		replaced = g.snapshots.current
		g.installSnapshot(message.Snapshot)
		update.Snapshot, update.TruncateIndex, update.MustSync = g.snapshots.current, g.lastEntry.index+1, true
	}
	if len(message.Entries) > 0 {
		if firstIndex := message.Entries[0].GetIndex(); firstIndex <= g.lastEntry.index {
			update.TruncateIndex = firstIndex
		}
		g.lastEntry = getEntryID(message.Entries[len(message.Entries)-1])
	}
	onWritten := func() {
		if replaced != nil {
			g.log = memoryLog{base: entryID{update.Snapshot.Term, update.Snapshot.Index}}
			g.removeSnapshotFile(replaced)
		}
		g.log.appendEntries(message.Entries)
		for _, response := range message.Responses {
			g.deliver(response)
		}
	}
	if update.MustSync || len(message.Entries) > 0 || slices.ContainsFunc(message.Responses, isAwaitedResponse) {
		g.enqueueWrite(update, onWritten)
	} else {
		g.enqueueDeferredWrite(update, onWritten)
	}
}

// isAwaitedResponse reports whether the response to a write without entries tells
// its recipient anything new. A repeated acknowledgement does not.
func isAwaitedResponse(response *raftpb.Message) bool {
	return response.GetReject() || response.GetType() != raftpb.MsgAppResp && response.GetType() != raftpb.MsgStorageAppendResp
}

// isDeferrable reports whether message may wait for the next poll. A leader's own
// probe sends a heartbeat, which has a context, at every poll.
func isDeferrable(message *raftpb.Message) bool {
	return isProbeMessage(message) || message.GetType() == raftpb.MsgHeartbeat && len(message.Context) == 0
}

// deliver routes a message that Raft has produced.
func (g *group) deliver(message *raftpb.Message) {
	switch {
	case message.GetTo() == g.engine.selfID:
		g.step(message)
	case message.GetType() == raftpb.MsgSnap:
		g.sendSnapshot(message)
	case message.GetType() == raftpb.MsgApp:
		g.sendAppend(message)
	default:
		g.engine.send(message.GetTo(), peerMessage{shardIndex: g.index, raftMessage: message, isDeferrable: isDeferrable(message)})
	}
}

// sendAppend sends a large probe without its entries. The library repeats a probe
// after every heartbeat, and the copies would delay the answer that ends them.
func (g *group) sendAppend(message *raftpb.Message) {
	outgoing := peerMessage{shardIndex: g.index, raftMessage: message}
	if outgoing.estimateSize() > maxProbeBytes && g.getProgress(message.GetTo()).State == tracker.StateProbe {
		message.Entries = nil
	}
	if !g.engine.send(message.GetTo(), outgoing) {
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

// sendEnvelope returns false if envelope was certainly not sent.
func (g *group) sendEnvelope(recipientID uint64, envelope *shardv1.Envelope) bool {
	return g.engine.send(recipientID, peerMessage{shardIndex: g.index, envelope: envelope})
}

// appendEntries stamps entries with the time and appends them to the leader's
// log. It appends all of them or, returning false, none.
func (g *group) appendEntries(entries ...[]byte) bool {
	now := time.Now()
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(g.engine.selfID)}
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

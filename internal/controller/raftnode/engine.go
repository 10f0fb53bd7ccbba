package raftnode

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode/storage"
)

// Timers, in ticks. A tick is 20 ms at the default election timeout.
const (
	electionTicks = 20
	// pollTicks separates heartbeats, quorum probes, rejoin requests and maintenance.
	pollTicks = 3
)

// maxDrainDuration bounds the leadership transfer at shutdown.
const maxDrainDuration = 2 * time.Second

// engine is one incarnation of a node: everything between opening and closing
// its storage. Its goroutines:
//
//   - The event loop owns all Raft state of all shards, and never blocks.
//     Other goroutines reach that state only through post.
//   - The log writer commits the appends of all shards with one fsync.
//   - One applier for each shard calls the state machine.
//   - Each peer has a dialer, which writes, and a handler, which reads.
type engine struct {
	node      *Node
	directory *storage.Directory
	manifest  *shardv1.Manifest
	store     *storage.Store
	// selfID is 0 if this node is not a member, or refuses an epoch. There are no groups then.
	selfID    uint64
	epoch     uint64
	startTime time.Time
	// nextSequence numbers proposals and calls. It starts at a random value, so that no earlier engine's answer matches.
	nextSequence atomic.Uint64
	syncTimer    syncTimer
	// isReady is what PeerStatus reports.
	isReady atomic.Bool

	ctx    context.Context
	stop   context.CancelCauseFunc
	events *queue[func()]
	writes *queue[logWrite]
	// groups is indexed by shard. An element is nil if this node has no replica of the shard.
	groups []atomic.Pointer[group]

	// mutex orders additions to tasks before the final wait, and guards changes
	// of Node.cluster and inboundStreams.
	mutex          sync.Mutex
	tasks          sync.WaitGroup
	inboundStreams map[uint64]*inboundStream
	// copySenders has the *copySender of each connected peer, by member ID.
	copySenders sync.Map

	// Only the event loop uses the following fields.
	peers         map[uint64]*peer
	pendingCalls  map[uint64]chan<- *shardv1.Call
	health        nodeHealth
	load          nodeLoad
	groupCount    int
	tickCount     uint64
	pollTime      time.Time
	pendingWrites []logWrite
	isWriteDue    bool
	// snapshotWriter is the group whose snapshot is being written, or nil.
	snapshotWriter *group
	isDraining     bool
	// isMembershipConfirmed is set once the system shard is serving. See followPlacements.
	isMembershipConfirmed bool
}

func newEngine(node *Node, directory *storage.Directory, manifest *shardv1.Manifest) *engine {
	membership := manifest.Cluster.Membership
	e := &engine{
		node:           node,
		directory:      directory,
		manifest:       manifest,
		selfID:         findMemberByName(membership, node.name).GetId(),
		epoch:          membership.Epoch,
		startTime:      time.Now(),
		pendingCalls:   make(map[uint64]chan<- *shardv1.Call),
		events:         newQueue[func()](),
		writes:         newQueue[logWrite](),
		inboundStreams: make(map[uint64]*inboundStream),
		peers:          make(map[uint64]*peer),
	}
	if node.refusal.Load() != nil {
		e.selfID = 0
	}
	e.nextSequence.Store(rand.Uint64())
	e.ctx, e.stop = context.WithCancelCause(context.Background())
	return e
}

// run returns nil after shutdown has been canceled, or the cause passed to stop.
func (e *engine) run(shutdown context.Context) error {
	defer e.stop(nil)
	if refusal := e.node.refusal.Load(); refusal != nil {
		e.node.publishStopped(refusal.Error())
	} else if e.selfID == 0 {
		e.node.publishStopped(fmt.Sprintf("%q is not a member of the cluster; add it to join", e.node.name))
	} else if err := e.openGroups(); err != nil {
		return err
	}
	e.node.engine.Store(e)
	if saver := e.node.acknowledger.saver; saver != nil {
		saver.engine.Store(e)
	}
	e.runEventLoop(shutdown)
	e.stop(nil)
	e.node.engine.Store(nil)
	for _, event := range e.events.close() {
		event()
	}
	e.node.acknowledger.requestSave()
	e.node.publishStopped("the node is stopping or reopening its storage")
	for g := range e.listGroups() {
		g.failPendingProposals()
	}
	e.waitForTasks()
	err := context.Cause(e.ctx)
	if divergence, found := errors.AsType[*divergenceError](err); found {
		err = e.deleteDivergedReplica(divergence)
	}
	if e.store != nil {
		if err := e.store.Close(); err != nil {
			e.node.logger.Warn("closing storage failed", "error", err)
		}
	}
	if !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (e *engine) openGroups() (err error) {
	e.store, err = e.directory.OpenStore(e.node.logger, e.stop)
	if err != nil {
		return err
	}
	logs, err := e.store.LoadLogs(len(e.node.replicas))
	if err != nil {
		return errors.Join(err, e.store.Close())
	}
	e.groups = make([]atomic.Pointer[group], len(logs))
	for shardIndex, log := range logs {
		e.startGroup(shardIndex, log)
	}
	e.followMembership()
	e.tasks.Go(e.runLogWriter)
	e.tasks.Go(e.maintainMembership)
	e.tasks.Go(e.watchRestoreMarker)
	if e.node.config.Witnesses != nil {
		e.tasks.Go(e.watchWitnesses)
		e.tasks.Go(e.watchProgress)
	}
	return nil
}

func (e *engine) followMembership() {
	e.updatePeers()
	e.followPlacements()
}

// post runs event in the event loop. It returns false if the loop has ended.
func (e *engine) post(event func()) bool { return e.events.push(event) }

// beginTask delays the closing of storage until tasks.Done is called. It returns
// false if the engine is stopping.
func (e *engine) beginTask() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.ctx.Err() != nil {
		return false
	}
	e.tasks.Add(1)
	return true
}

func (e *engine) waitForTasks() {
	e.mutex.Lock()
	e.stop(nil)
	e.mutex.Unlock()
	e.tasks.Wait()
}

func (e *engine) runEventLoop(shutdown context.Context) {
	ticker := time.NewTicker(e.node.config.ElectionTimeout / electionTicks)
	defer ticker.Stop()
	shutdownRequested := shutdown.Done()
	var drainTimeout <-chan time.Time
	var events []func()
	for !e.isDraining || slices.ContainsFunc(slices.Collect(e.listGroups()), (*group).needsDraining) {
		select {
		case <-e.events.ready:
			events = e.events.take(events)
			for _, event := range events {
				event()
			}
			// A busy loop would otherwise select a due tick only half of the time.
			select {
			case <-ticker.C:
				e.tick()
			default:
			}
		case <-ticker.C:
			e.tick()
		case <-shutdownRequested:
			shutdownRequested = nil
			drainTimeout = time.After(maxDrainDuration)
			e.isDraining = true
			e.tick()
		case <-drainTimeout:
			return
		case <-e.ctx.Done():
			return
		}
		e.flush()
	}
}

func (e *engine) tick() {
	now := time.Now()
	// A starved loop skips ticks, but its followers' timeouts do not.
	isPollTick := e.tickCount%pollTicks == 0 || now.Sub(e.pollTime) > e.node.config.ElectionTimeout/4
	if isPollTick {
		e.excuseSilence(now)
		e.pollTime = now
	}
	e.tickCount++
	e.isWriteDue = e.isWriteDue || isPollTick
	for id, p := range e.peers {
		p.isFlushDue = p.isFlushDue || isPollTick
		if p.isSendingFragments {
			p.isSendingFragments = false
			p.health.fragmentTime = now
			for g := range e.listGroups() {
				g.substituteHeartbeat(id)
			}
		}
	}
	e.excludeLaggingPeers(now)
	isReady := !e.isDraining
	for g := range e.listGroups() {
		g.tick(now)
		if isPollTick {
			g.poll(now)
		}
		isReady = isReady && (g.isServing() || (g.placementState != Placed || g.isStopped()) && g.index != systemShard)
	}
	e.isReady.Store(isReady)
	if isPollTick && e.selfID != 0 {
		e.exchangeReports(now)
	}
}

// receive handles a message from a peer, which was read from its connection at arrivalTime.
func (e *engine) receive(senderID uint64, message peerMessage, arrivalTime time.Time) {
	switch payload := message.envelope.GetPayload().(type) {
	case *shardv1.Envelope_NodeReport:
		e.handleReport(senderID, payload.NodeReport, arrivalTime, time.Now())
	case *shardv1.Envelope_Call:
		e.handleCall(senderID, message.shardIndex, payload.Call, e.node.config.HandleCall)
	case *shardv1.Envelope_SaveProgress:
		e.handleCall(senderID, message.shardIndex, payload.SaveProgress, e.savePeerProgress)
	case *shardv1.Envelope_CallResult:
		e.handleCallResult(payload.CallResult)
	default:
		// A replica that is removed, or not confirmed yet, never answers. Its silence cannot be taken for an empty log.
		if g := e.findGroup(message.shardIndex); g != nil && g.replicaID != 0 {
			g.receive(senderID, message)
		}
	}
}

// flush hands everything that the last events produced to the peers and the log
// writer at once, so that all shards share the writes.
func (e *engine) flush() {
	// The round is not over when the first shard has applied its entries before the last has received any.
	e.node.unappliedTasks.add(1)
	for g := range e.listGroups() {
		if g.isDirty {
			g.flush()
		}
	}
	e.node.acknowledger.requestSave()
	e.node.unappliedTasks.add(-1)
	if !e.isMembershipConfirmed && e.selfID != 0 && e.findGroup(systemShard).isServing() {
		e.isMembershipConfirmed = true
		e.followPlacements()
	}
	for _, p := range e.peers {
		if p.isFlushDue {
			p.flush()
		}
	}
	if e.isWriteDue && len(e.pendingWrites) > 0 {
		e.writes.push(e.pendingWrites...)
		clear(e.pendingWrites)
		e.pendingWrites = e.pendingWrites[:0]
	}
	e.isWriteDue = false
}

func (e *engine) getMembership() *shardv1.Membership { return e.node.cluster.Load().Membership }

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
	// selfID is 0 if this node is not a member. There are no groups then.
	selfID uint64
	epoch  uint64
	// incarnation is random. It tells this engine's requests from those of earlier ones.
	incarnation  uint64
	nextSequence atomic.Uint64
	// isReady is what PeerStatus reports.
	isReady atomic.Bool

	ctx    context.Context
	stop   context.CancelCauseFunc
	events *queue[func()]
	writes *queue[logWrite]
	groups []*group

	// mutex orders additions to tasks before the final wait, and guards changes
	// of Node.cluster and inboundStreams.
	mutex          sync.Mutex
	tasks          sync.WaitGroup
	inboundStreams map[uint64]*inboundStream

	// Only the event loop uses the following fields.
	peers             map[uint64]*peer
	tickCount         uint64
	pendingWrites     []logWrite
	isWriteDue        bool
	isWritingSnapshot bool
	isDraining        bool
}

func newEngine(node *Node, directory *storage.Directory, manifest *shardv1.Manifest) *engine {
	roster := manifest.Cluster.Roster
	e := &engine{
		node:           node,
		directory:      directory,
		manifest:       manifest,
		selfID:         findMemberByName(roster, node.name).GetId(),
		epoch:          roster.Epoch,
		incarnation:    rand.Uint64(),
		events:         newQueue[func()](),
		writes:         newQueue[logWrite](),
		inboundStreams: make(map[uint64]*inboundStream),
		peers:          make(map[uint64]*peer),
	}
	e.ctx, e.stop = context.WithCancelCause(context.Background())
	return e
}

// run returns nil after shutdown has been canceled, or the cause passed to stop.
func (e *engine) run(shutdown context.Context) error {
	defer e.stop(nil)
	if e.selfID == 0 {
		e.node.publishStopped(fmt.Sprintf("%q is not a member of the cluster; add it to join", e.node.name))
	} else if err := e.openGroups(); err != nil {
		return err
	}
	e.node.engine.Store(e)
	e.runEventLoop(shutdown)
	e.stop(nil)
	e.node.engine.Store(nil)
	for _, event := range e.events.close() {
		event()
	}
	e.node.publishStopped("the node is stopping or reopening its storage")
	for _, g := range e.groups {
		g.failPendingProposals()
	}
	e.waitForTasks()
	if e.store != nil {
		if err := e.store.Close(); err != nil {
			e.node.logger.Warn("closing storage failed", "error", err)
		}
	}
	if err := context.Cause(e.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (e *engine) openGroups() (err error) {
	if e.store, err = e.directory.OpenStore(e.node.logger, e.stop); err != nil {
		return err
	}
	logs, err := e.store.LoadLogs(len(e.node.replicas))
	if err != nil {
		return errors.Join(err, e.store.Close())
	}
	for shardIndex, log := range logs {
		e.groups = append(e.groups, newGroup(e, shardIndex, log))
	}
	for _, g := range e.groups {
		e.tasks.Go(g.applier.run)
	}
	e.tasks.Go(e.runLogWriter)
	e.tasks.Go(e.maintainRoster)
	e.post(e.updatePeers)
	return nil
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
	for !e.isDraining || slices.ContainsFunc(e.groups, (*group).needsDraining) {
		select {
		case <-e.events.ready:
			events = e.events.take(events)
			for _, event := range events {
				event()
			}
		case <-ticker.C:
			e.tick()
		case <-shutdownRequested:
			shutdownRequested, drainTimeout = nil, time.After(maxDrainDuration)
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
	isPollTick := e.tickCount%pollTicks == 0
	e.tickCount++
	e.isWriteDue = e.isWriteDue || isPollTick
	for id, p := range e.peers {
		p.isFlushDue = p.isFlushDue || isPollTick
		if p.isSendingFragments {
			p.isSendingFragments = false
			for _, g := range e.groups {
				g.substituteHeartbeat(id)
			}
		}
	}
	isReady := !e.isDraining
	for _, g := range e.groups {
		g.tick(isPollTick)
		isReady = isReady && g.isServing()
	}
	e.isReady.Store(isReady)
}

// flush hands everything that the last events produced to the peers and the log
// writer at once, so that all shards share the writes.
func (e *engine) flush() {
	for _, g := range e.groups {
		if g.isDirty {
			g.flush()
		}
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

func (e *engine) getRoster() *shardv1.Roster { return e.node.cluster.Load().Roster }

package writes

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/fairqueue"
	"fathom.example/fathom/internal/base/inflight"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
)

// Costs are those of package admission.
const (
	// minSeparateCost is the cost from which a write gets its own log entry, so that no other waits for its result.
	minSeparateCost = time.Millisecond
	// What is in a shard's log but not applied is first in, first out. Costs are only estimates, so a writeQueue limits
	// its part to minProposedCost plus what was applied in about the last maxProposedCost, and to maxProposedCost.
	minProposedCost = 10 * time.Millisecond
	maxProposedCost = 100 * time.Millisecond
	// maxScheduledCost is the most that one write counts for.
	maxScheduledCost = maxProposedCost / 4
	// A tenant with a backlog proposes pacingFactor times the elapsed time in cost, and at most maxQuantum at once.
	pacingFactor = 2
	maxQuantum   = 20 * time.Millisecond
)

const (
	// MaxQueueDelay is the wait after which a write is refused instead of proposed.
	MaxQueueDelay = 4 * time.Second
	// maxStandingQueueDelay replaces it once the shard has worked on the queue for that long without draining it.
	maxStandingQueueDelay = 700 * time.Millisecond
)

var (
	// ErrQueueFull refuses a write that has waited, or would wait, for too long.
	ErrQueueFull = connect.NewError(connect.CodeResourceExhausted, errors.New("too many writes are queued; retry later"))
	errStopping  = apierror.New(connect.CodeUnavailable, "the controller is stopping")
)

// pendingProposal is one log entry of writes, or one dry run.
type pendingProposal struct {
	writes []*pendingWrite
	cost   time.Duration
	queue  *writeQueue
}

// writeQueue holds writes until the log has room for them.
type writeQueue struct {
	fairqueue.Queue[*pendingWrite]
	// window holds the costs of the proposed writes.
	window inflight.Window
	// timer runs while each batch leaves writes in the queue.
	timer         inflight.ServiceTimer
	lastBatchTime time.Time
}

func newWriteQueue() writeQueue {
	return writeQueue{window: inflight.NewWindow(int64(minProposedCost), int64(maxProposedCost), maxProposedCost)}
}

func (q *writeQueue) canPropose(now time.Time) bool { return q.Len() > 0 && q.window.HasRoom(now) }

// popBatch removes one batch of writes, refuses the expired ones, and adds the others to the window.
func (q *writeQueue) popBatch(now time.Time) (writes []*pendingWrite) {
	elapsed := now.Sub(q.lastBatchTime)
	q.lastBatchTime = now
	defer func() { q.timer.RecordBacklog(float64(q.Len()), now) }()
	if !q.canPropose(now) {
		return nil
	}
	maxDelay := MaxQueueDelay
	if q.timer.GetServiceTime() > maxStandingQueueDelay {
		maxDelay = maxStandingQueueDelay
	}
	for write := range q.PopRound(int(pacingFactor * min(elapsed, maxQuantum/pacingFactor))) {
		if now.Sub(write.receiptTime)-write.preparationDuration > maxDelay {
			write.pipeline.metrics.refusedWrites.WithLabelValues("shard_queue").Inc()
			write.failAttempt(apierror.NewNotSaved(ErrQueueFull))
			continue
		}
		writes = append(writes, write)
		q.window.StartWork(int64(getScheduledCost(write)))
		if !q.canPropose(now) {
			break
		}
	}
	return writes
}

// shardProposer packs the writes of one shard into log entries, in an order that is fair between tenants.
type shardProposer struct {
	propose     func(command []byte, done func(raftnode.Result, error))
	checkQuorum func() error
	// hasWork is shared by the proposers of all shards.
	hasWork *notify.Signal
	// preparedCount is the number of writes in the last prepareProposals, and belongs to its caller.
	preparedCount int

	mutex sync.Mutex
	// sharedWrites share an entry, and each of separateWrites has its own. Neither keeps the other out of the log.
	sharedWrites, separateWrites writeQueue
	proposals                    map[*pendingProposal]struct{}
	isStopped                    bool
}

func newShardProposer(
	propose func([]byte, func(raftnode.Result, error)), checkQuorum func() error, hasWork *notify.Signal,
) *shardProposer {
	return &shardProposer{
		propose:        propose,
		checkQuorum:    checkQuorum,
		hasWork:        hasWork,
		sharedWrites:   newWriteQueue(),
		separateWrites: newWriteQueue(),
		proposals:      map[*pendingProposal]struct{}{},
	}
}

func getScheduledCost(write *pendingWrite) time.Duration {
	return min(write.ticket.GetExpectedCost(), maxScheduledCost)
}

// enqueueWrite queues write without blocking. After an error, the caller must answer it.
func (p *shardProposer) enqueueWrite(write *pendingWrite) error {
	if err := p.checkQuorum(); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped {
		return errStopping
	}
	queue := &p.sharedWrites
	if write.admitted.Cost >= minSeparateCost || write.runDry != nil {
		queue = &p.separateWrites
	}
	// An operator's write must not expire behind the tenant's backlog. No tenant's name has this suffix.
	flow := write.admitted.Tenant
	if write.admitted.Priority != admission.TenantPriority {
		flow += "/operator"
	}
	queue.Push(flow, int(float64(getScheduledCost(write))/write.admitted.GetWeight()), write)
	p.hasWork.Broadcast()
	return nil
}

func (p *shardProposer) getQueueLength() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sharedWrites.Len() + p.separateWrites.Len()
}

func (p *shardProposer) isIdle() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sharedWrites.Len()+p.separateWrites.Len()+len(p.proposals) == 0
}

// proposeCommand proposes command, and tells the pacer the time until its result.
func (p *Pipeline) proposeCommand(shardIndex int, command []byte, done func(raftnode.Result, error)) {
	startTime := time.Now()
	p.shards.Node.ProposeAsync(shardIndex, command, func(result raftnode.Result, err error) {
		p.pacer.recordCommit(time.Since(startTime))
		done(result, err)
	})
}

// runProposers proposes the queued writes of all shards together, so that they share packets and fsyncs, until ctx ends.
func (p *Pipeline) runProposers(ctx context.Context) {
	quorumChecks := time.NewTicker(shards.QuorumCheckInterval)
	defer quorumChecks.Stop()
	var sends []func()
	for ctx.Err() == nil {
		hasWork := p.hasQueuedWrites.Next()
		batchTime := time.Now()
		writeCount := 0
		for _, proposer := range p.proposers[1:] {
			sends = proposer.prepareProposals(sends)
			writeCount += proposer.preparedCount
		}
		for _, send := range sends {
			send()
		}
		sends = slices.Delete(sends, 0, len(sends))
		select {
		case <-hasWork:
		case <-quorumChecks.C:
		case <-ctx.Done():
		}
		time.Sleep(time.Until(p.pacer.recordBatch(writeCount, batchTime)))
	}
	for _, proposer := range p.proposers[1:] {
		proposer.failAll(errStopping)
	}
}

// prepareProposals encodes the entries that may enter the log now, and appends
// to sends a function that proposes each. Without a quorum it fails all writes.
func (p *shardProposer) prepareProposals(sends []func()) []func() {
	p.preparedCount = 0
	if p.isIdle() {
		return sends
	}
	// Behind an apply backlog, the proposed writes get their results, and the queued ones expire.
	if err := p.checkQuorum(); err != nil && !errors.Is(err, apierror.ErrApplyBacklog) {
		p.failAll(err)
		return sends
	}
	for _, started := range p.startProposals(time.Now()) {
		p.preparedCount += len(started.writes)
		sends = append(sends, p.encodeProposal(started))
	}
	return sends
}

// startProposals dequeues one batch of writes. The small ones share the first entry.
func (p *shardProposer) startProposals(now time.Time) (started []*pendingProposal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	startProposal := func(queue *writeQueue, writes ...*pendingWrite) {
		next := &pendingProposal{writes: writes, queue: queue}
		for _, write := range writes {
			next.cost += getScheduledCost(write)
		}
		p.proposals[next] = struct{}{}
		started = append(started, next)
	}
	if writes := p.sharedWrites.popBatch(now); len(writes) > 0 {
		startProposal(&p.sharedWrites, writes...)
	}
	for _, write := range p.separateWrites.popBatch(now) {
		startProposal(&p.separateWrites, write)
	}
	if p.sharedWrites.canPropose(now) || p.separateWrites.canPropose(now) {
		p.hasWork.Broadcast()
	}
	return started
}

func (p *shardProposer) encodeProposal(next *pendingProposal) (send func()) {
	if write := next.writes[0]; write.runDry != nil {
		return func() { go p.answerDryRun(next) }
	}
	command := commandv1.TenantCommand{Writes: make([]*commandv1.Write, len(next.writes))}
	for index, write := range next.writes {
		command.Writes[index] = write.command
		command.FeatureVersion = max(command.FeatureVersion, uint32(write.featureVersion))
	}
	encoded := apicall.MustMarshal(&command)
	return func() {
		p.propose(encoded, func(result raftnode.Result, err error) { p.answerWrites(next, result, err) })
	}
}

// answerDryRun charges at least the estimate, because the result of a refused dry run does not show its work.
func (p *shardProposer) answerDryRun(started *pendingProposal) {
	write := started.writes[0]
	result := write.runDry()
	if p.finishProposal(started, time.Now()) {
		write.finishAttempt(result, max(0, write.admitted.Cost-write.dryRunCost))
	}
}

func (p *shardProposer) answerWrites(finished *pendingProposal, result raftnode.Result, err error) {
	if !p.finishProposal(finished, time.Now()) {
		return
	}
	applied, _ := result.Value.(*machine.TenantCommandResult)
	for index, write := range finished.writes {
		switch {
		case err != nil:
			write.failAttempt(apierror.NewProposalError(err))
		case applied.Writes[index].GetError() != nil:
			// The last operation may have failed, after all the work of the others.
			write.finishAttempt(applied.Writes[index], max(write.admitted.Cost, applied.Costs[index]))
		default:
			write.finishAttempt(applied.Writes[index], applied.Costs[index])
		}
	}
}

// finishProposal returns false if failAll has already answered the writes of finished.
func (p *shardProposer) finishProposal(finished *pendingProposal, now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, ok := p.proposals[finished]; !ok {
		return false
	}
	delete(p.proposals, finished)
	finished.queue.window.FinishWork(int64(finished.cost), now)
	finished.queue.timer.RecordProgress(now)
	if finished.queue.canPropose(now) {
		p.hasWork.Broadcast()
	}
	return true
}

// failAll answers every write now, so that its client can retry on another controller.
func (p *shardProposer) failAll(cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, queue := range []*writeQueue{&p.sharedWrites, &p.separateWrites} {
		for write := range queue.PopRound(math.MaxInt) {
			write.failAttempt(apierror.NewNotSaved(cause))
		}
		queue.timer = inflight.ServiceTimer{}
	}
	for abandoned := range p.proposals {
		abandoned.queue.window.AbandonWork(int64(abandoned.cost))
		for _, write := range abandoned.writes {
			write.failAttempt(machine.NewWriteError(fathomv1.Outcome_OUTCOME_UNKNOWN, cause))
		}
	}
	clear(p.proposals)
	p.isStopped = errors.Is(cause, errStopping)
}

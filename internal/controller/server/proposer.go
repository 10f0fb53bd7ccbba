package server

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/admission"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model/feature"
)

// A write's cost is its number of operations, or its size in units of bytesPerCost if that is higher.
const (
	bytesPerCost = 256
	// maxEntryCost closes a log entry. A write of that cost gets its own, so that no other waits for its result.
	maxEntryCost = 512
	// maxProposedCost and maxProposedEntries bound what is in the log but not
	// applied. That part is first in, first out, so it is the delay that one
	// tenant can impose on another.
	maxProposedCost    = 2048
	maxProposedEntries = 8
)

const (
	// proposalInterval bounds the packets and fsyncs per second, whatever the write rate. See journal/raft-packets.md.
	proposalInterval    = 2 * time.Millisecond
	quorumCheckInterval = 100 * time.Millisecond
	// maxQueueDelay is the wait after which a write is refused instead of proposed. It outlasts an election.
	maxQueueDelay = maxStaleness + quorumCheckInterval
)

var queueLimits = admission.QueueLimits{TenantCost: 8192, SharedCost: 16384, ActiveCost: 1000}

var (
	errQueueFull = connect.NewError(connect.CodeResourceExhausted, errors.New("too many writes are queued; retry later"))
	errStopping  = newError(connect.CodeUnavailable, "the controller is stopping")
)

// queuedWrite is a validated write. done receives its result exactly once, and does not block.
type queuedWrite struct {
	tenant         string
	receiptTime    time.Time
	command        *commandv1.Write
	cost           int
	done           func(*commandv1.Result)
	featureVersion feature.Version
}

// proposal is one log entry of writes.
type proposal struct {
	writes []queuedWrite
	cost   int
}

// proposer packs the writes of one shard into log entries, in an order that is fair between tenants.
type proposer struct {
	propose     func(command []byte, done func(raftnode.Result, error))
	checkQuorum func() error
	// hasWork is shared by the proposers of all shards.
	hasWork *notify.Signal

	mutex        sync.Mutex
	queue        *admission.Queue[queuedWrite]
	proposals    map[*proposal]struct{}
	proposedCost int
	isStopped    bool
}

func newProposer(propose func([]byte, func(raftnode.Result, error)), checkQuorum func() error, hasWork *notify.Signal) *proposer {
	return &proposer{
		propose: propose, checkQuorum: checkQuorum, hasWork: hasWork,
		queue: admission.NewQueue[queuedWrite](queueLimits), proposals: map[*proposal]struct{}{},
	}
}

// submit queues write without blocking. After an error, write.done is not called.
func (p *proposer) submit(write queuedWrite) error {
	if err := p.checkQuorum(); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped {
		return errStopping
	}
	if !p.queue.Push(write.tenant, write.cost, write) {
		return errQueueFull
	}
	p.hasWork.Broadcast()
	return nil
}

func (p *proposer) getQueuedCost() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queue.Cost()
}

// runProposers proposes the queued writes of all shards together, so that they share
// packets and fsyncs, until ctx ends. A write that follows an idle interval does not wait.
func (p *writePipeline) runProposers(ctx context.Context) {
	var sends []func()
	_ = p.hasQueuedWrites.RunCoalesced(ctx, proposalInterval, quorumCheckInterval, func() error {
		for _, proposer := range p.proposers[1:] {
			sends = proposer.prepareProposals(sends)
		}
		for _, send := range sends {
			send()
		}
		sends = slices.Delete(sends, 0, len(sends))
		return nil
	})
	for _, proposer := range p.proposers[1:] {
		proposer.failAll(errStopping, true)
	}
}

// prepareProposals encodes the entries that may enter the log now, and appends
// to sends a function that proposes each. Without a quorum it fails all writes.
func (p *proposer) prepareProposals(sends []func()) []func() {
	if err := p.checkQuorum(); err != nil {
		p.failAll(err, false)
		return sends
	}
	for _, started := range p.startProposals(time.Now()) {
		sends = append(sends, p.encodeProposal(started))
	}
	return sends
}

// startProposals dequeues the writes that the log has capacity for, and packs them into entries.
func (p *proposer) startProposals(now time.Time) (started []*proposal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.proposals) >= maxProposedEntries {
		return nil
	}
	var last *proposal
	for p.proposedCost < maxProposedCost {
		write, ok := p.queue.Pop()
		if !ok {
			break
		}
		if now.Sub(write.receiptTime) > maxQueueDelay {
			p.queue.Finish(write.tenant, write.cost)
			write.done(&commandv1.Result{Error: newNotSavedError(errQueueFull)})
			continue
		}
		if last == nil || last.cost+write.cost > maxEntryCost {
			last = &proposal{}
			started, p.proposals[last] = append(started, last), struct{}{}
		}
		last.writes = append(last.writes, write)
		last.cost += write.cost
		p.proposedCost += write.cost
	}
	return started
}

func (p *proposer) encodeProposal(next *proposal) (send func()) {
	command := commandv1.TenantCommand{Writes: make([]*commandv1.Write, len(next.writes))}
	for index, write := range next.writes {
		command.Writes[index] = write.command
		command.FeatureVersion = max(command.FeatureVersion, uint32(write.featureVersion))
	}
	encoded := mustMarshal(&command)
	return func() {
		p.propose(encoded, func(result raftnode.Result, err error) { p.answerWrites(next, result, err) })
	}
}

func (p *proposer) answerWrites(finished *proposal, result raftnode.Result, err error) {
	switch {
	case !p.finishProposal(finished):
	case err != nil:
		failWrites(finished.writes, newProposalError(err))
	default:
		for index, written := range result.Value.(*machine.TenantCommandResult).Writes {
			finished.writes[index].done(written)
		}
	}
}

// finishProposal returns false if failAll has already answered the writes of finished.
func (p *proposer) finishProposal(finished *proposal) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, ok := p.proposals[finished]; !ok {
		return false
	}
	delete(p.proposals, finished)
	p.proposedCost -= finished.cost
	for _, write := range finished.writes {
		p.queue.Finish(write.tenant, write.cost)
	}
	if p.queue.Cost() > 0 {
		p.hasWork.Broadcast()
	}
	return true
}

// failAll answers every write now, so that its client can retry on another controller.
func (p *proposer) failAll(cause error, isStopping bool) {
	p.mutex.Lock()
	queue, proposals := p.queue, p.proposals
	p.queue, p.proposals = admission.NewQueue[queuedWrite](queueLimits), map[*proposal]struct{}{}
	p.proposedCost, p.isStopped = 0, isStopping
	p.mutex.Unlock()
	for _, write := range queue.ListValues() {
		write.done(&commandv1.Result{Error: newNotSavedError(cause)})
	}
	for abandoned := range proposals {
		failWrites(abandoned.writes, machine.NewWriteError(fathomv1.Outcome_OUTCOME_UNKNOWN, cause))
	}
}

func failWrites(writes []queuedWrite, failure *fathomv1.WriteError) {
	for _, write := range writes {
		write.done(&commandv1.Result{Error: failure})
	}
}

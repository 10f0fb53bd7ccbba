package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/base/fairqueue"
	"fathom.example/fathom/internal/base/inflight"
	"fathom.example/fathom/internal/base/notify"
)

const (
	// maxStreamedSize, in bytes, and maxStreamedOperationCount bound a write that shares a stream.
	maxStreamedSize           = 16 << 10
	maxStreamedOperationCount = 32
	// A stream message is full at maxBatchSize bytes of requests, or at maxBatchLength requests.
	maxBatchSize   = 32 << 10
	maxBatchLength = 1024
	// A message costs both ends as much as ten writes. From minPacedCount unanswered writes, which takes tens of thousands
	// per second, short messages are pacingInterval apart. That is a fraction of a controller's round.
	minPacedCount  = 128
	pacingInterval = 300 * time.Microsecond
	// sendQuantum is the number of bytes that one tenant adds to a message before the others have their turn.
	sendQuantum = 256
	// A stream is overloaded once it has received results for maxStandingDuration without draining its queue. Until then
	// the queue may be that of a stall or an election, and its writes wait for up to their timeout.
	maxStandingDuration = 2 * time.Second
	// maxSendDelay is the age of a tenant's oldest unsent write at which an overloaded stream refuses its new ones.
	maxSendDelay = 250 * time.Millisecond
	// maxQueueDelay is the age at which it refuses an unsent write. That bounds the queue if many tenants have one write each.
	maxQueueDelay = 2 * maxSendDelay
	// A stream has minSentCount writes without a result, plus those that were answered in about the last targetResultDelay.
	// More would wait in buffers where nobody can refuse them, and a slow controller would save them after their timeouts.
	minSentCount      = 256
	targetResultDelay = 500 * time.Millisecond
	// For failoverDuration after a controller's failure, the other streams may also send the writes that the failed one
	// would have saved in that time, up to maxFailoverCount. Their own windows know nothing of that rate yet.
	failoverDuration = 2 * time.Second
	maxFailoverCount = 32 << 10
)

var errFormerLeader = errors.New("the controller no longer leads the shard")

var errStreamReplaced = errors.New("the stream was replaced")

var errSendBacklog = errors.New("the controller accepts writes more slowly than they are made; retry later")

// The states of a pendingWrite. Only stateUnsent changes.
const (
	stateUnsent = iota
	stateSent
	stateCanceled
)

// pendingWrite is one attempt on a stream.
type pendingWrite struct {
	message   fathomv1.StreamedWrite
	size      int
	queueTime time.Time
	state     atomic.Int32
	// previous links the list of writeStream.lastSubmitted.
	previous *pendingWrite
	// response and failure are valid once done is closed.
	done     chan struct{}
	response *fathomv1.WriteResponse
	failure  *WriteError
}

// writeStream is one StreamWrites call. Writes that arrive while a message is
// being sent share the next message.
type writeStream struct {
	hasQueuedWrites chan struct{}
	// replaced is closed when another stream carries the new writes.
	replaced chan struct{}
	// lastSubmitted lists the writes that are not queued yet. One of their callers queues them all. If every caller
	// took the mutex, the sender would wait behind thousands of them for each message, and never catch up.
	lastSubmitted atomic.Pointer[pendingWrite]
	// leaderAddresses is the controller's latest list, or nil.
	leaderAddresses atomic.Pointer[[]string]
	// backlog counts the writes of lastSubmitted and queue. Its limit is what the stream sends in maxSendDelay.
	backlog backlog

	mutex        sync.Mutex
	lastSequence uint64
	queue        fairqueue.Queue[*pendingWrite]
	// queueTimer runs while window keeps writes in queue.
	queueTimer inflight.ServiceTimer
	// pending has the queued and sent writes that have no result yet, by sequence.
	pending map[uint64]*pendingWrite
	// window counts those of pending that are sent.
	window inflight.Window
	// answeredWindowSize is the size of window at the last result, which was at answerTime.
	answeredWindowSize float64
	answerTime         time.Time
	// Until failoverEndTime, failoverCount writes may be sent beyond window.
	failoverCount   int64
	failoverEndTime time.Time
	// failure is set when the stream accepts no more writes.
	failure error
}

func newWriteStream() *writeStream {
	return &writeStream{
		hasQueuedWrites: make(chan struct{}, 1),
		replaced:        make(chan struct{}),
		window:          inflight.NewWindow(minSentCount, math.MaxInt64, targetResultDelay),
		pending:         map[uint64]*pendingWrite{},
	}
}

// write makes one attempt, which the backlog has accepted. size is the encoded size of request.
func (s *writeStream) write(
	ctx context.Context, timedOut <-chan time.Time, request *fathomv1.WriteRequest, size int,
) (*fathomv1.WriteResponse, *WriteError) {
	write := &pendingWrite{
		message:   fathomv1.StreamedWrite{Request: request},
		size:      size,
		queueTime: time.Now(),
		done:      make(chan struct{}),
	}
	if s.submitWrite(write) {
		s.enqueueSubmittedWrites()
	}
	select {
	case <-write.done:
		return write.response, write.failure
	case <-ctx.Done():
	case <-timedOut:
	}
	write.state.CompareAndSwap(stateUnsent, stateCanceled)
	return nil, write.newFailure(fmt.Errorf("no response: %w", cmp.Or(ctx.Err(), context.DeadlineExceeded)))
}

// submitWrite reports whether write is the first in the list, whose caller must call enqueueSubmittedWrites.
func (s *writeStream) submitWrite(write *pendingWrite) (isFirst bool) {
	for {
		previous := s.lastSubmitted.Load()
		write.previous = previous
		if s.lastSubmitted.CompareAndSwap(previous, write) {
			return previous == nil
		}
	}
}

func (s *writeStream) enqueueSubmittedWrites() {
	s.mutex.Lock()
	var writes []*pendingWrite
	for write := s.lastSubmitted.Swap(nil); write != nil; write = write.previous {
		writes = append(writes, write)
	}
	for _, write := range slices.Backward(writes) {
		write.previous = nil
		write.failure = s.enqueueWrite(write)
		if write.failure != nil {
			s.backlog.removeWrite(write.message.GetRequest().GetTenant())
			close(write.done)
		}
	}
	s.mutex.Unlock()
	notify.Wake(s.hasQueuedWrites)
}

// enqueueWrite returns nil unless it refuses write. The caller holds the mutex.
func (s *writeStream) enqueueWrite(write *pendingWrite) *WriteError {
	if s.failure != nil {
		return write.newFailure(s.failure)
	}
	tenant := write.message.GetRequest().GetTenant()
	if oldest, ok := s.queue.PeekOldest(tenant); ok && write.queueTime.Sub(oldest.queueTime) > maxSendDelay &&
		s.backlog.isOverloaded(write.queueTime) {
		return s.refuseDelayedWrite(write.queueTime)
	}
	s.lastSequence++
	write.message.Sequence = s.lastSequence
	s.pending[s.lastSequence] = write
	s.queue.Push(tenant, write.size, write)
	return nil
}

// refuseDelayedWrite extends the overload, unless a stall has caused the delay. The caller holds the mutex.
func (s *writeStream) refuseDelayedWrite(now time.Time) *WriteError {
	if s.backlog.isOverloaded(now) && s.queueTimer.GetServiceTime() > maxSendDelay {
		s.backlog.extendOverload(now)
	}
	return newBacklogError()
}

func newBacklogError() *WriteError {
	return &WriteError{
		Outcome: fathomv1.Outcome_OUTCOME_NOT_SAVED,
		Cause:   connect.NewError(connect.CodeResourceExhausted, errSendBacklog),
	}
}

// newFailure returns the failure of a write that got no result.
func (w *pendingWrite) newFailure(cause error) *WriteError {
	if w.state.Load() == stateSent {
		return newUnavailableError(fathomv1.Outcome_OUTCOME_UNKNOWN, cause)
	}
	return newUnavailableError(fathomv1.Outcome_OUTCOME_NOT_SAVED, cause)
}

// run carries writes until the call fails. It passes each response to observe.
func (s *writeStream) run(
	ctx context.Context, service fathomv1connect.NetworkServiceClient, observe func(*fathomv1.StreamWritesResponse),
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, err := service.StreamWrites(ctx)
	if err != nil {
		return err
	}
	var sender sync.WaitGroup
	sender.Go(func() {
		// A failed send also fails Receive, which returns the cause.
		defer func() { _ = call.CloseRequest() }()
		for isReplaced := false; !isReplaced; {
			select {
			case <-ctx.Done():
				return
			case <-s.replaced:
				isReplaced = true
			case <-s.hasQueuedWrites:
			}
			for batch := s.takeBatch(); len(batch) > 0; batch = s.takeBatch() {
				if call.Send(&fathomv1.StreamWritesRequest{Writes: batch}) != nil {
					return
				}
				if s.shouldPaceMessages() {
					time.Sleep(pacingInterval)
				}
			}
		}
	})
	defer func() {
		cancel()
		_ = call.CloseResponse()
		sender.Wait()
	}()
	for {
		response, err := call.Receive()
		if err != nil {
			return err
		}
		observe(response)
		s.completeWrites(response.GetResults())
	}
}

// shouldPaceMessages reports whether many writes are unanswered, and too few are queued to be worth a message.
func (s *writeStream) shouldPaceMessages() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.pending) >= minPacedCount && s.queue.Len() < minPacedCount/4
}

// takeBatch removes the next message's writes from the queue and marks them as sent.
func (s *writeStream) takeBatch() []*fathomv1.StreamedWrite {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var batch []*fathomv1.StreamedWrite
	now := time.Now()
	defer s.updateQueueTimer(now)
	isOverloaded := s.backlog.isOverloaded(now)
	// A replaced stream ends as soon as nothing can be sent.
	hasRoom := func() bool { return s.window.HasRoomBeyond(s.getFailoverCount(now), now) || s.failure != nil }
	for size := 0; s.queue.Len() > 0 && hasRoom(); {
		for write := range s.queue.PopRound(sendQuantum) {
			s.backlog.removeWrite(write.message.GetRequest().GetTenant())
			if s.pending[write.message.GetSequence()] == nil {
				continue
			}
			if isOverloaded && now.Sub(write.queueTime) > maxQueueDelay || !write.state.CompareAndSwap(stateUnsent, stateSent) {
				delete(s.pending, write.message.GetSequence())
				write.failure = s.refuseDelayedWrite(now)
				close(write.done)
				continue
			}
			s.window.StartWork(1)
			size += write.size
			batch = append(batch, &write.message)
			if size >= maxBatchSize || len(batch) == maxBatchLength || !hasRoom() {
				return batch
			}
		}
	}
	return batch
}

// updateQueueTimer requires the mutex.
func (s *writeStream) updateQueueTimer(now time.Time) {
	s.queueTimer.RecordBacklog(float64(s.queue.Len()), now)
	if s.queueTimer.GetServiceTime() > maxStandingDuration && !s.backlog.isOverloaded(now) {
		s.backlog.extendOverload(now)
	}
}

// stopAccepting ends the call once the queued writes have their results. It may be called once.
func (s *writeStream) stopAccepting() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = errStreamReplaced
	close(s.replaced)
}

func (s *writeStream) completeWrites(results []*fathomv1.StreamedResult) {
	// Waking a caller can take a system call, so it is done without the mutex.
	for index, write := range s.removeAnsweredWrites(results) {
		switch result := results[index]; {
		case write == nil:
			continue
		case result.GetResponse() != nil:
			write.response = result.GetResponse()
		case result.GetError() != nil:
			write.failure = convertErrorDetail(result.GetError())
		default:
			write.failure = write.newFailure(errors.New("result has neither response nor error"))
		}
		close(write.done)
	}
}

// removeAnsweredWrites returns the pending write of each result, or nil.
func (s *writeStream) removeAnsweredWrites(results []*fathomv1.StreamedResult) []*pendingWrite {
	writes := make([]*pendingWrite, len(results))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.resumeSending()
	now := time.Now()
	for index, result := range results {
		if writes[index] = s.pending[result.GetSequence()]; writes[index] != nil {
			delete(s.pending, result.GetSequence())
			s.window.FinishWork(1, now)
		}
	}
	if len(results) > 0 {
		s.answeredWindowSize, s.answerTime = s.window.GetSize(now), now
		s.queueTimer.RecordProgress(now)
	}
	s.backlog.limit.Store(int64(s.window.GetSize(now) * maxSendDelay.Seconds() / targetResultDelay.Seconds()))
	return writes
}

// inheritWindow lets a stream that has sent nothing yet continue at the rate of the one that it replaces.
func (s *writeStream) inheritWindow(predecessor *writeStream) {
	now := time.Now()
	predecessor.mutex.Lock()
	finishedCount := int64(predecessor.window.GetSize(now)) - minSentCount
	predecessor.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.backlog.overloadEndTime.Store(predecessor.backlog.overloadEndTime.Load())
	s.window.StartWork(finishedCount)
	s.window.FinishWork(finishedCount, now)
}

// estimateFailoverCount returns the number of writes that the stream would have saved in failoverDuration, or 0 if it
// had none saved in that time.
func (s *writeStream) estimateFailoverCount(now time.Time) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.answerTime) > failoverDuration {
		return 0
	}
	return min(int64((s.answeredWindowSize-minSentCount)*float64(failoverDuration/targetResultDelay)), maxFailoverCount)
}

// admitFailover lets the stream send count writes beyond its window for failoverDuration, unless it may send more already.
func (s *writeStream) admitFailover(count int64, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count > s.getFailoverCount(now) {
		s.failoverCount, s.failoverEndTime = count, now.Add(failoverDuration)
		s.resumeSending()
	}
}

// getFailoverCount requires the mutex.
func (s *writeStream) getFailoverCount(now time.Time) int64 {
	if now.Before(s.failoverEndTime) {
		return s.failoverCount
	}
	return 0
}

// resumeSending wakes the sender for the writes that wait for the window. The caller holds the mutex.
func (s *writeStream) resumeSending() {
	if s.queue.Len() > 0 {
		notify.Wake(s.hasQueuedWrites)
	}
}

// hasNamedLeader reports whether the controller's latest list has address as the leader of a shard.
func (s *writeStream) hasNamedLeader(shardIndex int, address string) bool {
	addresses := s.leaderAddresses.Load()
	return addresses != nil && shardIndex < len(*addresses) && (*addresses)[shardIndex] == address
}

// abandonWrites ends the attempts of the selected tenants that began before cutoff.
func (s *writeStream) abandonWrites(isSelected func(tenant string) bool, cutoff time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.resumeSending()
	for sequence, write := range s.pending {
		if write.queueTime.Before(cutoff) && isSelected(write.message.GetRequest().GetTenant()) {
			delete(s.pending, sequence)
			if write.state.Load() == stateSent {
				s.window.AbandonWork(1)
			}
			write.failure = write.newFailure(errFormerLeader)
			close(write.done)
		}
	}
}

// failWrites ends every pending and later write with cause.
func (s *writeStream) failWrites(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = cause
	for _, write := range s.pending {
		write.failure = write.newFailure(cause)
		close(write.done)
	}
	s.pending = nil
}

package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model/input"
)

const (
	// maxStreamOperations bounds the operations of one stream whose results are
	// not sent yet. Beyond it the controller stops reading the stream.
	maxStreamOperations = 64 << 10
	// maxResponseOperations closes one response message.
	maxResponseOperations = 2048
	// One goroutine starts about 100,000 writes per second. A long message, which shows a backlog, gets one for each
	// minParallelWriteCount writes, up to maxStreamParallelism.
	minParallelWriteCount = 64
	maxStreamParallelism  = 4
	// streamRenewalAge is the age of the connection at which the client is told to replace the stream.
	streamRenewalAge = maxConnectionAge - 5*time.Second
)

type writeStream = connect.BidiStream[fathomv1.StreamWritesRequest, fathomv1.StreamWritesResponse]

// leaderList is the API address of each shard's leader.
type leaderList struct {
	addresses atomic.Pointer[[]string]
	changed   notify.Signal
}

// watchLeaders keeps s.leaders current until ctx ends.
func (s *networkService) watchLeaders(ctx context.Context) {
	const minInterval = 10 * time.Millisecond
	var lastAddresses []string
	_ = s.shards.Node.LeadersChanged().RunCoalesced(ctx, minInterval, time.Minute, func() error {
		addressByName := map[string]string{}
		for _, controller := range s.shards.Node.Members() {
			addressByName[controller.Name] = shards.DecodeMetadata(controller).APIAddress
		}
		addresses := make([]string, len(s.shards.Tenants))
		for shardIndex := range addresses {
			addresses[shardIndex] = addressByName[s.shards.Node.ShardStatus(shardIndex).LeaderName]
		}
		if !slices.Equal(addresses, lastAddresses) {
			lastAddresses = addresses
			s.leaders.addresses.Store(&addresses)
			s.leaders.changed.Broadcast()
		}
		return nil
	})
}

// finishedWrite is a result that waits to be sent.
type finishedWrite struct {
	result *fathomv1.StreamedResult
	weight int64
}

// resultBuffer passes results from the state machines to a stream's sender.
type resultBuffer struct {
	// capacity is held from the receipt of a write until its result has been sent.
	capacity   *semaphore.Weighted
	hasResults chan struct{}

	mutex   sync.Mutex
	results []finishedWrite
}

func (b *resultBuffer) addResult(finished finishedWrite) {
	b.mutex.Lock()
	b.results = append(b.results, finished)
	b.mutex.Unlock()
	b.wakeSender()
}

func (b *resultBuffer) wakeSender() {
	notify.Wake(b.hasResults)
}

// takeResults removes the results of one response message, and returns them with their weight.
func (b *resultBuffer) takeResults() (results []*fathomv1.StreamedResult, weight int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	results = make([]*fathomv1.StreamedResult, 0, min(len(b.results), maxResponseOperations))
	for len(results) < len(b.results) && weight < maxResponseOperations {
		next := b.results[len(results)]
		results, weight = append(results, next.result), weight+next.weight
	}
	b.results = slices.Delete(b.results, 0, len(results))
	if len(b.results) > 0 {
		b.wakeSender()
	}
	return results, weight
}

// StreamWrites implements NetworkService. Results that finish while a message
// is being sent share the next message.
func (s *networkService) StreamWrites(ctx context.Context, stream *writeStream) error {
	readDeadline := apicall.GetConnection(ctx).AcceptTime.Add(maxConnectionAge)
	if err := getResponseController(ctx).SetReadDeadline(readDeadline); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	buffer := &resultBuffer{capacity: semaphore.NewWeighted(maxStreamOperations), hasResults: make(chan struct{}, 1)}
	var sender sync.WaitGroup
	sender.Go(func() {
		defer cancel()
		s.sendResults(ctx, stream, buffer)
	})
	err := s.receiveWrites(ctx, stream, buffer)
	// Every write that was received gets its result.
	drainErr := buffer.capacity.Acquire(ctx, maxStreamOperations)
	if errors.Is(err, io.EOF) {
		err = drainErr
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		err = apierror.New(connect.CodeUnavailable, "the connection is %s old; open a new stream", maxConnectionAge)
	}
	cancel()
	sender.Wait()
	return err
}

func (s *networkService) receiveWrites(ctx context.Context, stream *writeStream, buffer *resultBuffer) error {
	for {
		message, err := stream.Receive()
		if err != nil {
			return err
		}
		// The token may have been revoked since the previous message.
		callerErr := s.authenticator.CheckKnownRevocations(ctx, stream.Spec().Procedure)
		err = startInParallel(message.GetWrites(), func(writes []*fathomv1.StreamedWrite) error {
			return s.startWrites(ctx, writes, callerErr, buffer)
		})
		if err != nil {
			return err
		}
		getChargedBody(ctx).finishMessage()
	}
}

// startInParallel calls start for parts of writes, concurrently if there are many. A tenant's writes keep their order.
func startInParallel(writes []*fathomv1.StreamedWrite, start func([]*fathomv1.StreamedWrite) error) error {
	partCount := min(len(writes)/minParallelWriteCount, maxStreamParallelism)
	if partCount < 2 {
		return start(writes)
	}
	parts := make([][]*fathomv1.StreamedWrite, partCount)
	for _, write := range writes {
		index := xxhash.Sum64String(write.GetRequest().GetTenant()) % uint64(partCount)
		parts[index] = append(parts[index], write)
	}
	var starters errgroup.Group
	for _, part := range parts[1:] {
		starters.Go(func() error { return start(part) })
	}
	return cmp.Or(start(parts[0]), starters.Wait())
}

// startWrites passes the result of each write to buffer. Unless callerErr is nil, that is a failure.
func (s *networkService) startWrites(ctx context.Context, writes []*fathomv1.StreamedWrite, callerErr error, buffer *resultBuffer) error {
	caller := access.GetCaller(ctx)
	for _, write := range writes {
		weight := int64(min(max(len(write.GetRequest().GetOperations()), 1), input.MaxOperationsPerWrite))
		if err := buffer.capacity.Acquire(ctx, weight); err != nil {
			return err
		}
		sequence := write.GetSequence()
		done := func(result *commandv1.Result) {
			streamed := &fathomv1.StreamedResult{Sequence: sequence, Response: result.GetWrite(), Error: result.GetError()}
			buffer.addResult(finishedWrite{streamed, weight})
		}
		if callerErr != nil {
			done(&commandv1.Result{Error: apierror.NewNotSaved(callerErr)})
		} else if err := getDecodingError(write); err != nil {
			done(&commandv1.Result{Error: apierror.NewRefusal(err)})
		} else if shardIndex := s.forwarder.findShard(ctx, write.GetRequest()); !s.shards.IsLocal(shardIndex) {
			s.forwarder.startWrite(ctx, shardIndex, write.GetRequest(), done)
		} else {
			s.StartWrite(ctx, caller, write.GetRequest(), done)
		}
	}
	return nil
}

// sendResults returns when ctx ends or the stream fails.
func (s *networkService) sendResults(ctx context.Context, stream *writeStream, buffer *resultBuffer) {
	var sentLeaders *[]string
	shutdownStarted := apicall.GetConnection(ctx).ShutdownStarted
	renewalDue := time.After(streamRenewalAge - time.Since(apicall.GetConnection(ctx).AcceptTime))
	isClosing := false
	for {
		leadersChanged := s.leaders.changed.Next()
		results, weight := buffer.takeResults()
		response := &fathomv1.StreamWritesResponse{Results: results, Closing: isClosing}
		if leaders := s.leaders.addresses.Load(); leaders != sentLeaders {
			response.LeaderAddresses = *leaders
			sentLeaders = leaders
		}
		if len(results) > 0 || len(response.GetLeaderAddresses()) > 0 || isClosing {
			writes := make([]*fathomv1.WriteResponse, len(results))
			for index, result := range results {
				writes[index] = result.GetResponse()
			}
			access.DescribeResultHosts(ctx, s.shards, writes...)
			if stream.Send(response) != nil {
				return
			}
			buffer.capacity.Release(weight)
		}
		select {
		case <-buffer.hasResults:
			s.shards.Node.WaitForRound()
		case <-leadersChanged:
		case <-renewalDue:
			isClosing = true
		case <-shutdownStarted:
			isClosing = true
			shutdownStarted = nil
		case <-ctx.Done():
			return
		}
	}
}

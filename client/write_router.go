package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/cenkalti/backoff/v5"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/model"
)

var errClosed = errors.New("the client is closed")

// writeRouter keeps a write stream open to every controller and selects one
// for each write. A stream is used only after its controller has answered on
// it, so no write waits for a connection to a failed controller.
type writeRouter struct {
	service   fathomv1connect.NetworkServiceClient
	endpoints []*endpoint

	startOnce sync.Once
	ctx       context.Context
	cancel    context.CancelFunc
	loops     sync.WaitGroup

	mutex sync.RWMutex
	// streams has the working streams, by endpoint address.
	streams map[string]*writeStream
	// leaderAddresses is the latest list from any controller, by shard index.
	leaderAddresses []string
	// lastFailure is why the latest attempt to open a stream failed.
	lastFailure error
	// changed is closed and replaced when streams or lastFailure changes.
	changed chan struct{}
}

func newWriteRouter(service fathomv1connect.NetworkServiceClient, endpoints []*endpoint) *writeRouter {
	ctx, cancel := context.WithCancel(context.Background())
	return &writeRouter{
		service: service, endpoints: endpoints, ctx: ctx, cancel: cancel,
		streams:     map[string]*writeStream{},
		lastFailure: errors.New("no controller has answered"),
		changed:     make(chan struct{}),
	}
}

func (r *writeRouter) close() {
	r.startOnce.Do(func() {})
	r.cancel()
	r.loops.Wait()
}

// selectStream returns the stream to the leader of tenant's shard, unless that is
// excluded or missing; then it returns any other. It blocks while there is none.
func (r *writeRouter) selectStream(ctx context.Context, tenant string, excluded *writeStream) (*writeStream, *WriteError) {
	r.startOnce.Do(func() {
		for _, target := range r.endpoints {
			r.loops.Go(func() { r.maintainStream(target) })
		}
	})
	for {
		r.mutex.RLock()
		stream, lastFailure, changed := r.findStream(tenant, excluded), r.lastFailure, r.changed
		r.mutex.RUnlock()
		if stream != nil {
			return stream, nil
		}
		if connect.CodeOf(lastFailure) == connect.CodeUnauthenticated {
			return nil, &WriteError{Outcome: fathomv1.Outcome_OUTCOME_NOT_SAVED, Cause: classifyError(lastFailure).Cause}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, newUnavailableError(fathomv1.Outcome_OUTCOME_NOT_SAVED, lastFailure)
		case <-r.ctx.Done():
			return nil, &WriteError{Outcome: fathomv1.Outcome_OUTCOME_NOT_SAVED, Cause: connect.NewError(connect.CodeFailedPrecondition, errClosed)}
		}
	}
}

func (r *writeRouter) findStream(tenant string, excluded *writeStream) *writeStream {
	if shardCount := len(r.leaderAddresses); shardCount > 1 {
		leader := r.streams[r.leaderAddresses[model.ShardOfName(strings.TrimSpace(tenant), shardCount-1)]]
		if leader != nil && leader != excluded {
			return leader
		}
	}
	var fallback *writeStream
	first := rand.IntN(len(r.endpoints))
	for offset := range r.endpoints {
		switch stream := r.streams[r.endpoints[(first+offset)%len(r.endpoints)].address]; stream {
		case nil:
		case excluded:
			fallback = stream
		default:
			return stream
		}
	}
	return fallback
}

// maintainStream reopens the stream to target until the router is closed.
func (r *writeRouter) maintainStream(target *endpoint) {
	delays := backoff.ExponentialBackOff{InitialInterval: 20 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 2, MaxInterval: 400 * time.Millisecond}
	for {
		stream := newWriteStream()
		err := stream.run(withEndpoint(r.ctx, target), r.service, func(leaderAddresses []string) {
			delays.Reset()
			target.failureTime.Store(nil)
			r.update(func() {
				r.streams[target.address] = stream
				r.mergeLeaderAddresses(leaderAddresses)
			})
		})
		target.markFailed()
		r.update(func() {
			delete(r.streams, target.address)
			r.lastFailure = err
		})
		stream.failWrites(err)
		if !sleep(r.ctx, delays.NextBackOff()) {
			return
		}
	}
}

// mergeLeaderAddresses keeps the known leader of a shard for which the sender knows none.
func (r *writeRouter) mergeLeaderAddresses(addresses []string) {
	if len(r.leaderAddresses) != len(addresses) {
		r.leaderAddresses = make([]string, len(addresses))
	}
	for index, address := range addresses {
		if address != "" {
			r.leaderAddresses[index] = address
		}
	}
}

func (r *writeRouter) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	close(r.changed)
	r.changed = make(chan struct{})
}

package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/cenkalti/backoff/v5"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/model/identifier"
	"fathom.example/fathom/internal/model/input"
)

// formerLeaderTimeout is how long a controller that has lost a shard may take to answer that shard's writes.
const formerLeaderTimeout = 20 * time.Millisecond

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
	// endpointByAddress has each controller to which a stream is maintained:
	// the configured ones, and leaders that they named.
	endpointByAddress map[string]*endpoint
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
		service:           service,
		endpoints:         endpoints,
		ctx:               ctx,
		cancel:            cancel,
		streams:           map[string]*writeStream{},
		endpointByAddress: map[string]*endpoint{},
		lastFailure:       errors.New("no controller has answered"),
		changed:           make(chan struct{}),
	}
}

func (r *writeRouter) close() {
	r.update(r.cancel)
	r.loops.Wait()
}

// selectStream returns the stream to the leader of tenant's shard, unless that is
// excluded or missing; then it returns any other. It blocks while there is none.
func (r *writeRouter) selectStream(
	ctx context.Context, deadline time.Time, tenant string, excluded *writeStream,
) (*writeStream, *WriteError) {
	r.startOnce.Do(func() {
		for _, target := range r.endpoints {
			r.addEndpoint(target)
		}
	})
	for {
		r.mutex.RLock()
		leaderAddress := r.getLeaderAddress(tenant)
		isLeaderUnlisted := leaderAddress != "" && r.endpointByAddress[leaderAddress] == nil
		stream := r.findStream(leaderAddress, excluded)
		lastFailure := r.lastFailure
		changed := r.changed
		r.mutex.RUnlock()
		if isLeaderUnlisted {
			r.addEndpoint(&endpoint{address: leaderAddress})
		}
		if stream != nil {
			return stream, nil
		}
		if connect.CodeOf(lastFailure) == connect.CodeUnauthenticated {
			return nil, &WriteError{Outcome: fathomv1.Outcome_OUTCOME_NOT_SAVED, Cause: classifyError(lastFailure).Cause}
		}
		select {
		case <-changed:
		case <-time.After(time.Until(deadline)):
			return nil, newUnavailableError(fathomv1.Outcome_OUTCOME_NOT_SAVED, lastFailure)
		case <-ctx.Done():
			return nil, newUnavailableError(fathomv1.Outcome_OUTCOME_NOT_SAVED, lastFailure)
		case <-r.ctx.Done():
			return nil, &WriteError{
				Outcome: fathomv1.Outcome_OUTCOME_NOT_SAVED,
				Cause:   connect.NewError(connect.CodeFailedPrecondition, errClosed),
			}
		}
	}
}

// addEndpoint starts to maintain a stream to target, unless there is one or the router is closed.
func (r *writeRouter) addEndpoint(target *endpoint) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.endpointByAddress[target.address] == nil && r.ctx.Err() == nil {
		r.endpointByAddress[target.address] = target
		r.loops.Go(func() { r.maintainStream(target, nil) })
	}
}

// findLeader returns the leader of tenant's shard if a stream to it works, and otherwise nil.
func (r *writeRouter) findLeader(tenant string) *endpoint {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if address := r.getLeaderAddress(tenant); tenant != "" && r.streams[address] != nil {
		return r.endpointByAddress[address]
	}
	return nil
}

// findLeaderByID is findLeader for the tenant with an ID.
func (r *writeRouter) findLeaderByID(tenantID uint64) *endpoint {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if shard := identifier.GetShardIndex(tenantID); shard < len(r.leaderAddresses) && r.streams[r.leaderAddresses[shard]] != nil {
		return r.endpointByAddress[r.leaderAddresses[shard]]
	}
	return nil
}

// getLeaderAddress returns "" if the leader is unknown. The caller holds the mutex.
func (r *writeRouter) getLeaderAddress(tenant string) string {
	if len(r.leaderAddresses) < 2 {
		return ""
	}
	return r.leaderAddresses[input.ShardOfName(input.Trim(tenant), len(r.leaderAddresses)-1)]
}

func (r *writeRouter) findStream(leaderAddress string, excluded *writeStream) *writeStream {
	if leader := r.streams[leaderAddress]; leader != nil && leader != excluded {
		return leader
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

// maintainStream reopens the stream to target until the router is closed. When the controller
// announces the end of the stream, another call takes over. predecessor, unless nil, is the
// stream of the previous call, which carries the writes until the new one works.
func (r *writeRouter) maintainStream(target *endpoint, predecessor *writeStream) {
	delays := backoff.ExponentialBackOff{
		InitialInterval:     20 * time.Millisecond,
		RandomizationFactor: 0.5,
		Multiplier:          2,
		MaxInterval:         400 * time.Millisecond,
	}
	stopPredecessor := func() {
		if predecessor != nil {
			predecessor.stopAccepting()
			predecessor = nil
		}
	}
	for {
		stream := newWriteStream()
		hasSuccessor := false
		if predecessor != nil {
			stream.inheritWindow(predecessor)
		}
		err := stream.run(withEndpoint(r.ctx, target), r.service, func(response *fathomv1.StreamWritesResponse) {
			if len(response.GetLeaderAddresses()) > 0 && !hasSuccessor {
				delays.Reset()
				target.failureTime.Store(nil)
				var previousLeaders []string
				if previous := stream.leaderAddresses.Swap(new(response.GetLeaderAddresses())); previous != nil {
					previousLeaders = *previous
				}
				r.update(func() {
					r.streams[target.address] = stream
					r.mergeLeaderAddresses(previousLeaders, response.GetLeaderAddresses())
				})
				stopPredecessor()
			}
			if response.GetClosing() && !hasSuccessor {
				hasSuccessor = true
				r.loops.Go(func() { r.maintainStream(target, stream) })
			}
		})
		if !hasSuccessor {
			target.markFailed()
			r.update(func() {
				delete(r.streams, target.address)
				r.passRateOn(stream)
				r.lastFailure = err
			})
		}
		stopPredecessor()
		stream.failWrites(err)
		if hasSuccessor || !sleep(r.ctx, delays.NextBackOff()) || r.removeEndpointIfUnused(target) {
			return
		}
	}
}

// removeEndpointIfUnused forgets a controller that is neither configured nor a leader, and reports whether it did.
func (r *writeRouter) removeEndpointIfUnused(target *endpoint) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Contains(r.endpoints, target) || slices.Contains(r.leaderAddresses, target.address) {
		return false
	}
	delete(r.endpointByAddress, target.address)
	return true
}

// mergeLeaderAddresses adopts the leaders that a controller has newly learned. The rest of its list may be outdated.
func (r *writeRouter) mergeLeaderAddresses(previous, addresses []string) {
	if len(r.leaderAddresses) != len(addresses) {
		r.leaderAddresses = make([]string, len(addresses))
	}
	for shardIndex, address := range addresses {
		isUnchanged := len(previous) == len(addresses) && address == previous[shardIndex]
		if address == "" || isUnchanged || address == r.leaderAddresses[shardIndex] {
			continue
		}
		// The former leader may be slow or silent. Its writes are retried without waiting for its connection to fail,
		// unless it names its successor in time: a refusal of those retries would leave their outcomes unknown.
		if former := r.streams[r.leaderAddresses[shardIndex]]; former != nil {
			isMoved := func(tenant string) bool {
				return input.ShardOfName(input.Trim(tenant), len(addresses)-1) == shardIndex
			}
			changeTime := time.Now()
			time.AfterFunc(formerLeaderTimeout, func() {
				if !former.hasNamedLeader(shardIndex, address) {
					r.update(func() { r.passRateOn(former) })
					former.abandonWrites(isMoved, changeTime)
				}
			})
		}
		r.leaderAddresses[shardIndex] = address
	}
}

// passRateOn prepares the other streams for the writes of one whose controller has failed. The caller holds the mutex.
func (r *writeRouter) passRateOn(failed *writeStream) {
	now := time.Now()
	count := failed.estimateFailoverCount(now)
	for _, stream := range r.streams {
		if stream != failed {
			stream.admitFailover(count, now)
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

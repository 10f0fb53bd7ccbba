package follower

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/netip"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
)

// relayRetainedBytes is the log that a frontend keeps per shard for its peers. It
// outlasts a snapshot transfer of 3 s at 10,000 changes per second in one shard.
const relayRetainedBytes = 4 << 20

// deferredWorkInterval separates the steps of deferred work, each of which holds the write lock for about 0.3 ms.
const deferredWorkInterval = time.Millisecond

// Config configures a Follower.
type Config struct {
	Credentials *auth.Credentials
	// LocalAddress, if valid, is the source address of connections.
	LocalAddress netip.Addr
	// Controllers and Peers are feed addresses of controllers and frontends.
	Controllers, Peers []string
	// IndexHosts enables model.Shard.PortsOnHost.
	IndexHosts bool
	// Observer is called with the write lock held.
	Observer model.Observer
	// GetInfo and HandleQuery are those of link.Config.
	GetInfo     func() *feedv1.MemberInfo
	HandleQuery func(ctx context.Context, query []byte) ([]byte, error)
	// FeedListener, if set, serves the feed to peers.
	FeedListener net.Listener
	// Monitor, if set, receives the replica's metrics.
	Monitor *daemon.Monitor
}

// Follower keeps a State current from the feed, and links its process to the controllers.
// The embedded lock guards State, whose address never changes. The methods of the
// embedded subscriber and link do not take that lock.
type Follower struct {
	sync.RWMutex
	State *model.State
	*feed.Subscriber
	*link.Link

	config Config
	relay  *feed.Source
	// fatalErrors receives the first error that another feed source cannot cure.
	fatalErrors  chan error
	workDeferred notify.Signal
}

// NewFollower returns a follower that starts with Run.
func NewFollower(config Config) *Follower {
	f := &Follower{config: config, State: &model.State{Registry: model.NewRegistry()}}
	f.fatalErrors = make(chan error, 1)
	if config.FeedListener != nil {
		f.relay = feed.NewSource(feed.SourceConfig{
			Credentials:   config.Credentials,
			CaptureShard:  f.captureShard,
			RetainedBytes: relayRetainedBytes,
			GetStaleness:  func() time.Duration { return f.GetStaleness() },
			CheckServing:  func() error { return f.CheckReadiness() },
		})
	}
	f.Subscriber = feed.NewSubscriber(feed.SubscriberConfig{
		Credentials: config.Credentials, LocalAddress: config.LocalAddress,
		Controllers: config.Controllers, Peers: config.Peers,
		Sink: sink{f}, SinkLock: &f.RWMutex, Relay: f.relay,
	})
	f.Link = link.NewLink(link.Config{
		Credentials: config.Credentials, LocalAddress: config.LocalAddress,
		ListControllers: f.ListControllers, GetInfo: config.GetInfo, HandleQuery: config.HandleQuery,
	})
	if config.Monitor != nil {
		config.Monitor.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fathom_replica_staleness_seconds",
			Help: "Time since the replica was last known to be current with a quorum.",
		}, func() float64 { return f.GetStaleness().Seconds() }))
	}
	return f
}

// Run follows the feed until ctx ends, or until the feed has content that this build does not know.
func (f *Follower) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.Subscriber.Run(ctx) })
	group.Go(func() error { return f.Link.Run(ctx) })
	group.Go(func() error { return f.runDeferredWork(ctx) })
	group.Go(func() error {
		select {
		case err := <-f.fatalErrors:
			return err
		case <-ctx.Done():
			return nil
		}
	})
	if f.relay != nil {
		group.Go(func() error { return f.relay.Serve(ctx, f.config.FeedListener) })
	}
	return group.Wait()
}

// stopIfUnknown returns err, and makes Run return it too if it reports content from a newer release.
func (f *Follower) stopIfUnknown(err error) error {
	if errors.Is(err, model.ErrUnknownContent) {
		select {
		case f.fatalErrors <- fmt.Errorf("cannot follow the feed: %w", err):
		default:
		}
	}
	return err
}

// runDeferredWork completes what large changes have left, in steps between which others get the lock.
func (f *Follower) runDeferredWork(ctx context.Context) error {
	hasWork := func() bool {
		f.RLock()
		defer f.RUnlock()
		return f.State.HasDeferredWork()
	}
	for f.workDeferred.WaitUntil(ctx, hasWork) == nil && notify.Sleep(ctx, deferredWorkInterval) == nil {
		f.Lock()
		f.State.RunDeferredWork()
		f.Unlock()
	}
	return nil
}

func (f *Follower) captureShard(shard int) (feed.ShardSnapshot, error) {
	f.RLock()
	defer f.RUnlock()
	var chunks iter.Seq2[[]byte, error]
	if shard == model.SystemShard {
		chunks = f.State.Registry.Capture().Chunks()
	} else {
		chunks = f.State.Shards[shard].Capture().Chunks()
	}
	positions := f.State.Positions
	return feed.ShardSnapshot{
		Epoch: positions.Epoch, Index: positions.Indexes[shard], RegistryIndex: positions.Indexes[model.SystemShard],
		Encode: feed.NewChunkEncoder(chunks),
	}, nil
}

// sink applies the feed under the follower's write lock, which the subscriber holds except for a snapshot.
type sink struct{ *Follower }

func (s sink) NewLoader(shardCount int) feed.Loader {
	options := model.Options{IndexHosts: s.config.IndexHosts, IndexRules: true, ListDeletedPorts: s.config.IndexHosts}
	return newLoader(shardCount, options, s.stopIfUnknown, func(state *model.State) {
		s.Lock()
		defer s.Unlock()
		*s.State = *state
		s.config.Observer.HandleSnapshot()
		// Decoding leaves about as much garbage as the state's own size.
		go debug.FreeOSMemory()
	})
}

func (s sink) ApplyBatch(shard int, index uint64, records []*feed.Record) error {
	err := s.State.ApplyBatch(shard, index, records, s.config.Observer)
	if s.State.HasDeferredWork() {
		s.workDeferred.Broadcast()
	}
	return s.stopIfUnknown(err)
}

func (s sink) ApplyStatus(status model.FeedStatus) {
	s.config.Observer.HandleStatus(status)
}

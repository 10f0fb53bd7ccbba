// Package follower keeps the state of a frontend or gateway current from the feed.
package follower

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/renewal"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
)

// relayRetainedBytes is the log that a member keeps for other members. They use it only
// while no controller is current, when few changes are made.
const relayRetainedBytes = 4 << 20

// deferredWorkInterval separates the steps of deferred work, each of which holds the write lock for about 0.3 ms.
const deferredWorkInterval = time.Millisecond

// Config configures a Follower.
type Config struct {
	Credentials *auth.Credentials
	// LocalAddress, if valid, is the source address of connections.
	LocalAddress netip.Addr
	// Controllers and Peers are feed addresses of controllers and of other frontends and gateways.
	Controllers, Peers []string
	// IndexHosts enables model.Shard.PortsOnHost.
	IndexHosts bool
	// IndexLabels keeps the DNS labels of ports, and loads them when a shard lacks them.
	IndexLabels bool
	// Observer is called with the write lock held.
	Observer model.Observer
	// GetInfo and HandleQuery are those of link.ClientConfig.
	GetInfo     func() *feedv1.MemberInfo
	HandleQuery func(ctx context.Context, query []byte) ([]byte, error)
	// AnswerRegistration and HandleAwaitedHosts are those of link.ClientConfig.
	AnswerRegistration func(*queryv1.Registration) (*queryv1.RegistrationAnswer, error)
	HandleAwaitedHosts func(*queryv1.AwaitedHosts)
	// PredecessorID and PreparePeerBarrier are those of listing.Config. The latter is called with the write lock held.
	PredecessorID      uint64
	PreparePeerBarrier func() error
	// FeedListener, if set, serves the feed and tunnels to other members.
	FeedListener net.Listener
	// Monitor, if set, receives the replica's metrics.
	Monitor *daemon.Monitor
}

// Follower keeps a State current from the feed, and links its process to the controllers.
// The embedded lock guards State, whose address never changes. It may be held during calls of
// Acknowledge, PublishSettlement, GetStatus, GetGatewayMembership, CheckReadiness and the methods that return a staleness,
// but of no other method.
type Follower struct {
	sync.RWMutex
	State *model.State
	*feed.Subscriber
	*link.Client

	config Config
	relay  *feed.Source
	lister *lister
	// fatalErrors receives the first error that another feed source cannot cure.
	fatalErrors  chan error
	workDeferred notify.Signal
	// hasAllLabels is for heartbeats, which must not wait for the lock. loadPortLabels maintains it.
	hasAllLabels atomic.Bool
	// size belongs to the goroutine that calls getInfo.
	size sizeEstimator
}

// NewFollower returns a follower that starts with Run.
func NewFollower(config Config) *Follower {
	f := &Follower{config: config, State: &model.State{Registry: model.NewRegistry(), Failures: containment.NewRecorder()}}
	f.fatalErrors = make(chan error, 1)
	if config.FeedListener != nil {
		f.relay = feed.NewSource(feed.SourceConfig{
			CaptureShard:  f.captureShard,
			RetainedBytes: relayRetainedBytes,
			GetStaleness:  func(shard int) time.Duration { return f.GetShardStaleness(shard) },
			HasPortLabels: f.hasAllLabels.Load,
			CheckServing:  func(int) error { return f.Subscriber.CheckReadiness() },
		})
	}
	f.Subscriber = feed.NewSubscriber(feed.SubscriberConfig{
		Name:  config.Credentials.Identity().Name,
		Sink:  newSink(f),
		Relay: f.relay,
	})
	f.Client = link.NewClient(link.ClientConfig{
		Credentials:  config.Credentials,
		LocalAddress: config.LocalAddress,
		Controllers:  config.Controllers,
		Peers:        config.Peers,
		Subscriber:   f.Subscriber,
		Failures:     f.State.Failures,
		GetInfo:      f.getInfo,
		HandleQuery:  f.handleQuery,

		AnswerPeerBarrier:  f.answerPeerBarrier,
		AnswerRegistration: config.AnswerRegistration,
		HandleAwaitedHosts: config.HandleAwaitedHosts,
	})
	f.lister = newLister(f)
	if config.Monitor != nil {
		config.Monitor.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fathom_replica_staleness_seconds",
			Help: "Time since the replica was last known to be current with a quorum.",
		}, func() float64 { return f.GetStaleness().Seconds() }))
		config.Monitor.Registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "fathom_replica_links_opened_total", Help: "Links opened to controllers and to other members.",
		}, func() float64 { return float64(f.CountOpenedLinks()) }))
		failures := f.State.Failures
		config.Monitor.Registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "fathom_contained_errors_total", Help: "Internal errors that were limited to one tenant's record, packet, port or direct rule.",
		}, func() float64 { return float64(failures.CountFailures()) }))
	}
	return f
}

// CheckReadiness returns nil once every shard has caught up with a source, while the replica is verified. Its error names a
// controller that cannot be reached.
func (f *Follower) CheckReadiness() error {
	if err := cmp.Or(f.Subscriber.CheckReadiness(), f.lister.checkVerification()); err != nil {
		return errors.Join(err, f.GetLinkError())
	}
	return nil
}

// Run follows the feed until ctx ends, or until the feed has content that this build does not know.
func (f *Follower) Run(ctx context.Context) error {
	address := f.config.GetInfo().GetAddress()
	f.lister.update(func() { f.lister.member.SetAddress(address) })
	// The links outlive ctx, so that a drained process can announce its stop.
	stopped := ctx.Done()
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		select {
		case <-stopped:
			if f.config.GetInfo().GetIsDraining() {
				f.lister.announceStop(ctx)
			}
			cancel()
		case <-ctx.Done():
		}
		return nil
	})
	group.Go(func() error {
		f.lister.run(ctx)
		return nil
	})
	group.Go(func() error {
		f.Client.Run(ctx)
		return nil
	})
	group.Go(func() error {
		renewal.Run(ctx, &renewal.Renewer{
			Credentials: f.config.Credentials,
			GetPolicy:   f.getCertificatePolicy,
			Renew:       f.RenewCertificate,
		})
		return nil
	})
	group.Go(func() error { return f.runDeferredWork(ctx) })
	group.Go(func() error { return f.repairShards(ctx) })
	group.Go(func() error {
		select {
		case err := <-f.fatalErrors:
			return err
		case <-ctx.Done():
			return nil
		}
	})
	if f.config.IndexLabels {
		group.Go(func() error { return f.loadPortLabels(ctx) })
	}
	if f.relay != nil {
		group.Go(func() error { return f.ServePeers(ctx, f.config.FeedListener, f.relay) })
	}
	return group.Wait()
}

func (f *Follower) getInfo() *feedv1.MemberInfo {
	info := f.config.GetInfo()
	f.RLock()
	defer f.RUnlock()
	info.ReplicaMib = f.size.updateEstimate(f.State, func() {
		f.RUnlock()
		f.RLock()
	})
	return info
}

func (f *Follower) getCertificatePolicy() *certificatev1.Policy {
	f.RLock()
	defer f.RUnlock()
	return f.State.Registry.PacketKeys().GetCertificatePolicy()
}

// NotifyDeferredWork must follow a request for deferred work by a reader of State, which may still hold the lock.
func (f *Follower) NotifyDeferredWork() { f.workDeferred.Broadcast() }

// runDeferredWork completes what large changes have left, in steps between which others get the lock.
func (f *Follower) runDeferredWork(ctx context.Context) error {
	hasWork := func() bool {
		f.RLock()
		defer f.RUnlock()
		return f.State.HasDeferredWork()
	}
	for f.workDeferred.WaitUntil(ctx, hasWork) == nil && notify.Sleep(ctx, deferredWorkInterval) == nil {
		f.Lock()
		f.State.RunDeferredWork(f.config.Observer)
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
		Encode: containEncoder(feed.NewChunkEncoder(chunks)),
	}, nil
}

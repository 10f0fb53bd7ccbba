package link

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/renewal"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/witness"
)

const infoInterval = 100 * time.Millisecond

// ClientConfig configures the links of one frontend or gateway.
type ClientConfig struct {
	Credentials *auth.Credentials
	// LocalAddress, if valid, is the source address of connections.
	LocalAddress netip.Addr
	// Controllers and Peers are feed addresses of controllers and of members. Those in the membership are used as well.
	Controllers, Peers []string
	Subscriber         *feed.Subscriber
	// Failures, if set, is reported to the controllers.
	Failures *containment.Recorder
	// GetInfo is called about every 100 ms.
	GetInfo func() *feedv1.MemberInfo
	// HandleQuery runs in its own goroutine. Its context ends when the controller stops waiting.
	HandleQuery func(ctx context.Context, query []byte) ([]byte, error)
	// AnswerPeerBarrier serves the RequestPeerBarrier of another member.
	AnswerPeerBarrier func(peer auth.Identity, request *feedv1.PeerBarrierRequest) (*feedv1.PeerBarrier, error)
	// AnswerRegistration serves the RegistrarLink of another frontend, and HandleAwaitedHosts takes what a controller has passed
	// to SendAwaitedHosts. Both are nil for a gateway.
	AnswerRegistration func(*queryv1.Registration) (*queryv1.RegistrationAnswer, error)
	HandleAwaitedHosts func(*queryv1.AwaitedHosts)
}

// Client maintains the links of one member. Its methods are safe for concurrent use.
type Client struct {
	config                           ClientConfig
	controllerEndpoint, peerEndpoint *wire.Endpoint
	witnessStore                     *witness.Store
	progressStore                    *witness.ProgressStore
	hostPositions                    hostPositions
	relayGroups                      []*relayGroup
	startTime                        time.Time
	processID                        uint64
	// acknowledged, info and listing are immutable, and replaced only when their content changes.
	acknowledged atomic.Pointer[model.Positions]
	info         atomic.Pointer[feedv1.MemberInfo]
	listing      atomic.Pointer[feedv1.Listing]
	tasks        sync.WaitGroup
	openedCount  atomic.Uint64
	linkError    atomic.Pointer[error]
	// tickCount counts the heartbeat intervals in which this process ran, and ticked fires after each.
	tickCount atomic.Int64
	ticked    notify.Signal
	// ClearanceDue fires when a frontend should call PublishClearance, which it need not unless isClearanceAwaited is true.
	ClearanceDue       notify.Signal
	isClearanceAwaited atomic.Bool
	// isClearanceUrgent is true from RequestUrgentClearance to the next PublishClearance.
	isClearanceUrgent atomic.Bool

	mutex   sync.Mutex
	uplinks []*uplink
	// routes is keyed by a controller's feed address.
	routes             map[string]*route
	supersededSessions []*queryv1.SessionRecord
}

// NewClient returns a client that starts with Run.
func NewClient(config ClientConfig) *Client {
	c := &Client{
		config:             config,
		controllerEndpoint: wire.NewEndpoint(config.Credentials, Protocol, auth.RoleController),
		peerEndpoint:       wire.NewEndpoint(config.Credentials, Protocol, auth.RoleFrontend, auth.RoleGateway),
		witnessStore:       witness.OpenStore(config.Credentials),
		progressStore:      witness.OpenProgressStore(config.Credentials),
		startTime:          time.Now(),
		processID:          rand.Uint64() | 1,
		routes:             map[string]*route{},
	}
	c.relayGroups = c.newRelayGroups()
	c.peerEndpoint.LocalAddress = config.LocalAddress
	renewal.AddService(c.peerEndpoint, config.Credentials, c.RenewCertificate)
	c.acknowledged.Store(&model.Positions{})
	c.listing.Store(&feedv1.Listing{ProcessId: c.processID})
	return c
}

// GetProcessID returns the random number, never 0, by which the server list names this process.
func (c *Client) GetProcessID() uint64 { return c.processID }

// Acknowledge tells the controllers that positions are in force here. It does not block or retain positions.
func (c *Client) Acknowledge(positions model.Positions) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.acknowledged.Load()
	if previous.Covers(positions) {
		return
	}
	c.acknowledged.Store(new(previous.Advance(positions)))
	c.progressStore.RequestSave()
	for _, current := range c.uplinks {
		current.sendUrgentAcknowledgement()
	}
}

// Run keeps the links, and runs the subscriber, until ctx ends.
func (c *Client) Run(ctx context.Context) {
	defer c.tasks.Wait()
	c.refreshInfo()
	c.tasks.Go(func() { c.config.Subscriber.Run(ctx) })
	// Heartbeats do not wait for GetInfo, so a member that is merely busy does not appear to have failed.
	c.tasks.Go(func() { c.sendHeartbeats(ctx) })
	for range peerLinkCount {
		c.tasks.Go(func() { c.maintainPeerLink(ctx) })
	}
	// The links to the controllers end after the last refreshInfo, so that they can report a drain.
	routeContext, stopRoutes := context.WithCancel(context.WithoutCancel(ctx))
	defer stopRoutes()
	c.tasks.Go(func() { c.progressStore.Run(routeContext, c.getAcknowledgedProgress) })
	for isRunning := true; isRunning; {
		c.updateRoutes(routeContext)
		isRunning = notify.Sleep(ctx, infoInterval) == nil
		c.refreshInfo()
	}
}

func (c *Client) refreshInfo() {
	info := c.config.GetInfo()
	info.FeatureVersion = uint32(feature.Latest)
	info.StartTimeUs = c.startTime.UnixMicro()
	info.Release = feature.GetRelease()
	if !info.EqualVT(c.info.Load()) {
		c.info.Store(info)
	}
}

// readClock returns the time by which links are judged. It stands still while
// this process is stalled or short of CPU time, because no link is to blame for that.
func (c *Client) readClock() time.Duration {
	return time.Duration(c.tickCount.Load()) * feed.HeartbeatInterval
}

func (c *Client) sendHeartbeats(ctx context.Context) {
	for notify.Sleep(ctx, feed.HeartbeatInterval) == nil {
		c.tickCount.Add(1)
		c.mutex.Lock()
		for _, current := range c.uplinks {
			current.path.poll(current.conn.NetConn())
			// A member that receives nothing would otherwise look healthy until its TCP window is full.
			if current.path.getStallDuration() < c.config.Subscriber.ExtendTimeout(pathTimeout) {
				current.requests.wake()
			}
		}
		c.mutex.Unlock()
		c.ticked.Broadcast()
	}
}

// extendLinkTimeout extends a timeout that starts dials to peers only up to dialTimeout. The round trip may be out of date,
// and if it is not, no such dial succeeds.
func (c *Client) extendLinkTimeout(timeout time.Duration) time.Duration {
	return max(timeout, min(c.config.Subscriber.ExtendTimeout(timeout), dialTimeout))
}

// isCutOff reports whether the path of every direct link to a controller is down.
func (c *Client) isCutOff() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(c.uplinks, func(current *uplink) bool {
		return current.IsController && current.relayAddress == "" && !current.isPathDown()
	})
}

// updateRoutes starts a route to each known controller, and stops those to controllers that are gone.
func (c *Client) updateRoutes(ctx context.Context) {
	learned := c.config.Subscriber.ListControllers()
	addresses := slices.Concat(c.config.Controllers, learned)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, address := range addresses {
		if c.routes[address] == nil {
			c.routes[address] = c.startRoute(ctx, address)
		}
	}
	for address, running := range c.routes {
		if !slices.Contains(addresses, address) && !running.current.Load().isWorking(linkTimeout) {
			running.stop()
			delete(c.routes, address)
		}
	}
}

// GetLinkError returns the latest failure to connect to a controller, or nil if a link to one has been opened since.
func (c *Client) GetLinkError() error {
	if err := c.linkError.Load(); err != nil {
		return *err
	}
	return nil
}

// CountOpenedLinks returns the number of links that the client has opened, to controllers and to other members.
func (c *Client) CountOpenedLinks() uint64 { return c.openedCount.Load() }

func (c *Client) runUplink(ctx context.Context, added *uplink) error {
	c.openedCount.Add(1)
	c.mutex.Lock()
	c.uplinks = append(c.uplinks, added)
	c.mutex.Unlock()
	err := added.run(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.uplinks = slices.DeleteFunc(c.uplinks, func(listed *uplink) bool { return listed == added })
	return err
}

package link

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/time/rate"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
)

const (
	redialDelay = 200 * time.Millisecond
	// dialTimeout is below the kernel's first SYN retransmission, so a new attempt notices a healed partition.
	dialTimeout = 900 * time.Millisecond
	// silenceTimeout is the silence after which a link is replaced, which ends its queries and snapshots.
	// It outlasts TCP's retransmissions and a busy controller's stalls. The other links serve meanwhile.
	silenceTimeout = 1500 * time.Millisecond
	// maxTunnelDelay bounds the time between two rounds of tunnel attempts.
	maxTunnelDelay = 2 * time.Second
)

// route keeps a working link to one controller: a direct one if possible, and otherwise one through a tunnel.
type route struct {
	client  *Client
	address string
	stop    context.CancelFunc
	// current is nil before the first link. adoptionMutex is held while it is replaced.
	current       atomic.Pointer[uplink]
	adoptionMutex sync.Mutex
	warnings      rate.Sometimes
}

func (c *Client) startRoute(ctx context.Context, address string) *route {
	ctx, stop := context.WithCancel(ctx)
	r := &route{client: c, address: address, stop: stop, warnings: rate.Sometimes{Interval: time.Minute}}
	c.tasks.Go(func() { r.maintainDirectLink(ctx) })
	for _, group := range c.relayGroups {
		c.tasks.Go(func() { r.maintainTunnel(ctx, group) })
	}
	return r
}

// needsLink reports whether a tunnel, or else a direct link, would improve on the current one.
func (r *route) needsLink(isTunnel bool) bool {
	current := r.current.Load()
	// A new direct link would be as slow as the current one. A tunnel may not be, and its dials are paced.
	if !isTunnel {
		return !current.isWorking(r.client.config.Subscriber.ExtendTimeout(silenceTimeout)) || current.relayAddress != ""
	}
	if !current.isWorking(silenceTimeout) {
		return true
	}
	// A member that is cut from all controllers has nothing to lose, so it does not wait for silenceTimeout.
	return current.isPathDown() && r.client.isCutOff()
}

func (r *route) maintainDirectLink(ctx context.Context) {
	for {
		if r.needsLink(false) {
			r.connect(ctx, "", nil)
		}
		if notify.Sleep(ctx, redialDelay/2+rand.N(redialDelay/2)) != nil {
			return
		}
	}
}

// maintainTunnel tries the members of group as relays. Its own delays separate the attempts that relays refuse.
func (r *route) maintainTunnel(ctx context.Context, group *relayGroup) {
	delays := &backoff.ExponentialBackOff{
		InitialInterval:     2 * feed.HeartbeatInterval,
		MaxInterval:         maxTunnelDelay,
		Multiplier:          2,
		RandomizationFactor: 0.25,
	}
	for delay := pathTimeout; notify.Sleep(ctx, delay) == nil; delay = delays.NextBackOff() {
		err := r.client.ticked.WaitUntil(ctx, func() bool {
			isNeeded := r.needsLink(true)
			if !isNeeded {
				delays.Reset()
			}
			return isNeeded
		})
		if err != nil {
			return
		}
		if relayAddress := group.drawAddress(); relayAddress != "" && group.waitForTurn(ctx, func() bool { return r.needsLink(true) }) {
			r.client.tasks.Go(func() { r.connect(ctx, relayAddress, group) })
		}
	}
}

// connect opens a link through relayAddress of group, or a direct one for "" and nil, and adopts it if it is still needed.
func (r *route) connect(ctx context.Context, relayAddress string, group *relayGroup) {
	startTime := time.Now()
	dialContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := r.client.dialController(dialContext, &feedv1.Hello{TunnelTarget: r.address}, relayAddress)
	if group != nil {
		group.recordDial(time.Since(startTime))
	}
	// A further handshake on a slow link would be closed unused.
	if err == nil && !r.needsLink(relayAddress != "") {
		socket.Close()
		return
	}
	var conn *wire.Conn
	if err == nil {
		conn, err = r.client.controllerEndpoint.StartClient(dialContext, socket)
	}
	if err != nil {
		// A relay refuses by closing the tunnel, which is no cause for a warning.
		if relayAddress != "" || ctx.Err() != nil {
			slog.Debug("cannot link to controller", "controller", r.address, "relay", relayAddress, "error", err)
			return
		}
		r.client.linkError.Store(new(fmt.Errorf("cannot link to controller %s: %w", r.address, err)))
		r.warnings.Do(func() { slog.Warn("cannot link to controller", "controller", r.address, "error", err) })
		return
	}
	r.adoptionMutex.Lock()
	defer r.adoptionMutex.Unlock()
	if !r.needsLink(relayAddress != "") {
		conn.Close()
		return
	}
	// The controller closes the previous link, so it never sees this member without one.
	adopted := r.client.newUplink(conn, r.address, relayAddress)
	r.current.Store(adopted)
	r.client.linkError.Store(nil)
	slog.Info("linked to controller", "controller", r.address, "relay", relayAddress)
	r.client.tasks.Go(func() {
		if err := r.client.runUplink(ctx, adopted); ctx.Err() == nil {
			slog.Info("link ended", "controller", r.address, "relay", relayAddress, "error", err)
		}
	})
}

// dialController returns a byte stream to hello.TunnelTarget: a tunnel through relayAddress, or a socket for "".
func (c *Client) dialController(ctx context.Context, hello *feedv1.Hello, relayAddress string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if relayAddress == "" {
		return wire.NewDialer(c.config.LocalAddress).DialContext(ctx, "tcp", hello.TunnelTarget)
	}
	conn, err := c.peerEndpoint.Dial(ctx, relayAddress)
	if err != nil {
		return nil, err
	}
	if err := conn.WriteMessage(hello); err != nil {
		conn.Close()
		return nil, err
	}
	return conn.Stream(), nil
}

package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
)

const (
	// peerLinkCount is the number of links to other members while some shard has no current controller.
	peerLinkCount = 3
	// peerTrialTime is the time after which a link to a member that supplies no shard is replaced.
	peerTrialTime = time.Second
	// maxTunnelHops is the number of members that a tunnel may pass.
	maxTunnelHops = 3
)

// maintainPeerLink tries one member after another, for as long as the subscriber needs them.
func (c *Client) maintainPeerLink(ctx context.Context) {
	for notify.Sleep(ctx, redialDelay) == nil {
		if !c.needsPeerFeed() {
			continue
		}
		for _, index := range rand.Perm(len(c.relayGroups)) {
			if address := c.relayGroups[index].drawAddress(); address != "" {
				slog.Debug("link ended", "member", address, "error", c.runPeerLink(ctx, address))
				break
			}
		}
	}
}

// needsPeerFeed reports whether a member may be ahead of this one. Controllers that are merely slow are so for all members.
func (c *Client) needsPeerFeed() bool {
	subscriber := c.config.Subscriber
	isStale := c.isCutOff() || subscriber.CheckReadiness() != nil || subscriber.GetStaleness() > silenceTimeout
	return isStale && !subscriber.IsBehindSources() && subscriber.NeedsMemberSources()
}

func (c *Client) runPeerLink(ctx context.Context, address string) error {
	dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
	defer cancelDial()
	conn, err := c.peerEndpoint.Dial(dialContext, address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	added := c.newUplink(conn, address, "")
	c.tasks.Go(func() {
		for notify.Sleep(ctx, peerTrialTime) == nil {
			if !c.config.Subscriber.IsSource(&added.Upstream) {
				cancel()
			}
		}
	})
	return c.runUplink(ctx, added)
}

// ServePeers gives other members the feed of source, which it runs, and tunnels to the controllers, until ctx ends.
func (c *Client) ServePeers(ctx context.Context, listener net.Listener, source *feed.Source) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { source.Run(ctx) })
	return c.peerEndpoint.Serve(ctx, listener, func(ctx context.Context, conn *wire.Conn) {
		var hello feedv1.Hello
		err := conn.ReadMessageWithTimeout(&hello, linkTimeout)
		switch {
		case err != nil:
		case hello.TunnelTarget != "":
			err = c.serveTunnel(ctx, conn, &hello)
		case hello.SendsRegistrations:
			err = c.serveRegistrations(conn)
		case hello.PeerBarrier != nil:
			err = c.servePeerBarrier(conn, hello.PeerBarrier)
		default:
			err = c.newPeerDownlink(conn).serve(ctx, source)
		}
		slog.Debug("connection ended", "member", conn.Peer.String(), "tunnel_target", hello.TunnelTarget, "error", err)
	})
}

// newPeerDownlink returns a link whose first frame names the controllers, because all that the peer is configured
// with may have been replaced. It names the gateways too, which a gateway that restarts without a controller needs for detours.
func (c *Client) newPeerDownlink(conn *wire.Conn) *downlink {
	subscriber := c.config.Subscriber
	unsent := &feedv1.Membership{
		ControllerFeedAddresses: subscriber.ListControllers(), Gateways: subscriber.GetGatewayMembership().GetGateways(),
	}
	added := newDownlink(conn)
	added.completeFrame = func(frame *feedv1.Frame) {
		frame.Membership = unsent
		unsent = nil
	}
	return added
}

// serveTunnel connects conn to a controller along this member's own path. It serves only a controller
// with which it has a working link, so it reaches no other address, and adds no load to a failed controller.
func (c *Client) serveTunnel(ctx context.Context, conn *wire.Conn, hello *feedv1.Hello) error {
	var current *uplink
	c.mutex.Lock()
	if known := c.routes[hello.TunnelTarget]; known != nil {
		current = known.current.Load()
	}
	c.mutex.Unlock()
	if !current.isWorking(c.extendLinkTimeout(pathTimeout)) || current.isPathDown() {
		return errors.New("this member has no working link to the controller")
	}
	if hello.HopCount >= maxTunnelHops {
		return fmt.Errorf("hop_count %d: expected fewer than %d", hello.HopCount, maxTunnelHops)
	}
	hello.HopCount++
	target, err := c.dialController(ctx, hello, current.relayAddress)
	if err != nil {
		return err
	}
	defer target.Close()
	if err := conn.SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	// Each end closes a silent link. The keep-alive ends the tunnel if neither end can be heard.
	if socket, isTCP := conn.NetConn().(*net.TCPConn); isTCP {
		_ = socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true})
	}
	results := make(chan error, 2)
	copyBytes := func(destination io.Writer, source io.Reader) {
		_, err := io.Copy(destination, source)
		results <- err
	}
	go copyBytes(target, conn.Stream())
	go copyBytes(conn.Stream(), target)
	return <-results
}

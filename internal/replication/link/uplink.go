package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
)

// uplink is the dialing end of a link.
type uplink struct {
	feed.Upstream
	client *Client
	conn   *wire.Conn
	// relayAddress is the feed address of the member that tunnels the link, or "" for a direct link.
	relayAddress string
	requests     *outbox[feedv1.Request]
	// readStartedAt is nil while a frame is being applied, so that a slow sink does not count as silence.
	readStartedAt atomic.Pointer[time.Time]
	isClosed      atomic.Bool

	mutex            sync.Mutex
	sentAcknowledged *model.Positions
	sentInfo         *feedv1.MemberInfo
	isPrompt         bool
	awaited          model.Positions
}

func (c *Client) newUplink(conn *wire.Conn, address, relayAddress string) *uplink {
	u := &uplink{client: c, conn: conn, relayAddress: relayAddress, requests: newOutbox[feedv1.Request]()}
	u.Upstream = feed.Upstream{Address: address, IsController: conn.Peer.Role == auth.RoleController, Send: u.requests.send}
	return u
}

// isWorking reports whether u exists, is open and has not been silent for maxSilence.
func (u *uplink) isWorking(maxSilence time.Duration) bool {
	if u == nil || u.isClosed.Load() {
		return false
	}
	startedAt := u.readStartedAt.Load()
	return startedAt == nil || time.Since(*startedAt) < maxSilence
}

// run serves the link until it fails or ctx ends.
func (u *uplink) run(ctx context.Context) error {
	defer u.isClosed.Store(true)
	defer u.conn.Close()
	if err := u.conn.WriteMessage(&feedv1.Hello{}); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { u.conn.Close() })
	u.requests.wake()
	group.Go(func() error { return u.requests.run(ctx, u.writeRequest) })
	group.Go(func() error { return u.readFrames(ctx) })
	return group.Wait()
}

func (u *uplink) writeRequest(request *feedv1.Request) error {
	if u.IsController {
		u.addReport(request)
	}
	return u.conn.WriteMessage(request)
}

func (u *uplink) addReport(request *feedv1.Request) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if acknowledged := u.client.acknowledged.Load(); acknowledged != u.sentAcknowledged {
		request.Acknowledged = acknowledged.Encode()
		u.sentAcknowledged = acknowledged
	}
	if info := u.client.info.Load(); info != u.sentInfo {
		request.Info = info
		u.sentInfo = info
	}
}

// sendUrgentAcknowledgement sends the acknowledged positions now if the controller is waiting for them.
func (u *uplink) sendUrgentAcknowledgement() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	sent := u.sentAcknowledged
	if sent != nil && sent != u.client.acknowledged.Load() && (u.isPrompt || !sent.Covers(u.awaited)) {
		u.requests.wake()
	}
}

func (u *uplink) readFrames(ctx context.Context) error {
	subscriber := u.client.config.Subscriber
	subscriber.AddUpstream(&u.Upstream)
	defer subscriber.RemoveUpstream(&u.Upstream)
	queries := &queryReceiver{conn: u.conn, handle: u.client.config.HandleQuery}
	for {
		var frame feedv1.Frame
		u.readStartedAt.Store(new(time.Now()))
		if err := u.conn.ReadMessageWithTimeout(&frame, linkTimeout); err != nil {
			return err
		}
		u.readStartedAt.Store(nil)
		subscriber.HandleFrame(&u.Upstream, &frame)
		if !u.IsController {
			continue
		}
		for _, query := range frame.Queries {
			queries.receiveQuery(ctx, query)
		}
		if frame.NeedsPromptAcknowledgements != nil || frame.Awaited != nil {
			u.recordUrgency(&frame)
			u.sendUrgentAcknowledgement()
		}
	}
}

func (u *uplink) recordUrgency(frame *feedv1.Frame) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if frame.NeedsPromptAcknowledgements != nil {
		u.isPrompt = *frame.NeedsPromptAcknowledgements
	}
	u.awaited = u.awaited.Advance(model.DecodePositions(frame.Awaited))
}

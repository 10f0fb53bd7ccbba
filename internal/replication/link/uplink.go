package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/base/notify"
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
	// frameTimer is stopped while a frame is being applied, so that a slow sink does not count as silence.
	frameTimer readTimer
	// requestTimer runs while the controller's heartbeats say that it receives no requests.
	requestTimer readTimer
	path         pathMonitor
	isClosed     atomic.Bool
	// sentListing belongs to the writing goroutine.
	sentListing *feedv1.Listing

	mutex            sync.Mutex
	sentAcknowledged *model.Positions
	sentInfo         *feedv1.MemberInfo
	settlements      settlementQueue
	clearances       clearanceQueue
	sentWitnessState *witnessv1.State
	sentFailures     *containment.Report
	sentProgress     *witnessv1.Progress
	isImmediate      bool
	awaited          model.Positions
}

func (c *Client) newUplink(conn *wire.Conn, address, relayAddress string) *uplink {
	u := &uplink{client: c, conn: conn, relayAddress: relayAddress, requests: newOutbox[feedv1.Request]()}
	u.Upstream = feed.Upstream{Address: address, IsController: conn.Peer.Role == auth.RoleController, Send: u.requests.send}
	return u
}

// isWorking reports whether u exists, is open and has not been silent for maxSilence in either direction. Frames
// alone prove nothing about requests: they arrive without TCP acknowledgements until the congestion window is full.
func (u *uplink) isWorking(maxSilence time.Duration) bool {
	if u == nil || u.isClosed.Load() {
		return false
	}
	now := u.client.readClock()
	return max(u.frameTimer.getElapsed(now), u.requestTimer.getElapsed(now)) <= maxSilence
}

func (u *uplink) isPathDown() bool {
	return u.path.getStallDuration() >= u.client.extendLinkTimeout(pathTimeout)
}

// run serves the link until it fails or ctx ends.
func (u *uplink) run(ctx context.Context) error {
	defer u.isClosed.Store(true)
	defer u.conn.Close()
	if err := u.conn.WriteMessage(&feedv1.Hello{}); err != nil {
		return err
	}
	group, linkContext := errgroup.WithContext(context.WithoutCancel(ctx))
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(linkContext, func() {
		cancel()
		u.conn.Close()
	})
	u.requests.wake()
	group.Go(func() error { return u.requests.run(linkContext, u.writeRequest) })
	group.Go(func() error { return u.readFrames(ctx) })
	group.Go(func() error {
		<-ctx.Done()
		u.announceStop(linkContext)
		return ctx.Err()
	})
	return group.Wait()
}

// announceStop keeps a controller from taking a drained member for a failed one. linkContext ends with the link.
func (u *uplink) announceStop(linkContext context.Context) {
	if u.IsController && u.client.info.Load().GetIsDraining() {
		u.requests.send(func(request *feedv1.Request) { request.IsLast = true })
		_ = notify.Sleep(linkContext, stopTimeout) // The link ends either way.
	}
}

func (u *uplink) writeRequest(request *feedv1.Request) error {
	if u.IsController {
		u.addReport(request)
		u.addListing(request)
	}
	u.client.config.Subscriber.SetSendTime(request)
	return u.conn.WriteMessage(request)
}

func (u *uplink) addReport(request *feedv1.Request) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if acknowledged := u.client.acknowledged.Load(); acknowledged != u.sentAcknowledged {
		request.Acknowledged = acknowledged.Encode()
		u.sentAcknowledged = acknowledged
	}
	request.Settlements = u.settlements.unsent
	u.settlements.unsent = nil
	request.Clearance = u.clearances.takeClearance()
	u.addFailures(request)
	if info := u.client.info.Load(); info != u.sentInfo {
		request.Info = info
		u.sentInfo = info
	}
	if state := u.client.witnessStore.GetState(); state != u.sentWitnessState {
		request.WitnessState = state
		u.sentWitnessState = state
	}
	if progress := u.client.progressStore.GetProgress(); progress != u.sentProgress {
		request.Progress = progress
		u.sentProgress = progress
	}
}

// sendUrgentAcknowledgement sends the acknowledged positions now if the controller is waiting for them.
func (u *uplink) sendUrgentAcknowledgement() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	sent := u.sentAcknowledged
	if sent != nil && sent != u.client.acknowledged.Load() && (u.isImmediate || !sent.Covers(u.awaited)) {
		u.requests.wake()
	}
}

// readFrames applies together the frames that arrived while the previous ones were applied. Each call of the
// sink waits for the readers of its lock, so one call per frame would fall behind without a limit.
func (u *uplink) readFrames(ctx context.Context) error {
	subscriber := u.client.config.Subscriber
	subscriber.AddUpstream(&u.Upstream)
	defer subscriber.RemoveUpstream(&u.Upstream)
	queue := newFrameQueue()
	var handler sync.WaitGroup
	handler.Go(func() { u.handleFrames(ctx, queue) })
	defer handler.Wait()
	defer close(queue.frames)
	for {
		frame := &feedv1.Frame{}
		u.frameTimer.start(u.client.readClock())
		if err := u.conn.ReadMessageWithTimeout(frame, linkTimeout); err != nil {
			return err
		}
		u.frameTimer.stop()
		queued := weighFrame(frame)
		switch {
		case !queue.capacity.TryAcquire(queued.weight):
			// The heartbeat that would stop the timer cannot be read until the sink has made progress.
			u.requestTimer.stop()
			_ = queue.capacity.Acquire(context.Background(), queued.weight) // The handler takes frames also after ctx has ended.
		case frame.IsRequestOverdue:
			u.requestTimer.start(u.client.readClock())
		case frame.Heartbeat != nil:
			u.requestTimer.stop()
		}
		queue.frames <- queued
	}
}

func (u *uplink) handleFrames(ctx context.Context, queue frameQueue) {
	queries := &queryReceiver{conn: u.conn, handle: u.client.config.HandleQuery}
	for first := range queue.frames {
		frames := queue.takeFrames(first)
		if ctx.Err() != nil {
			continue
		}
		u.client.config.Subscriber.HandleFrames(&u.Upstream, frames...)
		if !u.IsController {
			continue
		}
		for _, frame := range frames {
			if update := frame.WitnessUpdate; update != nil {
				u.client.tasks.Go(func() { u.client.witnessStore.ApplyUpdate(update) })
			}
			u.client.progressStore.AddProgress(frame.Progress)
			for _, query := range frame.Queries {
				queries.receiveQuery(ctx, query)
			}
			u.receiveClearanceRequests(frame)
			if frame.NeedsImmediateAcknowledgements != nil || frame.Awaited != nil {
				u.recordUrgency(frame)
				u.sendUrgentAcknowledgement()
			}
		}
	}
}

func (u *uplink) recordUrgency(frame *feedv1.Frame) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if frame.NeedsImmediateAcknowledgements != nil {
		u.isImmediate = *frame.NeedsImmediateAcknowledgements
	}
	u.awaited = u.awaited.Advance(model.DecodePositions(frame.Awaited))
}

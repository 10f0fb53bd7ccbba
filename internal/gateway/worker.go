package gateway

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/base/expirylog"
	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/gateway/xdp"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

const (
	// maxReadDuration is how long an overloaded worker reads a queue for each turn that it serves. Its ratio to a
	// turn is the overload, as a multiple of the forwarding rate, up to which the socket is kept drained.
	maxReadDuration = 2 * time.Millisecond
	// If a receive queue grows beyond floodFillRatio during minFloodReadCount reads, the throttle starts without
	// waiting for a tenant's queue to fill. Fewer reads mean that the worker was paused, not flooded.
	floodFillRatio    = 0.4
	minFloodReadCount = 8
	// xdpRetryInterval is how soon frames are offered again to an interface whose queue was full.
	xdpRetryInterval = time.Millisecond
)

// receiveQueue is a UDP socket or an AF_XDP socket.
type receiveQueue interface {
	Descriptor() int
	Read() (datagrams []packet.Datagram, isDrained bool, err error)
	// ReadFillRatio returns the used share of the kernel's queue.
	ReadFillRatio() (float64, error)
	// ReadStatistics may be called from any goroutine.
	ReadStatistics() (underlay.Statistics, error)
}

type udpQueue struct {
	throttle
	reader *underlay.Reader
}

func (q *udpQueue) Descriptor() int { return q.socket.Descriptor() }

func (q *udpQueue) Read() ([]packet.Datagram, bool, error) { return q.reader.Read(q.socket) }

func (q *udpQueue) ReadFillRatio() (float64, error) {
	statistics, err := q.socket.ReadStatistics()
	return float64(statistics.QueuedBytes) / float64(statistics.QueueLimitBytes), err
}

// worker moves datagrams between its sockets and one core.Forwarder, in one goroutine.
type worker struct {
	udp udpQueue
	// queues has udp, followed by any AF_XDP sockets and an uplinkQueue.
	queues    []receiveQueue
	poller    *underlay.Poller
	moderator *moderator
	output    output
	forwarder *core.Forwarder
	// starvation is that of the Datapath.
	starvation *starvationMeter
	// expiredPackets may be nil.
	expiredPackets *expirylog.Log
	// usesThrottle is false with a configured capacity, which leaves time to read every packet.
	usesThrottle bool
	// emptyAt holds, for each queue, the worker's busy time when the queue was last empty. The busy time
	// since then bounds the queueing delay of its datagrams.
	emptyAt []time.Duration

	// passCount is incremented before and after each pass, so it is odd while a decided packet may be unsent.
	passCount atomic.Uint64
	// busyNanoseconds is the total duration of the passes.
	busyNanoseconds atomic.Int64
	// isOverloaded is true while the forwarder has a backlog.
	isOverloaded atomic.Bool
}

func newWorker(address netip.AddrPort, gateway *core.Gateway, config *core.Config) (*worker, error) {
	socket, err := underlay.Listen(address, underlay.Options{ReusePort: true})
	if err != nil {
		return nil, err
	}
	w := &worker{output: output{socket: socket, writer: underlay.NewWriter()}, usesThrottle: config.Capacity == 0}
	w.forwarder = gateway.NewForwarder(&w.output)
	w.udp = udpQueue{throttle{socket: socket, forwarder: w.forwarder}, underlay.NewReader(underlay.DefaultBatchSize)}
	if err := w.open(); err != nil {
		return nil, errors.Join(err, w.close())
	}
	return w, nil
}

func (w *worker) open() (err error) {
	if w.poller, err = underlay.NewPoller(); err != nil {
		return err
	}
	if w.moderator, err = newModerator(); err != nil {
		return err
	}
	if w.output.guard, err = underlay.NewNeighborGuard(w.udp.socket); err != nil {
		return err
	}
	return w.addQueue(&w.udp)
}

func (w *worker) addQueue(queue receiveQueue) error {
	w.queues = append(w.queues, queue)
	w.emptyAt = append(w.emptyAt, 0)
	return w.poller.AddDescriptor(queue.Descriptor(), 0)
}

func (w *worker) addXDPSocket(socket *xdp.Socket) error {
	w.output.xdpSocket = socket
	return w.addQueue(socket)
}

func (w *worker) close() error {
	err := w.udp.socket.Close()
	if w.poller != nil {
		err = errors.Join(err, w.poller.Close())
	}
	if w.moderator != nil {
		err = errors.Join(err, w.moderator.timer.Close())
	}
	if w.output.guard != nil {
		err = errors.Join(err, w.output.guard.Close())
	}
	return err
}

// pass is one round over a worker's queues.
type pass struct {
	startedAt time.Time
	// now is the last reading of the clock.
	now time.Time
	// hasMoreWork is set if a queue or the backlog has packets that could be handled at once.
	hasMoreWork bool
	// dueAt is when the next pass is due without a new datagram, or the zero time.
	dueAt time.Time
}

func (w *worker) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, w.poller.Wake)()
	for ctx.Err() == nil {
		now := time.Now()
		current := pass{startedAt: now, now: now}
		if err := w.runPass(&current); err != nil {
			return err
		}
		if err := w.waitForWork(&current); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) waitForWork(finished *pass) error {
	if !finished.hasMoreWork && !w.moderator.isActive {
		_, err := w.poller.Wait(finished.dueAt)
		return err
	}
	for _, queue := range w.queues {
		if err := w.poller.Suspend(queue.Descriptor(), 0); err != nil {
			return err
		}
	}
	if delay := moderationInterval - finished.now.Sub(finished.startedAt); !finished.hasMoreWork && delay > 0 {
		return w.moderator.sleep(delay)
	}
	return nil
}

func (w *worker) runPass(current *pass) error {
	w.passCount.Add(1)
	defer w.passCount.Add(1)
	for index := range w.queues {
		if err := w.receive(current, index); err != nil {
			return err
		}
	}
	if !current.hasMoreWork {
		w.forwarder.NotifyDrained()
	}
	w.startBatch(current.now)
	current.dueAt = w.forwarder.Poll(current.now)
	current.hasMoreWork = current.hasMoreWork || current.dueAt.Equal(current.now)
	if w.output.hasUnsentFrames() {
		w.output.Flush()
		current.dueAt = current.now.Add(xdpRetryInterval)
	}
	if len(w.queues) > 1 && current.dueAt.IsZero() {
		current.dueAt = current.now.Add(maxXDPIdleTime)
	}
	current.now = time.Now()
	w.busyNanoseconds.Add(int64(current.now.Sub(current.startedAt)))
	w.isOverloaded.Store(w.forwarder.HasBacklog())
	if w.usesThrottle {
		return w.udp.update(current.now)
	}
	return nil
}

// receive reads a queue until it is empty, or for maxReadDuration.
func (w *worker) receive(current *pass, queueIndex int) error {
	queue := w.queues[queueIndex]
	deadline := current.now.Add(maxReadDuration)
	var initialRatio float64
	readCount := 0
	for ; current.now.Before(deadline); readCount++ {
		busyTime := time.Duration(w.busyNanoseconds.Load()) + current.now.Sub(current.startedAt)
		w.startBatch(time.Now())
		datagrams, isDrained, err := queue.Read()
		if err != nil {
			return err
		}
		w.moderator.recordSenders(current.now, datagrams)
		w.forwarder.SetQueueingDelay(busyTime - w.emptyAt[queueIndex])
		if inbound, isInbound := queue.(*uplinkQueue); isInbound {
			w.forwarder.ReceiveInbound(current.now, datagrams, inbound.HasValidChecksums())
		} else {
			w.forwarder.Receive(current.now, datagrams)
		}
		current.now = time.Now()
		if isDrained {
			w.emptyAt[queueIndex] = busyTime
			return nil
		}
		if readCount == 0 {
			if initialRatio, err = queue.ReadFillRatio(); err != nil {
				return err
			}
		}
	}
	current.hasMoreWork = true
	ratio, err := queue.ReadFillRatio()
	if readCount >= minFloodReadCount && ratio > max(initialRatio, floodFillRatio) {
		w.forwarder.MarkLongestQueuesAsFloods()
		w.udp.requestUpdate()
	}
	return err
}

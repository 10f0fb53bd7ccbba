package gateway

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/gateway/xdp"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

const (
	// maxEnqueueReadCount is how many reads an overloaded worker makes for each batch that it forwards.
	// It is the overload, as a multiple of the forwarding rate, up to which the socket is kept drained.
	maxEnqueueReadCount = 32
	// A receive queue moves to the backlog from backlogFillRatio. If it still grows beyond
	// floodFillRatio, the throttle starts without waiting for a tenant's queue to fill.
	backlogFillRatio, floodFillRatio = 0.25, 0.4
	// xdpRetryInterval is how soon frames are offered again to an interface whose queue was full.
	xdpRetryInterval = time.Millisecond
)

// receiveQueue is a UDP socket or an AF_XDP socket.
type receiveQueue interface {
	Read() (datagrams []packet.Datagram, isDrained bool, err error)
	// ReadFillRatio returns the used share of the kernel's queue.
	ReadFillRatio() (float64, error)
	// ReadStatistics may be called from any goroutine.
	ReadStatistics() (underlay.Statistics, error)
}

type udpQueue struct {
	throttle
	reader *underlay.Reader
	poller *underlay.Poller
}

func (q *udpQueue) Read() ([]packet.Datagram, bool, error) {
	datagrams, isDrained, err := q.reader.Read(q.socket)
	return datagrams, isDrained, errors.Join(err, q.poller.SuspendIfBusy(q.socket, 0, len(datagrams)))
}

func (q *udpQueue) ReadFillRatio() (float64, error) {
	statistics, err := q.socket.ReadStatistics()
	return float64(statistics.QueuedBytes) / float64(statistics.QueueLimitBytes), err
}

// worker moves datagrams between its sockets and one core.Forwarder, in one goroutine.
type worker struct {
	udp udpQueue
	// queues has udp, followed by any AF_XDP sockets. xdpSender is nil or one of those.
	queues    []receiveQueue
	xdpSender *xdp.Socket
	poller    *underlay.Poller
	writer    *underlay.Writer
	forwarder *core.Forwarder
	// usesThrottle is false with a configured capacity, which leaves time to read every packet.
	usesThrottle bool

	// passCount is incremented before and after each pass, so it is odd while a decided packet may be unsent.
	passCount atomic.Uint64
	// busyNanoseconds is the total duration of the passes.
	busyNanoseconds atomic.Int64
	// isOverloaded is true while the forwarder has a backlog.
	isOverloaded atomic.Bool
}

func newWorker(address netip.AddrPort, gateway *core.Gateway, usesThrottle bool) (*worker, error) {
	socket, err := underlay.Listen(address, underlay.Options{ReusePort: true})
	if err != nil {
		return nil, err
	}
	poller, err := underlay.NewPoller()
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	w := &worker{poller: poller, writer: underlay.NewWriter(), usesThrottle: usesThrottle}
	w.forwarder = gateway.NewForwarder(w)
	w.udp = udpQueue{throttle{socket: socket, forwarder: w.forwarder}, underlay.NewReader(underlay.DefaultBatchSize), poller}
	w.queues = []receiveQueue{&w.udp}
	if err := poller.Add(socket, 0); err != nil {
		return nil, errors.Join(err, w.close())
	}
	return w, nil
}

func (w *worker) addXDPSocket(socket *xdp.Socket) error {
	w.queues, w.xdpSender = append(w.queues, socket), socket
	return w.poller.AddDescriptor(socket.Descriptor(), 0)
}

func (w *worker) close() error { return errors.Join(w.poller.Close(), w.udp.socket.Close()) }

// Send implements core.Output.
func (w *worker) Send(destination netip.AddrPort, datagram []byte) {
	if w.xdpSender == nil || !w.xdpSender.Send(destination, datagram) {
		w.writer.WriteInPlace(w.udp.socket, destination, datagram)
	}
}

// Flush implements core.Output.
func (w *worker) Flush() {
	if w.xdpSender != nil {
		w.xdpSender.Flush()
	}
	w.writer.Flush()
}

func (w *worker) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, w.poller.Wake)()
	for ctx.Err() == nil {
		startedAt := time.Now()
		isDrained, dueAt, err := w.runPass(startedAt)
		if err == nil && w.usesThrottle {
			err = w.udp.update(startedAt)
		}
		if w.xdpSender != nil && w.xdpSender.HasUnsentFrames() {
			if w.xdpSender.Flush(); !dueAt.Equal(startedAt) {
				dueAt = startedAt.Add(xdpRetryInterval)
			}
		}
		if err == nil && isDrained && !dueAt.Equal(startedAt) {
			_, err = w.poller.Wait(dueAt)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runPass serves each queue once, and returns the result of the forwarder's Poll as dueAt.
func (w *worker) runPass(now time.Time) (areAllDrained bool, dueAt time.Time, err error) {
	w.passCount.Add(1)
	defer w.passCount.Add(1)
	areAllDrained = true
	for _, queue := range w.queues {
		isDrained, err := w.receive(now, queue)
		if err != nil {
			return false, dueAt, err
		}
		areAllDrained = areAllDrained && isDrained
	}
	dueAt = w.forwarder.Poll(now)
	w.busyNanoseconds.Add(int64(time.Since(now)))
	w.isOverloaded.Store(w.forwarder.HasBacklog())
	return areAllDrained, dueAt, nil
}

// receive forwards one batch from queue. If that is filling up, it moves the queue to the forwarder's
// backlog instead, because the kernel would soon drop packets of all tenants alike.
func (w *worker) receive(now time.Time, queue receiveQueue) (isDrained bool, err error) {
	var datagrams []packet.Datagram
	if !w.forwarder.HasBacklog() {
		if datagrams, isDrained, err = queue.Read(); len(datagrams) > 0 {
			w.forwarder.Receive(now, datagrams)
		}
		if isDrained || err != nil {
			return isDrained, err
		}
	}
	initialRatio, err := queue.ReadFillRatio()
	if !w.forwarder.HasBacklog() && initialRatio < backlogFillRatio {
		return false, err
	}
	for count := 0; count < maxEnqueueReadCount && !isDrained && err == nil; count++ {
		if datagrams, isDrained, err = queue.Read(); len(datagrams) > 0 {
			w.forwarder.Enqueue(now, datagrams)
		}
	}
	if isDrained || err != nil {
		return isDrained, err
	}
	ratio, err := queue.ReadFillRatio()
	if ratio > max(initialRatio, floodFillRatio) {
		w.forwarder.MarkLongestQueuesAsFloods()
		w.udp.requestUpdate()
	}
	return false, err
}

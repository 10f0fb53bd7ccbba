package gateway

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/underlay"
)

// maxEnqueueReadCount is how many reads an overloaded worker makes for each batch that it forwards.
// It is the overload, as a multiple of the forwarding rate, up to which the socket is kept drained.
const maxEnqueueReadCount = 32

// worker moves datagrams between one socket and one core.Forwarder, in one goroutine.
type worker struct {
	socket    *underlay.Socket
	poller    *underlay.Poller
	reader    *underlay.Reader
	writer    *underlay.Writer
	forwarder *core.Forwarder
	throttle  throttle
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
	w := &worker{socket: socket, poller: poller, reader: underlay.NewReader(underlay.DefaultBatchSize), writer: underlay.NewWriter()}
	w.forwarder = gateway.NewForwarder(w)
	w.throttle, w.usesThrottle = throttle{socket: socket, forwarder: w.forwarder}, usesThrottle
	if err := poller.Add(socket, 0); err != nil {
		return nil, errors.Join(err, w.close())
	}
	return w, nil
}

func (w *worker) close() error { return errors.Join(w.poller.Close(), w.socket.Close()) }

// Send implements core.Output.
func (w *worker) Send(destination netip.AddrPort, datagram []byte) {
	w.writer.WriteInPlace(w.socket, destination, datagram)
}

// Flush implements core.Output.
func (w *worker) Flush() { w.writer.Flush() }

func (w *worker) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, w.poller.Wake)()
	for ctx.Err() == nil {
		startedAt := time.Now()
		w.passCount.Add(1)
		isDrained, err := w.receive(startedAt)
		dueAt := w.forwarder.Poll(startedAt)
		w.passCount.Add(1)
		w.busyNanoseconds.Add(int64(time.Since(startedAt)))
		w.isOverloaded.Store(w.forwarder.HasBacklog())
		if err == nil && w.usesThrottle {
			err = w.throttle.update(startedAt)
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

// receive forwards one batch from the socket. If the socket's queue is half full, it moves the
// queue to the forwarder's backlog instead, because the kernel would soon drop packets of all tenants alike.
func (w *worker) receive(now time.Time) (isDrained bool, err error) {
	var datagrams []underlay.Datagram
	if !w.forwarder.HasBacklog() {
		if datagrams, isDrained, err = w.reader.Read(w.socket); len(datagrams) > 0 {
			w.forwarder.Receive(now, datagrams)
		}
		if isDrained || err != nil {
			return isDrained, err
		}
		statistics, err := w.socket.ReadStatistics()
		if err != nil || statistics.QueuedBytes < statistics.QueueLimitBytes/2 {
			return false, err
		}
	}
	for count := 0; count < maxEnqueueReadCount && !isDrained && err == nil; count++ {
		if datagrams, isDrained, err = w.reader.Read(w.socket); len(datagrams) > 0 {
			w.forwarder.Enqueue(now, datagrams)
		}
	}
	return isDrained, err
}

package benchmark

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/geneve"
	"fathom.example/fathom/internal/notify"
	"fathom.example/fathom/internal/underlay"
)

const (
	// sinkCount is large enough that two packets of a batch of light flows rarely share a destination.
	sinkCount   = 1024
	sourceCount = 256
	// messagesInFlightPerWorker keeps a forwarder's queue from emptying; packetsInFlightPerWorker keeps it from overflowing.
	messagesInFlightPerWorker = 1024
	packetsInFlightPerWorker  = 4096
	// lossTimeout is how long a packet may take before it counts as lost.
	lossTimeout = 5 * time.Second
	// latencyProbeInterval is long enough for an idle forwarder to go to sleep.
	latencyProbeInterval = 200 * time.Microsecond
)

// hosts are the sockets that send to a forwarder and receive from it. Sinks are polled without
// blocking, so that the forwarder's CPU pays for no wake-up.
type hosts struct {
	sources, sinks []*underlay.Socket
	sinksByPort    map[uint16]*underlay.Socket
	ring           *geneve.KeyRing
	// cpus are those that the forwarder does not use.
	cpus []int
}

func listenOnLoopback() (*underlay.Socket, error) {
	return underlay.Listen(netip.MustParseAddrPort("127.0.0.1:0"), underlay.Options{})
}

func newHosts(cpus []int) (*hosts, error) {
	h := &hosts{cpus: cpus, sinksByPort: map[uint16]*underlay.Socket{}, ring: gatewaytest.NewKeyRing(1)}
	for index := range sinkCount + sourceCount {
		socket, err := listenOnLoopback()
		if err != nil {
			return nil, errors.Join(err, h.close())
		}
		if index < sinkCount {
			h.sinks, h.sinksByPort[socket.Address().Port()] = append(h.sinks, socket), socket
		} else {
			h.sources = append(h.sources, socket)
		}
	}
	return h, nil
}

func (h *hosts) close() (err error) {
	for _, socket := range slices.Concat(h.sources, h.sinks) {
		err = errors.Join(err, socket.Close())
	}
	return err
}

func (h *hosts) listSinkAddresses() (addresses []netip.AddrPort) {
	for _, sink := range h.sinks {
		addresses = append(addresses, sink.Address())
	}
	return addresses
}

// load is closed-loop traffic that saturates one forwarder without loss.
type load struct {
	*hosts
	traffic     Case
	flows       []flow
	target      netip.AddrPort
	workerCount int

	sentCount, receivedCount atomic.Int64
}

// run keeps the traffic flowing while measure runs, and fails if a packet was lost.
func (l *load) run(ctx context.Context, measure func() error) error {
	receiveContext, stopReceiving := context.WithCancel(ctx)
	sendContext, stopSending := context.WithCancel(ctx)
	var senders, receivers errgroup.Group
	threadCount := min(l.workerCount+2, max(len(l.cpus)/2, 1))
	for thread := range threadCount {
		senders.Go(func() error { return l.send(sendContext, l.cpus[2*thread%len(l.cpus)]) })
		receivers.Go(func() error { return l.receive(receiveContext, l.cpus[(2*thread+1)%len(l.cpus)], thread, threadCount) })
	}
	err := measure()
	stopSending()
	err = errors.Join(err, senders.Wait())
	for deadline := time.Now().Add(lossTimeout); err == nil && l.receivedCount.Load() < l.sentCount.Load(); {
		if err = notify.Sleep(ctx, time.Millisecond); time.Now().After(deadline) {
			err = fmt.Errorf("%d of %d packets were lost", l.sentCount.Load()-l.receivedCount.Load(), l.sentCount.Load())
		}
	}
	stopReceiving()
	return errors.Join(err, receivers.Wait())
}

func (l *load) send(ctx context.Context, cpu int) error {
	if err := pinGoroutine(cpu); err != nil {
		return err
	}
	var codec geneve.Codec
	writer := underlay.NewWriter()
	window := int64(l.workerCount * min(messagesInFlightPerWorker*l.traffic.BurstLength, packetsInFlightPerWorker))
	for ctx.Err() == nil {
		if l.sentCount.Load()-l.receivedCount.Load() >= window {
			continue
		}
		l.sentCount.Add(int64(l.traffic.BurstLength))
		chosen, source := &l.flows[rand.N(len(l.flows))], l.sources[rand.N(len(l.sources))]
		for range l.traffic.BurstLength {
			chosen.writeDatagram(&codec, l.ring, writer.Allocate(source, l.target, geneve.HeaderLength+l.traffic.PacketLength))
		}
		writer.Flush()
	}
	return nil
}

// receive polls every threadCount-th of the sinks that flows use.
func (l *load) receive(ctx context.Context, cpu, thread, threadCount int) error {
	if err := pinGoroutine(cpu); err != nil {
		return err
	}
	var sinks []*underlay.Socket
	for index := thread; index < len(l.sinks); index += threadCount {
		if port := l.sinks[index].Address().Port(); slices.ContainsFunc(l.flows, func(f flow) bool { return f.sinkPort == port }) {
			sinks = append(sinks, l.sinks[index])
		}
	}
	reader := underlay.NewReader(underlay.DefaultBatchSize)
	for len(sinks) > 0 && ctx.Err() == nil {
		var count int
		for _, sink := range sinks {
			datagrams, _, err := reader.Read(sink)
			if err != nil {
				return err
			}
			for _, datagram := range datagrams {
				if getSinkPort(datagram.Data) != sink.Address().Port() {
					return fmt.Errorf("a packet for port %d arrived at %s", getSinkPort(datagram.Data), sink.Address())
				}
			}
			count += len(datagrams)
		}
		l.receivedCount.Add(int64(count))
	}
	return nil
}

// prober sends one packet at a time.
type prober struct {
	*hosts
	codec  geneve.Codec
	reader *underlay.Reader
	writer *underlay.Writer
}

func (h *hosts) newProber() *prober {
	return &prober{hosts: h, reader: underlay.NewReader(1), writer: underlay.NewWriter()}
}

// measureDelay returns the time from sending a packet of chosen to target until its sink has it, or false after timeout.
func (p *prober) measureDelay(chosen *flow, target netip.AddrPort, timeout time.Duration) (time.Duration, bool, error) {
	chosen.writeDatagram(&p.codec, p.ring, p.writer.Allocate(p.sources[0], target, geneve.HeaderLength+smallPacketLength))
	start := time.Now()
	p.writer.Flush()
	for time.Since(start) < timeout {
		if datagrams, _, err := p.reader.Read(p.sinksByPort[chosen.sinkPort]); err != nil || len(datagrams) > 0 {
			return time.Since(start), true, err
		}
	}
	return 0, false, nil
}

// measureAddedDelays returns, in ascending order, by how much target delays packets of random flows
// beyond the median time of a packet sent straight to its sink.
func (h *hosts) measureAddedDelays(flows []flow, target netip.AddrPort, duration time.Duration) (delays []time.Duration, err error) {
	if err := pinGoroutine(h.cpus[0]); err != nil {
		return nil, err
	}
	var directDelays []time.Duration
	for p, end := h.newProber(), time.Now().Add(duration); len(delays) == 0 || time.Now().Before(end); {
		chosen, nextProbeAt := &flows[rand.N(len(flows))], time.Now().Add(latencyProbeInterval)
		directDelay, _, directError := p.measureDelay(chosen, h.sinksByPort[chosen.sinkPort].Address(), lossTimeout)
		delay, isReceived, err := p.measureDelay(chosen, target, lossTimeout)
		if err != nil || directError != nil || !isReceived {
			return nil, errors.Join(errors.New("a latency probe was lost"), err, directError)
		}
		delays, directDelays = append(delays, delay), append(directDelays, directDelay)
		for time.Now().Before(nextProbeAt) { // Sleeping would add this thread's wake-up to the next sample.
		}
	}
	slices.Sort(delays)
	slices.Sort(directDelays)
	for index := range delays {
		delays[index] -= directDelays[len(directDelays)/2]
	}
	return delays, nil
}

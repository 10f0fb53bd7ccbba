package benchmark

import (
	"cmp"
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

// load is traffic that saturates one forwarder. It is closed-loop, and so without loss, unless floodThreadCount is set.
type load struct {
	*hosts
	traffic     Case
	flows       []flow
	target      netip.AddrPort
	workerCount int
	// floodThreadCount is the number of threads that send as fast as they can.
	floodThreadCount int

	sentCount, receivedCount atomic.Int64
}

// run keeps the traffic flowing while measure runs, and fails if closed-loop traffic lost a packet.
func (l *load) run(ctx context.Context, measure func() error) error {
	receiveContext, stopReceiving := context.WithCancel(ctx)
	sendContext, stopSending := context.WithCancel(ctx)
	var senders, receivers errgroup.Group
	threadCount := min(cmp.Or(l.floodThreadCount, l.workerCount+2), max(len(l.cpus)/2, 1))
	for thread := range threadCount {
		senders.Go(func() error { return l.send(sendContext, l.cpus[2*thread%len(l.cpus)]) })
		receivers.Go(func() error { return l.receive(receiveContext, l.cpus[(2*thread+1)%len(l.cpus)], thread, threadCount) })
	}
	err := measure()
	stopSending()
	err = errors.Join(err, senders.Wait())
	for deadline := time.Now().Add(lossTimeout); err == nil && l.floodThreadCount == 0 && l.receivedCount.Load() < l.sentCount.Load(); {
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
		if l.floodThreadCount == 0 && l.sentCount.Load()-l.receivedCount.Load() >= window {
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

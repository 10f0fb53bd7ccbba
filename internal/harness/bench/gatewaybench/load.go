package gatewaybench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/underlay"
)

const (
	// messagesInFlightPerWorker keeps a forwarder's queue from emptying; packetsInFlightPerWorker keeps it from overflowing.
	messagesInFlightPerWorker = 1024
	packetsInFlightPerWorker  = 4096
	// maxFramesInFlight is below the 2,048 entries of an AF_XDP ring of Open vSwitch.
	maxFramesInFlight = 1536
	// outerHeadersLength is that of Ethernet, IPv4 and UDP.
	outerHeadersLength = 42
)

// load is traffic that saturates one forwarder. It is closed-loop, and so without loss, unless floodThreadCount is set.
type load struct {
	*forwarderProcess
	traffic Case
	flows   []flow
	// floodThreadCount is the number of threads that send as fast as they can.
	floodThreadCount int

	sentCount, receivedCount atomic.Int64
	// refusedCount counts the frames that did not fit into the ring of a veth device, and so never reached the forwarder.
	refusedCount atomic.Int64
}

func (l *load) countInFlight() int64 {
	return l.sentCount.Load() - l.receivedCount.Load() - l.refusedCount.Load()
}

// run keeps the traffic flowing while measure runs, and fails if closed-loop traffic lost a packet.
func (l *load) run(ctx context.Context, measure func() error) error {
	var initial procfs.NetDevLine
	if l.isVeth() {
		readInitialCounters := func() (err error) {
			initial, err = l.readCounters()
			return err
		}
		if err := runInNamespace(l.hostNamespace, readInitialCounters); err != nil {
			return err
		}
	}
	receiveContext, stopReceiving := context.WithCancel(ctx)
	sendContext, stopSending := context.WithCancel(ctx)
	var senders, receivers errgroup.Group
	threadCount := min(cmp.Or(l.floodThreadCount, l.workerCount+2), max(len(l.cpus)/2, 1))
	for thread := range threadCount {
		senders.Go(func() error { return l.send(sendContext, l.cpus[2*thread%len(l.cpus)]) })
		if !l.isVeth() {
			receivers.Go(func() error { return l.receive(receiveContext, l.cpus[(2*thread+1)%len(l.cpus)], thread, threadCount) })
		}
	}
	if l.isVeth() {
		receivers.Go(func() error {
			return runInNamespace(l.hostNamespace, func() error { return l.countFrames(receiveContext, initial) })
		})
	}
	err := measure()
	stopSending()
	err = errors.Join(err, senders.Wait())
	for deadline := time.Now().Add(lossTimeout); err == nil && l.floodThreadCount == 0 && l.countInFlight() > 0; {
		err = notify.Sleep(ctx, time.Millisecond)
		if time.Now().After(deadline) {
			err = fmt.Errorf("%d of %d packets were lost", l.countInFlight(), l.sentCount.Load())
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
	if l.isVeth() {
		window = min(window, maxFramesInFlight)
	}
	for ctx.Err() == nil {
		if l.floodThreadCount == 0 && l.countInFlight() >= window {
			continue
		}
		l.sentCount.Add(int64(l.traffic.BurstLength))
		chosen := &l.flows[rand.N(len(l.flows))]
		source := l.sources[rand.N(len(l.sources))]
		for range l.traffic.BurstLength {
			l.queuePacket(&codec, writer, source, chosen, l.traffic.PacketLength)
		}
		writer.Flush()
	}
	return nil
}

// countFrames follows the counters of the hosts' veth device.
func (l *load) countFrames(ctx context.Context, initial procfs.NetDevLine) error {
	for ctx.Err() == nil {
		current, err := l.readCounters()
		if err != nil {
			return err
		}
		// With segmentation offload, the device counts a run of packets and its outer headers once.
		payloadBytes := current.RxBytes - initial.RxBytes - outerHeadersLength*(current.RxPackets-initial.RxPackets)
		l.receivedCount.Store(int64(payloadBytes) / int64(l.getDatagramLength(l.traffic.PacketLength)))
		l.refusedCount.Store(int64(current.TxDropped - initial.TxDropped))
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
		port := l.sinks[index].Address().Port()
		if slices.ContainsFunc(l.flows, func(f flow) bool { return f.sinkPort == port }) {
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

package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/gateway/xdp"
	"fathom.example/fathom/internal/network/namequery"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

const (
	// flushPollInterval is how often WaitForFlush looks at a busy worker.
	flushPollInterval      = 100 * time.Microsecond
	nextHopRefreshInterval = 200 * time.Millisecond
)

// Datapath runs a core.Gateway on one UDP address. Each worker has its own SO_REUSEPORT socket, and
// the kernel assigns each sending host to one of them, which keeps the host's packets in order.
type Datapath struct {
	*core.Gateway
	workers []*worker
	// activeWorkerCount is the number of workers that get new datagrams.
	activeWorkerCount int
	hasSmallBuffers   bool
	starvation        starvationMeter
	// xdpDevice is nil without EnableXDP.
	xdpDevice *xdp.Device
}

// NewDatapath binds workerCount sockets to address. Port 0 selects a free port.
func NewDatapath(address netip.AddrPort, workerCount int, config core.Config) (*Datapath, error) {
	address, err := underlay.FindUnusedAddress(address)
	if err != nil {
		return nil, err
	}
	config.ReadClock = time.Now
	config.Port = address.Port()
	datapath := &Datapath{Gateway: core.NewGateway(config), activeWorkerCount: workerCount}
	for range workerCount {
		created, err := newWorker(address, datapath.Gateway, &config)
		if err != nil {
			return nil, errors.Join(err, datapath.Close())
		}
		created.starvation = &datapath.starvation
		datapath.workers = append(datapath.workers, created)
	}
	if statistics, err := datapath.workers[0].udp.socket.ReadStatistics(); err == nil &&
		statistics.QueueLimitBytes < underlay.DefaultBufferBytes {
		datapath.hasSmallBuffers = true
		slog.Warn(
			"receive buffers are small, so bursts may be lost: raise net.core.rmem_max and net.core.wmem_max, or grant CAP_NET_ADMIN",
			"buffer_bytes", statistics.QueueLimitBytes, "expected_bytes", underlay.DefaultBufferBytes,
		)
	}
	return datapath, nil
}

// EnableXDP divides the queues of a network interface among the workers. It must precede Run.
func (d *Datapath) EnableXDP(interfaceName string) (err error) {
	if d.xdpDevice, err = xdp.Open(interfaceName, d.Address()); err != nil {
		return err
	}
	for index, socket := range d.xdpDevice.Sockets {
		err = errors.Join(err, d.workers[index%len(d.workers)].addXDPSocket(socket))
	}
	return err
}

// Address returns the bound address.
func (d *Datapath) Address() netip.AddrPort { return d.workers[0].udp.socket.Address() }

// Run forwards packets until ctx ends.
func (d *Datapath) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, w := range d.workers {
		group.Go(func() error { return w.run(ctx) })
	}
	for d.xdpDevice != nil && notify.Sleep(ctx, nextHopRefreshInterval) == nil {
		if err := d.xdpDevice.RefreshNextHops(); err != nil {
			slog.Warn("sending through the kernel instead of AF_XDP", "error", err)
		}
	}
	return group.Wait()
}

// Close releases the sockets. Run must have returned.
func (d *Datapath) Close() (err error) {
	if d.xdpDevice != nil {
		err = d.xdpDevice.Close()
	}
	for _, w := range d.workers {
		err = errors.Join(err, w.close())
	}
	return err
}

// ReleaseHeldPackets is called after a state change, and does not block.
func (d *Datapath) ReleaseHeldPackets() {
	if d.NotifyStateChange() {
		d.workers[0].poller.Wake()
	}
}

// WaitForFlush returns when every packet that was decided before the call is with the kernel.
func (d *Datapath) WaitForFlush(ctx context.Context) error {
	passCounts := make([]uint64, len(d.workers))
	for index, w := range d.workers {
		passCounts[index] = w.passCount.Load()
	}
	for index, w := range d.workers {
		for passCounts[index]%2 == 1 && w.passCount.Load() == passCounts[index] {
			if err := notify.Sleep(ctx, flushPollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

// Statistics are the sums over all workers. The packet counts are those of core.Counters.
type Statistics struct {
	Received, Forwarded, ForwardedBytes, Returned, Held, Passed, Answered, Inbound, Outbound uint64
	Refused, FinalAttempts                                                                   uint64
	NameAnswers                                                                              [namequery.StatusCount]uint64
	// BusyTime is the time that workers did not spend waiting for packets.
	BusyTime time.Duration
	// OverloadedWorkerCount is the number of workers that have a backlog now.
	OverloadedWorkerCount int
}

// GetStatistics returns the current counters.
func (d *Datapath) GetStatistics() (sum Statistics) {
	for _, w := range d.workers {
		counters := &w.forwarder.Counters
		sum.Received += counters.Received.Load()
		sum.Forwarded += counters.Forwarded.Load()
		sum.ForwardedBytes += counters.ForwardedBytes.Load()
		sum.Returned += counters.Returned.Load()
		sum.Held += counters.Held.Load()
		sum.Passed += counters.Passed.Load()
		sum.Answered += counters.Answered.Load()
		sum.Refused += counters.Refused.Load()
		sum.FinalAttempts += counters.FinalAttempts.Load()
		sum.Inbound += counters.Inbound.Load()
		sum.Outbound += counters.Outbound.Load()
		for status := range sum.NameAnswers {
			sum.NameAnswers[status] += counters.NameAnswers[status].Load()
		}
		sum.BusyTime += time.Duration(w.busyNanoseconds.Load())
		if w.isOverloaded.Load() {
			sum.OverloadedWorkerCount++
		}
	}
	return sum
}

// ReadDropCounts returns the drop counters that are not zero, the kernel's included.
func (d *Datapath) ReadDropCounts() (map[packet.DropKey]uint64, error) {
	counts := map[packet.DropKey]uint64{}
	for _, w := range d.workers {
		w.forwarder.AddDropCounts(counts)
		if count := w.output.guard.CountDrops(); count > 0 {
			counts[packet.DropKey{Reason: packet.DropSendError}] += count
		}
		for _, queue := range w.queues {
			statistics, err := queue.ReadStatistics()
			if err != nil {
				return nil, err
			}
			if statistics.OverflowCount > 0 {
				counts[packet.DropKey{Reason: packet.DropSocketOverflow}] += uint64(statistics.OverflowCount)
			}
			if statistics.SendErrorCount > 0 {
				counts[packet.DropKey{Reason: packet.DropSendError}] += statistics.SendErrorCount
			}
		}
	}
	return counts, nil
}

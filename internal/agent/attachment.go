package agent

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/internal/agent/guest/device"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/agent/tcpstack"
	"fathom.example/fathom/internal/agent/worker"
	"fathom.example/fathom/internal/network/packet"
)

// frameBatch is frames from a guest, with the memory for their packets.
type frameBatch struct {
	buffer    *device.ReadBuffer
	decoded   guest.Batch
	readAt    time.Duration
	isDrained bool
}

var frameBatchPool = sync.Pool{New: func() any { return &frameBatch{buffer: device.NewReadBuffer()} }}

// attachment moves packets between one guest's device and the host.
type attachment struct {
	device *device.Device
	socket *device.Socket
	link   guest.Link
	writer guestWriter
	host   *host.Host
	// endpoint is nil until connect. It is not for Deliver, which can run before it is set.
	endpoint   *host.Endpoint
	configurer configurer
	// tcpStack terminates the guest's connections to its router addresses.
	tcpStack *tcpstack.Stack

	// outbound serves the guest's frames.
	outbound  *worker.Queue[frameBatch]
	progress  readProgress
	closeOnce sync.Once

	// carrierMutex orders the changes of lacksCarrier with the host's.
	carrierMutex sync.Mutex
	lacksCarrier atomic.Bool

	hasIsolationFailed atomic.Bool
	// deferredCount is the number of frames for which a timer of deferFrame is running.
	deferredCount atomic.Int32
}

// openAttachment makes the guest's frames queue until forwardFrames runs.
func openAttachment(host *host.Host, scheduler *worker.Scheduler, guestDevice *device.Device) (*attachment, error) {
	socket, err := guestDevice.OpenSocket()
	if err != nil {
		return nil, err
	}
	a := &attachment{device: guestDevice, socket: socket, host: host}
	a.progress = readProgress{queue: socket, openedAt: time.Now()}
	a.configurer = configurer{device: guestDevice, replaceMAC: a.writer.replaceMAC}
	a.writer = guestWriter{neighbors: &a.link.Neighbors, socket: socket, countDrops: a.countDrops}
	a.tcpStack = a.newTCPStack()
	a.outbound, err = worker.NewQueue(scheduler, socket.Descriptor(), a, &frameBatchPool)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return a, nil
}

// connect delivers packets to the guest from now on, beginning with those that the host held for it.
func (a *attachment) connect() (err error) {
	a.setCarrier(a.socket.HasCarrier())
	a.endpoint, err = a.host.Attach(a.device.PortID, a)
	return err
}

// setCarrier lets load balancers avoid a TAP device without a VM. A namespace ends its attachment by deleting the device.
func (a *attachment) setCarrier(hasCarrier bool) {
	a.carrierMutex.Lock()
	defer a.carrierMutex.Unlock()
	hasCarrier = hasCarrier || a.device.TAP == ""
	a.lacksCarrier.Store(!hasCarrier)
	a.host.SetCarrier(a.device.PortID, hasCarrier)
}

// updateCarrier follows pollDevice.
func (a *attachment) updateCarrier() {
	if hasCarrier := a.socket.HasCarrier(); a.device.TAP != "" && hasCarrier == a.lacksCarrier.Load() {
		a.setCarrier(hasCarrier)
	}
}

// setPort sets the guest's port, which is nil if it is not bound to the host.
func (a *attachment) setPort(port *core.Port) {
	if port != nil {
		a.outbound.TenantID.Store(port.TenantID)
	}
	wasInactive := a.configurer.port.Load() == nil
	a.link.SetPort(port)
	a.configurer.setPort(port)
	a.sendAnnouncements()
	if wasInactive {
		a.progress.firstFrameAt.Store(0) // The guest may have left with its port.
		a.socket.WriteFrames(a.link.Neighbors.BuildProbes())
	}
	go a.writer.releasePackets() // The caller applies the updates of all tenants.
}

func (a *attachment) refreshNeighbors() { a.socket.WriteFrames(a.link.Neighbors.BuildRefreshQueries()) }

// sendAnnouncements counts no drops, because the guest need not be running.
func (a *attachment) sendAnnouncements() { a.socket.WriteFrames(a.link.BuildAnnouncements()) }

// forwardFrames handles the guest's frames until close.
func (a *attachment) forwardFrames() { a.outbound.Run() }

// ReadBatch implements worker.Source.
func (a *attachment) ReadBatch(batch *frameBatch) (byteCount int, isDrained bool) {
	batch.readAt = a.progress.beginBatch()
	byteCount, batch.isDrained = a.socket.ReadFrames(batch.buffer)
	if byteCount == 0 && batch.isDrained {
		a.progress.endBatch() // No call of ProcessBatch follows.
	} else {
		a.progress.recordFrames(batch.readAt)
	}
	return byteCount, batch.isDrained
}

// ProcessBatch implements worker.Source.
func (a *attachment) ProcessBatch(batch *frameBatch, turn worker.Turn) {
	if a.lacksCarrier.Load() && len(batch.buffer.Frames) > 0 {
		a.setCarrier(true) // The next poll may be a second away.
	}
	decoded := &batch.decoded
	decoded.Reset()
	for _, frame := range batch.buffer.Frames {
		if reason := a.link.Decode(frame, decoded); reason != packet.DropNone {
			a.countDrops(reason, 1)
		}
	}
	a.writeRouterFrames(decoded)
	for _, segment := range decoded.RouterSegments {
		a.tcpStack.ReceivePacket(segment)
	}
	if len(decoded.Packets) > 0 {
		a.endpoint.SendBatch(host.Batch{Packets: decoded.Packets, HasValidChecksums: !decoded.HasUnverifiedChecksums, Turn: turn})
	}
	if batch.isDrained {
		turn.Wait()
		a.progress.recordDrain(batch.readAt)
	}
	a.progress.endBatch()
	a.writer.releasePackets()
}

// writeRouterFrames sends the virtual router's probes and replies in decoded, and schedules the deferred replies.
func (a *attachment) writeRouterFrames(decoded *guest.Batch) {
	if len(decoded.Probes) > 0 {
		a.socket.WriteFrames(decoded.Probes)
	}
	if len(decoded.Replies) > 0 {
		a.countDrops(packet.DropGuestQueue, a.socket.WriteFrames(decoded.Replies))
	}
	for _, frame := range decoded.DeferredFrames {
		a.deferFrame(frame)
	}
}

// deferFrame answers a DHCP request when the probe on which it depends has been decided. A client repeats a request
// that exceeds the limit.
func (a *attachment) deferFrame(frame []byte) {
	const maxDeferredCount = 8
	if a.deferredCount.Add(1) > maxDeferredCount {
		a.deferredCount.Add(-1)
		return
	}
	saved := slices.Clone(frame)
	time.AfterFunc(guest.ProbeTimeout, func() {
		a.deferredCount.Add(-1)
		var decoded guest.Batch
		a.link.Decode(saved, &decoded)
		a.writeRouterFrames(&decoded)
	})
}

// GetObservation implements host.QueuedAttachment.
func (a *attachment) GetObservation() conntrack.Observation { return a.progress.getObservation() }

// Deliver implements host.Attachment.
func (a *attachment) Deliver(deliveries []core.Delivery) { a.writer.writeDeliveries(deliveries) }

func (a *attachment) countDrops(reason packet.DropReason, count int) {
	if count > 0 {
		a.host.CountDrops(a.device.PortID, reason, uint64(count))
	}
}

// pollDevice counts the frames that the kernel dropped, and reports whether the device has been deleted.
func (a *attachment) pollDevice() (isDeleted bool) {
	drops, isDeleted := a.socket.Poll()
	if drops.OverflowCount > 0 {
		a.progress.getObservation() // A later call would date the drops too late.
	}
	a.countDrops(packet.DropSocketOverflow, drops.OverflowCount)
	a.countDrops(packet.DropUnsupported, drops.UnsupportedCount)
	a.countDrops(packet.DropGuestQueue, drops.UnreadCount)
	return isDeleted
}

// restoreIsolation isolates the device from the host again if another program has undone that. It logs only the first
// of consecutive failures.
func (a *attachment) restoreIsolation() error {
	wasMissing, err := a.device.Isolate()
	if hadFailed := a.hasIsolationFailed.Swap(err != nil); err != nil && !hadFailed {
		slog.Error("guest's frames may reach the host", "port_id", a.device.PortID, "error", err)
	} else if err == nil && wasMissing {
		slog.Warn("restored the device's isolation from the host, which another program had removed or preceded",
			"port_id", a.device.PortID, "device", a.device.Name())
	}
	return err
}

// dropQueuedFrames counts the frames that the guest sent and that were not forwarded.
func (a *attachment) dropQueuedFrames() {
	batch := frameBatchPool.Get().(*frameBatch)
	defer frameBatchPool.Put(batch)
	frameCount, err := a.socket.DiscardFrames(batch.buffer)
	if err != nil {
		slog.Warn("cannot count the queued frames of a detached port", "port_id", a.device.PortID, "error", err)
	}
	a.countDrops(packet.DropPortInactive, frameCount)
}

// close stops forwarding and leaves the device as it is.
func (a *attachment) close() { a.closeOnce.Do(a.stopForwarding) }

func (a *attachment) stopForwarding() {
	a.configurer.setPort(nil)
	a.outbound.Close()
	a.tcpStack.Close()
	a.dropQueuedFrames()
	a.pollDevice()
	a.socket.Close()
	if a.endpoint != nil {
		a.endpoint.Detach()
	}
}

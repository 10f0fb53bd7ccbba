package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/conntrack"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
)

const maxReconnectDelay = 50 * time.Millisecond

type diskImage struct {
	core.SavedState
	hasPacketKey     bool
	departedBindings map[geneve.Binding]bool
}

type outgoingDatagram struct {
	destination netip.AddrPort
	data        []byte
}

// host drives one agent core, and is its core.Output.
type host struct {
	*simulation
	// onlyFrontend, if set, gets each new session.
	onlyFrontend *frontend
	id           uint64
	name         string
	address      netip.AddrPort
	// machine is nil while the agent is down.
	machine    *core.Machine
	connection *connection
	vms        []*vm
	outbox     []outgoingDatagram
	timerAt    time.Duration
	// departedBindings maps to false if a crash before the save or a rollback of the disk erased the departure.
	departedBindings map[geneve.Binding]bool

	// diskImages holds every state that the disk has had. The first is empty, and the last is current.
	diskImages []diskImage
	// pendingImage is being saved, or is nil.
	pendingImage *diskImage
	// connections survives a crash, but not a rollback of the disk.
	connections       conntrack.MemoryStorage
	connectionsLostAt time.Duration
	hasConfirmedFence bool
	// outages are the times in which the agent was down. A current one has no end.
	outages []interval
	// keyedAt is the time of the first update with packet keys.
	keyedAt time.Duration

	maxSessionDelay, maxSaveDelay time.Duration
	// cutOffUntil ends a time in which no session message is sent successfully.
	cutOffUntil time.Duration
	codec       geneve.Codec
}

func newHost(s *simulation, index int) *host {
	h := &host{
		simulation: s, name: fmt.Sprintf("host-%d", index), address: getUnderlayAddress(index), diskImages: []diskImage{{}},
		departedBindings: map[geneve.Binding]bool{},
		maxSessionDelay:  drawElement(s, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond),
		maxSaveDelay:     drawElement(s, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond),
	}
	h.id = s.controller.enrollHost(h.name, h.address)
	s.network.endpoints[h.address] = h
	h.start()
	return h
}

func (h *host) isRunning() bool { return h.machine != nil }

func (h *host) getDisk() diskImage { return h.diskImages[len(h.diskImages)-1] }

// hasPacketKey returns false from a start with an empty disk until the first slice.
func (h *host) hasPacketKey() bool { return h.machine.IsSynchronized() || h.getDisk().hasPacketKey }

func (h *host) start() {
	h.statistics["host_starts"]++
	if len(h.outages) > 0 {
		h.outages[len(h.outages)-1].end = h.now
	}
	config := core.Config{ProcessID: uint64(h.now) + h.eventCount, ConnectionStorage: &h.connections}
	if h.spreadsFlows() {
		config.ReplyPort = h.address.Port()
	}
	h.machine = core.NewMachine(config)
	mustSucceed(h.machine.Restore(h.now, h.getDisk().SavedState))
	for binding := range h.departedBindings {
		h.departedBindings[binding] = h.getDisk().departedBindings[binding]
	}
	for _, guest := range h.vms {
		h.machine.SetAttached(h.now, guest.portID, true, h)
	}
	h.reconnect()
	h.finishStep()
}

func (h *host) stopGracefully() {
	if h.pendingImage != nil {
		h.finishSave()
	}
	h.beginSave()
	h.finishSave()
	h.crash()
}

func (h *host) crash() {
	h.disconnect()
	h.machine = nil
	h.pendingImage = nil
	h.oracle.recordStop(h)
	h.outages = append(h.outages, interval{start: h.now})
}

// rollBackDisk gives a stopped host an earlier or empty disk.
func (h *host) rollBackDisk() {
	image := drawElement(h.simulation, h.diskImages[0], drawElement(h.simulation, h.diskImages...))
	h.diskImages = append(h.diskImages, image)
	h.connections = conntrack.MemoryStorage{}
	h.connectionsLostAt = h.now
	for _, guest := range h.vms {
		clear(guest.trackedConnections)
	}
	reader := core.NewMachine(core.Config{})
	versions := map[uint64]uint64{}
	mustSucceed(reader.Restore(h.now, image.SavedState))
	for _, tenant := range reader.Status().Tenants {
		versions[tenant.TenantID] = tenant.AppliedVersion
	}
	h.tracef("%s has a disk with the versions %v", h.name, versions)
	h.oracle.recordRollback(h.id, versions)
}

func (h *host) disconnect() {
	if h.connection != nil {
		h.connection.close()
		h.connection = nil
	}
}

// reconnect ends the current session, and starts one with a random frontend, however stale that is.
func (h *host) reconnect() {
	h.disconnect()
	h.scheduleAfter(h.drawDuration(maxReconnectDelay), func() {
		switch target := cmp.Or(h.onlyFrontend, drawElement(h.simulation, h.frontends...)); {
		case !h.isRunning() || h.connection != nil:
		case !target.isRunning():
			h.reconnect()
		default:
			tickKey := h.drawTickKey()
			hello := h.machine.StartSession(tickKey)
			hello.RackKey = drawElement[uint64](h.simulation, 1, 1, 1, 2)
			h.subscribeToHints()
			h.tracef("%s greets %s: %v", h.name, target.name, hello)
			h.oracle.verifyReport(h, hello.Report.Versions)
			h.connection = &connection{simulation: h.simulation, host: h, frontend: target, core: target.core}
			h.connection.sendHello(hello, tickKey)
		}
	})
}

func (h *host) receiveMessage(message *sessionv1.FrontendMessage) {
	h.tracef("%s receives: %v", h.name, message)
	switch {
	case message.Refusal != nil:
		if message.Refusal.Reason == sessionv1.Refusal_REASON_PROTOCOL {
			h.recordViolation("protocol", "%s was refused: %s", h.name, message.Refusal.Detail)
		}
		if message.Refusal.Reason == sessionv1.Refusal_REASON_FENCED {
			h.applyFence(message.Refusal)
		}
		h.reconnect()
	default:
		h.applyUpdate(message.Update)
	}
}

func (h *host) applyUpdate(update *sessionv1.Update) {
	if _, err := h.machine.ApplyUpdate(h.now, update, h); err != nil {
		h.recordViolation("protocol", "%s refused an update: %v", h.name, err)
	}
	if update.PacketKeys != nil && h.keyedAt == 0 {
		h.keyedAt = h.now
	}
	if h.hasConfirmedFence {
		h.verifyStopped()
	}
	h.machine.ApplyEarlyTick(h.now, h)
	for _, departure := range update.Departures {
		h.departedBindings[geneve.Binding{PortID: departure.PortId, Generation: uint64(departure.Generation)}] = true
	}
}

func (h *host) receiveDatagram(source netip.AddrPort, datagram []byte, carried *sentPacket) {
	if carried != nil && !h.hasPacketKey() {
		carried.isExempt = true
	} else if carried != nil {
		carried.holders = append(carried.holders, h)
	}
	h.machine.ReceiveDatagram(h.now, packet.Datagram{Data: datagram, Source: source}, h)
	if carried != nil && len(h.outbox) == 0 && source != intruderAddress {
		h.verifyUnreturnedPacket(datagram, carried)
	}
	h.finishStep()
}

// verifyUnreturnedPacket requires that a packet for a binding that has left the host is returned at
// once. If a fault erased the tombstone, such a packet is held before it is returned.
// It is exempt only if a gateway sends it here again after that hold.
func (h *host) verifyUnreturnedPacket(datagram []byte, carried *sentPacket) {
	var header geneve.Header
	mustSucceed(header.Decode(datagram))
	switch hasTombstone, hasDeparted := h.departedBindings[header.Destination]; {
	case !hasDeparted || header.HopCount == geneve.MaxHopCount || h.oracle.getLatestVersion(header.TenantID).isDeleted:
	case !hasTombstone:
		carried.isExempt = carried.isExempt || header.Flags&geneve.FlagHeld != 0
	default:
		h.recordViolation("protocol", "%s did not return %v for the binding %v, which has left it", h.name, carried,
			header.Destination)
	}
}

// finishStep does the duties of a driver after a call of the machine.
func (h *host) finishStep() {
	for _, datagram := range h.outbox {
		h.network.sendDatagram(h.address, datagram.destination, datagram.data)
	}
	h.outbox = h.outbox[:0]
	if h.pendingImage == nil && h.machine.NeedsSave() {
		h.scheduleSave()
	}
	for h.connection != nil && h.machine.HasReport() {
		if outbox := new(core.Outbox); h.machine.FillOutbox(outbox) {
			h.tracef("%s reports (connection: %t): %v", h.name, outbox.NeedsConnection, &outbox.Report)
			h.oracle.verifyReport(h, outbox.Report.Versions)
			h.machine.SendReceipts(h.now, outbox.Receipts, h)
			if outbox.NeedsConnection {
				h.connection.sendReport(&outbox.Report)
			}
		}
	}
	if deadline := h.machine.NextDeadline(); deadline != 0 {
		h.armTimer(&h.timerAt, deadline, h.handleTimers)
	}
}

func (h *host) handleTimers() {
	if h.isRunning() {
		h.machine.HandleTimers(h.now, h)
		h.finishStep()
	}
}

func (h *host) scheduleSave() {
	h.beginSave()
	image := h.pendingImage
	h.scheduleAfter(h.drawDuration(h.maxSaveDelay), func() {
		if h.pendingImage == image {
			h.finishSave()
			h.finishStep()
		}
	})
}

func (h *host) beginSave() {
	h.pendingImage = &diskImage{h.machine.BeginSave(new(core.Saver)), h.hasPacketKey(), maps.Clone(h.departedBindings)}
	if h.pendingImage.Slice == nil {
		h.pendingImage.Slice = h.getDisk().Slice
	}
	if h.pendingImage.Tombstones == nil {
		h.pendingImage.Tombstones = h.getDisk().Tombstones
	}
}

func (h *host) finishSave() {
	h.diskImages = append(h.diskImages, *h.pendingImage)
	h.pendingImage = nil
	h.machine.FinishSave()
}

// Transmit implements the agent's Output.
func (h *host) Transmit(transmission core.Transmission) { transmission.Seal(&h.codec, h) }

// AllocateDatagram implements the agent's DatagramAllocator.
func (h *host) AllocateDatagram(destination netip.AddrPort, length int) []byte {
	data := make([]byte, length)
	h.outbox = append(h.outbox, outgoingDatagram{destination, data})
	return data
}

// DeliverPacket implements core.Output.
func (h *host) DeliverPacket(portID uint64, delivery core.Delivery) {
	h.statistics["deliveries_"+delivery.Path.String()]++
	receiver := h.findVM(portID)
	if h.slowLink != nil {
		return
	}
	if h.traces != nil {
		h.traces.recordArrival(receiver, delivery.Packet)
		return
	}
	if h.balancers != nil {
		h.balancers.receivePacket(receiver, delivery.Packet)
		return
	}
	if h.outside != nil {
		h.outside.judge.verifyDelivery(receiver, delivery.Packet)
		return
	}
	delivered := h.oracle.findPacket(delivery.Packet)
	if delivery.Path == core.PathDirect {
		h.workload.directSender = delivered.sender
		h.workload.directReceiver = receiver
	}
	receiver.receivePacket(delivered)
}

// RecordPathChange implements core.Output.
func (h *host) RecordPathChange(change core.PathChange) {
	h.tracef("%s changes a path: %+v", h.name, change)
	h.statistics["path_changes_to_"+change.Path.String()]++
}

func (h *host) findVM(portID uint64) *vm {
	if index := slices.IndexFunc(h.vms, func(guest *vm) bool { return guest.portID == portID }); index >= 0 {
		return h.vms[index]
	}
	return nil
}

// spreadsFlows reports whether the host uses several subpaths, as every second one does.
func (h *host) spreadsFlows() bool { return h.address.Addr().As4()[3]%2 == 0 }

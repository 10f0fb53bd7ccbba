package host

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/worker"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/wire"
)

// Host is one host agent. The value, its attachments and its filter outlive Stop and Crash. It is safe for concurrent use.
type Host struct {
	runtime  *Runtime
	id       uint64
	rackKey  uint64
	config   Config
	poller   *poller
	endpoint *wire.Endpoint
	filter   atomic.Pointer[UnderlayFilter]

	// lifecycleMutex serializes starts, stops and replacements of the saved state.
	lifecycleMutex sync.Mutex
	// running is nil while the host is stopped.
	running atomic.Pointer[instance]
	// announcedPorts holds the ports that the observer knows. Only Start and the session use it, never both at once.
	announcedPorts []*core.Port

	// mutex guards endpoints, and the state machine of the running instance.
	mutex     sync.Mutex
	endpoints densemap.Map[uint64, *Endpoint]
}

// ID returns the host ID.
func (h *Host) ID() uint64 { return h.id }

// Start loads the saved state, binds the socket and starts forwarding. It connects to a frontend in the background.
// It does nothing if the host is running.
func (h *Host) Start() error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.running.Load() != nil {
		return nil
	}
	machineConfig := h.config.Limits
	machineConfig.ProcessID = rand.Uint64() | 1
	machine := core.NewMachine(machineConfig)
	state, err := h.runtime.store.Load(h.id)
	hasSavedConnections := len(state.Connections) > 0
	if h.runtime.store.Err() != nil {
		// These records have no absolute time. While they cannot be erased, each start would restore them as recent.
		state.Connections = nil
	}
	if err == nil {
		err = machine.Restore(h.runtime.getTime(), state)
	}
	if err != nil {
		h.runtime.logger.Error("saved state is unusable; starting without it", "host_id", h.id, "error", err)
		machine = core.NewMachine(machineConfig)
		_ = machine.Restore(h.runtime.getTime(), core.SavedState{}) // It loads only the connections, and cannot fail.
	}
	return startInstance(h, machine, hasSavedConnections)
}

// Stop saves the state, and closes the socket and the session.
func (h *Host) Stop() error { return h.stop(stopGracefully) }

// Crash stops the host and discards everything that was not yet handed to the store.
func (h *Host) Crash() { _ = h.stop(stopAbruptly) } // Only saving can fail.

type stopMode uint8

const (
	stopGracefully stopMode = iota
	stopAbruptly
)

func (h *Host) stop(mode stopMode) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if running := h.running.Load(); running != nil {
		return running.stop(mode)
	}
	return nil
}

// ExportSavedState returns a copy of the host's saved state. The host may be running.
func (h *Host) ExportSavedState() ([]byte, error) {
	state, err := h.runtime.store.Load(h.id)
	if err != nil {
		return nil, err
	}
	return json.Marshal(state)
}

// ReplaceSavedState rolls a stopped host's saved state back to an exported one. A nil state wipes it.
// The host loses its tracked connections in both cases.
func (h *Host) ReplaceSavedState(exported []byte) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.running.Load() != nil {
		return fmt.Errorf("host %d is running: expected it to be stopped before its saved state is replaced", h.id)
	}
	var state core.SavedState
	if exported != nil {
		if err := json.Unmarshal(exported, &state); err != nil {
			return fmt.Errorf("exported state of host %d: %w", h.id, err)
		}
	}
	h.runtime.connections.GetHost(h.id).DeleteAll()
	return h.runtime.store.Replace(h.id, state)
}

// SetUnderlayFilter installs filter; nil removes it.
func (h *Host) SetUnderlayFilter(filter UnderlayFilter) { h.filter.Store(&filter) }

func (h *Host) getFilter() UnderlayFilter {
	if filter := h.filter.Load(); filter != nil {
		return *filter
	}
	return nil
}

// InjectOutbound sends datagram from the host's socket, bypassing the filter.
func (h *Host) InjectOutbound(destination netip.AddrPort, datagram []byte) {
	if step := h.beginStep(); step != nil {
		copy(step.AllocateDatagram(destination, len(datagram)), datagram)
		step.end()
	}
}

// InjectInbound processes datagram as if the socket had received it, bypassing the filter.
func (h *Host) InjectInbound(source netip.AddrPort, datagram []byte) {
	if step := h.beginStep(); step != nil {
		step.machine.ReceiveDatagram(step.now, packet.Datagram{Data: datagram, Source: source}, step)
		step.end()
	}
}

// Status returns a copy of the host's tables and counters. It is empty for a stopped host.
func (h *Host) Status() core.Status {
	step := h.beginStep()
	if step == nil {
		return core.Status{}
	}
	defer step.end()
	step.instance.countSocketDrops(step.now)
	return step.machine.Status()
}

// SumCounters returns the counters since the host's start. They are zero for a stopped host.
func (h *Host) SumCounters() *core.Counters {
	step := h.beginStep()
	if step == nil {
		return new(core.Counters)
	}
	defer step.end()
	step.instance.countSocketDrops(step.now)
	return step.machine.SumCounters()
}

// DirectRuleCount returns the number of direct rules. It is much cheaper than Status.
func (h *Host) DirectRuleCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if running := h.running.Load(); running != nil {
		return running.machine.DirectRuleCount()
	}
	return 0
}

// UnderlayAddress returns the address to which a running host's socket is bound, or else the configured one.
func (h *Host) UnderlayAddress() netip.AddrPort {
	if running := h.running.Load(); running != nil {
		return running.socket.Address()
	}
	return h.config.UnderlayAddress
}

// beginStep starts a step of the running instance, or returns nil if the host is stopped.
func (h *Host) beginStep() *step {
	if running := h.running.Load(); running != nil {
		return running.beginStep()
	}
	return nil
}

// announcePorts tells the observer how ports differs from the ports that it knows.
func (h *Host) announcePorts(ports []*core.Port) {
	observer := &h.config.Observer
	previous := indexDifferingPorts(h.announcedPorts, ports)
	current := indexDifferingPorts(ports, h.announcedPorts)
	h.announcedPorts = ports
	for _, entry := range previous.Entries() {
		if current.Get(entry.Key) == nil && observer.PortRemoved != nil {
			observer.PortRemoved(*entry.Value)
		}
	}
	for _, entry := range current.Entries() {
		if known := previous.Get(entry.Key); (known == nil || !known.Equal(entry.Value)) && observer.PortAdded != nil {
			observer.PortAdded(*entry.Value)
		}
	}
}

// indexDifferingPorts returns, by ID, the elements of ports that others does not have at the same index.
// They are few, because an update leaves most of a host's ports at their index.
func indexDifferingPorts(ports, others []*core.Port) (differing densemap.Map[uint64, *core.Port]) {
	for index, port := range ports {
		if index >= len(others) || port != others[index] {
			differing.Set(port.ID, port)
		}
	}
	return differing
}

// Endpoint is the host's side of an attachment. It is safe for concurrent use.
type Endpoint struct {
	host       *Host
	portID     uint64
	attachment Attachment
	isDetached bool // guarded by host.mutex
}

// Attach connects a VM to portID, which need not be bound to the host yet. It fails if portID is already attached.
// Packets that waited for the VM are delivered before Attach returns.
func (h *Host) Attach(portID uint64, attachment Attachment) (*Endpoint, error) {
	endpoint := &Endpoint{host: h, portID: portID, attachment: attachment}
	h.mutex.Lock()
	if h.endpoints.Get(portID) != nil {
		h.mutex.Unlock()
		return nil, fmt.Errorf("port %d is already attached on host %d", portID, h.id)
	}
	h.endpoints.Set(portID, endpoint)
	h.mutex.Unlock()
	h.publishAttachment(portID)
	return endpoint, nil
}

// Detach disconnects the VM. A Deliver call that is in progress may finish after Detach returns.
func (e *Endpoint) Detach() {
	e.host.mutex.Lock()
	if !e.isDetached {
		e.isDetached = true
		e.host.endpoints.Delete(e.portID)
	}
	e.host.mutex.Unlock()
	e.host.publishAttachment(e.portID)
}

// publishAttachment tells the state machine whether portID is attached now.
func (h *Host) publishAttachment(portID uint64) {
	if step := h.beginStep(); step != nil {
		step.machine.SetAttached(step.now, portID, h.endpoints.Get(portID) != nil, step)
		step.end()
	}
}

// Send forwards IP packets from the VM, synchronously, and neither retains nor modifies them. It returns false if
// the host is stopped or the port is not bound to it; the packets are then discarded. Packets of one size and next
// hop share one system call and one kernel buffer.
func (e *Endpoint) Send(packets [][]byte) bool { return e.SendBatch(Batch{Packets: packets}) }

// Batch is IP packets from a VM.
type Batch struct {
	Packets [][]byte
	// HasValidChecksums is true if the caller computed all their transport checksums.
	HasValidChecksums bool
	// Turn orders batches that are sent concurrently.
	Turn worker.Turn
}

// SendBatch is Send with the other fields of batch.
func (e *Endpoint) SendBatch(batch Batch) bool {
	step := e.host.beginStep()
	if step == nil {
		return false
	}
	defer step.end()
	if e.isDetached {
		step.machine.CountDrops(step.now, e.portID, packet.DropPortInactive, uint64(len(batch.Packets)))
		return false
	}
	step.turn = batch.Turn
	isBound := step.machine.SendPackets(step.now, e.portID, batch.Packets, step)
	if batch.HasValidChecksums {
		for index := range step.transmissions {
			step.transmissions[index].MarkChecksummed()
		}
	}
	return isBound
}

// CountDrops counts packets of portID that its attachment discarded itself.
func (h *Host) CountDrops(portID uint64, reason packet.DropReason, count uint64) {
	if step := h.beginStep(); step != nil {
		step.machine.CountDrops(step.now, portID, reason, count)
		step.end()
	}
}

package host

import (
	"net/netip"
	"slices"
	"sync"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/worker"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/internal/session/sessiontick"
)

// step is exclusive access to a host's state machine, and the core.Output that collects the effects. end releases the
// machine first and then performs the effects, so that tags and system calls run in parallel and a VM can answer from
// Deliver.
type step struct {
	instance *instance
	machine  *core.Machine
	now      core.Time
	filter   UnderlayFilter

	// tick is the memory into which ticks are decoded.
	tick sessiontick.Tick

	// turn orders the step's datagrams and deliveries after those of earlier batches.
	turn          worker.Turn
	codec         geneve.Codec
	transmissions []core.Transmission
	datagrams     []outgoingDatagram
	// arena holds the last elements of datagrams.
	arena       []byte
	deliveries  []core.Delivery
	runs        []deliveryRun
	pathChanges []core.PathChange
}

// minArenaLength is small, because a simulator has a step for each goroutine that waits for its host.
const minArenaLength = 2048

type outgoingDatagram struct {
	destination netip.AddrPort
	data        []byte
}

// deliveryRun is a number of consecutive deliveries to one VM.
type deliveryRun struct {
	portID   uint64
	endpoint *Endpoint // nil if the VM has just detached
	count    int
}

// Steps and their buffers are shared by all hosts of the process.
var (
	stepPool   = sync.Pool{New: func() any { return new(step) }}
	writerPool = sync.Pool{New: func() any { return underlay.NewWriter() }}
)

// beginStep locks the state machine. It returns nil if the instance has stopped.
func (i *instance) beginStep() *step {
	s := stepPool.Get().(*step)
	if !s.begin(i) {
		return nil
	}
	return s
}

// begin locks the state machine of i. If i has stopped, it releases the step and returns false.
func (s *step) begin(i *instance) bool {
	i.host.mutex.Lock()
	if i.isStopped {
		i.host.mutex.Unlock()
		stepPool.Put(s)
		return false
	}
	s.instance = i
	s.machine = i.machine
	s.now = i.host.runtime.getTime()
	s.filter = i.host.getFilter()
	return true
}

// Transmit implements core.Output.
func (s *step) Transmit(transmission core.Transmission) {
	s.transmissions = append(s.transmissions, transmission)
}

// AllocateDatagram implements core.DatagramAllocator.
func (s *step) AllocateDatagram(destination netip.AddrPort, length int) []byte {
	if len(s.arena)+length > cap(s.arena) {
		s.arena = make([]byte, 0, max(2*cap(s.arena), minArenaLength, length))
	}
	start := len(s.arena)
	s.arena = s.arena[:start+length]
	data := slices.Clip(s.arena[start:])
	s.datagrams = append(s.datagrams, outgoingDatagram{destination, data})
	return data
}

// SendSessionDatagram implements core.Output.
func (s *step) SendSessionDatagram(destination netip.AddrPort, datagram []byte) {
	if s.instance.session.allowDatagram(outbound) {
		copy(s.AllocateDatagram(destination, len(datagram)), datagram)
	}
}

// DeliverPacket implements core.Output.
func (s *step) DeliverPacket(portID uint64, delivery core.Delivery) {
	if len(s.runs) == 0 || s.runs[len(s.runs)-1].portID != portID {
		s.runs = append(s.runs, deliveryRun{portID: portID, endpoint: s.instance.host.endpoints.Get(portID)})
	}
	s.runs[len(s.runs)-1].count++
	s.deliveries = append(s.deliveries, delivery)
}

// RecordPathChange implements core.Output.
func (s *step) RecordPathChange(change core.PathChange) {
	if s.instance.host.config.Observer.PathChanged != nil {
		s.pathChanges = append(s.pathChanges, change)
	}
}

// end unlocks the state machine and performs the collected effects.
func (s *step) end() {
	i := s.instance
	i.scheduleWork(s.now)
	if observe := i.host.config.Observer.GatewaysChanged; observe != nil {
		if gateways, hasChanged := s.machine.TakeGatewayChange(); hasChanged {
			observe(gateways)
		}
	}
	i.host.mutex.Unlock()
	s.sendDatagrams()

	remaining := s.deliveries
	for _, run := range s.runs {
		if run.endpoint != nil {
			run.endpoint.attachment.Deliver(remaining[:run.count])
		} else {
			i.host.CountDrops(run.portID, packet.DropPortInactive, uint64(run.count))
		}
		remaining = remaining[run.count:]
	}
	for _, change := range s.pathChanges {
		i.host.config.Observer.PathChanged(change)
	}
	clear(s.deliveries)
	clear(s.runs)
	clear(s.transmissions)
	s.instance = nil
	s.machine = nil
	s.filter = nil
	s.turn = worker.Turn{}
	s.transmissions = s.transmissions[:0]
	s.datagrams = s.datagrams[:0]
	s.arena = s.arena[:0]
	s.deliveries = s.deliveries[:0]
	s.runs = s.runs[:0]
	s.pathChanges = s.pathChanges[:0]
	stepPool.Put(s)
}

// sendDatagrams seals the transmissions, waits for the step's turn and sends them. The filter sees only transmissions.
func (s *step) sendDatagrams() {
	unfilteredCount := len(s.datagrams)
	for index := range s.transmissions {
		s.transmissions[index].Seal(&s.codec, s)
	}
	s.turn.Wait()
	if len(s.datagrams) == 0 {
		return
	}
	s.instance.socketMutex.RLock()
	defer s.instance.socketMutex.RUnlock()
	if s.instance.isStopped {
		return
	}
	if s.filter != nil {
		allowed := slices.DeleteFunc(s.datagrams[unfilteredCount:], func(datagram outgoingDatagram) bool {
			return !s.filter.AllowOutbound(datagram.destination, datagram.data)
		})
		s.datagrams = s.datagrams[:unfilteredCount+len(allowed)]
	}
	writer := writerPool.Get().(*underlay.Writer)
	for _, datagram := range s.instance.neighborGuard.divertDatagrams(s.datagrams) {
		writer.WriteInPlace(s.instance.socket, datagram.destination, datagram.data)
	}
	writer.Flush()
	writerPool.Put(writer)
}

package host

import (
	"net/netip"
	"sync"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/underlay"
)

// step is exclusive access to a host's state machine, and the core.Output that collects the effects. end releases the
// machine first and then performs the effects, so that system calls run in parallel and a VM can answer from Deliver.
type step struct {
	instance *instance
	machine  *core.Machine
	now      core.Time
	filter   UnderlayFilter

	// update is the memory into which session datagrams are decoded.
	update sessionv1.Update

	writer      *underlay.Writer // nil until the first datagram
	filtered    []filteredDatagram
	deliveries  []core.Delivery
	runs        []deliveryRun
	pathChanges []core.PathChange
}

type filteredDatagram struct {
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
	i.socketMutex.RLock()
	if i.isStopped {
		i.socketMutex.RUnlock()
		return nil
	}
	i.host.mutex.Lock()
	s := stepPool.Get().(*step)
	s.instance, s.machine, s.now, s.filter = i, i.machine, i.host.runtime.getTime(), i.host.getFilter()
	return s
}

// AllocateDatagram implements core.Output.
func (s *step) AllocateDatagram(destination netip.AddrPort, length int) []byte {
	if s.filter != nil {
		data := make([]byte, length)
		s.filtered = append(s.filtered, filteredDatagram{destination, data})
		return data
	}
	return s.getWriter().Allocate(s.instance.socket, destination, length)
}

func (s *step) getWriter() *underlay.Writer {
	if s.writer == nil {
		s.writer = writerPool.Get().(*underlay.Writer)
	}
	return s.writer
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
	i.host.mutex.Unlock()
	s.sendDatagrams()
	i.socketMutex.RUnlock()

	remaining := s.deliveries
	for _, run := range s.runs {
		if run.endpoint != nil {
			run.endpoint.attachment.Deliver(remaining[:run.count])
		}
		remaining = remaining[run.count:]
	}
	for _, change := range s.pathChanges {
		i.host.config.Observer.PathChanged(change)
	}
	clear(s.deliveries)
	clear(s.runs)
	s.instance, s.machine, s.filter, s.writer, s.filtered = nil, nil, nil, nil, nil
	s.deliveries, s.runs, s.pathChanges = s.deliveries[:0], s.runs[:0], s.pathChanges[:0]
	stepPool.Put(s)
}

func (s *step) sendDatagrams() {
	for _, datagram := range s.filtered {
		if s.filter.AllowOutbound(datagram.destination, datagram.data) {
			s.getWriter().WriteInPlace(s.instance.socket, datagram.destination, datagram.data)
		}
	}
	if s.writer != nil {
		s.writer.Flush()
		writerPool.Put(s.writer)
	}
}

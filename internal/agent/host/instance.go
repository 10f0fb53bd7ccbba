package host

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

// instance is a host between one start and the next stop.
//
// Lock order: session.updateMutex, poller.drainer.mutex, receiveMutex, socketMutex, host.mutex.
type instance struct {
	host    *Host
	socket  *underlay.Socket
	token   int
	session *session
	// portQueues and neighborGuard are nil unless the host has a scheduler.
	portQueues    *portQueues
	neighborGuard *sharedNeighborGuard
	// keyRing is that of the state machine, for authentication outside a step.
	keyRing atomic.Pointer[geneve.KeyRing]

	// receiveMutex is held from a read of the socket until its packets are delivered, which keeps them in order.
	receiveMutex sync.Mutex
	// socketMutex is held for reading while a step sends, so that the socket is not closed under it.
	socketMutex sync.RWMutex
	// isStopped is written with receiveMutex, socketMutex and host.mutex held, and read with any of them.
	isStopped bool

	// The remaining fields are guarded by host.mutex.
	machine      *core.Machine
	timer        *time.Timer
	timerAt      core.Time // 0 if timer is not armed
	isSaveQueued bool
	// hasStaleConnections is true until the migrated core.SavedState.Connections have been erased from the store.
	hasStaleConnections bool
	socketStatistics    underlay.Statistics
	loggedUnderlayFault string
}

// startInstance makes machine the running state of h.
func startInstance(h *Host, machine *core.Machine, hasSavedConnections bool) error {
	socket, err := listenOnUnderlay(&h.config)
	if err != nil {
		return err
	}
	i := &instance{host: h, socket: socket, machine: machine, hasStaleConnections: hasSavedConnections}
	if h.config.Scheduler != nil {
		guard, err := underlay.NewNeighborGuard(socket)
		if err != nil {
			return errors.Join(err, socket.Close())
		}
		i.neighborGuard = &sharedNeighborGuard{guard: guard}
		i.portQueues = &portQueues{instance: i, scheduler: h.config.Scheduler}
	}
	i.session = newSession(i)
	i.timer = time.AfterFunc(time.Hour, i.handleTimers)
	ports := machine.ListPorts()

	step := i.beginStep()
	for portID := range h.endpoints.All() {
		machine.SetAttached(step.now, portID, true, step)
	}
	h.running.Store(i)
	step.end()
	i.publishPorts(ports)

	i.session.start()
	if i.token, err = h.poller.add(i); err != nil {
		i.session.stop()
		return errors.Join(err, i.closeSocket())
	}
	return nil
}

// publishPorts gives ports their receive queues, and announces them to the observer.
func (i *instance) publishPorts(ports []*core.Port) {
	if err := i.portQueues.assignPorts(ports); err != nil {
		i.host.runtime.logger.Warn("some ports share a receive queue", "host_id", i.host.id, "error", err)
	}
	i.host.announcePorts(ports)
}

// stop ends the session and closes the socket. With stopGracefully, it then waits until the state is saved.
func (i *instance) stop(mode stopMode) error {
	i.session.stop()
	if mode == stopGracefully {
		i.drainSocket()
	}
	err := i.closeSocket()
	i.host.poller.remove(i.token)
	if mode == stopGracefully {
		err = errors.Join(err, i.host.runtime.store.SaveAndWait(finalSave{i}))
	}
	return err
}

func (i *instance) closeSocket() error {
	i.receiveMutex.Lock()
	defer i.receiveMutex.Unlock()
	err := i.portQueues.close()
	i.socketMutex.Lock()
	defer i.socketMutex.Unlock()
	i.host.mutex.Lock()
	defer i.host.mutex.Unlock()
	i.isStopped = true
	i.host.running.Store(nil)
	i.timer.Stop()
	return errors.Join(err, i.neighborGuard.close(), i.socket.Close())
}

// countSocketDrops adds the kernel's drops since the last call to the counters. It must be called within a step.
func (i *instance) countSocketDrops(now core.Time) {
	current, err := i.socket.ReadStatistics()
	if err != nil {
		return
	}
	if count := current.OverflowCount - i.socketStatistics.OverflowCount; count != 0 {
		i.machine.CountDrops(now, 0, packet.DropSocketOverflow, uint64(count))
	}
	current.SendErrorCount += i.neighborGuard.countDrops()
	if count := current.SendErrorCount - i.socketStatistics.SendErrorCount; count != 0 {
		i.machine.CountDrops(now, 0, packet.DropSendError, count)
	}
	i.socketStatistics = current
}

// scheduleWork starts the timer, the save and the report that the state machine needs. host.mutex must be held.
func (i *instance) scheduleWork(now core.Time) {
	if ring := i.machine.GetKeyRing(); ring != i.keyRing.Load() {
		i.keyRing.Store(ring)
	}
	if deadline := i.machine.NextDeadline(); deadline != 0 && deadline != i.timerAt {
		i.timerAt = deadline
		i.timer.Reset(deadline - now)
	}
	if !i.isSaveQueued && (i.machine.NeedsSave() || i.hasStaleConnections) {
		i.isSaveQueued = true
		i.host.runtime.store.Enqueue(i)
	}
	if fault := i.machine.GetUnderlayFault(); fault != i.loggedUnderlayFault {
		i.loggedUnderlayFault = fault
		go i.host.logUnderlayFault(fault)
	}
	i.session.resumeSilenceCheck()
	if i.machine.HasHeldPayloads() {
		i.session.awaitChange()
	}
	if i.machine.HasReport() {
		i.session.scheduleReport()
	}
}

func (h *Host) logUnderlayFault(fault string) {
	// The limit matters only to a simulator, all of whose hosts can have a fault at once.
	h.runtime.underlayLog.Do(func() {
		logger := h.runtime.logger.With("host_id", h.id, "underlay_address", h.config.UnderlayAddress)
		if fault == "" {
			logger.Info("the underlay works again")
		} else {
			logger.Error("the underlay has a fault; see 'Underlay faults' in docs/troubleshooting.md", "fault", fault)
		}
	})
}

func (i *instance) handleTimers() {
	if step := i.beginStep(); step != nil {
		i.timerAt = 0
		i.countSocketDrops(step.now)
		step.machine.HandleTimers(step.now, step)
		step.end()
	}
}

// BeginSave implements store.Saveable.
func (i *instance) BeginSave(saver *core.Saver) (hostID uint64, changed core.SavedState) {
	i.host.mutex.Lock()
	i.isSaveQueued = false
	if i.isStopped {
		i.host.mutex.Unlock()
		return i.host.id, core.SavedState{}
	}
	i.machine.CaptureState(saver)
	hasStaleConnections := i.hasStaleConnections
	i.hasStaleConnections = false
	i.host.mutex.Unlock()
	changed = saver.EncodeState()
	if hasStaleConnections {
		changed.Connections = []byte{}
	}
	return i.host.id, changed
}

// FinishSave implements store.Saveable.
func (i *instance) FinishSave() {
	i.host.runtime.saves.Inc()
	i.host.mutex.Lock()
	isWriter := false
	if !i.isStopped {
		i.machine.FinishSave()
		isWriter = i.session.claimWriter()
	}
	i.host.mutex.Unlock()
	if isWriter {
		i.session.writeReportsWithoutBlocking()
	}
}

// finalSave is the store.Saveable of an instance that has stopped gracefully.
type finalSave struct{ stopped *instance }

func (f finalSave) BeginSave(saver *core.Saver) (hostID uint64, changed core.SavedState) {
	return f.stopped.host.id, f.stopped.machine.BeginSave(saver)
}

func (finalSave) FinishSave() {}

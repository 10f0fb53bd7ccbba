package host

import (
	"errors"
	"slices"
	"sync"
	"time"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

const (
	// readBatchSize is the number of messages per recvmmsg call. Each can hold 64 KiB of coalesced datagrams.
	readBatchSize = 32
	// maxDrainBatches bounds how long a flood of packets can delay an update.
	maxDrainBatches = 256
)

// instance is a host between one start and the next stop.
//
// Lock order: session.updateMutex, poller.drainer.mutex, receiveMutex, socketMutex, host.mutex.
type instance struct {
	host    *Host
	socket  *underlay.Socket
	token   int
	session *session

	// receiveMutex is held from a read of the socket until its packets are delivered, which keeps them in order.
	receiveMutex sync.Mutex
	// socketMutex is held for reading by every step, so that the socket is not closed under it.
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
}

// startInstance makes machine the running state of h.
func startInstance(h *Host, machine *core.Machine, hasSavedConnections bool) error {
	socket, err := underlay.Listen(h.config.UnderlayAddress, underlay.Options{})
	if err != nil {
		return err
	}
	i := &instance{host: h, socket: socket, machine: machine, hasStaleConnections: hasSavedConnections}
	i.session = newSession(i)
	i.timer = time.AfterFunc(time.Hour, i.handleTimers)
	ports := machine.ListPorts()

	step := i.beginStep()
	for portID := range h.endpoints.All() {
		machine.SetAttached(step.now, portID, true, step)
	}
	h.running.Store(i)
	step.end()
	h.announcePorts(ports)

	i.session.start()
	if i.token, err = h.poller.add(i); err != nil {
		i.session.stop()
		return errors.Join(err, i.closeSocket())
	}
	return nil
}

// stop ends the session and closes the socket. If isGraceful, it then waits until the state is saved.
func (i *instance) stop(isGraceful bool) error {
	i.session.stop()
	if isGraceful {
		i.drainSocket()
	}
	err := i.closeSocket()
	i.host.poller.remove(i.token)
	if isGraceful {
		err = errors.Join(err, i.host.runtime.store.SaveAndWait(finalSave{i}))
	}
	return err
}

func (i *instance) closeSocket() error {
	i.receiveMutex.Lock()
	defer i.receiveMutex.Unlock()
	i.socketMutex.Lock()
	defer i.socketMutex.Unlock()
	i.host.mutex.Lock()
	defer i.host.mutex.Unlock()
	i.isStopped = true
	i.host.running.Store(nil)
	i.timer.Stop()
	return i.socket.Close()
}

// receiveBatch processes one batch of queued datagrams, and returns true if the queue is then empty.
func (i *instance) receiveBatch(reader *underlay.Reader) bool {
	i.receiveMutex.Lock()
	defer i.receiveMutex.Unlock()
	if i.isStopped {
		return true
	}
	datagrams, isDrained, err := reader.Read(i.socket)
	if err != nil {
		i.host.runtime.logger.Debug("underlay read failed", "host_id", i.host.id, "error", err)
	}
	if filter := i.host.getFilter(); filter != nil {
		datagrams = slices.DeleteFunc(datagrams, func(datagram packet.Datagram) bool {
			return !isSessionDatagram(datagram.Data) && !filter.AllowInbound(datagram.Source, datagram.Data)
		})
	}
	if len(datagrams) > 0 {
		step := i.beginStep()
		for index := range datagrams {
			if datagram := &datagrams[index]; isSessionDatagram(datagram.Data) {
				i.session.receiveDatagram(step, datagram)
			} else {
				step.machine.ReceiveDatagram(step.now, *datagram, step)
			}
		}
		step.end()
	}
	return isDrained
}

// drainSocket processes the datagrams that are queued now. It must not be called once the socket may be closed.
func (i *instance) drainSocket() {
	i.receiveMutex.Lock() // Waits for a batch that a poller has read but not processed.
	statistics, _ := i.socket.ReadStatistics()
	i.receiveMutex.Unlock()
	if statistics.QueuedBytes == 0 {
		return
	}
	drainer := &i.host.poller.drainer
	drainer.mutex.Lock()
	defer drainer.mutex.Unlock()
	if drainer.reader == nil {
		drainer.reader = underlay.NewReader(readBatchSize)
	}
	for range maxDrainBatches {
		if i.receiveBatch(drainer.reader) {
			return
		}
	}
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
	if count := current.SendErrorCount - i.socketStatistics.SendErrorCount; count != 0 {
		i.machine.CountDrops(now, 0, packet.DropSendError, count)
	}
	i.socketStatistics = current
}

// scheduleWork starts the timer, the save and the report that the state machine needs. host.mutex must be held.
func (i *instance) scheduleWork(now core.Time) {
	if deadline := i.machine.NextDeadline(); deadline != 0 && deadline != i.timerAt {
		i.timerAt = deadline
		i.timer.Reset(deadline - now)
	}
	if !i.isSaveQueued && (i.machine.NeedsSave() || i.hasStaleConnections) {
		i.isSaveQueued = true
		i.host.runtime.store.Enqueue(i)
	}
	if i.machine.HasReport() {
		i.session.scheduleReport()
	}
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
	defer i.host.mutex.Unlock()
	i.isSaveQueued = false
	if i.isStopped {
		return i.host.id, core.SavedState{}
	}
	changed = i.machine.BeginSave(saver)
	if i.hasStaleConnections {
		changed.Connections, i.hasStaleConnections = []byte{}, false
	}
	return i.host.id, changed
}

// FinishSave implements store.Saveable.
func (i *instance) FinishSave() {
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

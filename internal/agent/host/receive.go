package host

import (
	"slices"
	"time"

	"fathom.example/fathom/internal/agent/worker"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

const (
	// readBatchSize is the number of messages per recvmmsg call. Each can hold 64 KiB of coalesced datagrams.
	readBatchSize = 32
	// maxDrainTime bounds how long a flood of packets can delay an update. A guest controls the time of each delivery.
	maxDrainTime = 20 * time.Millisecond
	// minDrainCount datagrams are processed in any case, so that a pause of the process does not end a drain.
	minDrainCount = 1024
)

// receiveBatch processes one batch of the main socket's datagrams, and returns true if its queue is then empty.
func (i *instance) receiveBatch(reader *underlay.Reader) bool {
	_, isDrained := i.receiveCountedBatch(reader)
	return isDrained
}

func (i *instance) receiveCountedBatch(reader *underlay.Reader) (datagramCount int, isDrained bool) {
	i.receiveMutex.Lock()
	defer i.receiveMutex.Unlock()
	if i.isStopped {
		return 0, true
	}
	datagrams, isDrained := i.readDatagrams(reader, i.socket)
	datagramCount = len(datagrams)
	datagrams = i.portQueues.distributeDatagrams(datagrams, nil)
	for len(datagrams) > 0 {
		index := slices.IndexFunc(datagrams, func(datagram packet.Datagram) bool { return isSessionDatagram(datagram.Data) })
		if index < 0 {
			i.processDatagrams(datagrams, worker.Turn{})
			break
		}
		i.processDatagrams(datagrams[:index], worker.Turn{})
		i.portQueues.drain()
		step := i.beginStep()
		i.session.receiveDatagram(step, &datagrams[index])
		step.end()
		datagrams = datagrams[index+1:]
	}
	return datagramCount, isDrained
}

func (i *instance) readDatagrams(reader *underlay.Reader, socket *underlay.Socket) (_ []packet.Datagram, isDrained bool) {
	datagrams, isDrained, err := reader.Read(socket)
	if err != nil {
		i.host.runtime.logger.Debug("underlay read failed", "host_id", i.host.id, "error", err)
	}
	return datagrams, isDrained
}

// processDatagrams authenticates datagrams, which needs no lock, and then passes them to the state machine.
func (i *instance) processDatagrams(datagrams []packet.Datagram, turn worker.Turn) {
	if len(datagrams) == 0 {
		return
	}
	step := stepPool.Get().(*step)
	filter := i.host.getFilter()
	keyRing := i.keyRing.Load()
	var dropReasons []packet.DropReason
	datagrams = slices.DeleteFunc(datagrams, func(datagram packet.Datagram) bool {
		if filter != nil && !filter.AllowInbound(datagram.Source, datagram.Data) {
			return true
		}
		reason := step.codec.Authenticate(keyRing, datagram.Data)
		if reason != packet.DropNone {
			dropReasons = append(dropReasons, reason)
		}
		return reason != packet.DropNone
	})
	if !step.begin(i) {
		return
	}
	step.turn = turn
	for _, reason := range dropReasons {
		step.machine.CountDrops(step.now, 0, reason, 1)
	}
	step.machine.ReceiveAuthenticated(step.now, datagrams, step)
	step.end()
}

// drainSocket processes the datagrams that are queued now. It must not be called once the socket may be closed.
func (i *instance) drainSocket() {
	i.portQueues.drain()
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
	deadline := time.Now().Add(maxDrainTime)
	for totalCount := 0; ; {
		count, isDrained := i.receiveCountedBatch(drainer.reader)
		totalCount += max(count, 1) // A failed read must not be repeated without end.
		if isDrained || totalCount >= minDrainCount && time.Now().After(deadline) {
			return
		}
	}
}

package host

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/bpf"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/worker"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/network/underlay"
)

const (
	// maxQueuedPorts keeps the socket selector within the kernel's default limit of memory for socket options. Further
	// ports use the host's main socket.
	maxQueuedPorts = 256
	// maxPortDrainTime bounds how long the backlogs of ports can delay an update.
	maxPortDrainTime = 2 * time.Millisecond
)

// portBatchSize is the number of messages of a port's batch. That many of 64 KiB stay in a core's cache.
const portBatchSize = 8

// receivedBatch is the buffer of a portQueue.
type receivedBatch struct {
	reader    *underlay.Reader
	datagrams []packet.Datagram
}

var receivedBatchPool = sync.Pool{New: func() any { return &receivedBatch{reader: underlay.NewReader(portBatchSize)} }}

// portQueue is a socket that receives the data packets of one port, and the answers to its name queries.
type portQueue struct {
	instance *instance
	siblings *portQueues
	socket   *underlay.Socket
	workers  *worker.Queue[receivedBatch]

	// portID is 0 while the queue is unused.
	portID  atomic.Uint64
	backlog backlog

	// readMutex guards the reads of socket, and the remaining fields.
	readMutex     sync.Mutex
	overflowCount uint32
	// readBytes is what ReadBatch has read from socket since the last check of monitorSocket.
	readBytes int
	// isIdle is true if the last batch was empty.
	isIdle, isMonitored, isClosed bool
}

// ReadBatch implements worker.Source.
func (q *portQueue) ReadBatch(batch *receivedBatch) (byteCount int, isDrained bool) {
	q.readMutex.Lock()
	defer q.readMutex.Unlock()
	batch.datagrams = q.backlog.takeBatch()
	if byteCount = countBytes(batch.datagrams); byteCount == 0 {
		var datagrams []packet.Datagram
		datagrams, isDrained = q.instance.readDatagrams(batch.reader, q.socket)
		byteCount = countBytes(datagrams)
		q.readBytes += byteCount
		batch.datagrams = q.siblings.distributeDatagrams(datagrams, q)
		q.limitSocketQueue(len(datagrams) > portBatchSize, isDrained)
	} else {
		q.limitSocketQueue(true, false)
	}
	q.isIdle = byteCount == 0
	return byteCount, isDrained
}

func (q *portQueue) close() error {
	err := q.workers.Close()
	q.readMutex.Lock()
	defer q.readMutex.Unlock()
	q.isClosed = true
	return errors.Join(err, q.socket.Close())
}

// ProcessBatch implements worker.Source.
func (q *portQueue) ProcessBatch(batch *receivedBatch, turn worker.Turn) {
	q.instance.processDatagrams(batch.datagrams, turn)
}

// portQueues gives each port of a real host its own receive queue in the kernel and its own goroutines. A port that
// receives more than it can take therefore loses only its own packets. The queues share the address of the host's main
// socket, which keeps other control messages and the packets of unknown ports. A nil *portQueues has no queue.
type portQueues struct {
	instance  *instance
	scheduler *worker.Scheduler
	// queues only grows, because closing a socket would change the indexes of others.
	queues atomic.Pointer[[]*portQueue]
	// monitorMutex limits all calls of monitorSocket together to one core.
	monitorMutex sync.Mutex
}

// listenOnUnderlay returns the main socket of a host.
func listenOnUnderlay(config *Config) (*underlay.Socket, error) {
	if config.Scheduler == nil {
		return underlay.Listen(config.UnderlayAddress, underlay.Options{})
	}
	address, err := underlay.FindUnusedAddress(config.UnderlayAddress)
	if err != nil {
		return nil, err
	}
	return underlay.Listen(address, underlay.Options{ReusePort: true})
}

func (s *portQueues) listQueues() []*portQueue {
	if s == nil || s.queues.Load() == nil {
		return nil
	}
	return *s.queues.Load()
}

// assignPorts gives each of ports a queue. Its calls and close must be serialized.
func (s *portQueues) assignPorts(ports []*core.Port) error {
	if s == nil {
		return nil
	}
	queueByPort := make(map[uint64]*portQueue, len(ports))
	for _, port := range ports {
		queueByPort[port.ID] = nil
	}
	var unusedQueues []*portQueue
	for _, queue := range s.listQueues() {
		if _, isBound := queueByPort[queue.portID.Load()]; isBound {
			queueByPort[queue.portID.Load()] = queue
		} else {
			queue.portID.Store(0)
			unusedQueues = append(unusedQueues, queue)
		}
	}
	var err error
	for _, port := range ports {
		queue := queueByPort[port.ID]
		if queue == nil && len(unusedQueues) > 0 {
			queue, unusedQueues = unusedQueues[0], unusedQueues[1:]
		}
		if queue == nil && err == nil && len(s.listQueues()) < maxQueuedPorts {
			queue, err = s.addQueue()
		}
		if queue != nil {
			queue.portID.Store(port.ID)
			queue.workers.TenantID.Store(port.TenantID)
		}
	}
	return errors.Join(err, s.instance.socket.AttachSocketSelector(s.buildSelector()))
}

func (s *portQueues) addQueue() (*portQueue, error) {
	socket, err := underlay.Listen(s.instance.socket.Address(), underlay.Options{ReusePort: true})
	if err != nil {
		return nil, err
	}
	queue := &portQueue{instance: s.instance, siblings: s, socket: socket}
	queue.workers, err = worker.NewQueue(s.scheduler, socket.Descriptor(), queue, &receivedBatchPool)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	go queue.workers.Run()
	s.queues.Store(new(append(slices.Clone(s.listQueues()), queue)))
	return queue, nil
}

// buildSelector returns the program that gives the index of a datagram's socket, where 0 is the main one.
func (s *portQueues) buildSelector() []bpf.Instruction {
	program := []bpf.Instruction{
		bpf.LoadAbsolute{Off: geneve.OffsetControl, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(geneve.ControlNone), SkipTrue: 2},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(geneve.ControlNameQuery), SkipTrue: 1},
		bpf.RetConstant{Val: 0},
		bpf.LoadAbsolute{Off: geneve.OffsetDestinationPortID, Size: 4},
		bpf.StoreScratch{Src: bpf.RegA, N: 0},
		bpf.LoadAbsolute{Off: geneve.OffsetDestinationPortID + 4, Size: 4},
		bpf.TAX{},
	}
	for index, queue := range s.listQueues() {
		portID := queue.portID.Load()
		if portID == 0 {
			continue
		}
		program = append(program,
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(portID), SkipFalse: 4},
			bpf.LoadScratch{Dst: bpf.RegA, N: 0},
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(portID >> 32), SkipFalse: 1},
			bpf.RetConstant{Val: uint32(index + 1)},
			bpf.TXA{})
	}
	return append(program, bpf.RetConstant{Val: 0})
}

// drain processes the datagrams that are queued now, for a bounded time.
func (s *portQueues) drain() {
	queues := s.listQueues()
	if len(queues) == 0 {
		return
	}
	deadline := time.Now().Add(maxPortDrainTime)
	for _, queue := range queues {
		queue.workers.Drain(deadline)
	}
}

func (s *portQueues) close() (err error) {
	for _, queue := range s.listQueues() {
		err = errors.Join(err, queue.close())
	}
	return err
}

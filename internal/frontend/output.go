package frontend

import (
	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/internal/network/wire"
)

const (
	// A batch is full at maxFrameCount frames or maxDatagramCount datagrams, which take about 0.5 ms to write.
	maxFrameCount    = 24
	maxDatagramCount = 64
	// maxQueuedBatchCount is small, so that the core still decides what goes first in an overload.
	maxQueuedBatchCount = 4
	// maxRetainedFrameBytes is the largest buffer that a batch keeps.
	maxRetainedFrameBytes = 256 << 10
)

// outputBatch holds the messages of one iteration of the loop. Writing it needs no lock and never blocks.
type outputBatch struct {
	frames []queuedFrame
	// encoded holds the bytes of all frames.
	encoded       []byte
	datagrams     *underlay.Writer
	datagramCount int
	byteCount     int
}

type queuedFrame struct {
	conn *wire.Conn
	// end is the index in outputBatch.encoded after the frame.
	end int
	// isLast closes conn after the frame.
	isLast bool
}

func newOutputBatch() *outputBatch { return &outputBatch{datagrams: underlay.NewWriter()} }

func (b *outputBatch) addFrame(conn *wire.Conn, message wire.Message, isLast bool) {
	start := len(b.encoded)
	b.encoded = wire.AppendFrame(b.encoded, message)
	b.frames = append(b.frames, queuedFrame{conn, len(b.encoded), isLast})
	b.byteCount += len(b.encoded) - start
}

func (b *outputBatch) addDatagram(socket *underlay.Socket, datagram core.Datagram) {
	b.datagrams.Write(socket, datagram.Destination, datagram.Data)
	b.datagramCount++
	b.byteCount += len(datagram.Data)
}

func (b *outputBatch) isFull() bool {
	return len(b.frames) >= maxFrameCount || b.datagramCount >= maxDatagramCount
}

// writeMessages empties the batch. Frames go first, because a tick may presuppose one.
func (b *outputBatch) writeMessages() {
	var start int
	for _, frame := range b.frames {
		if err := frame.conn.WriteFrames(b.encoded[start:frame.end]); err != nil || frame.isLast {
			frame.conn.Close()
		}
		start = frame.end
	}
	b.datagrams.Flush()
	clear(b.frames)
	if cap(b.encoded) > maxRetainedFrameBytes {
		b.encoded = nil
	}
	*b = outputBatch{frames: b.frames[:0], encoded: b.encoded[:0], datagrams: b.datagrams}
}

// outputWriter writes the batches of a busy loop in order, beside its next iterations, which take as long.
type outputWriter struct {
	queued, empty chan *outputBatch
	stopped       chan struct{}
}

func newOutputWriter() *outputWriter {
	w := &outputWriter{
		queued:  make(chan *outputBatch, maxQueuedBatchCount),
		empty:   make(chan *outputBatch, maxQueuedBatchCount),
		stopped: make(chan struct{}),
	}
	for range maxQueuedBatchCount {
		w.empty <- newOutputBatch()
	}
	return w
}

// writeBatch returns an empty batch. Unless isCallerBusy is true or a batch is queued, it wakes no other goroutine.
func (w *outputWriter) writeBatch(batch *outputBatch, isCallerBusy bool) *outputBatch {
	if !isCallerBusy && len(w.empty) == maxQueuedBatchCount {
		batch.writeMessages()
		return batch
	}
	next := <-w.empty
	w.queued <- batch
	return next
}

func (w *outputWriter) run() {
	defer close(w.stopped)
	for batch := range w.queued {
		batch.writeMessages()
		w.empty <- batch
	}
}

// stop returns when the queued batches are written.
func (w *outputWriter) stop() {
	close(w.queued)
	<-w.stopped
}

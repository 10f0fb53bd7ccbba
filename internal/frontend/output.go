package frontend

import (
	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/internal/network/wire"
)

const (
	// A pass of the loop adds at most maxFrameCount frames or maxDatagramCount datagrams, which take about 0.5 ms to write.
	maxFrameCount    = 24
	maxDatagramCount = 64
	// maxRetainedFrameBytes is the largest buffer that a batch keeps.
	maxRetainedFrameBytes = 256 << 10
)

// outputBatch holds the messages of one iteration of the loop. Writing it needs no lock, and waits only for a full device queue.
type outputBatch struct {
	frames []queuedFrame
	// encoded holds the bytes of all frames.
	encoded       []byte
	datagrams     *underlay.Writer
	datagramCount int
	byteCount     int
	// The batch is full at either limit.
	frameLimit, datagramLimit int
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

// addCapacity admits the messages of one more pass.
func (b *outputBatch) addCapacity() {
	b.frameLimit = len(b.frames) + maxFrameCount
	b.datagramLimit = b.datagramCount + maxDatagramCount
}

func (b *outputBatch) isFull() bool {
	return len(b.frames) >= b.frameLimit || b.datagramCount >= b.datagramLimit
}

// writeMessages empties the batch. Frames go first, because a tick may presuppose one.
func (b *outputBatch) writeMessages() {
	var start int
	for index, frame := range b.frames {
		if index%maxFrameCount == 0 {
			underlay.WaitForDevice(min(maxFrameCount, len(b.frames)-index))
		}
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

package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

const (
	// FileExtension ends the name of every history file.
	FileExtension = ".fhr"
	// FlushInterval is the period at which a Writer passes its records to the
	// kernel. A killed process loses the records since its last flush.
	FlushInterval = 200 * time.Millisecond

	fileMagic       = "FATHOMH\x01"
	blockHeaderSize = 5
	maxBlockSize    = 256 << 20
	maxBlockRecords = 1 << 16
	// eventBlockSize is the size at which a block of encoded events is closed.
	eventBlockSize = 1 << 20
	// maxBufferedRecords bounds memory: beyond it, the goroutine that adds a record flushes.
	maxBufferedRecords = 1 << 20
)

type blockKind byte

const (
	blockHeader blockKind = iota + 1
	blockEvents
	blockReports
	blockSends
	// Only release 5 writes blockSourcelessDeliveries.
	blockSourcelessDeliveries
	blockEnd
	blockDeliveries
)

// recordBuffer collects the records of one kind between flushes.
type recordBuffer[Record any] struct {
	mutex   sync.Mutex
	records []Record
	spare   []Record
}

// add appends records and reports whether the buffer is over its limit.
func (b *recordBuffer[Record]) add(records ...Record) bool {
	b.mutex.Lock()
	b.records = append(b.records, records...)
	full := len(b.records) > maxBufferedRecords
	b.mutex.Unlock()
	return full
}

// take empties the buffer. The result is valid until the next take.
func (b *recordBuffer[Record]) take() []Record {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.records, b.spare = b.spare[:0], b.records
	return b.spare
}

// Writer writes one history file. Its methods are safe for concurrent use. The
// Add methods only append to a buffer; Flush and Close return the first write error.
type Writer struct {
	events     eventList
	reports    recordBuffer[Report]
	sends      recordBuffer[Send]
	deliveries recordBuffer[Delivery]
	stop       chan struct{}
	stopped    chan struct{}

	// fileMutex guards the fields below.
	fileMutex  sync.Mutex
	file       *os.File
	encoder    *zstd.Encoder
	scratch    tableScratch
	block      []byte
	eventBlock []byte
	err        error
}

// Create starts a new file in directory, named after header.Source and
// header.StartTime. A StartTime of 0 is set to the current time.
func Create(directory string, header *simv1.Header) (*Writer, error) {
	if header.Source == "" || filepath.Base(header.Source) != header.Source {
		return nil, fmt.Errorf("source %q: must be a nonempty name without a slash", header.Source)
	}
	if header.StartTime == 0 {
		header.StartTime = Now()
	}
	payload, err := header.MarshalVT()
	if err != nil {
		return nil, err
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s.%d%s", header.Source, header.StartTime, FileExtension)
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, encoder: encoder, stop: make(chan struct{}), stopped: make(chan struct{})}
	_, w.err = file.WriteString(fileMagic)
	w.writeBlock(blockHeader, payload)
	if w.err != nil {
		return nil, errors.Join(w.err, file.Close())
	}
	go w.flushPeriodically()
	return w, nil
}

// AddEvent records event.
func (w *Writer) AddEvent(event *simv1.Event) { w.flushIfFull(w.events.add(event)) }

// AddWrite records an API write.
func (w *Writer) AddWrite(write *simv1.Write) {
	w.AddEvent(&simv1.Event{Event: &simv1.Event_Write{Write: write}})
}

// AddRead records an API read.
func (w *Writer) AddRead(read *simv1.Read) {
	w.AddEvent(&simv1.Event{Event: &simv1.Event_Read{Read: read}})
}

// AddFault records fault.
func (w *Writer) AddFault(fault *simv1.Fault) {
	w.AddEvent(&simv1.Event{Event: &simv1.Event_Fault{Fault: fault}})
}

// AddClockSample records a clock offset.
func (w *Writer) AddClockSample(sample *simv1.ClockSample) {
	w.AddEvent(&simv1.Event{Event: &simv1.Event_ClockSample{ClockSample: sample}})
}

// AddFlow records the definition of a flow.
func (w *Writer) AddFlow(flow *simv1.Flow) {
	w.AddEvent(&simv1.Event{Event: &simv1.Event_Flow{Flow: flow}})
}

// AddReports records the entries of a version report.
func (w *Writer) AddReports(reports ...Report) {
	w.flushIfFull(w.reports.add(reports...))
}

// AddSends records packet sends.
func (w *Writer) AddSends(sends ...Send) { w.flushIfFull(w.sends.add(sends...)) }

// AddDelivery records a packet delivery.
func (w *Writer) AddDelivery(delivery Delivery) {
	w.flushIfFull(w.deliveries.add(delivery))
}

func (w *Writer) flushIfFull(full bool) {
	if full {
		_ = w.Flush() // Close returns the error.
	}
}

func (w *Writer) flushPeriodically() {
	defer close(w.stopped)
	ticker := time.NewTicker(FlushInterval)
	defer ticker.Stop()
	for {
		select {
		case <-w.stop:
			return
		case <-ticker.C:
			_ = w.Flush() // Close returns the error.
		}
	}
}

// Flush passes all buffered records to the kernel.
func (w *Writer) Flush() error {
	w.fileMutex.Lock()
	defer w.fileMutex.Unlock()
	// Sends are taken first and written last, so that a truncated file holds
	// the flow of each of its sends.
	sends := w.sends.take()
	deliveries := w.deliveries.take()
	reports := w.reports.take()
	events := w.events.take()
	w.writeEvents(events)
	writeTables(w, &reportCodec, reports)
	writeTables(w, &deliveryCodec, deliveries)
	writeTables(w, &sendCodec, sends)
	return w.err
}

// Close flushes, ends and closes the file. Records added afterwards are discarded.
func (w *Writer) Close() error {
	endTime := Now()
	close(w.stop)
	<-w.stopped
	_ = w.Flush() // The error stays in w.err.
	w.fileMutex.Lock()
	defer w.fileMutex.Unlock()
	w.writeBlock(blockEnd, binary.AppendVarint(nil, endTime))
	return errors.Join(w.err, w.file.Close())
}

func (w *Writer) writeEvents(events [][]byte) {
	for index, event := range events {
		if w.eventBlock = append(w.eventBlock, event...); len(w.eventBlock) >= eventBlockSize || index == len(events)-1 {
			w.writeBlock(blockEvents, w.eventBlock)
			w.eventBlock = w.eventBlock[:0]
		}
	}
}

func writeTables[Record any](w *Writer, codec *tableCodec[Record], records []Record) {
	for chunk := range slices.Chunk(records, maxBlockRecords) {
		w.writeBlock(codec.kind, codec.encode(chunk, &w.scratch))
	}
}

func (w *Writer) writeBlock(kind blockKind, payload []byte) {
	if w.err != nil {
		return
	}
	w.block = w.encoder.EncodeAll(payload, append(w.block[:0], byte(kind), 0, 0, 0, 0))
	binary.BigEndian.PutUint32(w.block[1:], uint32(len(w.block)-blockHeaderSize))
	_, w.err = w.file.Write(w.block)
}

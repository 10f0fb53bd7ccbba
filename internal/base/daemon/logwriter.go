package daemon

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// logWriteTimeout is how long a record may delay its caller, which can hold locks, before the output counts as blocked.
	logWriteTimeout      = 100 * time.Millisecond
	maxQueuedRecordCount = 4096
	logFlushTimeout      = 20 * time.Second
	// requiredRecordTimeout is short enough for a client to try another process within its own timeout.
	requiredRecordTimeout = time.Second
)

var errLogBlocked = fmt.Errorf("the log's output has been blocked for %s", requiredRecordTimeout)

var defaultLogWriter atomic.Pointer[logWriter]

// FlushLog waits, for at most logFlushTimeout, until the queued records of the logger of ConfigureLogging are written.
func FlushLog() { defaultLogWriter.Load().flushRecords() }

// WriteRequiredRecord returns nil only once the log's output has accepted record, whatever the log's level is.
// After an error the record is not written later, unless the output was already taking it.
func WriteRequiredRecord(ctx context.Context, record slog.Record) error {
	handler := slog.Default().Handler()
	if writer := defaultLogWriter.Load(); writer != nil {
		// A handler serializes its writes, so a shared one would add up the timeouts of concurrent records.
		handler = slog.NewJSONHandler(requiredWriter{writer}, nil)
	}
	return handler.Handle(ctx, record)
}

// logWriter keeps a hanging disk or pipe from stopping the process. While the output works, Write returns after it, so
// that the last records before an exit are not lost. It is safe for concurrent use.
type logWriter struct {
	records      chan *logRecord
	isBlocked    atomic.Bool
	droppedCount atomic.Uint64
}

type logRecord struct {
	content []byte
	// written is closed once err is the result of the output.
	written chan struct{}
	err     error
	// isWithdrawn is set when the record must no longer be written.
	isWithdrawn atomic.Bool
}

func newLogRecord(content []byte) *logRecord {
	return &logRecord{content: bytes.Clone(content), written: make(chan struct{})}
}

func newLogWriter() *logWriter {
	return &logWriter{records: make(chan *logRecord, maxQueuedRecordCount)}
}

// Write drops content if maxQueuedRecordCount records are waiting.
func (w *logWriter) Write(content []byte) (int, error) {
	record := newLogRecord(content)
	select {
	case w.records <- record:
	default:
		w.droppedCount.Add(1)
		return len(content), nil
	}
	if !w.isBlocked.Load() {
		select {
		case <-record.written:
		case <-time.After(logWriteTimeout):
			w.isBlocked.Store(true)
		}
	}
	return len(content), nil
}

// writeAndWait waits for room in the queue, and then for the output's result, for timeout in all.
func (w *logWriter) writeAndWait(record *logRecord, timeout time.Duration) error {
	expired := time.After(timeout)
	select {
	case w.records <- record:
	case <-expired:
		return errLogBlocked
	}
	select {
	case <-record.written:
		return record.err
	case <-expired:
		record.isWithdrawn.Store(true)
		return errLogBlocked
	}
}

func (w *logWriter) flushRecords() { _ = w.writeAndWait(newLogRecord(nil), logFlushTimeout) }

// requiredWriter fails where its logWriter would drop a record, or return before the output has it.
type requiredWriter struct{ writer *logWriter }

func (r requiredWriter) Write(content []byte) (int, error) {
	if err := r.writer.writeAndWait(newLogRecord(content), requiredRecordTimeout); err != nil {
		return 0, err
	}
	return len(content), nil
}

// copyRecords writes to output until records is closed.
func (w *logWriter) copyRecords(output io.Writer) {
	recordCount := 0
	for record := range w.records {
		isFlush := len(record.content) == 0
		if !isFlush && !record.isWithdrawn.Load() {
			_, record.err = output.Write(record.content)
		}
		// The queue of a slow output may never become empty.
		if recordCount++; isFlush || len(w.records) == 0 || recordCount%maxQueuedRecordCount == 0 {
			w.reportDroppedRecords(output)
		}
		if len(w.records) == 0 {
			w.isBlocked.Store(false)
		}
		close(record.written)
	}
}

func (w *logWriter) reportDroppedRecords(output io.Writer) {
	if count := w.droppedCount.Swap(0); count > 0 {
		slog.New(slog.NewJSONHandler(output, nil)).Error("records were dropped while the log was blocked", "record_count", count)
	}
}

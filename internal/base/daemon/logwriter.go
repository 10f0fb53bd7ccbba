package daemon

import (
	"bytes"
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
)

var defaultLogWriter atomic.Pointer[logWriter]

// FlushLog waits, for at most logFlushTimeout, until the queued records of the logger of ConfigureLogging are written.
func FlushLog() { defaultLogWriter.Load().flushRecords() }

// logWriter keeps a hanging disk or pipe from stopping the process. While the output works, Write returns after it, so
// that the last records before an exit are not lost. It is safe for concurrent use.
type logWriter struct {
	records      chan logRecord
	isBlocked    atomic.Bool
	droppedCount atomic.Uint64
}

type logRecord struct {
	content []byte
	written chan struct{}
}

func newLogWriter() *logWriter {
	return &logWriter{records: make(chan logRecord, maxQueuedRecordCount)}
}

// Write drops content if maxQueuedRecordCount records are waiting.
func (w *logWriter) Write(content []byte) (int, error) {
	record := logRecord{bytes.Clone(content), make(chan struct{})}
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

func (w *logWriter) flushRecords() {
	marker, timeout := logRecord{written: make(chan struct{})}, time.After(logFlushTimeout)
	select {
	case w.records <- marker:
	case <-timeout:
		return
	}
	select {
	case <-marker.written:
	case <-timeout:
	}
}

// copyRecords writes to output until records is closed.
func (w *logWriter) copyRecords(output io.Writer) {
	for record := range w.records {
		if len(record.content) > 0 {
			_, _ = output.Write(record.content) // A failure cannot be logged.
		}
		if len(w.records) == 0 {
			if count := w.droppedCount.Swap(0); count > 0 {
				slog.New(slog.NewJSONHandler(output, nil)).Error("records were dropped while the log was blocked", "record_count", count)
			}
			w.isBlocked.Store(false)
		}
		close(record.written)
	}
}

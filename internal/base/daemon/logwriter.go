package daemon

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// logWriteTimeout is how long a record may delay its caller, which can hold locks, before the output counts as blocked.
	logWriteTimeout      = 100 * time.Millisecond
	maxQueuedRecordCount = 4096
	logFlushTimeout      = 20 * time.Second
	// maxAuditOverflowBytes holds about 400,000 audit records.
	maxAuditOverflowBytes = 64 << 20
)

// AuditMessage is the message of the records that a full queue does not drop, because some have no other copy.
const AuditMessage = "audit"

var defaultLogWriter atomic.Pointer[logWriter]

// FlushLog waits, for at most logFlushTimeout, until the queued records of the logger of ConfigureLogging are written.
func FlushLog() { defaultLogWriter.Load().flushRecords() }

// logWriter keeps a hanging disk or pipe from stopping the process. While the output works, Write returns after it, so
// that the last records before an exit are not lost. It is safe for concurrent use.
type logWriter struct {
	records   chan logRecord
	isBlocked atomic.Bool

	mutex        sync.Mutex
	droppedCount uint64
	// auditOverflow has the records with AuditMessage that did not fit into records.
	auditOverflow []byte
}

type logRecord struct {
	content []byte
	written chan struct{}
}

func newLogWriter() *logWriter {
	return &logWriter{records: make(chan logRecord, maxQueuedRecordCount)}
}

// Write drops content if maxQueuedRecordCount records are waiting, unless it has AuditMessage.
func (w *logWriter) Write(content []byte) (int, error) {
	record := logRecord{bytes.Clone(content), make(chan struct{})}
	select {
	case w.records <- record:
	default:
		w.addOverflow(content)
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

func (w *logWriter) addOverflow(content []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if bytes.Contains(content, []byte(`"msg":"`+AuditMessage+`"`)) && len(w.auditOverflow) < maxAuditOverflowBytes {
		w.auditOverflow = append(w.auditOverflow, content...)
	} else {
		w.droppedCount++
	}
}

// writeOverflow writes the audit records that did not fit into the queue, and the number of dropped records.
func (w *logWriter) writeOverflow(output io.Writer) {
	w.mutex.Lock()
	auditRecords, droppedCount := w.auditOverflow, w.droppedCount
	w.auditOverflow, w.droppedCount = nil, 0
	w.mutex.Unlock()
	for record := range bytes.Lines(auditRecords) {
		_, _ = output.Write(record)
	}
	if droppedCount > 0 {
		slog.New(slog.NewJSONHandler(output, nil)).Error("records were dropped while the log was blocked", "record_count", droppedCount)
	}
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
	recordCount := 0
	for record := range w.records {
		isFlush := len(record.content) == 0
		if !isFlush {
			_, _ = output.Write(record.content) // A failure cannot be logged.
		}
		// The queue of a slow output may never become empty.
		if recordCount++; isFlush || len(w.records) == 0 || recordCount%maxQueuedRecordCount == 0 {
			w.writeOverflow(output)
		}
		if len(w.records) == 0 {
			w.isBlocked.Store(false)
		}
		close(record.written)
	}
}

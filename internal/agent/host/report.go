package host

import (
	"slices"
	"strings"
	"sync"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
)

// claimWriter returns true if the caller has become the session's only writer, and must call writeReports or
// writeReportsWithoutBlocking. It returns false if there is a writer or no connection. host.mutex must be held.
func (s *session) claimWriter() bool {
	if s.isWriting || s.reportable == nil || s.ctx.Err() != nil {
		return false
	}
	s.isWriting = true
	s.goroutines.Add(1)
	return true
}

// scheduleReport makes sure that the pending report is written. host.mutex must be held.
func (s *session) scheduleReport() {
	if s.claimWriter() {
		go s.writeReports(reportBuffers.Get().(*reportBuffer))
	}
}

// reportBuffer holds a report between the state machine and the network.
type reportBuffer struct {
	message  sessionv1.HostMessage
	outbox   core.Outbox
	versions []core.TenantVersion
	// conn is nil if the buffer holds no report.
	conn *connection
}

var reportBuffers = sync.Pool{New: func() any { return new(reportBuffer) }}

// writeReports writes the report in buffer, if there is one, and then all pending ones. A blocked write only lets
// changes accumulate in the state machine.
func (s *session) writeReports(buffer *reportBuffer) {
	for {
		if buffer.conn != nil {
			s.writeReport(buffer)
		}
		s.updateMutex.Lock()
		if !s.takeReportAndUnlock(buffer) {
			return
		}
	}
}

// writeReportsWithoutBlocking sends receipts, and leaves all that could block to a new goroutine.
func (s *session) writeReportsWithoutBlocking() {
	buffer := reportBuffers.Get().(*reportBuffer)
	for s.updateMutex.TryLock() {
		if !s.takeReportAndUnlock(buffer) {
			return
		}
		if buffer.outbox.NeedsConnection {
			break
		}
		s.writeReport(buffer)
	}
	go s.writeReports(buffer)
}

// takeReportAndUnlock fills buffer, tells the observer, and unlocks updateMutex. If there is no report it releases
// buffer, ends the writer's claim and returns false.
func (s *session) takeReportAndUnlock(buffer *reportBuffer) bool {
	defer s.updateMutex.Unlock()
	s.withLock(func() {
		machine := s.instance.machine
		s.isWriting = s.reportable != nil && machine.HasReport() && machine.FillOutbox(&buffer.outbox)
		if s.isWriting {
			buffer.conn = s.reportable
		}
	})
	if buffer.conn == nil {
		reportBuffers.Put(buffer)
		s.goroutines.Done()
		return false
	}
	buffer.versions = s.observeVersions(buffer.outbox.Report.Versions, buffer.versions[:0])
	return true
}

func (s *session) writeReport(buffer *reportBuffer) {
	conn := buffer.conn
	buffer.conn = nil
	outbox := &buffer.outbox
	if len(outbox.Receipts) > 0 {
		step := s.instance.beginStep() // It is not nil: an instance stops after its session.
		step.machine.SendReceipts(step.now, outbox.Receipts, step)
		step.end()
	}
	buffer.message.Report = &outbox.Report
	if outbox.NeedsConnection && conn.WriteMessage(&buffer.message) != nil {
		conn.Close() // The reader then ends the session.
	}
}

// observeVersions passes (tenant ID, version) pairs to the observer, and returns scratch for reuse.
func (s *session) observeVersions(pairs []uint64, scratch []core.TenantVersion) []core.TenantVersion {
	observe := s.instance.host.config.Observer.VersionsReported
	if observe == nil || len(pairs) == 0 {
		return scratch
	}
	for pair := range slices.Chunk(pairs, 2) {
		scratch = append(scratch, core.TenantVersion{TenantID: pair[0], Version: pair[1]})
	}
	observe(scratch)
	return scratch
}

// reportDiskError tells the frontend when the store fails or recovers. Other reports wait for
// the store, so they cannot carry that. host.mutex must be held.
func (s *session) reportDiskError(conn *connection) {
	var diskError string
	if err := s.instance.host.runtime.CheckStore(); err != nil {
		diskError = strings.ToValidUTF8(err.Error(), "?")
	}
	if conn != s.reportable || diskError == conn.diskError {
		return
	}
	conn.diskError = diskError
	s.goroutines.Go(func() {
		if conn.WriteMessage(&sessionv1.HostMessage{Report: &sessionv1.Report{DiskError: &diskError}}) != nil {
			conn.Close()
		}
	})
}

// reportUnsavedUpdates keeps updates coming while the disk is slow or has failed. host.mutex must be held.
func (s *session) reportUnsavedUpdates() {
	const slowCommitDuration = 250 * time.Millisecond
	store := s.instance.host.runtime.store
	s.instance.machine.SetDiskSlow(store.Err() != nil || store.GetCommitAge() > slowCommitDuration)
	if s.instance.machine.HasReport() {
		s.scheduleReport()
	}
}

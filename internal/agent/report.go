package agent

import (
	"net/netip"
	"slices"
	"sync"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/sessiondatagram"
)

// scheduleReport starts the writer unless it is running or there is no connection. host.mutex must be held.
func (s *session) scheduleReport() {
	if !s.isWriting && s.reportable != nil && s.ctx.Err() == nil {
		s.isWriting = true
		s.goroutines.Add(1)
		go s.writeReports()
	}
}

// reportBuffer is the memory in which a writer builds reports.
type reportBuffer struct {
	message  sessionv1.HostMessage
	report   sessionv1.Report
	versions []core.TenantVersion
	// datagramDestination is valid if the report may be sent as a datagram.
	datagramDestination netip.AddrPort
}

var reportBuffers = sync.Pool{New: func() any { return new(reportBuffer) }}

// writeReports writes reports until none is left. A blocked write only lets changes accumulate in the state machine.
func (s *session) writeReports() {
	defer s.goroutines.Done()
	buffer := reportBuffers.Get().(*reportBuffer)
	defer reportBuffers.Put(buffer)
	buffer.message.Report = &buffer.report
	for {
		conn := s.takeReport(buffer)
		if conn == nil {
			return
		}
		if size := buffer.report.SizeVT(); buffer.datagramDestination.IsValid() && size <= sessiondatagram.MaxMessageSize {
			s.sendReportDatagram(conn, buffer, size)
		} else if conn.WriteMessage(&buffer.message) != nil {
			conn.Close() // The reader then ends the session.
		}
	}
}

func (s *session) sendReportDatagram(conn *connection, buffer *reportBuffer, size int) {
	if !s.allowDatagram(false) {
		return
	}
	step := s.instance.beginStep() // It is not nil: an instance stops after its session.
	conn.codec.Seal(step.getWriter().Allocate(s.instance.socket, buffer.datagramDestination, size+sessiondatagram.Overhead), &buffer.report)
	step.end()
}

// takeReport fills buffer and returns the connection to write it to. If there is no report it ends the writer's turn.
func (s *session) takeReport(buffer *reportBuffer) (conn *connection) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	s.withLock(func() {
		machine := s.instance.machine
		if s.isWriting = s.reportable != nil && machine.HasReport() && machine.TakeReport(&buffer.report); s.isWriting {
			conn, buffer.datagramDestination = s.reportable, netip.AddrPort{}
			if machine.CanSendAsDatagram(&buffer.report) {
				buffer.datagramDestination = s.datagramSource
			}
		}
	})
	if conn != nil {
		buffer.versions = s.observeVersions(buffer.report.Versions, buffer.versions[:0])
	}
	return conn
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

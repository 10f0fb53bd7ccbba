package frontend

import (
	"fmt"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/underlay"
	"fathom.example/fathom/internal/session/sessiondatagram"
)

// maxReportReadCount bounds the reads of one receiveReports, so that a flood does not stop the timers.
const maxReportReadCount = 32

// reportReceiver reads the reports that arrive as datagrams. Its socket is polled by the
// clock goroutine and is in no epoll set, where each arrival would wake a thread.
type reportReceiver struct {
	*server
	reader *underlay.Reader
	report sessionv1.Report
}

// receiveReports applies the queued reports, without blocking.
func (r *reportReceiver) receiveReports() error {
	for range maxReportReadCount {
		datagrams, isDrained, err := r.reader.Read(r.datagramSocket)
		if err != nil {
			return fmt.Errorf("receive reports on %s: %w", r.sessionAddress, err)
		}
		now := r.readClock()
		r.follower.Lock()
		for _, datagram := range datagrams {
			r.handleDatagram(now, datagram.Data)
		}
		r.follower.Unlock()
		if isDrained {
			break
		}
	}
	return nil
}

// handleDatagram applies a datagram if an open session's host sent it. The caller holds the lock.
func (r *reportReceiver) handleDatagram(now time.Duration, datagram []byte) {
	hostID, _ := sessiondatagram.ParseHeader(datagram, sessiondatagram.Host)
	session := r.core.FindOpenSession(hostID)
	r.report = sessionv1.Report{Versions: r.report.Versions[:0]}
	if session == nil || session.Transport.(*hostConnection).codec.Open(datagram, &r.report) != nil {
		r.invalidDatagramCount++
		return
	}
	r.core.HandleReport(now, session, &r.report)
}

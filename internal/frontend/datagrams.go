package frontend

import (
	"context"
	"fmt"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/sessiondatagram"
	"fathom.example/fathom/internal/underlay"
)

// reportPollDelay separates two reads of an emptied socket. No host waits for the
// processing of a report, and one wake-up then serves many.
const reportPollDelay = 2 * time.Millisecond

// receiveDatagrams applies the reports that arrive as datagrams, until ctx ends.
func (s *server) receiveDatagrams(ctx context.Context) error {
	poller, err := underlay.NewPoller()
	if err != nil {
		return err
	}
	defer poller.Close()
	if err := poller.Add(s.datagramSocket, 0); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, poller.Wake)()
	reader := underlay.NewReader(underlay.DefaultBatchSize)
	var report sessionv1.Report
	for ctx.Err() == nil {
		datagrams, isDrained, err := reader.Read(s.datagramSocket)
		if err == nil && len(datagrams) == 0 {
			_, err = poller.Wait(time.Time{})
		}
		if err != nil {
			return fmt.Errorf("receive reports on %s: %w", s.sessionAddress, err)
		}
		if len(datagrams) == 0 {
			continue
		}
		s.callCore(func(now time.Duration) {
			for _, datagram := range datagrams {
				report = sessionv1.Report{Versions: report.Versions[:0]}
				s.handleDatagram(now, datagram.Data, &report)
			}
		})
		if isDrained {
			time.Sleep(reportPollDelay)
		}
	}
	return nil
}

// handleDatagram applies a datagram if an open session's host sent it. The caller holds the lock.
func (s *server) handleDatagram(now time.Duration, datagram []byte, report *sessionv1.Report) {
	hostID, _ := sessiondatagram.ParseHeader(datagram, sessiondatagram.Host)
	session := s.core.FindOpenSession(hostID)
	if session == nil || session.Transport.(*hostConnection).codec.Open(datagram, report) != nil {
		s.invalidDatagramCount++
		return
	}
	s.core.HandleReport(now, session, report)
}

package core

import (
	"fmt"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

// Limits of a host's reports.
const (
	maxFlowsPerReport      = 4096
	maxDropCountersPerHost = 256
	maxDropReasonLength    = 64
)

type dropKey struct {
	tenantID uint64
	reason   string
}

// HandleReport applies a host's report, and retains nothing of it. An invalid
// report changes nothing and ends the session with a Refusal.
func (f *Frontend) HandleReport(now time.Duration, session *Session, report *sessionv1.Report) {
	f.advanceTime(now)
	if session.phase == phaseClosed {
		return
	}
	if err := validateReport(session, report); err != nil {
		f.refuseSession(session, newRefusal(sessionv1.Refusal_REASON_PROTOCOL, "%v", err))
		return
	}
	f.counters.ReportCount++
	session.lastContactAt = f.now
	for pair := range slices.Chunk(report.Versions, 2) {
		if entry := session.tenants[pair[0]]; entry != nil {
			entry.reportedVersion = max(entry.reportedVersion, pair[1])
		}
	}
	if report.AcknowledgedSequence > session.acknowledgedSequence {
		f.handleAcknowledgement(session, report.AcknowledgedSequence)
	}
	for _, attachment := range report.Attachments {
		if port, found := session.ports[attachment.PortId]; found {
			port.isAttached = attachment.Attached
			session.ports[attachment.PortId] = port
		}
	}
	for _, counter := range report.DropCounters {
		session.recordDropCounter(counter)
	}
	if session.phase == phaseActive {
		for _, flow := range report.Flows {
			f.handleFlowReport(session, flow)
		}
	}
}

func validateReport(session *Session, report *sessionv1.Report) error {
	switch {
	case report.AcknowledgedSequence > session.sentSequence:
		return fmt.Errorf("acknowledged_sequence %d: expected at most %d", report.AcknowledgedSequence, session.sentSequence)
	case len(report.Versions)%2 != 0:
		return fmt.Errorf("versions has %d elements: expected pairs", len(report.Versions))
	case len(report.Flows) > maxFlowsPerReport:
		return fmt.Errorf("flows has %d elements: expected at most %d", len(report.Flows), maxFlowsPerReport)
	}
	for _, flow := range report.Flows {
		if _, err := decodeFlowKey(flow.Key); err != nil {
			return err
		}
	}
	for _, counter := range report.DropCounters {
		if len(counter.Reason) > maxDropReasonLength {
			return fmt.Errorf("drop counter reason of %d bytes: expected at most %d", len(counter.Reason), maxDropReasonLength)
		}
	}
	return nil
}

func (f *Frontend) handleAcknowledgement(session *Session, sequence uint64) {
	session.acknowledgedSequence, session.lastProgressAt = sequence, f.now
	if sequence == session.sentSequence && session.datagram.isOutstanding() {
		session.datagram.retransmitAt, session.datagram.suspension = 0, 0
	}
	if sequence >= session.keySetSequence {
		session.acknowledgedKeySetVersion = session.sentKeySetVersion
	}
	f.deleteRemovedTenants(session)
	f.scheduleSession(session)
}

func (s *Session) recordDropCounter(counter *sessionv1.DropCounter) {
	if s.dropCounters == nil {
		s.dropCounters = map[dropKey]uint64{}
	}
	key := dropKey{counter.TenantId, counter.Reason}
	if _, found := s.dropCounters[key]; found || len(s.dropCounters) < maxDropCountersPerHost {
		s.dropCounters[key] = counter.PacketCount
	}
}

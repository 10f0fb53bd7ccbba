package core

import (
	"fmt"
	"slices"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// Limits of a host's reports.
const (
	maxFaultLength      = 200
	maxDropReasonLength = 64
)

type dropKey struct {
	hostID   uint64
	tenantID uint64
	reason   string
}

// HandleReport applies a host's report, and retains only its flows. An invalid
// report changes nothing and ends the session with a Refusal.
func (l *Loop) HandleReport(now time.Duration, session *Session, report *sessionv1.Report) {
	l.advanceTime(now)
	if session.phase == phaseClosed {
		return
	}
	if err := validateReport(session, report); err != nil {
		l.sessions.refuseSession(session, newRefusal(sessionv1.Refusal_REASON_PROTOCOL, "%v", err))
		return
	}
	l.counters.ReportCount++
	session.times.lastContactAt = l.scheduler.now
	for pair := range slices.Chunk(report.Versions, 2) {
		if entry := session.tenants.Get(pair[0]); entry != nil {
			entry.reportedVersion = max(entry.reportedVersion, pair[1])
		}
	}
	for _, attachment := range report.Attachments {
		if port := session.ports.Find(attachment.PortId); port != nil {
			port.isAttached, port.lacksCarrier = attachment.Attached, attachment.LacksCarrier
		}
	}
	if report.UnderlayFault != nil {
		l.underlay.recordFault(session, fmt.Sprintf("%.*s", maxFaultLength, report.GetUnderlayFault()))
	}
	if report.DiskError != nil {
		session.diskError = fmt.Sprintf("%.*s", maxFaultLength, report.GetDiskError())
	}
	if len(report.DropCounters) == sessioncodec.MaxDropCounters {
		clear(session.dropCounters)
	}
	for _, counter := range report.DropCounters {
		session.recordDropCounter(counter)
	}
	for _, address := range report.FailedGateways[:min(len(report.FailedGateways), sessioncodec.LeadingGatewayCount)] {
		if session.isPrompt() { // The timeouts of a late host are its own, and a suspicion would make all hosts probe.
			l.gatewayReports = append(l.gatewayReports, gatewayReport{sessioncodec.HashGateway(address), session.hostID})
		}
	}
	for _, flow := range report.Flows {
		l.rules.handleFlowReport(session, flow)
	}
	for _, change := range report.PathChanges {
		key, _ := sessioncodec.DecodeFlowKey(change.Key) // validateReport has checked it.
		if flow := session.findFlow(key); flow != nil {
			flow.Value.reportedPath = change.Path
		}
	}
	// The acknowledgement comes last, because a round trip relies on the flows that were reported with it.
	if report.AcknowledgedSequence > session.acknowledgedSequence {
		session.recordAcknowledgement(report.AcknowledgedSequence)
		l.tenants.deleteRemovedEntries(session)
		session.settleByAcknowledgement()
		session.deleteAcknowledgedPorts()
		l.clearance.handleAcknowledgement(session)
	}
	if applied := max(report.AcknowledgedSequence, report.AppliedSequence); applied > session.appliedSequence {
		session.recordApplication(l.scheduler.now, applied)
		l.unblockTasks(session)
	}
	l.waits.handleProgress(session)
}

func validateReport(session *Session, report *sessionv1.Report) error {
	switch {
	case report.AcknowledgedSequence > session.sentSequence:
		return fmt.Errorf("acknowledged_sequence %d: expected at most %d",
			report.AcknowledgedSequence, session.sentSequence)
	case report.AppliedSequence > session.sentSequence:
		return fmt.Errorf("applied_sequence %d: expected at most %d", report.AppliedSequence, session.sentSequence)
	case len(report.Versions)%2 != 0:
		return fmt.Errorf("versions has %d elements: expected pairs", len(report.Versions))
	case len(report.Flows) > sessioncodec.MaxFlowsPerReport:
		return fmt.Errorf("flows has %d elements: expected at most %d", len(report.Flows), sessioncodec.MaxFlowsPerReport)
	case len(report.PathChanges) > sessioncodec.MaxFlowsPerReport:
		return fmt.Errorf("path_changes has %d elements: expected at most %d", len(report.PathChanges), sessioncodec.MaxFlowsPerReport)
	}
	for _, change := range report.PathChanges {
		if _, err := sessioncodec.DecodeFlowKey(change.Key); err != nil {
			return err
		}
	}
	for _, flow := range report.Flows {
		if _, err := sessioncodec.DecodeFlowKey(flow.Key); err != nil {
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

func (s *Session) recordDropCounter(counter *sessionv1.DropCounter) {
	if s.dropCounters == nil {
		s.dropCounters = map[dropKey]uint64{}
	}
	key := dropKey{s.hostID, counter.TenantId, counter.Reason}
	if _, found := s.dropCounters[key]; found || len(s.dropCounters) < sessioncodec.MaxDropCounters {
		s.dropCounters[key] = counter.PacketCount
	}
}

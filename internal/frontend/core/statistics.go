package core

import "time"

// Counters count the loop's events since its start.
type Counters struct {
	// SliceChangeCount counts the ports and direct rules of connected hosts that changes altered.
	SliceChangeCount uint64
	// Updates by content: a whole slice, a difference in ports or rules (one host
	// reprogrammed), coalesced versions, and unacknowledged heartbeats.
	ReplaceUpdateCount, SliceUpdateCount, VersionUpdateCount, HeartbeatCount uint64
	SliceUpdateByteCount, ReportCount                                        uint64

	// DatagramCount counts the bundles and single ticks that were sent, TickCount their members, and MissedTickCount the
	// members from which no receipt came for a whole interval.
	DatagramCount, TickCount, MissedTickCount uint64

	// HintCount counts the datagrams for hosts that have a standby connection here.
	HintCount uint64

	OpenedSessionCount, RedirectCount uint64

	// RejectedFlowCount counts reported flows that were too light or met a cap.
	FlowReportCount, RejectedFlowCount                          uint64
	InstalledRuleCount, WithdrawnRuleCount, RuleResolutionCount uint64
	// OverBudgetRuleCount counts the rules that were withdrawn for their tenant's time or memory budget.
	OverBudgetRuleCount uint64
	NarrowedRuleCount   uint64
	// UnregisteredRuleCount counts the rules that were withdrawn because no registrar answered in time.
	UnregisteredRuleCount uint64
}

// Statistics describes the loop's present state.
type Statistics struct {
	Counters
	SessionCount, WaitingSessionCount int
	RuleCount, GroupCount             int
	// ThrottledTenantCount counts the tenants whose work waits for their budget.
	ThrottledTenantCount int
	// VersionInterval is the period of each group's ticks.
	VersionInterval time.Duration
}

// GetStatistics takes constant time.
func (l *Loop) GetStatistics() Statistics {
	return Statistics{
		Counters:             l.counters,
		SessionCount:         len(l.sessions.open),
		WaitingSessionCount:  len(l.sessions.waiting),
		RuleCount:            l.rules.count,
		GroupCount:           len(l.groups.schedule.entries),
		ThrottledTenantCount: len(l.scheduler.throttled.entries),
		VersionInterval:      l.groups.interval,
	}
}

// CountEntries returns the size of a connected host's slice.
func (s *Session) CountEntries() (portCount, ruleCount int) {
	if s.phase == phaseClosed {
		return 0, 0
	}
	return s.ports.Len(), len(s.listFlows())
}

// GetChangeCount returns the number of tenant changes that the replica has applied.
func (f *Frontend) GetChangeCount() uint64 { return f.changeCount }

// GetOffloadRate returns the current offload threshold in bytes per second.
func (f *Frontend) GetOffloadRate() uint64 { return f.thresholds.OffloadRate() }

package core

// Counters count events since the frontend's start.
type Counters struct {
	// ChangeCount counts the tenant changes applied to the replica, and
	// SliceChangeCount the ports and changed direct rules that they marked on hosts.
	ChangeCount, SliceChangeCount uint64
	// Updates by content: a whole slice, a difference in ports or rules (one host
	// reprogrammed), coalesced versions, and unacknowledged heartbeats.
	ReplaceUpdateCount, SliceUpdateCount, VersionUpdateCount, HeartbeatCount uint64
	SliceUpdateByteCount, ReportCount                                        uint64

	// DatagramCount counts the version updates sent as datagrams, and
	// DatagramTimeoutCount those that were not acknowledged in time.
	DatagramCount, DatagramTimeoutCount uint64

	OpenedSessionCount, RefusalCount, RedirectCount uint64

	// RejectedFlowCount counts reported flows that were too light or met a cap.
	FlowReportCount, RejectedFlowCount                          uint64
	InstalledRuleCount, WithdrawnRuleCount, RuleResolutionCount uint64
}

// Statistics describes the frontend's present state.
type Statistics struct {
	Counters
	SessionCount, WaitingSessionCount int
	// LateMessageCount counts the version messages and heartbeats that overload delayed.
	LateMessageCount uint64
	// PortCount and RuleCount are sums over the connected hosts.
	PortCount, RuleCount int
	// MaxEntryCount is the largest number of ports and rules on one connected host.
	MaxEntryCount int
	// OffloadRate is the current offload threshold in bytes per second.
	OffloadRate uint64
}

// GetSessionCount returns the number of connected hosts.
func (f *Frontend) GetSessionCount() int { return len(f.openSessions) }

// CollectStatistics visits every session.
func (f *Frontend) CollectStatistics() Statistics {
	statistics := Statistics{
		Counters: f.counters, SessionCount: len(f.openSessions), WaitingSessionCount: len(f.waitingSessions),
		LateMessageCount: f.scheduler.lateCount, RuleCount: f.rules.count, OffloadRate: f.thresholds.OffloadRate(),
	}
	for _, session := range f.openSessions {
		statistics.PortCount += len(session.ports)
		statistics.MaxEntryCount = max(statistics.MaxEntryCount, len(session.ports)+len(session.listFlows()))
	}
	return statistics
}

package core

import (
	"maps"
	"slices"
	"time"

	"fathom.example/fathom/internal/base/backoff"
	"fathom.example/fathom/internal/session/sessioncodec"
)

const (
	// A frontend's hosts together check each gateway about once per gatewayCheckPeriod, however little they send. One
	// host checks at most once per minGatewayCheckInterval.
	gatewayCheckPeriod      = 40 * time.Millisecond
	minGatewayCheckInterval = 250 * time.Millisecond
	// A gateway is suspected when two hosts report it within gatewayReportLifetime. One suffices on a frontend with
	// fewer than minSessionsForSecondReport hosts, where no other may use that gateway.
	gatewayReportLifetime      = 2 * time.Second
	minSessionsForSecondReport = 32
)

// suspicionIntervals separates the suspicions of a gateway about which reports keep arriving.
var suspicionIntervals = backoff.Exponential{Min: sessioncodec.SuspicionLifetime, Max: time.Minute}

// gatewayReport says that the gateway whose address has gatewayHash timed out on a host.
type gatewayReport struct{ gatewayHash, hostID uint64 }

type gatewaySuspicion struct {
	// reporterID and reportedAt describe the last report.
	reporterID uint64
	reportedAt time.Duration
	// announcedAt is the time of the last suspicion, or 0.
	announcedAt time.Duration
	// interval is the least time from announcedAt to the next suspicion.
	interval time.Duration
	// corroboratedAt is the last time at which enough hosts had reported the gateway, or 0.
	corroboratedAt time.Duration
}

// gatewayMonitor finds the gateways that fail for hosts, which may look healthy to controllers, so that hosts with
// little traffic need not lose packets to find out. A suspicion removes no gateway from a pool. Each host only avoids
// the gateway until its own probe is answered, so false reports move flows for one round trip.
type gatewayMonitor struct {
	now           time.Duration
	checkInterval time.Duration
	// suspicions is keyed by the hash of a gateway's address.
	suspicions     map[uint64]gatewaySuspicion
	suspicionCount uint64
}

// GetGatewaySuspicionCount returns how often the frontend has named a gateway to its hosts as suspected.
func (f *Frontend) GetGatewaySuspicionCount() uint64 { return f.membership.monitor.suspicionCount }

// monitorGateways takes the hosts' reports, and tells the hosts what follows from them.
func (f *Frontend) monitorGateways() {
	monitor := &f.membership.monitor
	hasChanged := monitor.advanceTime(f.now, f.membership.gateways, f.GetSessionCount())
	for _, loop := range f.loops {
		for _, report := range loop.gatewayReports {
			if monitor.addReport(report, f.membership.gateways, f.GetSessionCount()) {
				hasChanged = true
			}
		}
		loop.gatewayReports = nil
	}
	if hasChanged {
		f.broadcast(partGateways)
	}
}

// advanceTime adapts the monitor to the current gateways and hosts, and reports whether the check interval has changed.
func (m *gatewayMonitor) advanceTime(now time.Duration, gateways []gateway, sessionCount int) bool {
	m.now = now
	maps.DeleteFunc(m.suspicions, func(hash uint64, _ gatewaySuspicion) bool {
		return !slices.ContainsFunc(gateways, func(candidate gateway) bool { return candidate.hash == hash })
	})
	hostsPerGateway := sessionCount * 2 / max(len(gateways), 2)
	interval := max(time.Duration(hostsPerGateway)*gatewayCheckPeriod, minGatewayCheckInterval)
	// The tolerance keeps each arriving or leaving host from causing a message to all others.
	previous := max(m.checkInterval, minGatewayCheckInterval)
	if interval < previous*3/2 && interval > previous*2/3 {
		return false
	}
	m.checkInterval = interval
	return true
}

// addReport returns true if the report starts a suspicion.
func (m *gatewayMonitor) addReport(report gatewayReport, gateways []gateway, sessionCount int) bool {
	suspicion := m.suspicions[report.gatewayHash]
	followsReport := suspicion.reporterID != 0 && m.now-suspicion.reportedAt <= gatewayReportLifetime
	if !followsReport {
		suspicion.interval = 0
	}
	isCorroborated := followsReport && suspicion.reporterID != report.hostID || sessionCount < minSessionsForSecondReport
	if isCorroborated {
		suspicion.corroboratedAt = m.now
	}
	isDue := m.now-suspicion.announcedAt >= suspicion.interval
	isNew := isCorroborated && isDue && m.canSuspect(report.gatewayHash, gateways)
	if isNew {
		suspicion.announcedAt = m.now
		suspicion.interval = suspicionIntervals.GetNextDelay(suspicion.interval)
		m.suspicionCount++
	}
	suspicion.reporterID = report.hostID
	suspicion.reportedAt = m.now
	if m.suspicions == nil {
		m.suspicions = map[uint64]gatewaySuspicion{}
	}
	m.suspicions[report.gatewayHash] = suspicion
	return isNew
}

// canSuspect is false if most serving gateways, and more than two, time out. They are then congested, and a suspicion, which
// makes every host probe and move its flows, would only add to that.
func (m *gatewayMonitor) canSuspect(gatewayHash uint64, gateways []gateway) bool {
	var servingCount, reportedCount int
	for _, candidate := range gateways {
		if candidate.rank != 0 {
			continue
		}
		servingCount++
		corroboratedAt := m.suspicions[candidate.hash].corroboratedAt
		if candidate.hash == gatewayHash || corroboratedAt != 0 && m.now-corroboratedAt <= gatewayReportLifetime {
			reportedCount++
		}
	}
	return reportedCount <= max(2, servingCount/2)
}

func (m *gatewayMonitor) isAnnounced(announcedAt time.Duration) bool {
	return announcedAt != 0 && m.now-announcedAt < sessioncodec.SuspicionLifetime
}

// listAnnounced returns the hashes of the gateways that are named as suspected, in ascending order.
func (m *gatewayMonitor) listAnnounced() (hashes []uint64) {
	for hash, suspicion := range m.suspicions {
		if m.isAnnounced(suspicion.announcedAt) {
			hashes = append(hashes, hash)
		}
	}
	slices.Sort(hashes)
	return hashes
}

// getCheckInterval differs between hosts, so that their checks do not stay in step.
func (m *gatewayMonitor) getCheckInterval(hostID uint64) time.Duration {
	interval := max(m.checkInterval, minGatewayCheckInterval)
	return interval + time.Duration(mixHash(hostID, 1)%uint64(interval/4))
}

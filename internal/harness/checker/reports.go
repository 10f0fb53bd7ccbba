package checker

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// promisedReportLatency is the promise at p99.
	promisedReportLatency = int64(2 * time.Second)
	// reportDeadline is the time after which a missing report at the end of the history is a violation.
	reportDeadline = int64(5 * time.Second)
	// A version is measured on up to maxSampledHostCount hosts; on fewer, but at least one, in a tenant
	// that would exceed maxTenantSampleCount.
	maxSampledHostCount  = 32
	maxTenantSampleCount = 50_000
	// maxDrawnHostCount bounds the search for reachable hosts, which would otherwise cost versions times hosts
	// while most hosts have a fault.
	maxDrawnHostCount = 64
)

// getReports returns nil if host never reported a version of the tenant.
func (s *source) getReports(host uint32, tenantID uint64) *reportTimeline {
	return s.reports[tenantID][host]
}

// findBindingReport returns the report that binds host for a packet sent at
// sendTime and handled by arrivalTime. If the host lost its disk and has not
// resynchronized, that is the report that the disk had, and isCurrent is false.
func (c *checker) findBindingReport(
	host uint32, reports *reportTimeline, sendTime, arrivalTime int64,
) (binding report, isCurrent bool) {
	last := reports.findLastBefore(sendTime)
	binding = last
	isCurrent = true
	c.faults.hasHostFault(host, func(f *fault) bool {
		isWipe := f.kind == simv1.FaultKind_FAULT_KIND_DISK_WIPE
		// The midpoint of the fault separates the reports before the kill from those after the restart.
		if f.losesDisk() && f.startTime <= arrivalTime && last.time < f.startTime/2+f.endTime/2 {
			isCurrent = false
			if isWipe {
				binding = report{}
			} else if saved := reports.findLastBefore(f.snapshotTime); saved.version < binding.version {
				binding = saved
			}
		}
		return false
	})
	return binding, isCurrent
}

// verifyReports reads the version reports, judges them, and measures their latency.
func (c *checker) verifyReports() error {
	if err := runParallel(c, c.sources.simulators, c.readReports); err != nil {
		return err
	}
	c.indexFaultedFlows()
	return runParallel(c, c.listTenants(), func(t *tenant, findings *tally) error {
		residences := t.listResidences()
		for _, interval := range residences {
			c.verifyFinalReport(t, interval, findings)
		}
		c.verifyWaits(t, residences, findings)
		c.verifyBindingsInForce(t, findings)
		c.verifyFencedPorts(t, findings)
		for _, removal := range t.portRemovals {
			c.verifyRemoval(t, removal, findings)
			c.inspectRemoval(t, removal, findings)
			c.verifyFencedRemoval(removal, findings)
		}
		if c.options.VisitLateWait != nil {
			c.explainLateWaits(t, residences)
		}
		if c.options.VisitVersion != nil {
			c.measureReportLatencies(t, residences)
		}
		return nil
	})
}

// readReports builds the timelines of one source, and checks that each report is monotonic and names
// an existing version.
func (c *checker) readReports(origin *source, findings *tally) error {
	origin.reports = map[uint64]map[uint32]*reportTimeline{}
	// The rows of a table are sorted by tenant, so these rarely change.
	var (
		tenantID  uint64
		t         *tenant
		timelines map[uint32]*reportTimeline
	)
	var fileEndTime int64
	visit := func(record history.Report) {
		fileEndTime = max(fileEndTime, record.Time)
		if !c.partition.contains(record.TenantID) {
			return
		}
		findings.ReportCount++
		next := report{origin.convertTime(record.Time), record.Version}
		if timelines == nil || record.TenantID != tenantID {
			tenantID = record.TenantID
			t = c.tenants[record.TenantID]
			timelines = origin.reports[record.TenantID]
			if timelines == nil {
				timelines = map[uint32]*reportTimeline{}
				origin.reports[tenantID] = timelines
			}
		}
		if t != nil {
			next.version = t.renumberVersion(next.version)
		}
		timeline := timelines[record.Host]
		if timeline == nil {
			timeline = &reportTimeline{}
			timelines[record.Host] = timeline
		}
		describe := func() string {
			return fmt.Sprintf("host-%d reported version %d of tenant %d at %s", record.Host, record.Version,
				record.TenantID, formatTime(next.time))
		}
		if previous := timeline.last; next.version < previous.version {
			findings.addViolation(PromiseReports, next.time, func() string {
				return fmt.Sprintf("%s, after version %d at %s", describe(), previous.version, formatTime(previous.time))
			})
			return
		}
		timeline.addReport(next)
		if t != nil && !t.canVersionExist(next.version, next.time) &&
			!t.canVersionExist(next.version, next.time+origin.getClockError(next.time)) {
			findings.addViolation(PromiseReports, next.time, func() string {
				return describe() + ", before any write could have made it"
			})
		}
	}
	for index, file := range origin.files {
		fileEndTime = origin.fileEndTimes[index]
		if _, err := file.Read(history.Visitor{Report: visit}); err != nil {
			return err
		}
		origin.fileEndTimes[index] = fileEndTime
		origin.endTime = max(origin.endTime, origin.convertTime(fileEndTime))
	}
	return nil
}

func (t *tenant) canVersionExist(version uint64, at int64) bool {
	if version > uint64(len(t.commits)) {
		return t.unknownTime <= at
	}
	return version == 0 || t.commits[version-1].earliestTime <= at
}

// residence is a maximal range of versions in which a host has a port of a tenant.
type residence struct {
	lifetime
	host uint32
}

// listResidences returns the tenant's residences, ordered by their first version.
func (t *tenant) listResidences() []residence {
	var bindings []residence
	for _, states := range t.ports {
		for _, port := range states {
			if port.host != noHost && port.from < port.to {
				bindings = append(bindings, residence{port.lifetime, port.host})
			}
		}
	}
	slices.SortFunc(bindings, func(a, b residence) int {
		return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.from, b.from))
	})
	merged := bindings[:0]
	for _, binding := range bindings {
		if last := len(merged) - 1; last >= 0 && merged[last].host == binding.host && binding.from <= merged[last].to {
			merged[last].to = max(merged[last].to, binding.to)
		} else {
			merged = append(merged, binding)
		}
	}
	slices.SortStableFunc(merged, func(a, b residence) int { return cmp.Compare(a.from, b.from) })
	return merged
}

// verifyFinalReport checks that a host that has a port of the tenant at the end of the history has caught up.
func (c *checker) verifyFinalReport(t *tenant, interval residence, findings *tally) {
	origin := c.sources.findSource(interval.host)
	deadline := origin.endTime - reportDeadline
	if interval.to != noEnd || deadline < origin.startTime || t.unknownTime < origin.endTime {
		return
	}
	expected := t.getNewestVersion(deadline)
	for expected > 0 && t.commits[expected-1].returnTime > deadline {
		expected--
	}
	last := origin.getReports(interval.host, t.id).findLastBefore(endless)
	if expected < interval.from || last.version >= expected {
		return
	}
	// Hosts report a version only once the gateways have it, so an outage of the gateways also delays reports.
	if c.faults.canHostBeBehind(interval.host, origin.endTime, origin.endTime) ||
		c.faults.gatewayFeedOutages.overlap(deadline, origin.endTime) {
		findings.addExemptions(exemptHostUnreachable, 1)
		return
	}
	findings.addViolation(PromiseReports, origin.endTime, func() string {
		return fmt.Sprintf("host-%d has a port of tenant %d since version %d, and never reported "+
			"version %d, acknowledged at %s; its last report is version %d at %s",
			interval.host, t.id, interval.from, expected, formatTime(t.commits[expected-1].returnTime), last.version,
			formatTime(last.time))
	})
}

// measureReportLatencies passes a sample of the report latencies of each measured version to Options.VisitVersion.
func (c *checker) measureReportLatencies(t *tenant, residences []residence) {
	random := rand.New(rand.NewPCG(t.id, 0))
	// active holds the residences that have started. Those that have ended are removed when they are drawn.
	var active []residence
	sample := VersionLatencies{TenantID: t.id}
	hostCount := min(1+maxTenantSampleCount/(len(t.commits)+1), maxSampledHostCount)
	for index, saved := range t.commits {
		sample.Version = uint64(index + 1)
		sample.DueTime = saved.dueTime
		sample.Latencies = sample.Latencies[:0]
		sample.Hosts = sample.Hosts[:0]
		for ; len(residences) > 0 && residences[0].from <= sample.Version; residences = residences[1:] {
			active = append(active, residences[0])
		}
		for drawnCount := 0; saved.dueTime != 0 && drawnCount < min(len(active), maxDrawnHostCount) &&
			len(sample.Latencies) < hostCount; {
			choice := drawnCount + random.IntN(len(active)-drawnCount)
			interval := active[choice]
			if interval.to <= sample.Version {
				active[choice] = active[len(active)-1]
				active = active[:len(active)-1]
				continue
			}
			active[choice] = active[drawnCount]
			active[drawnCount] = interval
			drawnCount++
			if latency, counts := c.measureReportLatency(t.id, interval, sample.Version, saved.dueTime); counts {
				sample.Latencies = append(sample.Latencies, latency)
				sample.Hosts = append(sample.Hosts, interval.host)
			}
		}
		if len(sample.Latencies) > 0 {
			c.options.VisitVersion(&sample)
		}
	}
}

// measureReportLatency returns the time from dueTime to the host's first report
// of version. The pair does not count if the host is unreachable, left the tenant first, or was not
// recorded for long enough.
func (c *checker) measureReportLatency(
	tenantID uint64, interval residence, version uint64, dueTime int64,
) (latency time.Duration, counts bool) {
	origin := c.sources.findSource(interval.host)
	first := origin.getReports(interval.host, tenantID).findFirstOf(version)
	if first.version == 0 || first.version >= interval.to {
		deadline := dueTime + promisedReportLatency
		return NeverReported, interval.to == noEnd && deadline <= origin.endTime &&
			c.faults.findLastSessionFaultEnd(interval.host, dueTime, endless) == 0
	}
	faultEndTime := c.faults.findLastSessionFaultEnd(interval.host, dueTime, first.time)
	if faultEndTime != 0 && faultEndTime < first.time && c.options.VisitCatchUp != nil {
		c.options.VisitCatchUp(faultEndTime, first.time)
	}
	return time.Duration(max(first.time-dueTime, 0)), faultEndTime == 0
}

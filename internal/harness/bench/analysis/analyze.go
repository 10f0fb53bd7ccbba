package analysis

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/checker"
)

// collector gathers samples while the checker reads the history.
type collector struct {
	run *record.Run
	// probeIndexes indexes run.Probes by flow ID.
	probeIndexes map[uint64]int
	// probeResults and probePackets have one element per probe. Each is written by one visit.
	probeResults []probeResult
	probePackets []probePackets
	traffic      *trafficCollector
	clockErrors  []time.Duration
	exclusions   *exclusions
	// unjudgedTenants holds the IDs of the tenants with a write whose outcome is unknown.
	unjudgedTenants map[uint64]bool

	mutex   sync.Mutex
	samples map[string][]stats.Sample
	// savedVersions holds the version samples of saved writes.
	savedVersions  []stats.Sample
	catchUps       []stats.Sample
	excludedCounts map[string]map[string]int
	waitCauses     map[tenantVersion]checker.WaitCause
	groups         map[string]*GroupFigures
	diagnoser      *diagnoser
}

// Analyze judges the history in directory and computes the figures of run. memoryBytes is checker.Options.MemoryBytes.
func Analyze(directory string, run *record.Run, memoryBytes int64) (*Result, error) {
	c := newCollector(run)
	verdict, err := checker.Check(filepath.Join(directory, record.HistoryDirectoryName),
		checker.Options{
			MemoryBytes:   memoryBytes,
			VisitEvent:    c.visitEvent,
			VisitFlow:     c.visitFlow,
			VisitVersion:  c.visitVersion,
			VisitCatchUp:  c.visitCatchUp,
			VisitLateWait: c.visitLateWait,
		})
	if err != nil {
		return nil, err
	}
	return c.buildResult(verdict), nil
}

func newCollector(run *record.Run) *collector {
	c := &collector{
		run: run, probeIndexes: map[uint64]int{}, probeResults: make([]probeResult, len(run.Probes)),
		probePackets: make([]probePackets, len(run.Probes)),
		traffic:      newTrafficCollector(run),
		samples:      map[string][]stats.Sample{},
		exclusions:   newExclusions(run), unjudgedTenants: map[uint64]bool{},
		excludedCounts: map[string]map[string]int{}, groups: map[string]*GroupFigures{},
		waitCauses: map[tenantVersion]checker.WaitCause{}, diagnoser: newDiagnoser(run),
	}
	for _, group := range run.TenantGroups {
		if c.groups[group] == nil {
			c.groups[group] = &GroupFigures{}
		}
	}
	for index, probe := range run.Probes {
		c.probeIndexes[probe.FlowID] = index
		c.probeResults[index].latency = stats.Infinite
	}
	return c
}

func (c *collector) newSample(tenantID uint64, dueTime int64, latency time.Duration) stats.Sample {
	return stats.Sample{Due: time.Duration(dueTime - c.run.StartTime), Latency: latency, TenantID: tenantID}
}

// addSample adds a sample of a figure that has no exclusions.
func (c *collector) addSample(figure string, tenantID uint64, dueTime int64, latency time.Duration) {
	c.samples[figure] = append(c.samples[figure], c.newSample(tenantID, dueTime, latency))
}

// addUnlessExcluded adds sample, or counts its exclusion and returns false. hosts are those that it depends on.
func (c *collector) addUnlessExcluded(figure string, sample stats.Sample, hosts ...uint32) bool {
	reason := c.exclusions.findReason(sample, hosts...)
	if reason == "" {
		sample.Allowance = max(sample.Allowance, c.exclusions.getDelayAllowance(sample, hosts...))
		c.samples[figure] = append(c.samples[figure], sample)
		return true
	}
	c.countExclusions(figure, reason, 1)
	return false
}

func (c *collector) countExclusions(figure, reason string, count int) {
	if c.excludedCounts[figure] == nil {
		c.excludedCounts[figure] = map[string]int{}
	}
	c.excludedCounts[figure][reason] += count
}

func (c *collector) visitEvent(event *simv1.Event) {
	if sample := event.GetClockSample(); sample != nil {
		c.clockErrors = append(c.clockErrors, time.Duration(sample.Error))
	}
	if servers := event.GetHostServers(); servers != nil {
		c.diagnoser.addEvent(servers)
	}
	for _, host := range event.GetWait().GetPendingHosts() {
		c.diagnoser.getTail(host).PendingHostCount++
	}
	write := event.GetWrite()
	if write.GetOutcome() == simv1.Outcome_OUTCOME_UNKNOWN {
		c.unjudgedTenants[write.TenantId] = true
	}
	switch {
	case write.GetDueTime() == 0:
	case write.Outcome == simv1.Outcome_OUTCOME_SAVED:
		c.addWriteSample(write, time.Duration(write.ReturnTime-write.DueTime))
	default:
		if write.RequestId != "" { // A change that expired unsent has none.
			c.addSample(FigureRefusedCall, write.TenantId, write.DueTime,
				time.Duration(write.ReturnTime-write.InvokeTime))
		}
		c.addSample(FigureRefusal, write.TenantId, write.DueTime, time.Duration(write.ReturnTime-write.DueTime))
		c.addWriteSample(write, stats.Infinite)
		c.addUnlessExcluded(FigureVersion, c.newSample(write.TenantId, write.DueTime, stats.Infinite))
	}
}

// addWriteSample keeps a write without a quorum in the figure, which also counts the refusals, but exempts it.
func (c *collector) addWriteSample(write *simv1.Write, latency time.Duration) {
	sample := c.newSample(write.TenantId, write.DueTime, latency)
	if c.exclusions.hasOutage(sample, excludedNoQuorum) {
		sample.Allowance = stats.Infinite
	}
	c.samples[FigureWrite] = append(c.samples[FigureWrite], sample)
}

// visitVersion draws one host per change, so that each change weighs 1. The draw depends only on the change.
func (c *collector) visitVersion(version *checker.VersionLatencies) {
	latencies := version.Latencies
	draw := rand.NewPCG(version.TenantID, version.Version).Uint64() % uint64(len(latencies))
	sample := c.newSample(version.TenantID, version.DueTime, latencies[draw])
	sample.Worst = slices.Max(latencies)
	sample.Allowance = c.exclusions.getDelayAllowance(sample, version.Hosts[draw])
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.savedVersions = append(c.savedVersions, sample)
	c.diagnoser.addVersion(version)
}

func (c *collector) visitCatchUp(faultEndTime, reportTime int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.catchUps = append(c.catchUps, stats.Sample{
		Due:     time.Duration(faultEndTime - c.run.StartTime),
		Latency: time.Duration(reportTime - faultEndTime),
	})
}

func (c *collector) visitFlow(trace *checker.FlowTrace) {
	var roundTrips []stats.Sample
	var excludedCounts map[string]int
	if index, ok := c.probeIndexes[trace.Flow.Id]; ok {
		probe := c.run.Probes[index]
		c.probeResults[index] = measureProbe(probe, trimStalledPackets(probe, trace, c.exclusions))
		c.probePackets[index] = summarizeProbePackets(trace)
	} else if class := plan.GetFlowClass(trace.Flow.Id); class >= 0 && class < len(c.run.Classes) {
		c.traffic.addFlow(class, trace)
		roundTrips, excludedCounts = measureRoundTrips(trace, c.exclusions)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.samples[FigureRoundTrip] = append(c.samples[FigureRoundTrip], roundTrips...)
	for reason, count := range excludedCounts {
		c.countExclusions(FigureRoundTrip, reason, count)
	}
	for _, loss := range trace.Losses {
		if loss.Exemption == "" {
			c.diagnoser.addLoss(loss)
		}
	}
	if group := c.groups[c.run.TenantGroups[trace.TenantID]]; group != nil {
		group.SentPacketCount += int64(len(trace.Sends))
		group.LostPacketCount += int64(len(trace.Losses))
		for _, loss := range trace.Losses {
			if loss.Exemption != "" {
				group.ExcusedLossCount++
			}
		}
	}
}

// addProbeSamples returns the number of infinite samples by cause, and describes the first ones of each cause.
func (c *collector) addProbeSamples() (infiniteCounts map[string]int, examples map[string][]string) {
	const maxExamplesPerCause = 3
	infiniteCounts = map[string]int{}
	examples = map[string][]string{}
	for index, probe := range c.run.Probes {
		result := c.probeResults[index]
		if probe.Refused {
			result.latency = stats.Infinite
		}
		sample := c.newSample(probe.TenantID, probe.DueTime, result.latency)
		if probe.Kind == plan.ProbePublicAddress && c.exclusions.hasUplinkFault(sample) {
			c.countExclusions(FigurePublicAddress, excludedUplinkFault, 1)
			continue
		}
		if !c.addUnlessExcluded(probeFigures[probe.Kind], sample, probe.Hosts[:]...) {
			continue
		}
		figure := probeFigures[probe.Kind]
		c.diagnoser.probes[figure] = append(c.diagnoser.probes[figure], probeSample{index, result.latency})
		if result.wasDirect {
			c.addSample(FigureOffloadedRevocation, probe.TenantID, probe.DueTime, result.latency)
		}
		if result.latency == stats.Infinite {
			cause := explainInfiniteLatency(probe, c.probePackets[index])
			infiniteCounts[cause]++
			if len(examples[cause]) < maxExamplesPerCause {
				examples[cause] = append(examples[cause], describeProbe(probe, c.probePackets[index], c.run.StartTime))
			}
		}
	}
	return infiniteCounts, examples
}

// buildSeries returns the samples by figure name.
func (c *collector) buildSeries() figureSeries {
	c.samples[FigureVersion] = slices.Grow(c.samples[FigureVersion], len(c.savedVersions))
	for _, sample := range stats.NewSeries(c.savedVersions) {
		c.addUnlessExcluded(FigureVersion, sample)
	}
	series := figureSeries{}
	var sorters sync.WaitGroup
	for figure, samples := range c.samples {
		series[figure] = samples
		sorters.Go(func() { stats.NewSeries(samples) })
	}
	sorters.Wait()
	return series
}

func (c *collector) buildResult(verdict *checker.Result) *Result {
	run := c.run
	infiniteProbes, infiniteExamples := c.addProbeSamples()
	waits := c.addWaitSamples()
	series := c.buildSeries()
	slices.Sort(c.clockErrors)
	result := &Result{
		Description: run.Description, DurationSeconds: run.Duration.Seconds(), Result: verdict, Generator: run.Generator,
		Figures: *summarizeFigures(series, 0, run.Duration), Groups: c.groups, Windows: map[string]*Figures{},
		ClockErrorMilliseconds: stats.GetPercentile(c.clockErrors, 99),
		InfiniteProbes:         infiniteProbes,
		InfiniteProbeExamples:  infiniteExamples,
		Waits:                  waits,
		Diagnosis:              c.diagnoser.buildDiagnosis(c.probePackets),
		ExcludedSamples:        c.excludedCounts,
		UnjudgedTenantCount:    len(c.unjudgedTenants),
		Calls:                  run.Calls,
		Drops:                  run.Drops,
		Failovers:              run.Failovers,
		Underlay:               run.Underlay,
		ControllerChanges:      run.ControllerChanges,
		FanOut:                 measureFanOut(run, series[FigureWrite]),
		Resources:              summarizeResources(run),
		Timeline:               Timeline{Run: run, Latencies: series, Traffic: c.traffic.bins},
	}
	for _, count := range run.Failovers[record.FailoverHostMoves] {
		result.HostMoveCount += count
	}
	result.RefusedChangeCount = result.Write.InfiniteCount
	result.Refusal = series[FigureRefusal].Summarize(0, run.Duration)
	result.RefusedCall = series[FigureRefusedCall].Summarize(0, run.Duration)
	result.ChangesPerSecond = float64(result.Write.Count-result.RefusedChangeCount) / run.Duration.Seconds()
	groupSeries := splitByGroup(series, run.TenantGroups)
	for name, group := range c.groups {
		group.Figures = *summarizeFigures(groupSeries[name], 0, run.Duration)
		group.RefusedChangeCount = group.Write.InfiniteCount
	}
	for _, window := range run.Windows {
		if window.Start < run.Duration {
			result.Windows[window.Name] = summarizeFigures(series, window.Start, min(window.End, run.Duration))
		}
	}
	result.Traffic, result.Classes = c.traffic.summarize()
	result.Faults = measureRecoveries(run, series,
		stats.NewSeries(c.savedVersions), stats.NewSeries(c.catchUps), stats.NewSeries(c.traffic.gaps))
	groupSeries[allTenants] = series
	result.judge(run, groupSeries)
	return result
}

// figureSeries holds samples by figure name.
type figureSeries = map[string]stats.Series

func summarizeFigures(series figureSeries, start, end time.Duration) *Figures {
	figures := &Figures{}
	var summarizers sync.WaitGroup
	for _, name := range FigureNames {
		summarizers.Go(func() { *figures.Get(name) = series[name].Summarize(start, end) })
	}
	summarizers.Wait()
	return figures
}

// splitByGroup returns the samples of each group. tenantGroups holds the group by tenant ID.
func splitByGroup(series figureSeries, tenantGroups map[uint64]string) map[string]figureSeries {
	groups := map[string]figureSeries{}
	for figure, samples := range series {
		parts := map[string]stats.Series{}
		for _, sample := range samples {
			if group, ok := tenantGroups[sample.TenantID]; ok {
				parts[group] = append(parts[group], sample)
			}
		}
		for group, part := range parts {
			if groups[group] == nil {
				groups[group] = figureSeries{}
			}
			groups[group][figure] = part
		}
	}
	return groups
}

// divide returns 0 if denominator is 0.
func divide[T int | int64 | float64](numerator, denominator T) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}

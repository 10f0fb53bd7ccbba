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
	probePackets []packetCounts
	traffic      *trafficCollector
	clockErrors  []time.Duration

	mutex   sync.Mutex
	samples map[string][]stats.Sample
	// savedVersions holds the version samples of saved writes.
	savedVersions []stats.Sample
	catchUps      []stats.Sample
}

// Analyze judges the history in directory and computes the figures of run.
func Analyze(directory string, run *record.Run) (*Result, error) {
	c := newCollector(run)
	verdict, err := checker.Check(filepath.Join(directory, record.HistoryDirectoryName),
		checker.Options{VisitEvent: c.visitEvent, VisitFlow: c.visitFlow, VisitVersion: c.visitVersion, VisitCatchUp: c.visitCatchUp})
	if err != nil {
		return nil, err
	}
	return c.buildResult(verdict), nil
}

func newCollector(run *record.Run) *collector {
	c := &collector{
		run: run, probeIndexes: map[uint64]int{}, probeResults: make([]probeResult, len(run.Probes)),
		probePackets: make([]packetCounts, len(run.Probes)), traffic: newTrafficCollector(run), samples: map[string][]stats.Sample{},
	}
	for index, probe := range run.Probes {
		c.probeIndexes[probe.FlowID] = index
		c.probeResults[index].latency = stats.Infinite
	}
	return c
}

func (c *collector) addSample(figure string, tenantID uint64, dueTime int64, latency time.Duration) {
	c.samples[figure] = append(c.samples[figure], stats.Sample{Due: time.Duration(dueTime - c.run.StartTime), Latency: latency, TenantID: tenantID})
}

func (c *collector) visitEvent(event *simv1.Event) {
	if sample := event.GetClockSample(); sample != nil {
		c.clockErrors = append(c.clockErrors, time.Duration(sample.Error))
	}
	switch write := event.GetWrite(); {
	case write.GetDueTime() == 0:
	case write.Outcome == simv1.Outcome_OUTCOME_SAVED:
		c.addSample(FigureWrite, write.TenantId, write.DueTime, time.Duration(write.ReturnTime-write.DueTime))
	default:
		if write.RequestId != "" { // A change that expired unsent has none.
			c.addSample(FigureRefusedCall, write.TenantId, write.DueTime, time.Duration(write.ReturnTime-write.InvokeTime))
		}
		c.addSample(FigureRefusal, write.TenantId, write.DueTime, time.Duration(write.ReturnTime-write.DueTime))
		c.addSample(FigureWrite, write.TenantId, write.DueTime, stats.Infinite)
		c.addSample(FigureVersion, write.TenantId, write.DueTime, stats.Infinite)
	}
}

// visitVersion draws one host per change, so that each change weighs 1. The draw depends only on the change.
func (c *collector) visitVersion(version *checker.VersionLatencies) {
	latencies := slices.Sorted(slices.Values(version.Latencies))
	draw := rand.NewPCG(version.TenantID, version.Version).Uint64() % uint64(len(latencies))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.savedVersions = append(c.savedVersions, stats.Sample{
		Due: time.Duration(version.DueTime - c.run.StartTime), TenantID: version.TenantID,
		Latency: latencies[draw], Worst: latencies[len(latencies)-1],
	})
}

func (c *collector) visitCatchUp(faultEndTime, reportTime int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.catchUps = append(c.catchUps, stats.Sample{Due: time.Duration(faultEndTime - c.run.StartTime), Latency: time.Duration(reportTime - faultEndTime)})
}

func (c *collector) visitFlow(trace *checker.FlowTrace) {
	if index, ok := c.probeIndexes[trace.Flow.Id]; ok {
		c.probeResults[index] = measureProbe(c.run.Probes[index], trace)
		c.probePackets[index] = packetCounts{len(trace.Sends), len(trace.Deliveries)}
	} else if class := plan.GetFlowClass(trace.Flow.Id); class >= 0 && class < len(c.run.Classes) {
		c.traffic.addFlow(class, trace)
	}
}

// buildSeries returns the samples by figure name.
func (c *collector) buildSeries() map[string]stats.Series {
	for index, probe := range c.run.Probes {
		result := c.probeResults[index]
		if probe.Refused {
			result.latency = stats.Infinite
		}
		c.addSample(probeFigures[probe.Kind], probe.TenantID, probe.DueTime, result.latency)
		if result.wasDirect {
			c.addSample(FigureOffloadedRevocation, probe.TenantID, probe.DueTime, result.latency)
		}
	}
	c.samples[FigureVersion] = append(c.samples[FigureVersion], c.savedVersions...)
	series := map[string]stats.Series{}
	for figure, samples := range c.samples {
		series[figure] = stats.NewSeries(samples)
	}
	return series
}

func (c *collector) buildResult(verdict *checker.Result) *Result {
	run, series := c.run, c.buildSeries()
	slices.Sort(c.clockErrors)
	result := &Result{
		Description: run.Description, DurationSeconds: run.Duration.Seconds(), Result: verdict, Generator: run.Generator,
		Figures: *summarizeFigures(series, 0, run.Duration), Groups: map[string]*Figures{}, Windows: map[string]*Figures{},
		ClockErrorMilliseconds: stats.GetPercentile(c.clockErrors, 99),
		InfiniteProbes:         map[string]int{},
		FanOut:                 measureFanOut(run, series[FigureWrite]),
		Resources:              summarizeResources(run),
		Timeline:               Timeline{Run: run, Latencies: series, Traffic: c.traffic.bins},
	}
	for index, probe := range run.Probes {
		if probe.Refused || c.probeResults[index].latency == stats.Infinite {
			result.InfiniteProbes[explainInfiniteLatency(probe, c.probePackets[index])]++
		}
	}
	result.RefusedChangeCount = result.Write.InfiniteCount
	result.Refusal = series[FigureRefusal].Summarize(0, run.Duration)
	result.RefusedCall = series[FigureRefusedCall].Summarize(0, run.Duration)
	result.ChangesPerSecond = float64(result.Write.Count-result.RefusedChangeCount) / run.Duration.Seconds()
	for _, group := range run.TenantGroups {
		if result.Groups[group] == nil {
			result.Groups[group] = summarizeFigures(selectGroup(series, run, group), 0, run.Duration)
		}
	}
	for _, window := range run.Windows {
		if window.Start < run.Duration {
			result.Windows[window.Name] = summarizeFigures(series, window.Start, min(window.End, run.Duration))
		}
	}
	result.Traffic, result.Classes = c.traffic.summarize()
	result.Faults = measureRecoveries(run, series[FigureWrite], stats.NewSeries(c.savedVersions), stats.NewSeries(c.catchUps), stats.NewSeries(c.traffic.gaps))
	result.judge(run, series)
	return result
}

func summarizeFigures(series map[string]stats.Series, start, end time.Duration) *Figures {
	figures := &Figures{}
	var summarizers sync.WaitGroup
	for _, name := range FigureNames {
		summarizers.Go(func() { *figures.Get(name) = series[name].Summarize(start, end) })
	}
	summarizers.Wait()
	return figures
}

// selectGroup returns the samples of the tenants in group.
func selectGroup(series map[string]stats.Series, run *record.Run, group string) map[string]stats.Series {
	selected := map[string]stats.Series{}
	for name, samples := range series {
		selected[name] = slices.DeleteFunc(slices.Clone(samples), func(sample stats.Sample) bool { return run.TenantGroups[sample.TenantID] != group })
	}
	return selected
}

// divide returns 0 if denominator is 0.
func divide[T int | int64 | float64](numerator, denominator T) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}

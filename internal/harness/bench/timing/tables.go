package timing

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// namedProcessCount bounds the processes that one cell names.
const namedProcessCount = 3

// FormatTables returns Markdown tables of the hops, of the fan-out of each change, and of each role's use of time.
func FormatTables(records []*Record) string {
	timeline := hoptrace.Timeline{}
	tables := &tables{uses: map[string]timeUse{}}
	var clockErrorsMs []float64
	for _, record := range records {
		timeline.AddProcess(record.Process.Name, record.Events, nil)
		tables.uses[record.Process.Name] = computeTimeUse(record)
		clockErrorsMs = append(clockErrorsMs, float64(record.maxClockErrorUs)/1000)
	}
	hops := timeline.ListHops()
	fmt.Fprintf(tables, "Times are ms. The median process's clock error is at most %.1f.\n", getPercentile(clockErrorsMs, 50))
	tables.writeHops(hops)
	tables.writeFanOut(hops)
	tables.writeTimeUses()
	return tables.String()
}

type tables struct {
	strings.Builder
	uses map[string]timeUse
}

func (t *tables) writeHeader(columns ...string) {
	fmt.Fprintf(t, "\n| %s |\n|%s\n", strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
}

func (t *tables) writeHops(hops []hoptrace.HopSamples) {
	t.writeHeader("Hop", "Samples", "p50", "p90", "p99", "Max", "Processes of the slowest 1%")
	for _, hop := range hops {
		count := len(hop.Samples)
		getDuration := func(percent int) float64 { return hop.Samples[getIndex(count, percent)].DurationMs }
		fmt.Fprintf(t, "| %s: %s | %d | %.1f | %.1f | %.1f | %.1f | %s |\n", hop.Operation, hop.Name, count,
			getDuration(50), getDuration(90), getDuration(99), getDuration(100),
			t.formatFrequentProcesses(hop.Samples[getIndex(count, 99):]))
	}
}

// writeFanOut covers the hops that end in every process of a role, and the changes that all of those have recorded.
func (t *tables) writeFanOut(hops []hoptrace.HopSamples) {
	t.writeHeader("Fan-out, p50 / p99 of the changes", "Changes", "Half of the processes", "90%", "The last", "Which was last")
	for _, hop := range hops {
		if !strings.HasPrefix(hop.Name, "feed_to_") {
			continue
		}
		samplesByChange := map[hoptrace.Event][]hoptrace.Sample{}
		processCount := 0
		for _, sample := range hop.Samples {
			samplesByChange[sample.Event] = append(samplesByChange[sample.Event], sample)
			processCount = max(processCount, len(samplesByChange[sample.Event]))
		}
		maps.DeleteFunc(samplesByChange, func(_ hoptrace.Event, samples []hoptrace.Sample) bool {
			return len(samples) < processCount
		})
		fmt.Fprintf(t, "| %s | %d |", hop.Name, len(samplesByChange))
		var selected []hoptrace.Sample
		for _, percent := range []int{50, 90, 100} {
			selected = nil
			var durations []float64
			for _, samples := range samplesByChange {
				sample := samples[getIndex(processCount, percent)]
				selected = append(selected, sample)
				durations = append(durations, sample.DurationMs)
			}
			fmt.Fprintf(t, " %.1f / %.1f |", getPercentile(durations, 50), getPercentile(durations, 99))
		}
		fmt.Fprintf(t, " %s |\n", t.formatFrequentProcesses(selected))
	}
}

// formatFrequentProcesses names the processes that have most of samples, each with its share and its machine's state.
func (t *tables) formatFrequentProcesses(samples []hoptrace.Sample) string {
	counts := map[string]int{}
	for _, sample := range samples {
		counts[sample.Process]++
	}
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	})
	var descriptions []string
	for _, name := range names[:min(len(names), namedProcessCount)] {
		use := t.uses[name]
		descriptions = append(descriptions, fmt.Sprintf("%s %d%% (%.2f cores, %.0f%% stolen)",
			name, 100*counts[name]/len(samples), use.values[userCores]+use.values[systemCores], use.values[stolenPercent]))
	}
	return strings.Join(descriptions, ", ")
}

func (t *tables) writeTimeUses() {
	t.writeHeader(append([]string{"Median / highest process"}, timeUseLabels[:]...)...)
	for _, role := range inventory.Roles {
		fmt.Fprintf(t, "| %s |", role)
		for column := range timeUseLabels {
			var values []float64
			for _, use := range t.uses {
				if use.role == role {
					values = append(values, use.values[column])
				}
			}
			fmt.Fprintf(t, " %.2f / %.2f |", getPercentile(values, 50), getPercentile(values, 100))
		}
		t.WriteString("\n")
	}
}

// getIndex returns the index of the percentile in count sorted values.
func getIndex(count, percent int) int { return (count*percent+99)/100 - 1 }

// getPercentile sorts values in place, and returns 0 if there are none.
func getPercentile(values []float64, percent int) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[getIndex(len(values), percent)]
}

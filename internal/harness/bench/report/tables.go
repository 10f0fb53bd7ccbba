package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"fathom.example/fathom/internal/harness/bench/analysis"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/bench/workload"
)

// table is a section that the text and the HTML report share.
type table struct {
	Title  string
	Header []string
	Rows   [][]string
}

func newTable(title string, header ...string) *table { return &table{Title: title, Header: header} }

// addRow formats a row whose cells are separated by '|' in format.
func (t *table) addRow(format string, arguments ...any) {
	t.Rows = append(t.Rows, strings.Split(fmt.Sprintf(strings.ReplaceAll(format, "|", "\x00"), arguments...), "\x00"))
}

// write separates the cells with tabs.
func (t *table) write(writer *tabwriter.Writer) {
	fmt.Fprintf(writer, "\n%s\n", strings.ToUpper(strings.Join(t.Header, "\t")))
	for _, row := range t.Rows {
		fmt.Fprintln(writer, strings.Join(row, "\t"))
	}
}

// buildTables returns the tables that have rows.
func buildTables(r *analysis.Result) []*table {
	exemptions := newTable("Cases that the checker did not judge", "exemption", "count")
	for _, reason := range slices.Sorted(maps.Keys(r.Exemptions)) {
		exemptions.addRow("%s|%d", reason, r.Exemptions[reason])
	}
	tables := []*table{
		buildLatencyTable(r), buildUnderlayTable(r), buildGroupTable(r), buildCallTable(r), buildTrafficTable(r), buildDropTable(r),
		buildSimulatorTable(r), buildMoveTable(r),
		buildFanOutTable(r), buildFaultTable(r), buildResourceTable(r), buildLevelTable(r), exemptions,
	}
	return slices.DeleteFunc(tables, func(t *table) bool { return len(t.Rows) == 0 })
}

func buildLatencyTable(r *analysis.Result) *table {
	t := newTable("Latency", "figure", "samples of", "count", "infinite", "p50", "p99", "max", "worst 10 s p99")
	addSummary := func(name, label string, s *stats.Summary) {
		if s.Count > 0 {
			t.addRow("%s|%s|%d|%d|%s|%s|%s|%s", name, label, s.Count, s.InfiniteCount, s.P50, s.P99, s.Max,
				s.WorstWindowP99)
		}
	}
	for _, name := range analysis.FigureNames {
		addRow := func(label string, figures *analysis.Figures) { addSummary(name, label, figures.Get(name)) }
		addRow("all", &r.Figures)
		if name == analysis.FigureOffloadedRevocation {
			continue
		}
		for _, group := range slices.Sorted(maps.Keys(r.Groups)) {
			addRow("group "+group, &r.Groups[group].Figures)
		}
		for _, window := range slices.Sorted(maps.Keys(r.Windows)) {
			addRow("window "+window, r.Windows[window])
		}
	}
	addSummary(analysis.FigureRefusal, "all", &r.Refusal)
	addSummary(analysis.FigureRefusedCall, "all", &r.RefusedCall)
	return t
}

// buildUnderlayTable shows all UDP probes, and the machines with the most losses or else the highest p99.
func buildUnderlayTable(r *analysis.Result) *table {
	const maxMachineRows = 5
	t := newTable("Underlay", "plain UDP probes", "answered", "p50", "p99", "max", "worst 10 s p99", "lost",
		"most in 1 s", "at s")
	if r.Underlay == nil {
		return t
	}
	addRow := func(label string, f record.UnderlayFigures) {
		s := f.RoundTrip
		t.addRow("%s|%d|%s|%s|%s|%s|%d|%d|%d", label, s.Count, s.P50, s.P99, s.Max, s.WorstWindowP99, f.LostCount,
			f.WorstSecondLostCount, f.WorstSecond)
	}
	addRow(fmt.Sprintf("from %d of %d machines", len(r.Underlay.Machines)-r.Underlay.UnansweredMachineCount,
		len(r.Underlay.Machines)), r.Underlay.UnderlayFigures)
	machines := slices.SortedStableFunc(slices.Values(r.Underlay.Machines), func(a, b record.UnderlayFigures) int {
		return cmp.Or(cmp.Compare(b.LostCount, a.LostCount), cmp.Compare(b.RoundTrip.P99, a.RoundTrip.P99))
	})
	for _, figures := range machines[:min(len(machines), maxMachineRows)] {
		addRow("from or to "+figures.Machine, figures)
	}
	return t
}

func buildGroupTable(r *analysis.Result) *table {
	t := newTable("Tenant groups", "group", "changes", "refused", "packets", "lost", "of those excused")
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		group := r.Groups[name]
		t.addRow("%s|%d|%d|%d|%d|%d", name, group.Write.Count, group.RefusedChangeCount,
			group.SentPacketCount, group.LostPacketCount, group.ExcusedLossCount)
	}
	return t
}

func buildCallTable(r *analysis.Result) *table {
	t := newTable("Calls", "tenant", "call", "answered", "refused", "first refusal")
	for _, calls := range r.Calls {
		t.addRow("%s|%s|%d|%d|%s", calls.Tenant, calls.Kind, calls.SuccessCount, calls.Refusal.Count,
			calls.Refusal.Example)
	}
	return t
}

func buildDropTable(r *analysis.Result) *table {
	t := newTable("Drop counters", "dropped by", "reason", "packets", "most at", "packets there")
	for _, drops := range r.Drops {
		source := findLargestSource(drops.BySource)
		t.addRow("%s|%s|%d|%s|%d", drops.Location, drops.Reason, drops.PacketCount, source, drops.BySource[source])
	}
	return t
}

// findLargestSource returns the first key with the highest count. counts must not be empty.
func findLargestSource(counts map[string]int64) string {
	return slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b string) int {
		return cmp.Compare(counts[a], counts[b])
	})
}

func buildTrafficTable(r *analysis.Result) *table {
	t := newTable("Traffic", "class", "packets/s", "delivered", "gateway bytes", "offloaded flows", "path changes/min",
		"most per steady flow and min", "per any flow", "first direct p99 ms")
	addRow := func(name string, f *analysis.TrafficFigures) {
		t.addRow("%s|%.0f|%.2f%%|%.2f%%|%.2f%%|%.0f|%d|%d|%s", name, f.PacketsPerSecond, 100*f.DeliveredShare,
			100*f.GatewayByteShare, 100*f.OffloadedFlowShare, f.PathChangesPerMinute, f.MaxPathChangesPerMinute,
			f.MaxUnfilteredPathChangesPerMinute, f.FirstDirect.P99)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Classes)) {
		addRow(name, r.Classes[name])
	}
	if len(r.Classes) > 1 {
		addRow("all", &r.TrafficFigures)
	}
	return t
}

func buildFanOutTable(r *analysis.Result) *table {
	t := newTable("Fan-out", "cost", "measured", "with full fan-out")
	f := r.FanOut
	t.addRow("entries per host|%.1f|%.0f", f.EntryCount/float64(r.HostCount),
		float64(f.Full.EntryCount)/float64(r.HostCount))
	t.addRow("most entries on one host|%.0f|%d", f.MaxEntriesPerHost, f.Full.MaxEntriesPerHost)
	t.addRow("hosts reprogrammed per change|%.2f|%.0f", f.HostsPerChange, f.Full.HostsPerChange)
	if f.HostsPerChange > 0 {
		// Full fan-out is credited with updates of the measured size.
		t.addRow("bytes of those updates per change|%.0f|%.0f", f.BytesPerChange,
			f.BytesPerChange/f.HostsPerChange*f.Full.HostsPerChange)
	}
	t.addRow("version messages per host and second|%.2f|", f.VersionMessagesPerSecond/float64(r.HostCount))
	t.addRow("all bytes per host and second|%.0f|", f.BytesPerSecond/float64(r.HostCount))
	return t
}

// selectFaults omits the faults of single hosts from a run that has many faults.
func selectFaults(r *analysis.Result) []analysis.Recovery {
	return slices.DeleteFunc(slices.Clone(r.Faults), func(f analysis.Recovery) bool {
		return f.Role == workload.RoleHost && len(r.Faults) > maxFaultLabels
	})
}

func buildFaultTable(r *analysis.Result) *table {
	t := newTable("Faults", "at s", "fault", "targets", "for s", "worst 10 s p99 of boot, revocation, version",
		"writes unavailable ms", "hosts current ms", "hosts connected ms", "catch-up ms", "forwarding gap ms",
		"ready ms")
	for _, f := range selectFaults(r) {
		if len(f.Peers) > 0 {
			f.Targets += fmt.Sprint(" from ", f.Peers)
		}
		worst := f.WorstWindowP99
		hostsConnected := "-"
		if f.HostsConnected != nil {
			hostsConnected = f.HostsConnected.String()
		}
		t.addRow("%.2f|%s|%s|%.2f|%s, %s, %s|%s|%s|%s|%s|%s|%s", f.AtSeconds, f.Kind, f.Targets,
			max(0, time.Duration(f.UndoTime-f.StartTime).Seconds()),
			worst[analysis.FigureBoot], worst[analysis.FigureRevocation], worst[analysis.FigureVersion],
			f.WritesUnavailable, f.HostsCurrent, hostsConnected, f.CatchUp, f.ForwardingGap, f.Ready)
	}
	return t
}

func buildResourceTable(r *analysis.Result) *table {
	t := newTable("Resources", "role", "processes", "cores", "peak MB", "largest MB", "at the end", "kB/host")
	for _, role := range r.Resources {
		t.addRow("%s|%d|%.2f|%.0f|%.0f|%.0f|%.0f", role.Role, role.ProcessCount, role.MeanCores,
			role.PeakResidentMegabytes, role.PeakProcessMegabytes, role.FinalProcessMegabytes, role.KilobytesPerHost)
	}
	return t
}

func buildLevelTable(r *analysis.Result) *table {
	t := newTable("Resource levels of the largest process", "role", "resource", "first third", "second third",
		"last third", "levels off")
	for _, role := range r.Resources {
		for _, level := range role.Levels {
			t.addRow("%s|%s|%.0f|%.0f|%.0f|%t", role.Role, level.Resource, level.Thirds[0], level.Thirds[1],
				level.Thirds[2], level.LevelsOff)
		}
	}
	return t
}

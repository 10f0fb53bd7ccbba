package report

import (
	"maps"
	"slices"

	"fathom.example/fathom/internal/harness/bench/analysis"
)

// The JSON has more rows than these limits.
const (
	maxSimulatorRowCount = 5
	maxMoveRowCount      = 10
	maxExampleCount      = 3
)

func takeFirst[T any](elements []T, count int) []T { return elements[:min(len(elements), count)] }

func buildSimulatorTable(r *analysis.Result) *table {
	t := newTable("Slowest simulators", "simulator", "machine", "ends of the slowest 1% of probes", "versions over 1 s",
		"slowest version ms", "pending in waits", "moves", "longest without a session ms")
	for _, s := range takeFirst(r.Diagnosis.Simulators, maxSimulatorRowCount) {
		t.addRow("%s|%s|%d|%d|%s|%d|%d|%s", s.Name, s.Machine, s.SlowProbeCount, s.LateVersionCount, s.MaxVersion,
			s.PendingHostCount, s.MoveCount, s.MaxSessionGap)
	}
	return t
}

func buildMoveTable(r *analysis.Result) *table {
	t := newTable("Moves of hosts", "hosts that left", "reason", "count", "first at s", "median", "last")
	for _, m := range takeFirst(r.Diagnosis.Moves, maxMoveRowCount) {
		t.addRow("%s|%s|%d|%.2f|%.2f|%.2f", m.Origin, m.Reason, m.Count, m.FirstSeconds, m.MedianSeconds, m.LastSeconds)
	}
	return t
}

// describeTail lists examples only for a run that has failed.
func describeTail(r *analysis.Result) (lines []string) {
	if r.Passed {
		return nil
	}
	addExamples := func(prefix string, examples []string) {
		for _, example := range takeFirst(examples, maxExampleCount) {
			lines = append(lines, prefix+example)
		}
	}
	for _, figure := range slices.Sorted(maps.Keys(r.Diagnosis.SlowestSamples)) {
		addExamples("Slowest: ", r.Diagnosis.SlowestSamples[figure])
	}
	addExamples("Lost: ", r.Diagnosis.LostPackets)
	addExamples("Expired last: ", r.Diagnosis.ExpiredPackets)
	return lines
}

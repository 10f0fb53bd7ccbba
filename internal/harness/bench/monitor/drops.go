package monitor

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// dropMetricPattern matches one labeled drop counter. Its groups are the location and the reason.
var dropMetricPattern = regexp.MustCompile(`^fathom_(\w+)_dropped_packets_total\{reason="(\w+)"\}$`)

// dropTotals sums the increases of the drop counters, by metric and label.
type dropTotals map[string]*record.DropCount

// addIncrease adds what process has counted between two of its measurements.
func (t dropTotals) addIncrease(process string, use, previous *usage) {
	for name := range use.metrics {
		increase := use.getIncrease(name, previous)
		match := dropMetricPattern.FindStringSubmatch(name)
		if match == nil || increase == 0 {
			continue
		}
		if t[name] == nil {
			location := strings.Replace(match[1], string(inventory.Simhost), "agent", 1)
			t[name] = &record.DropCount{Location: location, Reason: match[2], BySource: map[string]int64{}}
		}
		t[name].BySource[process] += int64(increase)
	}
}

// listCounts returns the totals in order of their names.
func (t dropTotals) listCounts(processes []inventory.Process) (counts []record.DropCount) {
	for _, name := range slices.Sorted(maps.Keys(t)) {
		count := *t[name]
		if count.Location == "socket" || count.Location == "device" {
			count.BySource = groupByMachine(count.BySource, processes)
		}
		for _, packetCount := range count.BySource {
			count.PacketCount += packetCount
		}
		counts = append(counts, count)
	}
	return counts
}

// groupByMachine counts a kernel counter once per machine, although each of its processes exports it.
func groupByMachine(byProcess map[string]int64, processes []inventory.Process) map[string]int64 {
	byMachine := map[string]int64{}
	for _, process := range processes {
		machine := process.IP.String()
		if process.IP.IsLoopback() {
			machine = "localhost"
		}
		if byProcess[process.Name] > byMachine[machine] {
			byMachine[machine] = byProcess[process.Name]
		}
	}
	return byMachine
}

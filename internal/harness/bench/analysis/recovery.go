package analysis

import (
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/bench/workload"
)

// recoveryLead includes the writes and packets that were in progress when a fault began.
const recoveryLead = 300 * time.Millisecond

// simultaneityTolerance is the time within which faults share one period of observation.
const simultaneityTolerance = 2 * time.Second

func measureRecoveries(run *record.Run, series figureSeries, versions, catchUps, gaps stats.Series) []Recovery {
	faults := run.ListFaults()
	getOffset := func(unixTime int64) time.Duration { return time.Duration(unixTime - run.StartTime) }
	recoveries := make([]Recovery, len(faults))
	for index, fault := range faults {
		start := getOffset(fault.StartTime) - recoveryLead
		end := stats.Infinite
		if next := slices.IndexFunc(faults, func(other record.Fault) bool {
			return other.StartTime > fault.StartTime+int64(simultaneityTolerance)
		}); next >= 0 {
			end = getOffset(faults[next].StartTime) - recoveryLead
		}
		fault.TargetNumbers = nil // The result names the targets in their abbreviated form.
		recoveries[index] = Recovery{
			Fault: fault, AtSeconds: getOffset(fault.StartTime).Seconds(),
			WritesUnavailable: stats.ToMilliseconds(series[FigureWrite].SelectPeriod(start, end).GetMax()),
			HostsCurrent:      stats.ToMilliseconds(versions.SelectPeriod(start, end).GetMax()),
			CatchUp:           stats.ToMilliseconds(catchUps.SelectPeriod(start, end).GetMax()),
			ForwardingGap:     stats.ToMilliseconds(gaps.SelectPeriod(start, end).GetMax()),
			Ready:             stats.ToMilliseconds(stats.Infinite),
		}
		if !slices.ContainsFunc(faults, func(other record.Fault) bool {
			return other.StartTime != fault.StartTime &&
				(other.Role == workload.RoleHost || other.Role == workload.RoleSimhost) &&
				getOffset(other.StartTime) < end && (other.EndTime == 0 || other.EndTime > fault.StartTime)
		}) {
			reconnection := measureReconnection(run, getOffset(fault.StartTime), end)
			recoveries[index].HostsConnected = new(stats.ToMilliseconds(reconnection))
		}
		recoveries[index].WorstWindowP99 = map[string]stats.Milliseconds{}
		for figure := range Promises {
			if figure == FigurePublicAddress && run.UplinkCount == 0 {
				continue
			}
			worst := series[figure].FindWorstWindow(start, min(end, run.Duration), 1)
			recoveries[index].WorstWindowP99[figure] = worst.P99
		}
		if fault.EndTime != 0 {
			recoveries[index].Ready = stats.ToMilliseconds(time.Duration(fault.EndTime - fault.UndoTime))
		}
	}
	return recoveries
}

// measureReconnection returns the time from start until the first sample with all hosts connected that
// follows the one, before end, with the fewest. It is 0 if no host was seen disconnected.
func measureReconnection(run *record.Run, start, end time.Duration) (latency time.Duration) {
	lowestCount := run.HostCount
	for _, sample := range run.Fleet {
		offset := time.Duration(sample.Time - run.StartTime)
		if offset >= start && offset < end && sample.ConnectedHostCount < lowestCount {
			lowestCount = sample.ConnectedHostCount
			latency = stats.Infinite
		} else if sample.ConnectedHostCount >= run.HostCount && latency == stats.Infinite {
			latency = offset - start
		}
	}
	return latency
}

package analysis

import (
	"time"

	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
)

// FanOut is what the frontends sent to hosts. Offload and reconnections count too, so
// only a run without heavy flows and faults isolates the cost of its changes.
type FanOut struct {
	// An entry is a port or a direct rule. EntryCount is a mean over time.
	EntryCount        float64 `json:"entry_count"`
	MaxEntriesPerHost float64 `json:"max_entries_per_host"`
	// HostsPerChange counts the updates that changed a host's entries, and BytesPerChange their bytes.
	HostsPerChange float64 `json:"hosts_per_change"`
	BytesPerChange float64 `json:"bytes_per_change"`
	// VersionMessagesPerSecond counts the coalesced updates that only advanced versions.
	VersionMessagesPerSecond float64 `json:"version_messages_per_second"`
	// BytesPerSecond counts all updates.
	BytesPerSecond float64         `json:"bytes_per_second"`
	Full           plan.FullFanOut `json:"full_fan_out"`
}

// measureFanOut covers the time between the first and the last sample of the measured period.
func measureFanOut(run *record.Run, writes stats.Series) FanOut {
	var total record.FrontendCounts
	var start, end time.Duration
	var intervalCount float64
	isFirst := true
	for _, sample := range run.Resources {
		offset := time.Duration(sample.Time - run.StartTime)
		switch {
		case sample.Frontend == record.FrontendCounts{} || offset < 0 || offset > run.Duration:
		case isFirst:
			start = offset
			end = offset
			isFirst = false
		default:
			total.Add(sample.Frontend)
			end = offset
			intervalCount++
		}
	}
	var changeCount float64
	for _, write := range writes.SelectPeriod(start, end) {
		if write.Latency != stats.Infinite {
			changeCount++
		}
	}
	seconds := (end - start).Seconds()
	return FanOut{
		EntryCount: divide(total.Entries, intervalCount), MaxEntriesPerHost: total.MaxEntriesPerHost,
		HostsPerChange:           divide(total.ReprogrammedHosts, changeCount),
		BytesPerChange:           divide(total.ReprogrammingBytes, changeCount),
		VersionMessagesPerSecond: divide(total.VersionMessages, seconds),
		BytesPerSecond:           divide(total.SentBytes, seconds),
		Full:                     run.FullFanOut,
	}
}

// Package stats computes exact percentiles of latency samples, overall and by window of time.
package stats

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strconv"
	"time"
)

// Infinite is the latency of a change that was refused, lost or never observed.
const Infinite = time.Duration(math.MaxInt64)

// WindowLength is the length of the sliding window of Summary.WorstWindowP99. It advances by one second.
const WindowLength = 10 * time.Second

// Milliseconds is a reported latency. JSON has no infinity, so Infinite becomes the largest
// float64, which fails every comparison with a limit.
type Milliseconds float64

// ToMilliseconds converts latency, rounded to microseconds.
func ToMilliseconds(latency time.Duration) Milliseconds {
	if latency == Infinite {
		return math.MaxFloat64
	}
	return Milliseconds(latency.Microseconds()) / 1000
}

// IsInfinite reports whether m stands for Infinite.
func (m Milliseconds) IsInfinite() bool { return m == math.MaxFloat64 }

// String returns m with one decimal, or "inf".
func (m Milliseconds) String() string {
	if m.IsInfinite() {
		return "inf"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64)
}

// Sample is one latency.
type Sample struct {
	// Due is the offset of the due time from the start of the measured period.
	Due     time.Duration
	Latency time.Duration
	// Worst is the largest latency observed for the change, if Latency is one drawn from several.
	Worst    time.Duration
	TenantID uint64
	// Allowance is the part of Latency that a promise does not cover. If it is Infinite, no promise applies.
	Allowance time.Duration
}

// Summary describes a set of samples. Without samples all fields are 0.
type Summary struct {
	Count          int          `json:"count"`
	InfiniteCount  int          `json:"infinite_count"`
	P50            Milliseconds `json:"p50"`
	P99            Milliseconds `json:"p99"`
	Max            Milliseconds `json:"max"`
	WorstWindowP99 Milliseconds `json:"worst_window_p99"`
}

// Series is a list of samples ordered by due time.
type Series []Sample

// NewSeries sorts samples in place.
func NewSeries(samples []Sample) Series {
	slices.SortFunc(samples, func(a, b Sample) int { return cmp.Compare(a.Due, b.Due) })
	return samples
}

// SelectPeriod returns the samples with start <= Due < end.
func (s Series) SelectPeriod(start, end time.Duration) Series {
	compare := func(sample Sample, due time.Duration) int { return cmp.Compare(sample.Due, due) }
	first, _ := slices.BinarySearchFunc(s, start, compare)
	count, _ := slices.BinarySearchFunc(s[first:], end, compare)
	return s[first : first+count]
}

// ApplyAllowances returns the samples as a promise judges them. It returns s if none has an allowance.
func (s Series) ApplyAllowances() Series {
	if !slices.ContainsFunc(s, func(sample Sample) bool { return sample.Allowance != 0 }) {
		return s
	}
	judged := make(Series, 0, len(s))
	for _, sample := range s {
		if sample.Latency != Infinite {
			sample.Latency = max(0, sample.Latency-sample.Allowance)
		}
		if sample.Allowance != Infinite {
			judged = append(judged, sample)
		}
	}
	return judged
}

// GetMax returns the largest latency of any sample.
func (s Series) GetMax() (latency time.Duration) {
	for _, sample := range s {
		latency = max(latency, sample.Latency, sample.Worst)
	}
	return latency
}

// SortLatencies returns the latencies in ascending order.
func (s Series) SortLatencies() []time.Duration {
	latencies := make([]time.Duration, len(s))
	for index, sample := range s {
		latencies[index] = sample.Latency
	}
	slices.Sort(latencies)
	return latencies
}

// GetPercentile returns the smallest element of sorted that is at or above percent of them, or 0 if it is empty.
func GetPercentile(sorted []time.Duration, percent int) Milliseconds {
	if len(sorted) == 0 {
		return 0
	}
	return ToMilliseconds(sorted[getRank(len(sorted), percent)-1])
}

// Summarize describes the samples with start <= Due < end. A period shorter than WindowLength is one window.
func (s Series) Summarize(start, end time.Duration) Summary {
	s = s.SelectPeriod(start, end)
	latencies := s.SortLatencies()
	finiteCount, _ := slices.BinarySearch(latencies, Infinite)
	summary := Summary{
		Count: len(s), InfiniteCount: len(s) - finiteCount,
		P50: GetPercentile(latencies, 50), P99: GetPercentile(latencies, 99), Max: ToMilliseconds(s.GetMax()),
	}
	summary.WorstWindowP99 = s.FindWorstWindow(start, end, 1).P99
	return summary
}

// Window is a period of WindowLength, or a shorter run as a whole.
type Window struct {
	Start time.Duration
	Count int
	P99   Milliseconds
}

// FindWorstWindow returns the window between start and end that has the highest p99 among those with at
// least minCount samples. The result is zero if there is none.
func (s Series) FindWorstWindow(start, end time.Duration, minCount int) (worst Window) {
	s = s.SelectPeriod(start, end)
	consider := func(windowStart time.Duration, parts ...[]time.Duration) {
		window := Window{Start: windowStart}
		for _, part := range parts {
			window.Count += len(part)
		}
		if window.Count < minCount {
			return
		}
		window.P99 = ToMilliseconds(selectByRank(parts, getRank(window.Count, 99)))
		if window.P99 > worst.P99 {
			worst = window
		}
	}
	// Each second is sorted once, although ten windows contain it.
	var seconds [][]time.Duration
	const secondsPerWindow = int(WindowLength / time.Second)
	for next := start + time.Second; next <= end; next += time.Second {
		seconds = append(seconds, s.SelectPeriod(next-time.Second, next).SortLatencies())
		if len(seconds) == secondsPerWindow {
			consider(next-WindowLength, seconds...)
			seconds = seconds[1:]
		}
	}
	lastStart := max(start, end-WindowLength)
	consider(lastStart, s.SelectPeriod(lastStart, end).SortLatencies())
	return worst
}

// getRank returns the position, from 1, of a percentile among count sorted values.
func getRank(count, percent int) int { return (count*percent + 99) / 100 }

// selectByRank returns the value at position rank, from 1, in the union of the sorted parts.
func selectByRank(parts [][]time.Duration, rank int) time.Duration {
	return time.Duration(sort.Search(int(Infinite), func(limit int) bool {
		count := 0
		for _, part := range parts {
			index, _ := slices.BinarySearch(part, time.Duration(limit+1))
			count += index
		}
		return count >= rank
	}))
}

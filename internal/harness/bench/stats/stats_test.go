package stats_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/stats"
)

// buildSeries returns 100 samples a second, in reverse order of due time.
func buildSeries(duration time.Duration, getLatency func(due time.Duration) time.Duration) stats.Series {
	var samples []stats.Sample
	for due := duration - 10*time.Millisecond; due >= 0; due -= 10 * time.Millisecond {
		samples = append(samples, stats.Sample{Due: due, Latency: getLatency(due)})
	}
	return stats.NewSeries(samples)
}

func TestPercentilesAreExactRanks(t *testing.T) {
	series := buildSeries(time.Second, func(due time.Duration) time.Duration { return due/10 + time.Millisecond })
	require.Equal(t, stats.Summary{
		Count:          100,
		P50:            50,
		P99:            99,
		Max:            100,
		WorstWindowP99: 99,
	}, series.Summarize(0, time.Second))
	require.Equal(t, 10, series.Summarize(100*time.Millisecond, 200*time.Millisecond).Count)
	require.Equal(t, stats.Summary{}, series.Summarize(time.Second, time.Minute))
}

func TestWorstWindowShowsWhatThePooledPercentileHides(t *testing.T) {
	// Each outage is 12 samples: 1.2% of a window. One straddles a multiple of 10 s; the other ends the run.
	for _, outageStart := range []time.Duration{29_940 * time.Millisecond, 60_380 * time.Millisecond} {
		const duration = 60_500 * time.Millisecond
		summary := buildSeries(duration, func(due time.Duration) time.Duration {
			if due >= outageStart && due < outageStart+120*time.Millisecond {
				return time.Second
			}
			return time.Millisecond
		}).Summarize(0, duration)
		require.EqualValues(t, 1, summary.P99)
		require.EqualValues(t, 1000, summary.WorstWindowP99)
	}
}

func TestInfiniteLatencyIsAJSONNumberAboveEveryLimit(t *testing.T) {
	summary := stats.NewSeries([]stats.Sample{{Latency: time.Millisecond}, {Latency: stats.Infinite}}).Summarize(0,
		time.Second)
	require.Equal(t, "inf", summary.P99.String())
	encoded, err := json.Marshal(summary)
	require.NoError(t, err)
	var decoded map[string]float64
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.EqualValues(t, 1, decoded["infinite_count"])
	require.Greater(t, decoded["p99"], 1e300)
}

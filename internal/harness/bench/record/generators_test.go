package record_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/history"
)

func TestMergeConvertsTimesToTheFirstGeneratorsClock(t *testing.T) {
	directory := t.TempDir()
	// The reference clock is 100 ns ahead of the first generator, and 900 ns behind the second.
	first := &record.Run{
		StartTime:      5000,
		GeneratorCount: 2,
		ReferenceClock: []*simv1.ClockSample{{Time: 5000, Offset: 100, Error: 3}},
		TenantGroups:   map[uint64]string{1: "largest"},
		Generator:      record.Generator{LatenessP99Milliseconds: 2, SkippedChangeCount: 1},
	}
	second := &record.Run{
		ReferenceClock: []*simv1.ClockSample{{Time: 6000, Offset: -900, Error: 4}},
		TenantGroups:   map[uint64]string{2: "small"},
		Probes:         []record.Probe{{DueTime: 6500}},
		Waits:          []record.Wait{{DueTime: 6500, InForceTime: 6600}, {DueTime: 6500}},
		Generator: record.Generator{
			LatenessP99Milliseconds: 30,
			SkippedChangeCount:      2,
			Refusals:                map[string]*record.Refusal{"not_sent": {Count: 5}},
		},
	}
	require.NoError(t, first.SaveGenerator(directory, 0))
	merged, err := record.Load(directory)
	require.NoError(t, err)
	require.ErrorContains(t, merged.MergeGenerators(directory), "generator-2.json")
	require.NoError(t, second.SaveGenerator(directory, 1))
	require.NoError(t, merged.MergeGenerators(directory))

	require.Equal(t, map[uint64]string{1: "largest", 2: "small"}, merged.TenantGroups)
	require.Equal(t, []record.Probe{{DueTime: 5500}}, merged.Probes)
	require.Equal(t, []record.Wait{{DueTime: 5500, InForceTime: 5600}, {DueTime: 5500}}, merged.Waits)
	expected := second.Generator
	expected.SkippedChangeCount = 3
	require.Equal(t, expected, merged.Generator)

	files, err := history.ListFiles(filepath.Join(directory, record.HistoryDirectoryName))
	require.NoError(t, err)
	require.Len(t, files, 1)
	var sample *simv1.ClockSample
	_, err = files[0].Read(history.Visitor{Event: func(event *simv1.Event) { sample = event.GetClockSample() }})
	require.NoError(t, err)
	require.True(t, sample.EqualVT(&simv1.ClockSample{
		Source: "generator-2",
		Time:   5000,
		Offset: 1000,
		Error:  7,
	}), sample)

	second.Seed = 9
	require.NoError(t, second.SaveGenerator(directory, 1))
	require.ErrorContains(t, first.MergeGenerators(directory), "seed 9")
}

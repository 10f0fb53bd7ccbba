package record

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"sort"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// FormatGeneratorName returns the history source of the generator with the given index, from 0.
func FormatGeneratorName(index int) string {
	if index == 0 {
		return "driver"
	}
	return fmt.Sprintf("generator-%d", index+1)
}

// SaveGenerator writes the record of the generator with the given index. The first one's is run.json.
func (r *Run) SaveGenerator(directory string, index int) error {
	if index == 0 {
		return r.Save(directory)
	}
	return r.writeFile(getGeneratorPath(directory, index))
}

func getGeneratorPath(directory string, index int) string {
	return filepath.Join(directory, FormatGeneratorName(index)+".json")
}

// MergeGenerators adds the records of the other generators in directory to r, and the offsets
// of their clocks to the history. r must not be saved afterwards.
func (r *Run) MergeGenerators(directory string) (err error) {
	if r.GeneratorCount <= 1 {
		return nil
	}
	writer, err := r.ReplaceHistoryFile(directory, "generator-clocks")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	for index := 1; index < r.GeneratorCount; index++ {
		path := getGeneratorPath(directory, index)
		other, err := readFile(path)
		if err != nil {
			return fmt.Errorf("copy the output of all %d generators into %s: %w", r.GeneratorCount, directory, err)
		}
		if other.Seed != r.Seed || len(other.ReferenceClock) == 0 || len(r.ReferenceClock) == 0 {
			return fmt.Errorf("%s: seed %d: expected a generator of the run with seed %d", path, other.Seed, r.Seed)
		}
		for _, reference := range other.ReferenceClock {
			sample := r.relateClock(reference)
			sample.Source = FormatGeneratorName(index)
			writer.AddClockSample(sample)
		}
		r.addGenerator(other)
	}
	return nil
}

// relateClock returns the offset of another generator's clock, given one of its samples of the reference clock.
func (r *Run) relateClock(other *simv1.ClockSample) *simv1.ClockSample {
	own := r.ReferenceClock[sort.Search(len(r.ReferenceClock)-1, func(index int) bool {
		return r.ReferenceClock[index].Time+r.ReferenceClock[index].Offset >= other.Time+other.Offset
	})]
	offset := own.Offset - other.Offset
	return &simv1.ClockSample{Time: other.Time - offset, Offset: offset, Error: own.Error + other.Error}
}

func (r *Run) addGenerator(other *Run) {
	getOffset := func(otherTime int64) int64 {
		samples := other.ReferenceClock
		index := sort.Search(len(samples)-1, func(index int) bool { return samples[index].Time >= otherTime })
		return r.relateClock(samples[index]).Offset
	}
	for _, probe := range other.Probes {
		probe.DueTime -= getOffset(probe.DueTime)
		r.Probes = append(r.Probes, probe)
	}
	for _, wait := range other.Waits {
		offset := getOffset(wait.DueTime)
		wait.DueTime -= offset
		if wait.InForceTime != 0 {
			wait.InForceTime -= offset
		}
		r.Waits = append(r.Waits, wait)
	}
	maps.Copy(r.TenantGroups, other.TenantGroups)
	r.Calls = append(r.Calls, other.Calls...)
	r.Failures = append(r.Failures, other.Failures...)
	r.Generator.add(other.Generator)
}

// add sums the counts, and keeps the lateness of the later generator.
func (g *Generator) add(other Generator) {
	g.LatenessP99Milliseconds = max(g.LatenessP99Milliseconds, other.LatenessP99Milliseconds)
	g.LatenessMaxMilliseconds = max(g.LatenessMaxMilliseconds, other.LatenessMaxMilliseconds)
	g.SkippedChangeCount += other.SkippedChangeCount
	g.SkippedFlowCount += other.SkippedFlowCount
	g.UnansweredFlowCount += other.UnansweredFlowCount
	g.LateFlowCount += other.LateFlowCount
	if g.Refusals == nil {
		g.Refusals = map[string]*Refusal{}
	}
	for code, refusal := range other.Refusals {
		g.Refusals[code] = cmp.Or(g.Refusals[code], &Refusal{Example: refusal.Example})
		g.Refusals[code].Count += refusal.Count
	}
}

package checker

import (
	"cmp"
	"slices"
	"sort"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

// source is one recording process, over all its restarts.
type source struct {
	name      string
	files     []history.File
	firstHost uint32
	hostCount uint32
	// samples is ordered by time; it is empty if the source shares the driver's clock.
	samples []*simv1.ClockSample
	// fileEndTimes holds the end of each file on the source's clock. For a truncated file it is 0, and
	// then the time of its last report once the reports are read.
	fileEndTimes []int64
	// startTime and endTime bound the recording.
	startTime, endTime int64
	// reports holds the version reports of the source's hosts, by tenant ID and host.
	reports map[uint64]map[uint32]*reportTimeline
}

// sourceSet finds sources by name and by host.
type sourceSet struct {
	all    []*source
	byName map[string]*source
	// simulators is ordered by first host.
	simulators []*source
	// unrecorded stands for every host that no source has.
	unrecorded source
	// featureVersion is the highest in any file.
	featureVersion uint32
}

// newSourceSet groups files, which are ordered by source and start time.
func newSourceSet(files []history.File) sourceSet {
	set := sourceSet{byName: map[string]*source{}}
	for _, file := range files {
		header := file.Header
		set.featureVersion = max(set.featureVersion, header.FeatureVersion)
		origin := set.byName[header.Source]
		if origin == nil {
			origin = &source{name: header.Source, firstHost: header.FirstHost, hostCount: header.HostCount}
			set.byName[header.Source] = origin
			set.all = append(set.all, origin)
			if header.HostCount > 0 {
				set.simulators = append(set.simulators, origin)
			}
		}
		origin.files = append(origin.files, file)
		origin.fileEndTimes = append(origin.fileEndTimes, 0)
	}
	slices.SortFunc(set.simulators, func(a, b *source) int { return cmp.Compare(a.firstHost, b.firstHost) })
	return set
}

// filePart is the unit of concurrent reading.
type filePart struct {
	history.File
	origin *source
	// fileIndex is the index of the whole file in origin.files.
	fileIndex int
}

func splitFiles(sources []*source) (parts []filePart) {
	const partBytes = 2 << 20
	for _, origin := range sources {
		for index, file := range origin.files {
			for _, part := range file.Split(partBytes) {
				parts = append(parts, filePart{part, origin, index})
			}
		}
	}
	return parts
}

func (s *sourceSet) addClockSample(sample *simv1.ClockSample) {
	if origin := s.byName[sample.Source]; origin != nil {
		origin.samples = append(origin.samples, sample)
	}
}

// calibrateClocks orders the clock samples, and converts the bounds of each recording.
func (s *sourceSet) calibrateClocks() {
	for _, origin := range s.all {
		slices.SortFunc(origin.samples, func(a, b *simv1.ClockSample) int { return cmp.Compare(a.Time, b.Time) })
		origin.startTime = origin.convertTime(origin.files[0].Header.StartTime)
		origin.endTime = max(origin.startTime, origin.convertTime(origin.fileEndTimes[len(origin.files)-1]))
	}
}

// findSource returns the source that recorded host.
func (s *sourceSet) findSource(host uint32) *source {
	index := sort.Search(len(s.simulators), func(i int) bool { return s.simulators[i].firstHost > host }) - 1
	if index < 0 || host-s.simulators[index].firstHost >= s.simulators[index].hostCount {
		return &s.unrecorded
	}
	return s.simulators[index]
}

// getFeatureVersion returns that of the source's oldest build, or 0 for a source without files.
func (s *source) getFeatureVersion() uint32 {
	if len(s.files) == 0 {
		return 0
	}
	return s.files[0].Header.FeatureVersion
}

// hasAllRecords reports whether one file of the source covers the period between the two converted times.
func (s *source) hasAllRecords(startTime, endTime int64) bool {
	for index, file := range s.files {
		if s.convertTime(file.Header.StartTime) <= startTime &&
			endTime <= s.convertTime(s.fileEndTimes[index])-int64(history.FlushInterval) {
			return true
		}
	}
	return false
}

// findSamples returns the samples around index, which are the same one at either end.
func (s *source) findSamples(index int) (before, after *simv1.ClockSample) {
	return s.samples[max(index-1, 0)], s.samples[min(index, len(s.samples)-1)]
}

// convertTime converts a time from the source's clock to the driver's.
func (s *source) convertTime(local int64) int64 {
	if len(s.samples) == 0 {
		return local
	}
	before, after := s.findSamples(sort.Search(len(s.samples), func(i int) bool {
		return s.samples[i].Time+s.samples[i].Offset > local
	}))
	if before == after {
		return local - before.Offset
	}
	start := before.Time + before.Offset
	end := after.Time + after.Offset
	return local - before.Offset - int64(float64(after.Offset-before.Offset)*float64(local-start)/float64(end-start))
}

// getClockError bounds the error of a converted time. The true offset between
// two samples is assumed to stay between their true offsets.
func (s *source) getClockError(converted int64) int64 {
	if len(s.samples) == 0 {
		return 0
	}
	before, after := s.findSamples(sort.Search(len(s.samples), func(i int) bool {
		return s.samples[i].Time > converted
	}))
	return max(before.Error, after.Error) + max(after.Offset-before.Offset, before.Offset-after.Offset)
}

// getRelativeError bounds the error of comparing a converted time of s with one of other.
func (s *source) getRelativeError(other *source, converted int64) int64 {
	if s == other {
		return 0
	}
	return s.getClockError(converted) + other.getClockError(converted)
}

// convertCallTimes converts the times of an API call to the driver's clock, and widens the call by the clock error.
// It also converts the time of HostServers.
func (s *source) convertCallTimes(event *simv1.Event) {
	convertCall := func(invokeTime, returnTime *int64) {
		*invokeTime = s.convertTime(*invokeTime)
		*invokeTime -= s.getClockError(*invokeTime)
		*returnTime = s.convertTime(*returnTime)
		*returnTime += s.getClockError(*returnTime)
	}
	switch call := event.Event.(type) {
	case *simv1.Event_Write:
		convertCall(&call.Write.InvokeTime, &call.Write.ReturnTime)
		if call.Write.DueTime != 0 {
			call.Write.DueTime = s.convertTime(call.Write.DueTime)
		}
	case *simv1.Event_Read:
		convertCall(&call.Read.InvokeTime, &call.Read.ReturnTime)
	case *simv1.Event_Wait:
		convertCall(&call.Wait.InvokeTime, &call.Wait.ReturnTime)
	case *simv1.Event_HostServers:
		call.HostServers.Time = s.convertTime(call.HostServers.Time)
	}
}

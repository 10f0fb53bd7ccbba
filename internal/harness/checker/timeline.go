package checker

import (
	"encoding/binary"
	"sort"
)

// reportsPerBlock trades the memory of a timeline against the reports that a search decodes.
const reportsPerBlock = 16

type report struct {
	time    int64
	version uint64
}

// reportTimeline holds the reports of one host for one tenant, ordered by time and by version. A run of the
// full fleet has hundreds of millions, so they are delta-encoded. A nil timeline is empty.
type reportTimeline struct {
	last  report
	count int
	// deltas holds, for each report but the first of a block, its time and version minus the previous ones, as uvarints.
	deltas []byte
	blocks []reportBlock
}

type reportBlock struct {
	first report
	// offset is the index in deltas of the block's second report.
	offset int
}

// addReport appends next, whose version must not be below the last one's.
func (t *reportTimeline) addReport(next report) {
	next.time = max(next.time, t.last.time)
	if t.count%reportsPerBlock == 0 {
		t.blocks = append(t.blocks, reportBlock{next, len(t.deltas)})
	} else {
		t.deltas = binary.AppendUvarint(binary.AppendUvarint(t.deltas, uint64(next.time-t.last.time)),
			next.version-t.last.version)
	}
	t.last = next
	t.count++
}

// findBoundary returns the last report for which isAfter is false and the first for which it is
// true. Each is the zero report if there is none. isAfter must be monotonic.
func (t *reportTimeline) findBoundary(isAfter func(report) bool) (before, after report) {
	if t == nil {
		return report{}, report{}
	}
	index := sort.Search(len(t.blocks), func(i int) bool { return isAfter(t.blocks[i].first) })
	end := len(t.deltas)
	if index < len(t.blocks) {
		after = t.blocks[index].first
		end = t.blocks[index].offset
	}
	if index == 0 {
		return report{}, after
	}
	before = t.blocks[index-1].first
	for deltas := t.deltas[t.blocks[index-1].offset:end]; len(deltas) > 0; {
		timeDelta, timeLength := binary.Uvarint(deltas)
		versionDelta, versionLength := binary.Uvarint(deltas[timeLength:])
		next := report{before.time + int64(timeDelta), before.version + versionDelta}
		if isAfter(next) {
			return before, next
		}
		before = next
		deltas = deltas[timeLength+versionLength:]
	}
	return before, after
}

// findLastBefore returns the last report before the given time, or the zero report.
func (t *reportTimeline) findLastBefore(time int64) report {
	before, _ := t.findBoundary(func(r report) bool { return r.time >= time })
	return before
}

// findFirstOf returns the first report of version or a later one, or the zero report.
func (t *reportTimeline) findFirstOf(version uint64) report {
	_, after := t.findBoundary(func(r report) bool { return r.version >= version })
	return after
}

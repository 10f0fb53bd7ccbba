package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

const (
	// segmentLength bounds the calls in one search, whose memory is quadratic in their number.
	segmentLength = 1024
	searchTimeout = 10 * time.Second
)

// call is a write or a read of a tenant's version counter.
type call struct {
	invokeTime, returnTime int64
	// The call is legal if the counter equals before, and sets it to version. For a read both are equal.
	before, version uint64
	isWrite         bool
}

func (c call) String() string {
	kind := "read"
	if c.isWrite {
		kind = "write"
	}
	return fmt.Sprintf("the %s of version %d (%s to %s)", kind, c.version, formatTime(c.invokeTime), formatTime(c.returnTime))
}

// judgeVersionOrder checks that the versions of writes and reads are
// linearizable: each is issued once, in real-time order, and by a write that was not refused.
func (t *tenant) judgeVersionOrder(findings *tally) {
	calls, problem := t.listCalls()
	if problem != "" {
		findings.addViolation(PromiseDurability, calls[len(calls)-1].returnTime, func() string { return fmt.Sprintf("tenant %d: %s", t.id, problem) })
		return
	}
	// The versions fix the order of the segments, so each is searched alone. The
	// latest invocation in the earlier ones enters as a read of the initial state.
	var latest call
	for segment := range slices.Chunk(calls, segmentLength) {
		initial := segment[0].before
		operations := []porcupine.Operation{{Input: call{before: initial, version: initial}, Call: latest.invokeTime, Return: latest.invokeTime}}
		for _, entry := range segment {
			operations = append(operations, porcupine.Operation{Input: entry, Call: entry.invokeTime, Return: entry.returnTime})
			if entry.invokeTime > latest.invokeTime {
				latest = entry
			}
		}
		model := porcupine.Model{
			Init: func() any { return initial },
			Step: func(state, input, _ any) (bool, any) { return state == input.(call).before, input.(call).version },
		}
		switch porcupine.CheckOperationsTimeout(model, operations, searchTimeout) {
		case porcupine.Illegal:
			findings.addViolation(PromiseDurability, segment[0].invokeTime, func() string {
				return fmt.Sprintf("tenant %d: not linearizable: %s", t.id, explainOrder(calls))
			})
			return
		case porcupine.Unknown:
			findings.addExemptions(exemptSearchTimeout, 1)
		}
	}
}

// listCalls returns the calls in version order, with a write of unknown outcome
// for each version that only reads have. If the versions themselves are
// impossible, it returns the calls up to the offending one, and the problem.
func (t *tenant) listCalls() (calls []call, problem string) {
	var observed []call
	for _, write := range t.savedWrites {
		observed = append(observed, call{invokeTime: write.InvokeTime, returnTime: write.ReturnTime, version: write.Version, isWrite: true})
	}
	for _, read := range selectDecisiveReads(t.reads) {
		observed = append(observed, call{invokeTime: read.InvokeTime, returnTime: read.ReturnTime, version: read.Version})
	}
	slices.SortStableFunc(observed, func(a, b call) int { return cmp.Compare(a.version, b.version) })
	unknownInvokeTimes := slices.Sorted(slices.Values(t.unknownInvokeTimes))
	var current, unexplainedCount uint64
	for _, entry := range observed {
		if entry.isWrite && entry.version == current {
			return append(calls, entry), fmt.Sprintf("%v repeats a version that was acknowledged to another write", entry)
		}
		if entry.before = entry.version; entry.isWrite {
			entry.before--
		}
		if entry.before > current {
			if unexplainedCount += entry.before - current; unexplainedCount > uint64(len(unknownInvokeTimes)) {
				return append(calls, entry), fmt.Sprintf("%v follows version %d: versions %d to %d belong to no write that was acknowledged or has an unknown outcome",
					entry, current, current+1, entry.before)
			}
			calls = append(calls, call{invokeTime: unknownInvokeTimes[unexplainedCount-1], returnTime: endless, before: current, version: entry.before, isWrite: true})
		}
		calls, current = append(calls, entry), entry.version
	}
	return calls, ""
}

// selectDecisiveReads returns, for each version, the read that returned first and the one that was invoked last. If
// those are linearizable, so are the others; and the search is exponential in the number of concurrent reads.
func selectDecisiveReads(reads []*simv1.Read) (decisive []*simv1.Read) {
	byVersion := map[uint64][]*simv1.Read{}
	for _, read := range reads {
		byVersion[read.Version] = append(byVersion[read.Version], read)
	}
	for _, group := range byVersion {
		decisive = append(decisive,
			slices.MinFunc(group, func(a, b *simv1.Read) int { return cmp.Compare(a.ReturnTime, b.ReturnTime) }),
			slices.MaxFunc(group, func(a, b *simv1.Read) int { return cmp.Compare(a.InvokeTime, b.InvokeTime) }))
	}
	return slices.Compact(decisive)
}

// explainOrder names two calls whose real-time order contradicts their version order.
func explainOrder(calls []call) string {
	latest := calls[0]
	for _, entry := range calls {
		if entry.returnTime < latest.invokeTime && (entry.version > latest.version || latest.isWrite) {
			return fmt.Sprintf("%v returned before %v was invoked", entry, latest)
		}
		if entry.invokeTime > latest.invokeTime {
			latest = entry
		}
	}
	return "no order of its calls is legal"
}

package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/anishathalye/porcupine"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// segmentLength bounds the calls in one search, whose memory is quadratic in their number.
const segmentLength = 256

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
	return fmt.Sprintf("the %s of version %d (%s to %s)", kind, c.version, formatTime(c.invokeTime),
		formatTime(c.returnTime))
}

// sequenceModel accepts calls only in the order of listCalls; an input is the call's index.
// Versions fix that order except among
// the reads of one version, for which invocation order is legal if any is.
// A free search is exponential in the reads that an outage holds.
var sequenceModel = porcupine.Model{
	Init: func() any { return 0 },
	Step: func(state, input, _ any) (bool, any) { return state == input, input.(int) + 1 },
}

// verifyVersionOrder checks that the versions of writes and reads are
// linearizable: each is issued once, in real-time order, and by a write that was not refused.
func (t *tenant) verifyVersionOrder(findings *tally) {
	calls, problem := t.listCalls()
	if problem != "" {
		findings.addViolation(PromiseDurability, calls[len(calls)-1].returnTime, func() string {
			return fmt.Sprintf("tenant %d: %s", t.id, problem)
		})
		return
	}
	// The latest invocation in the earlier segments enters each one as its first call.
	var latestInvokeTime int64
	for segment := range slices.Chunk(calls, segmentLength) {
		operations := []porcupine.Operation{{Input: 0, Call: latestInvokeTime, Return: latestInvokeTime}}
		for _, entry := range segment {
			operations = append(operations, porcupine.Operation{
				Input: len(operations), Call: entry.invokeTime, Return: entry.returnTime,
			})
			latestInvokeTime = max(latestInvokeTime, entry.invokeTime)
		}
		if !porcupine.CheckOperations(sequenceModel, operations) {
			findings.addViolation(PromiseDurability, segment[0].invokeTime, func() string {
				return fmt.Sprintf("tenant %d: not linearizable: %s", t.id, explainOrder(calls))
			})
			return
		}
	}
}

// listCalls returns the calls by version, each write before its reads and those by invocation, with a
// write of unknown outcome
// for each version that only reads have. If the versions themselves are
// impossible, it returns the calls up to the offending one, and the problem.
func (t *tenant) listCalls() (calls []call, problem string) {
	var observed []call
	for _, write := range t.savedWrites {
		observed = append(observed, call{
			invokeTime: write.InvokeTime, returnTime: write.ReturnTime, version: write.Version, isWrite: true,
		})
	}
	slices.SortFunc(t.reads, func(a, b *simv1.Read) int { return cmp.Compare(a.InvokeTime, b.InvokeTime) })
	for _, read := range t.reads {
		observed = append(observed, call{
			invokeTime: read.InvokeTime,
			returnTime: read.ReturnTime,
			version:    read.Version,
		})
	}
	slices.SortStableFunc(observed, func(a, b call) int { return cmp.Compare(a.version, b.version) })
	unknownInvokeTimes := slices.Sorted(slices.Values(t.unknownInvokeTimes))
	var current, unexplainedCount uint64
	for _, entry := range observed {
		if entry.isWrite && entry.version == current {
			return append(calls, entry), fmt.Sprintf("%v repeats a version that was acknowledged to another write",
				entry)
		}
		entry.before = entry.version
		if entry.isWrite {
			entry.before--
		}
		if entry.before > current {
			unexplainedCount += entry.before - current
			if unexplainedCount > uint64(len(unknownInvokeTimes)) {
				return append(calls, entry), fmt.Sprintf("%v follows version %d: versions %d to %d belong to no "+
					"write that was acknowledged or has an unknown outcome",
					entry, current, current+1, entry.before)
			}
			calls = append(calls, call{
				invokeTime: unknownInvokeTimes[unexplainedCount-1],
				returnTime: endless,
				before:     current,
				version:    entry.before,
				isWrite:    true,
			})
		}
		calls = append(calls, entry)
		current = entry.version
	}
	return calls, ""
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

package checker

import (
	"cmp"
	"slices"
	"time"
)

const maxExamplesPerPromise = 20

// The keys of Result.Exemptions. docs/guarantees.md defines each.
const (
	exemptHostFault       = "host_fault"
	exemptGatewayFault    = "gateway_fault"
	exemptUplinkFault     = "uplink_fault"
	exemptDirectPathFault = "direct_path_fault"
	exemptVMNotStarted    = "vm_not_started"
	exemptBestEffort      = "best_effort"
	exemptTTLExpired      = "ttl_expired"
	exemptNotRecorded     = "not_recorded"
	exemptHostUnreachable = "host_unreachable"
	exemptSlowMachine     = "slow_machine"
	// ExemptUnknownState is for the packets and calls of a tenant that the checker cannot judge.
	ExemptUnknownState = "unknown_tenant_state"
)

// tally accumulates the findings of one goroutine.
type tally struct {
	Counts
	violationCounts [PromiseAutonomy + 1]int64
	examples        [PromiseAutonomy + 1][]Violation
	exemptions      map[string]int64
	lateRemovals    []lateRemoval
	portDelays      []portDelay
}

// addViolation counts a violation. describe is called only if the violation is kept as an example.
func (t *tally) addViolation(promise Promise, violationTime int64, describe func() string) {
	t.violationCounts[promise]++
	examples := t.examples[promise]
	if len(examples) < maxExamplesPerPromise || violationTime < examples[len(examples)-1].Time {
		t.addExamples(promise, Violation{promise, violationTime, describe()})
	}
}

// addExamples keeps the earliest examples.
func (t *tally) addExamples(promise Promise, added ...Violation) {
	examples := append(t.examples[promise], added...)
	slices.SortFunc(examples, compareViolations)
	t.examples[promise] = examples[:min(len(examples), maxExamplesPerPromise)]
}

func compareViolations(a, b Violation) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Description, b.Description))
}

func (t *tally) addExemptions(reason string, count int64) {
	if t.exemptions == nil {
		t.exemptions = map[string]int64{}
	}
	t.exemptions[reason] += count
}

func (t *tally) merge(other *tally) {
	t.ReportCount += other.ReportCount
	t.FlowCount += other.FlowCount
	t.SendCount += other.SendCount
	t.DeliveryCount += other.DeliveryCount
	t.OutsideDeliveryCount += other.OutsideDeliveryCount
	t.BalancedConnectionCount += other.BalancedConnectionCount
	t.AvoidingConnectionCount += other.AvoidingConnectionCount
	t.NameQueryCount += other.NameQueryCount
	t.DeniedCount += other.DeniedCount
	t.PathChangeCount += other.PathChangeCount
	t.ReorderedCount += other.ReorderedCount
	t.DuplicateCount += other.DuplicateCount
	t.lateRemovals = append(t.lateRemovals, other.lateRemovals...)
	t.portDelays = append(t.portDelays, other.portDelays...)
	for promise := PromiseDurability; promise <= PromiseAutonomy; promise++ {
		t.violationCounts[promise] += other.violationCounts[promise]
		t.addExamples(promise, other.examples[promise]...)
	}
	for reason, count := range other.exemptions {
		t.addExemptions(reason, count)
	}
}

func (t *tally) buildResult() *Result {
	result := &Result{Counts: t.Counts, ViolationsByPromise: map[Promise]int64{}, Exemptions: t.exemptions}
	result.TransitionLossCount = t.violationCounts[PromiseTransition]
	for promise, count := range t.violationCounts {
		if count > 0 {
			result.ViolationCount += count
			result.ViolationsByPromise[Promise(promise)] = count
			result.Violations = append(result.Violations, t.examples[promise]...)
		}
	}
	slices.SortFunc(result.Violations, compareViolations)
	return result
}

// formatTime returns the UTC time of day of Unix nanoseconds, for comparison with logs.
func formatTime(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format("15:04:05.000000")
}

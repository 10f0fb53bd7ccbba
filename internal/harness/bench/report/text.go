// Package report presents the result of a run as text, JSON and HTML.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"fathom.example/fathom/internal/harness/bench/analysis"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/checker"
)

// maxPrintedViolations limits the text; the JSON holds all examples.
const maxPrintedViolations = 20

// WriteJSON writes result as indented JSON.
func WriteJSON(output io.Writer, result any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}

// WriteText writes result as aligned tables, followed by the verdict.
func WriteText(output io.Writer, result *analysis.Result) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, strings.Join(describeRun(result), "\n"))
	for _, table := range buildTables(result) {
		table.write(writer)
	}
	fmt.Fprintf(writer, "\n%s\n", strings.Join(describeVerdict(result), "\n"))
	return writer.Flush()
}

func describeRun(r *analysis.Result) []string {
	lines := []string{
		fmt.Sprintf("Workload %s at scale %g, seed %d: %d hosts, %d ports, %d tenants, "+
			"loaded in %.1f s and measured for %g s",
			r.Workload, r.Scale, r.Seed, r.HostCount, r.PortCount, r.TenantCount, r.LoadSeconds, r.DurationSeconds),
		fmt.Sprintf("Machines: %d; the harness ran on %s; clock error %s ms", r.MachineCount, r.DriverMachine,
			r.ClockErrorMilliseconds),
		fmt.Sprintf("Changes: %.0f/s saved, %d refused; "+
			"generator lateness p99 %.1f ms, max %.1f ms; %.2f%% of packets late",
			r.ChangesPerSecond, r.RefusedChangeCount, r.Generator.LatenessP99Milliseconds,
			r.Generator.LatenessMaxMilliseconds, 100*r.LatePacketShare),
		fmt.Sprintf("Traffic: %.0f concurrent flows; %.2f%% of the bytes of %d long heavy flows crossed a gateway; "+
			"gateway peak %.0f packets/s, %s ms above capacity",
			r.ConcurrentFlows, 100*r.HeavyGatewayByteShare, r.HeavyFlowCount, r.PeakGatewayPacketsPerSecond,
			r.GatewayOverloadMilliseconds),
		fmt.Sprintf("Offload: %.3f direct rules per host, at most %d; "+
			"%d path changes, %d packets lost in them, %d reordered, %d duplicated",
			r.DirectRulesPerHost, r.MaxDirectRulesPerHost, r.PathChangeCount, r.TransitionLossCount, r.ReorderedCount,
			r.DuplicateCount),
		fmt.Sprintf("%s, under %d faults", describeCounts(r.Counts), len(r.Faults)),
	}
	if failovers, _ := describeFailovers(r.Failovers); failovers != "" {
		lines = append(lines, "Failovers: "+failovers)
	}
	for _, cause := range slices.Sorted(maps.Keys(r.InfiniteProbes)) {
		lines = append(lines, fmt.Sprintf("Infinite %s: %d probes", cause, r.InfiniteProbes[cause]))
		for _, example := range r.InfiniteProbeExamples[cause] {
			lines = append(lines, "  "+example)
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(r.Waits.Late)) {
		lines = append(lines, fmt.Sprintf("Late waits, %s: %d of %d, of which %d never succeeded", cause,
			r.Waits.Late[cause], r.Waits.Count, r.Waits.Blocked[cause]))
	}
	for _, figure := range slices.Sorted(maps.Keys(r.ExcludedSamples)) {
		counts := r.ExcludedSamples[figure]
		for _, reason := range slices.Sorted(maps.Keys(counts)) {
			lines = append(lines, fmt.Sprintf("Excluded from %s: %d samples, for %s", figure, counts[reason], reason))
		}
	}
	for _, change := range r.ControllerChanges {
		lines = append(lines, fmt.Sprintf("Controllers: %s %s at %.1f s took %.1f s", change.Action, change.Name,
			time.Duration(change.StartTime-r.Timeline.Run.StartTime).Seconds(),
			time.Duration(change.EndTime-change.StartTime).Seconds()))
	}
	for _, code := range slices.Sorted(maps.Keys(r.Generator.Refusals)) {
		lines = append(lines, fmt.Sprintf("Refused (%s): %d, such as %s", code, r.Generator.Refusals[code].Count,
			r.Generator.Refusals[code].Example))
	}
	return lines
}

// describeFailovers lists the count of each kind, and the process that had the most.
func describeFailovers(failovers record.Failovers) (description string, totalCount int64) {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(failovers)) {
		var count int64
		for _, processCount := range failovers[kind] {
			count += processCount
		}
		part := fmt.Sprintf("%d %s", count, strings.ReplaceAll(kind, "_", " "))
		if count > 0 {
			process := findLargestSource(failovers[kind])
			part += fmt.Sprintf(" (%d at %s)", failovers[kind][process], process)
		}
		parts = append(parts, part)
		totalCount += count
	}
	return strings.Join(parts, ", "), totalCount
}

func describeVerdict(r *analysis.Result) []string {
	lines := describeTail(r)
	for _, violation := range r.Violations[:min(len(r.Violations), maxPrintedViolations)] {
		offset := time.Duration(violation.Time - r.Timeline.Run.StartTime)
		lines = append(lines, fmt.Sprintf("Violation of %s at %.3f s: %s", violation.Promise, offset.Seconds(),
			violation.Description))
	}
	for _, reason := range r.InvalidReasons {
		lines = append(lines, "Invalid: "+reason)
	}
	for _, promise := range r.MissedPromises {
		lines = append(lines, "Missed: "+promise)
	}
	if failovers, count := describeFailovers(r.Failovers); count > 0 && len(r.Faults)+len(r.ControllerChanges) == 0 {
		lines = append(lines, "Failovers without a fault: "+failovers)
	}
	if scope := r.Timeline.Run.LatencyPromises; scope.Disabled {
		lines = append(lines, "Not judged: latency, because the workload sets latency_promises.disabled")
	} else if scope.Group != "" || scope.Window != "" {
		lines = append(lines, "Not judged: latency outside "+strings.TrimSpace(scope.Group+" "+scope.Window))
	}
	return append(lines,
		fmt.Sprintf("%s; p99 of boot %s ms, revocation %s ms, version %s ms, in force %s ms, offload %s ms, round trip %s ms, "+
			"write %s ms; %d host moves",
			summarizeVerdict(r.Passed, r.Result), r.Boot.P99, r.Revocation.P99, r.Version.P99, r.InForce.P99,
			r.Offload.P99, r.RoundTrip.P99, r.Write.P99, r.HostMoveCount))
}

func formatVerdict(passed bool) string {
	if passed {
		return "PASSED"
	}
	return "FAILED"
}

func summarizeVerdict(passed bool, verdict *checker.Result) string {
	summary := fmt.Sprintf("%s: %d violations", formatVerdict(passed), verdict.ViolationCount)
	for _, promise := range slices.Sorted(maps.Keys(verdict.ViolationsByPromise)) {
		summary += fmt.Sprintf(", %d of %s", verdict.ViolationsByPromise[promise], promise)
	}
	return summary
}

func describeCounts(c checker.Counts) string {
	description := fmt.Sprintf("Checked: %d writes, %d reads, %d waits, %d reports, %d sends, %d deliveries",
		c.WriteCount, c.ReadCount, c.WaitCount, c.ReportCount, c.SendCount, c.DeliveryCount)
	if c.OutsideDeliveryCount > 0 {
		description += fmt.Sprintf(" (%d from or to the outside), %d reused public addresses", c.OutsideDeliveryCount, c.ReusedAddressCount)
	}
	if c.BalancedConnectionCount > 0 {
		description += fmt.Sprintf(", %d balanced connections (%d had to avoid a failed or draining backend)",
			c.BalancedConnectionCount, c.AvoidingConnectionCount)
	}
	if c.NameQueryCount > 0 {
		description += fmt.Sprintf(", %d DNS queries", c.NameQueryCount)
	}
	return description
}

// WriteVerdict writes the verdict on a history that has no run record.
func WriteVerdict(output io.Writer, verdict *checker.Result) error {
	lines := []string{describeCounts(verdict.Counts)}
	for _, reason := range slices.Sorted(maps.Keys(verdict.Exemptions)) {
		lines = append(lines, fmt.Sprintf("Exempt as %s: %d", reason, verdict.Exemptions[reason]))
	}
	for _, violation := range verdict.Violations {
		lines = append(lines, fmt.Sprintf("Violation of %s: %s", violation.Promise, violation.Description))
	}
	_, err := fmt.Fprintf(output, "%s\n%s\n", strings.Join(lines, "\n"), summarizeVerdict(verdict.ViolationCount == 0,
		verdict))
	return err
}

package analysis

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/checker"
)

func getTime(seconds float64) int64 { return startTime + int64(seconds*1e9) }

// newFaultRun returns a run of 1,000 s on 5 controllers, 2 frontends, 2 gateways and 2 simulators of 5 hosts.
func newFaultRun(faults ...record.Fault) *record.Run {
	run := newRun()
	run.Duration = 1000 * time.Second
	run.Faults = faults
	for role, count := range map[workload.Keyword]int{
		workload.RoleController: 5, workload.RoleFrontend: 2, workload.RoleGateway: 2, workload.RoleSimhost: 2,
	} {
		for index := range count {
			name := fmt.Sprintf("%s-%d", role, index+1)
			run.Processes = append(run.Processes, record.Process{Name: name, Role: role, FirstHost: 1 + 5*index})
		}
	}
	return run
}

// newFault returns a fault from 10 s to 20 s whose targets are ready at 40 s.
func newFault(kind, role workload.Keyword, targets ...uint32) record.Fault {
	return record.Fault{
		Kind:          kind,
		Role:          role,
		TargetNumbers: targets,
		StartTime:     getTime(10),
		UndoTime:      getTime(20),
		EndTime:       getTime(40),
	}
}

// judgeWrites makes 20 writes a second in the small tenant and one every 10 s in the largest.
func judgeWrites(run *record.Run, isSlow func(tenantID uint64, due time.Duration) bool) *Result {
	c := newCollector(run)
	for tenantID, interval := range map[uint64]time.Duration{1: 10 * time.Second, 2: 50 * time.Millisecond} {
		for due := time.Duration(0); due < run.Duration; due += interval {
			latency := time.Millisecond
			if isSlow(tenantID, due) {
				latency = 1500 * time.Millisecond
			}
			addWrite(c, tenantID, due, latency, simv1.Outcome_OUTCOME_SAVED)
		}
	}
	return c.buildResult(&checker.Result{})
}

func TestOneSlowWindowFailsAFaultRun(t *testing.T) {
	isSlow := func(_ uint64, due time.Duration) bool { return due >= 11*time.Second && due < 12*time.Second }
	result := judgeWrites(newFaultRun(newFault(workload.FaultPause, workload.RoleController, 1, 4)), isSlow)
	require.EqualValues(t, 2, result.Version.P99)
	require.False(t, result.Passed)
	require.Contains(t, result.MissedPromises[0], "version_ms has a p99 of 3000.0 in the 10 s from 2s")

	result = judgeWrites(newFaultRun(newFault(workload.FaultPause, workload.RoleController, 1, 2, 4)), isSlow)
	require.True(t, result.Passed, result.MissedPromises)
	require.Positive(t, result.ExcludedSamples[FigureVersion][excludedNoQuorum])
}

func TestOneSlowGroupFailsARun(t *testing.T) {
	result := judgeWrites(newFaultRun(), func(tenantID uint64, _ time.Duration) bool { return tenantID == 1 })
	require.EqualValues(t, 2, result.Version.WorstWindowP99)
	require.Equal(t, []string{
		"version_ms of group largest has a p99 of 3000.0; the promise is 2000.0",
		"write_ms of group largest has a p99 of 1500.0; the promise is 1000.0",
	}, result.MissedPromises)
}

func TestUnjudgedTenantFailsARun(t *testing.T) {
	c := newCollector(newRun())
	c.visitEvent(&simv1.Event{Event: &simv1.Event_Write{
		Write: &simv1.Write{TenantId: 1, Outcome: simv1.Outcome_OUTCOME_UNKNOWN},
	}})
	addWrite(c, 2, 0, time.Millisecond, simv1.Outcome_OUTCOME_SAVED)
	result := c.buildResult(&checker.Result{})
	require.False(t, result.Passed)
	require.Contains(t, result.InvalidReasons[0], "1 tenants have writes with an unknown outcome")
}

func TestExclusionsHaveTimeLimits(t *testing.T) {
	cutGateways := func(peers ...workload.Keyword) record.Fault {
		fault := newFault(workload.FaultPartition, workload.RoleGateway, 1, 2)
		fault.Peers = peers
		return fault
	}
	laterPause := newFault(workload.FaultPause, workload.RoleController, 2, 3)
	laterPause.UndoTime = getTime(30)
	for name, test := range map[string]struct {
		faults []record.Fault
		// expectedEnd is the second from which samples count again; 0 if none is excluded.
		expectedEnd int
	}{
		"quorum":        {[]record.Fault{newFault(workload.FaultKill, workload.RoleController, 1, 2, 3)}, 24},
		"minority":      {[]record.Fault{newFault(workload.FaultKill, workload.RoleController, 1, 2)}, 0},
		"slow majority": {[]record.Fault{newFault(workload.FaultDelay, workload.RoleController, 1, 2, 3)}, 0},
		"blocked rejoin": {
			[]record.Fault{newFault(workload.FaultKill, workload.RoleController, 1), laterPause}, 34,
		},
		"all frontends":          {[]record.Fault{newFault(workload.FaultKill, workload.RoleFrontend, 1, 2)}, 26},
		"one frontend":           {[]record.Fault{newFault(workload.FaultKill, workload.RoleFrontend, 1)}, 0},
		"gateways without hosts": {[]record.Fault{cutGateways(workload.RoleHost)}, 24},
		"gateways with a relay":  {[]record.Fault{cutGateways(workload.RoleController)}, 0},
		"own host":               {[]record.Fault{newFault(workload.FaultKill, workload.RoleHost, 6)}, 26},
		"other host":             {[]record.Fault{newFault(workload.FaultKill, workload.RoleHost, 5)}, 0},
		"own simulator":          {[]record.Fault{newFault(workload.FaultPause, workload.RoleSimhost, 2)}, 26},
		"other simulator":        {[]record.Fault{newFault(workload.FaultPause, workload.RoleSimhost, 1)}, 0},
	} {
		excluded := newExclusions(newFaultRun(test.faults...))
		for second := range 60 {
			sample := stats.Sample{Due: time.Duration(second) * time.Second, Latency: stats.Infinite}
			isExpected := second >= 9 && second < test.expectedEnd
			require.Equal(t, isExpected, excluded.findReason(sample, 6) != "", "%s at %d s", name, second)
		}
		require.Empty(t, excluded.findReason(stats.Sample{Due: 9 * time.Second, Latency: time.Millisecond}, 6), name)
	}
}

func TestBootOnAFaultedHostIsCountedApart(t *testing.T) {
	run := newFaultRun(newFault(workload.FaultKill, workload.RoleHost, 6))
	run.Probes = []record.Probe{{Kind: plan.ProbeBoot, FlowID: 1, DueTime: getTime(15), Hosts: [2]uint32{1, 6}}}
	run.MinimumSamples = map[string]int{FigureBoot: 1}
	result := judgeWrites(run, func(uint64, time.Duration) bool { return false })
	require.Zero(t, result.Boot.Count)
	require.Equal(t, map[string]int{excludedHostFault: 1}, result.ExcludedSamples[FigureBoot])
	require.Equal(t, []string{"all samples of boot_ms are excluded"}, result.InvalidReasons)
}

func TestInForceCountsFromTheDueTime(t *testing.T) {
	run := newFaultRun(newFault(workload.FaultKill, workload.RoleHost, 6))
	run.Waits = []record.Wait{
		{TenantID: 1, DueTime: getTime(1), InForceTime: getTime(1.25)},
		{TenantID: 2, DueTime: getTime(15), Version: 2},
		{TenantID: 2, DueTime: getTime(15), Version: 3},
	}
	c := newCollector(run)
	c.visitLateWait(2, 2, checker.CauseChangedPort)
	c.visitLateWait(2, 3, checker.CauseUnjustified)
	result := c.buildResult(&checker.Result{})
	require.Equal(t, map[checker.WaitCause]int{checker.CauseChangedPort: 1, checker.CauseUnjustified: 1}, result.Waits.Blocked)
	require.Equal(t, map[string]int{excludedHostFault: 1}, result.ExcludedSamples[FigureInForce])
	require.EqualValues(t, 250, result.Groups["largest"].InForce.P99)
	require.Equal(t, 1, result.Groups[workload.SmallGroup].InForce.InfiniteCount)
	require.Equal(t, 2, result.InForce.Count)
}

func TestGroupsHaveRoundTripsAndLosses(t *testing.T) {
	run := newRun()
	run.Classes = []record.Class{{Name: "light"}}
	trace := buildTrace(firstClassFlowID, "o.og")
	trace.TenantID = 2
	trace.Losses = []checker.Loss{{}}
	c := newCollector(run)
	c.visitFlow(trace)
	groups := c.buildResult(&checker.Result{}).Groups
	small := groups[workload.SmallGroup]
	require.Equal(t, stats.Summary{Count: 2, P50: 2, P99: 2, Max: 2, WorstWindowP99: 2}, small.RoundTrip)
	require.Equal(t, Losses{LostPacketCount: 1}, small.Losses)
	require.Zero(t, *groups["largest"])
}

func countBothPathChanges(trace *checker.FlowTrace) [2]int {
	steadyCount, unfilteredCount := countPathChangesPerMinute(trace)
	return [2]int{steadyCount, unfilteredCount}
}

func TestPathChangesAreCountedInTheWorstMinute(t *testing.T) {
	steadyMinute := strings.Repeat("d", int(time.Minute/sendInterval))
	trace := buildTrace(firstClassFlowID, "g"+steadyMinute+"gdg"+steadyMinute+"g")
	trace.PathChangeCount = 6
	require.Equal(t, [2]int{4, 4}, countBothPathChanges(trace))
}

func TestPathChangesAreCountedPerSteadyPeriod(t *testing.T) {
	trace := buildTrace(firstClassFlowID, "gd.gd.gd")
	trace.PathChangeCount = 5
	require.Equal(t, [2]int{2, 5}, countBothPathChanges(trace), "the rules denied the undelivered packets")
	trace.Losses = []checker.Loss{{}}
	require.Equal(t, [2]int{5, 5}, countBothPathChanges(trace), "a permitted packet was lost")
	trace.Deliveries[4].Receiver.Host = 1
	trace.Deliveries[5].Receiver.Host = 1
	require.Equal(t, [2]int{3, 5}, countBothPathChanges(trace), "the receiver moved")
}

func TestSlowRoundTripsFailARunUnlessTheirHostsOrAllGatewaysHaveAFault(t *testing.T) {
	for name, test := range map[string]struct {
		fault      record.Fault
		isExcluded bool
	}{
		"one gateway":  {newFault(workload.FaultPause, workload.RoleGateway, 1), false},
		"quorum":       {newFault(workload.FaultPause, workload.RoleController, 1, 2, 3), false},
		"another host": {newFault(workload.FaultDelay, workload.RoleHost, 4), false},
		"server host":  {newFault(workload.FaultDelay, workload.RoleHost, 3), true},
		"all gateways": {newFault(workload.FaultPause, workload.RoleGateway, 1, 2), true},
	} {
		run := newFaultRun(test.fault)
		run.Classes = []record.Class{{Name: "light"}}
		c := newCollector(run)
		trace := buildTrace(firstClassFlowID, strings.Repeat("o", 400))
		for index := 220; index < 240; index++ { // These are sent from 11 s to 12 s.
			trace.Deliveries[index].Time += int64(2 * time.Second)
			trace.Deliveries[index].Send.Sender.Host = 3
		}
		c.visitFlow(trace)
		missed := c.buildResult(&checker.Result{}).MissedPromises
		if test.isExcluded {
			require.Empty(t, missed, name)
		} else {
			require.Equal(t, []string{"round_trip_ms has a p99 of 2002.0; the promise is 1000.0"}, missed, name)
		}
	}
}

func TestOneBlockedWaitFailsARunUnlessAHostsFaultExplainsIt(t *testing.T) {
	const missed = "in_force_ms has waits that never succeeded, and that no host's fault explains"
	for cause, expected := range map[checker.WaitCause][]string{
		checker.CauseUnjustified: {missed},
		checker.CauseServerFault: {missed},
		checker.CauseStalePair:   {},
	} {
		run := newRun()
		run.Waits = []record.Wait{{TenantID: 2, DueTime: startTime, Version: 1}}
		for version := range uint64(200) {
			run.Waits = append(run.Waits, record.Wait{TenantID: 2, DueTime: startTime, Version: 2 + version, InForceTime: getTime(0.01)})
		}
		c := newCollector(run)
		c.visitLateWait(2, 1, cause)
		require.Equal(t, expected, c.buildResult(&checker.Result{}).MissedPromises, cause)
	}
}

func TestExcusedLossIsAnInfiniteRoundTripWithoutAPromise(t *testing.T) {
	for exemption, isPromised := range map[string]bool{"gateway_fault": false, "": true} {
		run := newRun()
		run.Classes = []record.Class{{Name: "light"}}
		trace := buildTrace(firstClassFlowID, "o.o")
		trace.Flow.Echo = true
		trace.Losses = []checker.Loss{{Send: trace.Sends[1], Exemption: exemption}}
		c := newCollector(run)
		c.visitFlow(trace)
		result := c.buildResult(&checker.Result{})
		require.Equal(t, 1, result.RoundTrip.InfiniteCount)
		require.Equal(t, isPromised, len(result.MissedPromises) > 0)
	}
}

func TestDelayedSimulatorsHostsAreMeasuredWithAnAllowance(t *testing.T) {
	delay := newFault(workload.FaultDelay, workload.RoleSimhost, 2)
	delay.Delay = 450 * time.Millisecond
	for latency, isMissExpected := range map[time.Duration]bool{4600 * time.Millisecond: false, 4800 * time.Millisecond: true} {
		c := newCollector(newFaultRun(delay))
		c.visitVersion(&checker.VersionLatencies{DueTime: getTime(15), Latencies: []time.Duration{latency}, Hosts: []uint32{6}})
		result := c.buildResult(&checker.Result{})
		require.Equal(t, stats.ToMilliseconds(latency), result.Version.P99)
		require.Equal(t, isMissExpected, len(result.MissedPromises) > 0)
	}
}

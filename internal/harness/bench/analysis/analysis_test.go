package analysis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/checker"
	"fathom.example/fathom/internal/harness/history"
)

const (
	startTime    = int64(1e18)
	bootedPortID = 7
	sendInterval = 50 * time.Millisecond
	// firstClassFlowID is the ID of a flow of the first traffic class.
	firstClassFlowID = 1<<40 + 1
)

// buildTrace returns a flow of 100-byte packets that sends one packet per character of outcomes, every sendInterval
// from startTime. A packet is lost ('.'), or delivered 1 ms later through a gateway ('g') or directly ('d');
// 'o' and 'n' are also answered, 2 ms after the send, by the old or the new holder of the address.
func buildTrace(flowID uint64, outcomes string) *checker.FlowTrace {
	trace := &checker.FlowTrace{Flow: &simv1.Flow{Id: flowID, Size: 100}}
	for index, outcome := range outcomes {
		send := history.Send{FlowID: flowID, Sequence: uint32(index), Time: startTime + int64(index)*int64(sendInterval)}
		trace.Sends = append(trace.Sends, send)
		delivery := history.Delivery{Send: send, Time: send.Time + 1e6}
		switch outcome {
		case '.':
			continue
		case 'd':
			delivery.Path = history.PathDirect
		case 'o', 'n':
			delivery.Send.Reply = true
			delivery.Time = send.Time + 2e6
			if outcome == 'n' {
				delivery.Send.Sender.PortID = bootedPortID
			}
		}
		trace.Deliveries = append(trace.Deliveries, delivery)
	}
	return trace
}

func TestProbeLatencies(t *testing.T) {
	for _, test := range []struct {
		kind     plan.ProbeKind
		outcomes string
		expected probeResult
	}{
		{plan.ProbeBoot, "oo.onn", probeResult{latency: 127 * time.Millisecond}},
		{plan.ProbeBoot, "oooggg", probeResult{latency: stats.Infinite}},
		{plan.ProbeOffload, "gg.dgd", probeResult{latency: 151 * time.Millisecond}},
		{plan.ProbeOffload, "gggggg", probeResult{latency: stats.Infinite}},
		{plan.ProbeRevocation, "gg..g....", probeResult{latency: 175 * time.Millisecond}},
		{plan.ProbeRevocation, "gg....", probeResult{latency: 25 * time.Millisecond}},
		{plan.ProbeRevocation, "gggggg.", probeResult{latency: stats.Infinite}},
		{plan.ProbeRevocation, ".......", probeResult{latency: stats.Infinite}},
		{plan.ProbeOffloadedRevocation, "gddg....", probeResult{latency: 125 * time.Millisecond, wasDirect: true}},
		{plan.ProbeOffloadedRevocation, "ggd.....", probeResult{latency: 75 * time.Millisecond}},
	} {
		probe := record.Probe{Kind: test.kind, DueTime: startTime + int64(75*time.Millisecond), PortID: bootedPortID}
		require.Equal(t, test.expected, measureProbe(probe, buildTrace(1, test.outcomes)),
			"%s %s", test.kind, test.outcomes)
	}
}

func newRun() *record.Run {
	return &record.Run{
		Description: record.Description{HostCount: 10}, StartTime: startTime, Duration: time.Second,
		TenantGroups: map[uint64]string{1: "largest", 2: workload.SmallGroup},
		Windows:      []workload.Window{{Name: "late", Start: 500 * time.Millisecond, End: time.Minute}},
	}
}

func addWrite(c *collector, tenantID uint64, due, latency time.Duration, outcome simv1.Outcome) {
	dueTime := startTime + int64(due)
	c.visitEvent(&simv1.Event{Event: &simv1.Event_Write{Write: &simv1.Write{
		TenantId:   tenantID,
		DueTime:    dueTime,
		ReturnTime: dueTime + int64(latency),
		Outcome:    outcome,
	}}})
	if outcome == simv1.Outcome_OUTCOME_SAVED {
		c.visitVersion(&checker.VersionLatencies{
			TenantID:  tenantID,
			DueTime:   dueTime,
			Latencies: []time.Duration{2 * latency},
			Hosts:     []uint32{1},
		})
	}
}

func TestTimedOutRevocationIsDescribed(t *testing.T) {
	run := newRun()
	run.Probes = []record.Probe{{
		Kind: plan.ProbeRevocation, FlowID: 2, DueTime: startTime + int64(sendInterval), TenantID: 1,
		Hosts: [2]uint32{3, 4}, WriteLatency: 7 * time.Millisecond,
	}}
	trace := buildTrace(2, "gdg...")
	trace.Deliveries[1].Time += int64(time.Second)
	c := newCollector(run)
	c.visitFlow(trace)
	require.Equal(t, map[string][]string{"revocation_ms: timed out": {
		"revocation_ms of tenant 1, flow 2 from host-3 to host-4, due at 0.050 s: 6 packets sent and 3 delivered; " +
			"in ms after the due time, the write returned at 7.0, the last packet was sent at 200.0, " +
			"and the last delivery (direct) was sent at 0.0 and arrived at 1001.0",
	}}, c.buildResult(&checker.Result{}).InfiniteProbeExamples)
}

func TestRefusedAndUnobservedChangesAreInfinite(t *testing.T) {
	run := newRun()
	run.Probes = []record.Probe{
		{Kind: plan.ProbeBoot, FlowID: 1, DueTime: startTime, TenantID: 1},
		{Kind: plan.ProbeRevocation, FlowID: 2, DueTime: startTime, TenantID: 1, Refused: true},
	}
	c := newCollector(run)
	c.visitFlow(buildTrace(2, "g......"))
	addWrite(c, 1, 0, time.Millisecond, simv1.Outcome_OUTCOME_NOT_SAVED)
	addWrite(c, 2, 600*time.Millisecond, time.Millisecond, simv1.Outcome_OUTCOME_SAVED)
	result := c.buildResult(&checker.Result{})
	require.Equal(t, []int{1, 1, 1, 1}, []int{
		result.Boot.InfiniteCount, result.Revocation.InfiniteCount, result.Version.InfiniteCount,
		result.RefusedChangeCount,
	})
	require.Equal(t, map[string]int{
		"boot_ms: no packet sent":       1,
		"revocation_ms: change refused": 1,
	}, result.InfiniteProbes)
	require.EqualValues(t, 1, result.ChangesPerSecond)
	require.Equal(t, 1, result.Refusal.Count)
	require.EqualValues(t, 1, result.Refusal.Max)
	require.EqualValues(t, 2, result.Groups[workload.SmallGroup].Version.Max)
	require.EqualValues(t, 2, result.Windows["late"].Version.Max)
	require.Len(t, result.MissedPromises, 8, "four promises, for all tenants and for the largest")
	require.False(t, result.Passed)

	groups := splitByGroup(result.Timeline.Latencies, run.TenantGroups)
	groups[allTenants] = result.Timeline.Latencies
	for _, scope := range []workload.LatencyPromises{{Disabled: true}, {Group: workload.SmallGroup}, {Window: "late"}} {
		run.LatencyPromises = scope
		require.Empty(t, result.findMissedPromises(run, groups), scope)
	}
	result.ClockErrorMilliseconds = 1999
	require.Contains(t, result.findMissedPromises(run, groups), "version_ms has a p99 of 2.0; the promise is 2000.0")
}

func TestInvalidRuns(t *testing.T) {
	analyze := func(modify func(*record.Run), verdict checker.Result) *Result {
		run := newRun()
		run.Probes = []record.Probe{
			{Kind: plan.ProbeRevocation, FlowID: 1, DueTime: startTime},
			{Kind: plan.ProbeRevocation, FlowID: 2, DueTime: startTime},
		}
		modify(run)
		c := newCollector(run)
		c.visitFlow(buildTrace(1, "g....."))
		c.visitFlow(buildTrace(2, "g....."))
		return c.buildResult(&verdict)
	}
	healthy := checker.Result{Counts: checker.Counts{DeliveryCount: 2}}
	require.True(t, analyze(func(*record.Run) {}, healthy).Passed)
	require.False(t, analyze(func(*record.Run) {}, checker.Result{Counts: healthy.Counts, ViolationCount: 1}).Passed)
	require.Equal(t, []string{"the run has no samples"}, analyze(func(*record.Run) {}, checker.Result{}).InvalidReasons)
	for expected, modify := range map[string]func(*record.Run){
		"revocation_ms has 2 samples": func(run *record.Run) {
			run.MinimumSamples = map[string]int{FigureRevocation: 3}
		},
		"generator was 21.0 ms late": func(run *record.Run) { run.Generator.LatenessP99Milliseconds = 21 },
		"7 flows were not started":   func(run *record.Run) { run.Generator.UnansweredFlowCount = 7 },
		"8 flows were not started":   func(run *record.Run) { run.Generator.SkippedFlowCount = 8 },
		"sent 2.0% of packets": func(run *record.Run) {
			run.Fleet = []record.FleetSample{{Time: startTime, SentPacketCount: 100, LatePacketCount: 2}}
		},
		"0 of 2 revocations were of offloaded flows": func(run *record.Run) { run.OffloadedShare = 1 },
		"gateway-1 exited": func(run *record.Run) {
			run.Failures = []string{"gateway-1 exited"}
		},
	} {
		result := analyze(modify, healthy)
		require.False(t, result.Passed, expected)
		require.Contains(t, result.InvalidReasons[0], expected)
	}
}

func TestTrafficAndRecoveryFigures(t *testing.T) {
	getTime := func(milliseconds int64) int64 { return startTime + milliseconds*1e6 }
	run := newRun()
	run.GatewayCapacity = 15
	run.Classes = []record.Class{{Name: "continuity", MeasureGaps: true}}
	run.Faults = []record.Fault{{StartTime: getTime(400), UndoTime: getTime(500), EndTime: getTime(620)}}
	run.Fleet = []record.FleetSample{
		{Time: getTime(300), ConnectedHostCount: 10}, {Time: getTime(550), ConnectedHostCount: 4},
		{Time: getTime(800), ConnectedHostCount: 10},
	}
	c := newCollector(run)
	c.visitFlow(buildTrace(firstClassFlowID, "ggdddddd...d"))
	addWrite(c, 1, 0, 900*time.Millisecond, simv1.Outcome_OUTCOME_SAVED)
	addWrite(c, 1, 390*time.Millisecond, 300*time.Millisecond, simv1.Outcome_OUTCOME_SAVED)
	result := c.buildResult(&checker.Result{})
	require.InDeltaSlice(t, []float64{12, 0.75, 2.0 / 9, 1}, []float64{
		result.PacketsPerSecond, result.DeliveredShare, result.GatewayByteShare, result.OffloadedFlowShare,
	}, 1e-9)
	require.EqualValues(t, 200, result.GatewayOverloadMilliseconds)
	require.Equal(t, []Recovery{{
		Fault:             run.Faults[0],
		AtSeconds:         0.4,
		WritesUnavailable: 300,
		HostsCurrent:      600,
		HostsConnected:    new(stats.Milliseconds(400)),
		ForwardingGap:     150,
		Ready:             120,
		WorstWindowP99:    map[string]stats.Milliseconds{FigureRoundTrip: 0, FigureInForce: 0, FigureWrite: 300, FigureBoot: 0, FigureRevocation: 0, FigureVersion: 600},
	}}, result.Faults)
}

func TestReconnectionIgnoresLaterRebalancing(t *testing.T) {
	run := newRun()
	for index, count := range []int{10, 9, 10, 4, 7, 10, 9, 10} {
		run.Fleet = append(run.Fleet, record.FleetSample{Time: startTime + int64(index)*1e9, ConnectedHostCount: count})
	}
	require.Equal(t, 5*time.Second, measureReconnection(run, 0, stats.Infinite))
}

func TestLevelsDistinguishLeakFromWarmupAndSpikes(t *testing.T) {
	run := newRun()
	run.Duration = 30 * time.Minute
	for minute := range 30 {
		sample := record.ResourceSample{
			Time: startTime + int64(minute)*int64(time.Minute), Role: "frontend", ProcessCount: 1,
			MaxResidentBytes: float64(min(minute, 10)) * 50e6, Goroutines: 100 + 2*float64(minute), OpenFiles: 100,
		}
		if minute > 26 {
			sample.OpenFiles = 5000
		}
		run.Resources = append(run.Resources, sample)
	}
	require.Equal(t, []Level{
		{"resident_mb", [3]float64{250, 500, 500}, true}, {"disk_mb", [3]float64{}, true},
		{"goroutines", [3]float64{110, 130, 150}, false}, {"open_files", [3]float64{100, 100, 100}, true},
	}, summarizeResources(run)[0].Levels)
}

func TestFanOutCountsOnlySavedChangesBetweenSamples(t *testing.T) {
	run := newRun()
	for _, milliseconds := range []int64{200, 700, 1200} {
		run.Resources = append(run.Resources,
			record.ResourceSample{Time: startTime + milliseconds*1e6, Frontend: record.FrontendCounts{
				Entries:            40,
				MaxEntriesPerHost:  7,
				ReprogrammedHosts:  3,
				ReprogrammingBytes: 200,
				VersionMessages:    25,
				SentBytes:          900,
			}})
	}
	c := newCollector(run)
	for _, due := range []time.Duration{100, 300, 600, 800} {
		addWrite(c, 1, due*time.Millisecond, time.Millisecond, simv1.Outcome_OUTCOME_SAVED)
	}
	addWrite(c, 1, 400*time.Millisecond, time.Millisecond, simv1.Outcome_OUTCOME_NOT_SAVED)
	require.Equal(t, FanOut{
		EntryCount:               40,
		MaxEntriesPerHost:        7,
		HostsPerChange:           1.5,
		BytesPerChange:           100,
		VersionMessagesPerSecond: 50,
		BytesPerSecond:           1800,
	},
		c.buildResult(&checker.Result{}).FanOut)
}

package analysis

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/bench/workload"
)

func TestPacketsOfAPausedHostDoNotUndoAnObservedRevocation(t *testing.T) {
	// The last two packets are sent from 10 s, when the pause starts, and arrive at its end.
	measureLatency := func(pausedHost uint32, outcome string) time.Duration {
		run := newFaultRun(newFault(workload.FaultPause, workload.RoleHost, pausedHost))
		run.Probes = []record.Probe{{Kind: plan.ProbeRevocation, FlowID: 1, DueTime: startTime, Hosts: [2]uint32{1, 6}}}
		trace := buildTrace(1, "g"+strings.Repeat(outcome, int(10*time.Second/sendInterval)-1)+"gg")
		for index := range 2 {
			trace.Deliveries[len(trace.Deliveries)-1-index].Time = getTime(20)
		}
		c := newCollector(run)
		c.visitFlow(trace)
		return c.probeResults[0].latency
	}
	require.Equal(t, sendInterval, measureLatency(6, "."))
	require.Equal(t, stats.Infinite, measureLatency(6, "g"), "the flow was not denied before the pause")
	require.Equal(t, stats.Infinite, measureLatency(7, "."), "another host was paused")
}

package report_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/analysis"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/report"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/checker"
)

func newFailedResult() *analysis.Result {
	infinite := stats.NewSeries([]stats.Sample{{Latency: stats.Infinite}})
	small := &analysis.GroupFigures{RefusedChangeCount: 3, SentPacketCount: 50}
	small.InForce = infinite.Summarize(0, time.Second)
	return &analysis.Result{
		Description:     record.Description{Workload: "example", HostCount: 1},
		DurationSeconds: 1,
		Result:          &checker.Result{},
		MissedPromises:  []string{"boot_ms <script>"},
		ExcludedSamples: map[string]map[string]int{analysis.FigureBoot: {"no_quorum": 7}},
		Groups:          map[string]*analysis.GroupFigures{"small": small},
		Failovers: record.Failovers{
			record.FailoverElections: {}, record.FailoverHostMoves: {"frontend-1": 2, "frontend-2": 5},
		},
		Drops: []record.DropCount{
			{
				Location:    "gateway",
				Reason:      "overload",
				PacketCount: 9,
				BySource:    map[string]int64{"gateway-1": 1, "gateway-2": 8},
			},
		},
		Timeline: analysis.Timeline{
			Run:       &record.Run{Duration: time.Second},
			Latencies: map[string]stats.Series{analysis.FigureBoot: infinite},
		},
	}
}

func TestTextShowsGroupsExclusionsDropsAndVerdict(t *testing.T) {
	var text strings.Builder
	require.NoError(t, report.WriteText(&text, newFailedResult()))
	for _, expected := range []string{
		`Excluded from boot_ms: 7 samples, for no_quorum`,
		`in_force_ms +group small +1 +1 +inf`,
		`small +0 +3 +50 +0 +0`,
		`gateway +overload +9 +gateway-2 +8`,
		`Missed: boot_ms <script>\nFailovers without a fault: 0 elections, 7 host moves \(5 at frontend-2\)\nFAILED: 0 violations`,
	} {
		require.Regexp(t, expected, text.String())
	}
}

func TestSavedPageEscapesTextAndPlotsInfiniteLatencies(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, report.Save(directory, newFailedResult()))
	page, err := os.ReadFile(filepath.Join(directory, report.HTMLFileName))
	require.NoError(t, err)
	require.Contains(t, string(page), "Missed: boot_ms &lt;script&gt;")
	require.FileExists(t, filepath.Join(directory, "latency.svg"))
	require.FileExists(t, filepath.Join(directory, report.JSONFileName))
}

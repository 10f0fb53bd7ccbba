package interference_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/analysis"
	"fathom.example/fathom/internal/harness/bench/interference"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/checker"
)

func newResult() *analysis.Result {
	small := &analysis.GroupFigures{}
	small.Boot.P99 = 20
	small.RoundTrip.P99 = 2
	return &analysis.Result{
		Result:    &checker.Result{},
		Groups:    map[string]*analysis.GroupFigures{"small": small},
		Resources: []analysis.RoleResources{{Role: "gateway", PeakProcessMegabytes: 100}},
	}
}

func TestComparisonAppliesEachLimit(t *testing.T) {
	for name, test := range map[string]struct {
		modify           func(*analysis.Result)
		isExpectedToPass bool
	}{
		"1.5 times":       {func(r *analysis.Result) { r.Groups["small"].Boot.P99 = 30 }, true},
		"above 1.5 times": {func(r *analysis.Result) { r.Groups["small"].Boot.P99 = 31 }, false},
		"5 ms more":       {func(r *analysis.Result) { r.Groups["small"].RoundTrip.P99 = 7 }, true},
		"6 ms more":       {func(r *analysis.Result) { r.Groups["small"].RoundTrip.P99 = 8 }, false},
		"refusal":         {func(r *analysis.Result) { r.Groups["small"].RefusedChangeCount = 1 }, false},
		"own refusal": {
			func(r *analysis.Result) { r.Groups["heavy"] = &analysis.GroupFigures{RefusedChangeCount: 1} }, true,
		},
		"loss":        {func(r *analysis.Result) { r.Groups["small"].LostPacketCount = 1 }, false},
		"200 MB more": {func(r *analysis.Result) { r.Resources[0].PeakProcessMegabytes = 300 }, true},
		"201 MB more": {func(r *analysis.Result) { r.Resources[0].PeakProcessMegabytes = 301 }, false},
		"violation":   {func(r *analysis.Result) { r.ViolationCount = 1 }, false},
		"promise":     {func(r *analysis.Result) { r.MissedPromises = []string{"boot_ms"} }, false},
		"invalid run": {func(r *analysis.Result) { r.InvalidReasons = []string{"late"} }, false},
	} {
		runs := interference.Runs{Without: []*analysis.Result{newResult()}, With: []*analysis.Result{newResult()}}
		test.modify(runs.With[0])
		require.Equal(t, test.isExpectedToPass, runs.Compare(1).Passed, name)
	}
}

func TestInfiniteBaselineFailsTheComparison(t *testing.T) {
	runs := interference.Runs{Without: []*analysis.Result{newResult()}, With: []*analysis.Result{newResult()}}
	runs.Without[0].Groups["small"].RoundTrip.P99 = stats.ToMilliseconds(stats.Infinite)
	require.False(t, runs.Compare(1).Passed)
}

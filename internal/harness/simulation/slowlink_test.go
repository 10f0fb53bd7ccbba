// These histories run on one goroutine, so the race detector would only make them ten times slower.
//go:build !race

package simulation

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/slowlink"
)

const (
	linkStepDuration = 40 * time.Second
	// A count may exceed that without delay by this factor and this number, because periodic senders have random phases.
	maxGrowthFactor, maxGrowthCount = 1.1, 10
)

// kindGroups has the kinds that replace each other, as a session message does a tick. Each other kind is a group by itself.
// The groups scale with different quantities, so a decrease of one must not hide the growth of another.
var kindGroups = map[string][]string{
	"session": {"session message", "hint", "tick", "tick bundle", "tick padded", "tick receipts"},
	"liveness": {
		"gateway probe", "gateway reply", "host probe", "host reply", "direct probe", "relayed message", "fence query",
		"fence answer", "data duplicate", "data returned",
	},
}

func countByGroup(samples []slowlink.Sample) map[string]int {
	groupCounts := map[string]int{}
	for kind, counts := range slowlink.SumSamples(samples) {
		for group, kinds := range kindGroups {
			if slices.Contains(kinds, kind) {
				kind = group
			}
		}
		groupCounts[kind] += counts[slowlink.Outbound] + counts[slowlink.Inbound]
	}
	delete(groupCounts, slowlink.KindData)
	return groupCounts
}

func countSentData(point slowlink.Point) int {
	return slowlink.SumSamples(point.Samples)[slowlink.KindData][slowlink.Outbound]
}

func measureCurve(t *testing.T, users LinkUsers) (points []slowlink.Point) {
	for _, milliseconds := range []time.Duration{0, 100, 300, 1000, 2000, 4000, 10_000} {
		conditions := slowlink.Conditions{RoundTrip: milliseconds * time.Millisecond}
		point, err := MeasureLink(1, users, slowlink.Step{Conditions: conditions, Duration: linkStepDuration})
		require.NoError(t, err)
		points = append(points, point)
		if users == AllHosts {
			// Hosts that stopped forwarding would add no traffic either.
			require.Equal(t, countSentData(points[0]), countSentData(point), "round trip %s", point.RoundTrip)
		}
	}
	var table strings.Builder
	require.NoError(t, slowlink.WriteTable(&table, points))
	t.Logf("%s:\n%s", users, &table)
	return points
}

// assertNoGrowth compares all added packets from the sudden increase of the delay on, and each group in the steady state.
func assertNoGrowth(t assert.TestingT, points []slowlink.Point) {
	assertCount := func(name string, point slowlink.Point, count, baseline int) {
		if count > int(float64(baseline)*maxGrowthFactor)+maxGrowthCount {
			t.Errorf("%s: %d packets at a round trip of %s, and %d without delay", name, count, point.RoundTrip, baseline)
		}
	}
	countSteadyState := func(point slowlink.Point) map[string]int { return countByGroup(point.Samples[len(point.Samples)/2:]) }
	for _, point := range points[1:] {
		assertCount("all", point, slowlink.SumSamples(point.Samples).CountAdded(), slowlink.SumSamples(points[0].Samples).CountAdded())
		counts := countSteadyState(point)
		for _, group := range slices.Sorted(maps.Keys(counts)) {
			assertCount(group, point, counts[group], countSteadyState(points[0])[group])
		}
	}
}

func TestLinkTrafficDoesNotGrowWithTheDelay(t *testing.T) {
	for _, users := range []LinkUsers{AllHosts, OneHost, OneGateway, OneFrontend} {
		t.Run(string(users), func(t *testing.T) { assertNoGrowth(t, measureCurve(t, users)) })
	}
}

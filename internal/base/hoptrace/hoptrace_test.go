package hoptrace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestBusyProcessesSampleTheSameChanges(t *testing.T) {
	const changeCount = 16_000
	var controller, gateway Recorder
	savedAt := time.Unix(1000, 0)
	for version := range uint64(changeCount) {
		controller.Record(Event{257, 1 + version, queryv1.HopEvent_STAGE_WRITE_SAVED}, savedAt)
		delay := time.Duration(version) * time.Microsecond
		gateway.Record(Event{257, 1 + version, queryv1.HopEvent_STAGE_GATEWAY_APPLIED}, savedAt.Add(delay))
	}
	summarize := func(request *fathomv1.ListHopLatenciesRequest) *fathomv1.HopLatency {
		timeline := Timeline{}
		timeline.AddProcess("controller-1", controller.EncodeEvents().Events, request)
		timeline.AddProcess("gateway-1", gateway.EncodeEvents().Events, request)
		latencies := timeline.Summarize()
		require.Len(t, latencies, 1)
		return latencies[0]
	}
	latency := summarize(nil)
	require.Equal(t, "feed_to_gateway", latency.Hop)
	require.Equal(t, "gateway-1", latency.SlowestProcess)
	require.InEpsilon(t, changeCount/samplingPeriod, latency.Count, 0.15)
	require.InEpsilon(t, 8, latency.P50Ms, 0.15)
	require.Equal(t, 0.009, summarize(&fathomv1.ListHopLatenciesRequest{TenantId: 257, Version: 10}).MaxMs)
}

func TestRecorderIsBounded(t *testing.T) {
	var recorder Recorder
	for second := range int64(2 * maxEventCount) {
		require.True(t, recorder.Record(Event{}, time.Unix(second, 0)))
	}
	require.Len(t, recorder.EncodeEvents().Events, maxEventCount)
}

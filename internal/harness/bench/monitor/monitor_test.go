package monitor

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestLatePacketsNeverExceedDuePackets(t *testing.T) {
	var sample record.FleetSample
	previous := &simv1.GetStatusResponse{SentPacketCount: 100}
	addPacketCounts(&sample, &simv1.GetStatusResponse{
		SentPacketCount:    200,
		LatePacketCount:    39,
		SkippedPacketCount: 300,
	}, previous)
	require.Equal(t, record.FleetSample{SentPacketCount: 400, LatePacketCount: 339}, sample)
}

func TestDropsAreAttributedToProcessesAndMachines(t *testing.T) {
	processes := []inventory.Process{
		{Name: "simhost-1", IP: netip.MustParseAddr("192.0.2.1")},
		{Name: "simhost-2", IP: netip.MustParseAddr("192.0.2.1")},
	}
	newUsage := func(agentCount, deviceCount int) *usage {
		return parseUsage(fmt.Sprintf(`# TYPE fathom_simhost_dropped_packets_total counter
fathom_simhost_dropped_packets_total{reason="firewall"} 4
fathom_simhost_dropped_packets_total{reason="socket_overflow"} %d
fathom_device_dropped_packets_total{reason="transmit"} %d
`, agentCount, deviceCount))
	}
	totals := dropTotals{}
	totals.addIncrease("simhost-1", newUsage(15, 107), newUsage(10, 100))
	// The second simulator has restarted, so its own counter is lower than before.
	totals.addIncrease("simhost-2", newUsage(3, 107), newUsage(50, 100))
	require.Equal(t, []record.DropCount{
		{Location: "device", Reason: "transmit", PacketCount: 7, BySource: map[string]int64{"192.0.2.1": 7}},
		{
			Location:    "agent",
			Reason:      "socket_overflow",
			PacketCount: 8,
			BySource:    map[string]int64{"simhost-1": 5, "simhost-2": 3},
		},
	}, totals.listCounts(processes))
}

func TestOutageLastsUntilTheProcessIsReady(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		switch requestCount.Add(1) {
		case 1, 2:
			response.WriteHeader(http.StatusServiceUnavailable)
		case 4:
			cancel()
		}
	}))
	defer server.Close()
	process := inventory.Process{
		Name:           "gateway-1",
		MetricsAddress: netip.MustParseAddrPort(server.Listener.Addr().String()),
	}
	outages := WatchReadiness(ctx, []inventory.Process{process})
	require.Len(t, outages, 1)
	require.GreaterOrEqual(t, time.Duration(outages[0].EndTime-outages[0].StartTime), 2*outageInterval)
}

func TestFailoversCountIncreasesAcrossARestart(t *testing.T) {
	newUsage := func(linkCount int) *usage {
		return parseUsage(fmt.Sprintf("fathom_replica_links_opened_total %d\nfathom_frontend_sessions_opened_total 9\n",
			linkCount))
	}
	failovers := record.Failovers{}
	addFailovers(failovers, "frontend-1", newUsage(7), newUsage(5))
	addFailovers(failovers, "frontend-1", newUsage(5), newUsage(7))
	require.Equal(t, record.Failovers{record.FailoverLinks: {"frontend-1": 7}, record.FailoverHostMoves: {}}, failovers)
}

func TestUnderlayLossesAreCountedInTheWarmupAndTheMeasuredPeriod(t *testing.T) {
	figures := summarizeProbes([]stats.Sample{
		{Due: -4 * time.Second}, {Due: -time.Second}, {Due: time.Second}, {Due: 3 * time.Second}, {Due: 3900 * time.Millisecond},
		{Due: 2 * time.Second, Latency: 4 * time.Millisecond}, {Due: 5 * time.Second},
	}, 3*time.Second, 5*time.Second)
	require.Equal(t, record.UnderlayFigures{
		RoundTrip: stats.Summary{Count: 1, P50: 4, P99: 4, Max: 4, WorstWindowP99: 4},
		LostCount: 4, WorstSecond: 3, WorstSecondLostCount: 2,
	}, figures)
}

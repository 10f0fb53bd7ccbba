package timing

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/daemon"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

func TestPollCollectsEachEventAfterTheFirstPollOnce(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	monitor := daemon.NewMonitor()
	go func() { _ = monitor.Serve(t.Context(), listener) }()
	record := &Record{Process: inventory.Process{MetricsAddress: netip.MustParseAddrPort(listener.Addr().String())}}
	for version := range uint64(3) {
		monitor.Hops.RecordChange(1, version, queryv1.HopEvent_STAGE_GATEWAY_APPLIED)
		time.Sleep(time.Microsecond) // Times have this resolution.
		require.NoError(t, record.poll(t.Context()))
	}
	require.Len(t, record.Events, 2)
	require.EqualValues(t, 1, record.Events[0].Subject)
	require.EqualValues(t, 2, record.Events[1].Subject)
	require.Positive(t, record.Last.Machine.User)
}

func TestTablesNameTheLastProcessAndItsStolenTime(t *testing.T) {
	newRecord := func(role inventory.Role, number int, stage queryv1.HopEvent_Stage, timeMs int64, stolen float64) *Record {
		return &Record{
			Process: inventory.Process{Name: fmt.Sprintf("%s-%d", role, number), Role: role},
			Events:  []*queryv1.HopEvent{{TenantId: 1, Subject: 7, Stage: stage, UnixTimeUs: 1000 * timeMs}},
			First:   &daemon.Timing{},
			Last: &daemon.Timing{
				UnixTimeUs: 10e6, UserSeconds: 5, Machine: procfs.CPUStat{User: 5, Steal: stolen, Idle: 15 - stolen},
			},
		}
	}
	records := []*Record{newRecord(inventory.Controller, 1, queryv1.HopEvent_STAGE_WRITE_SAVED, 100, 0)}
	for number := 1; number < 10; number++ {
		records = append(records, newRecord(inventory.Gateway, number, queryv1.HopEvent_STAGE_GATEWAY_APPLIED, 100+int64(number), 0))
	}
	records = append(records, newRecord(inventory.Gateway, 10, queryv1.HopEvent_STAGE_GATEWAY_APPLIED, 180, 8))
	tables := FormatTables(records)
	require.Contains(t, tables, "| change: feed_to_gateway | 10 | 5.0 | 9.0 | 80.0 | 80.0 | gateway-10 100% (0.50 cores, 40% stolen) |")
	require.Contains(t, tables, "| feed_to_gateway | 1 | 5.0 / 5.0 | 9.0 / 9.0 | 80.0 / 80.0 | gateway-10 100%")
	require.Contains(t, tables, "| 0.00 / 40.00 | 75.00 / 75.00 |")
}

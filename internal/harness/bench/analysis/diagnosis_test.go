package analysis

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/base/expirylog"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/checker"
	"fathom.example/fathom/internal/harness/history"
)

func TestDiagnosisNamesTheMachinesAndServersOfTheTail(t *testing.T) {
	const second = int64(time.Second)
	parse := netip.MustParseAddrPort
	c := newCollector(&record.Run{
		StartTime: startTime, Duration: time.Minute,
		Processes: []record.Process{
			{Name: "frontend-1", Role: workload.RoleFrontend, Address: parse("192.0.2.1:1")},
			{Name: "frontend-2", Role: workload.RoleFrontend, Address: parse("192.0.2.2:1")},
			{Name: "gateway-1", Role: workload.RoleGateway, Address: parse("192.0.2.3:1")},
			{Name: "simhost-1", Role: workload.RoleSimhost, Address: parse("192.0.2.4:1"), FirstHost: 1, HostCount: 10},
			{
				Name: "simhost-2", Role: workload.RoleSimhost, Address: parse("192.0.2.5:1"), FirstHost: 11, HostCount: 10,
				FirstHostAddress: parse("192.0.2.5:100"),
			},
		},
		Probes: []record.Probe{{Kind: plan.ProbeBoot, FlowID: 5, DueTime: startTime + 2*second, Hosts: [2]uint32{11, 20}}},
		ExpiredPackets: []record.ExpiredPacket{{
			Packet: expirylog.Packet{Sender: parse("192.0.2.5:109"), SourcePortID: 7}, Gateway: "gateway-1", ArrivalTime: startTime + 2*second,
		}},
	})
	for _, servers := range []*simv1.HostServers{
		{Host: 20, Time: startTime + 3*second, Frontend: "192.0.2.2:1"},
		{Host: 20, Time: startTime - second, Frontend: "192.0.2.1:1", Gateways: []string{"192.0.2.3:1"}},
		{Host: 20, Time: startTime + 2*second, LeaveReason: "silent"},
	} {
		c.visitEvent(&simv1.Event{Event: &simv1.Event_HostServers{HostServers: servers}})
	}
	c.visitEvent(&simv1.Event{Event: &simv1.Event_Wait{Wait: &simv1.Wait{PendingHosts: []uint32{20, 999}}}})
	c.visitVersion(&checker.VersionLatencies{DueTime: startTime, Latencies: []time.Duration{1, 3 * time.Second}, Hosts: []uint32{10, 20}})
	send := history.Send{FlowID: 9, Time: startTime + 2*second, Sender: history.Endpoint{PortID: 7, Host: 20}}
	c.visitFlow(&checker.FlowTrace{
		Flow: &simv1.Flow{Id: 9}, Losses: []checker.Loss{{Send: send, DestinationHost: 1}, {Send: send, Exemption: "gateway_fault"}},
	})
	diagnosis := c.buildResult(&checker.Result{}).Diagnosis

	const host = "host-20 on simhost-2 (192.0.2.5), from -1.000 s frontend-1 gateway-1, from 2.000 s no frontend (silent), " +
		"from 3.000 s frontend-2"
	require.Len(t, diagnosis.SlowestSamples[FigureBoot], 1)
	require.Contains(t, diagnosis.SlowestSamples[FigureBoot][0], host)
	require.Equal(t, []string{"packet 0 of flow 9, sent at 2.000 s by port 7; " + host + "; host-1 on simhost-1 (192.0.2.4); " +
		"a packet of that port expired in gateway-1, where it had arrived from host-20 at 2.000 s (hop count 0, returned: false)"},
		diagnosis.LostPackets)
	require.Len(t, diagnosis.ExpiredPackets, 1)
	require.Equal(t, []MoveCount{{Origin: "frontend-1", Reason: "silent", Count: 1, FirstSeconds: 2, MedianSeconds: 2, LastSeconds: 2}},
		diagnosis.Moves)
	slowest := diagnosis.Simulators[0]
	require.Equal(t, "simhost-2", slowest.Name)
	require.Equal(t, []int{2, 1, 1, 1}, []int{slowest.SlowProbeCount, slowest.LateVersionCount, slowest.PendingHostCount, slowest.MoveCount})
	require.EqualValues(t, 3000, slowest.MaxVersion)
	require.EqualValues(t, 1000, slowest.MaxSessionGap)
	require.Contains(t, slowest.SlowestHost, host)
}

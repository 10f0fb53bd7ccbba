package simhost_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/clitest"
	"fathom.example/fathom/internal/harness/checker"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/harness/simhost/simclient"
	"fathom.example/fathom/internal/network/auth"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
	sourceName   = "simhost-1"
)

// fixture is a local cluster with one simulator of 4 hosts, and the driver's history.
type fixture struct {
	*testing.T
	cluster   *devcluster.Cluster
	api       *client.Client
	simulator *simclient.Client
	stranger  *simclient.Client
	directory string
	driver    *history.Writer
	// ports holds the port on host-K at index K.
	ports [5]*fathomv1.Port
}

func TestMain(m *testing.M) {
	clitest.RunSubcommandIfPresent()
	m.Run()
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{T: t, directory: t.TempDir()}
	var err error
	f.cluster, err = devcluster.Create(t.TempDir(), devcluster.Size{Controllers: 1, Frontends: 1, Gateways: 1, Hosts: 4})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.cluster.Down()) })
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, f.cluster.Up(ctx))

	f.api, err = client.Open(f.cluster.GetClientConfigPath())
	require.NoError(t, err)
	t.Cleanup(f.api.Close)
	trust, err := auth.ParseTrust([]byte(f.api.Config().CACertificate))
	require.NoError(t, err)
	address := f.cluster.ListByRole(inventory.Simhost)[0].Address.String()
	f.simulator = simclient.New(address, trust, f.api.Config().Token)
	f.stranger = simclient.New(address, trust, "other-token")
	f.driver, err = history.Create(f.directory, &simv1.Header{Source: "driver"})
	require.NoError(t, err)

	f.write(&fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{
		CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/24", "fd00::/64"}},
	}})
	for host := 1; host <= 4; host++ {
		request := &fathomv1.CreatePort{
			Name:         fmt.Sprint("port-", host),
			Host:         fmt.Sprint("host-", host),
			IpForwarding: host == 4,
		}
		f.ports[host] = f.write(&fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: request}}).Results[0].GetPort()
	}
	route := &fathomv1.Route{Name: "default", Prefix: "0.0.0.0/0", NextHop: "port-4"}
	f.waitForReports(f.write(&fathomv1.Operation{Kind: &fathomv1.Operation_CreateRoute{CreateRoute: route}}).Version, 1,
		2, 3, 4)
	_, err = f.simulator.StartRecording(t.Context(), &simv1.StartRecordingRequest{Source: sourceName})
	require.NoError(t, err)
	return f
}

func (f *fixture) write(operations ...*fathomv1.Operation) *fathomv1.WriteResponse {
	invokeTime := history.Now()
	response, err := f.api.Write(f.Context(), &fathomv1.WriteRequest{Tenant: "acme", Operations: operations})
	require.NoError(f, err)
	f.driver.AddWrite(&simv1.Write{
		InvokeTime: invokeTime, ReturnTime: history.Now(), Outcome: simv1.Outcome_OUTCOME_SAVED,
		TenantId: response.TenantId, Version: response.Version, Operations: operations, Results: response.Results,
	})
	return response
}

// writeVersion makes a change that affects no flow, and returns its version.
func (f *fixture) writeVersion() uint64 {
	rule := &fathomv1.FirewallRule{
		Name:      "rule-" + client.NewRequestID(),
		Direction: "ingress",
		Action:    "deny",
		Protocol:  "tcp",
		Ports:     []string{"22"},
	}
	return f.write(&fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}).Version
}

func (f *fixture) getReportedVersion(host uint32) uint64 {
	response, err := f.simulator.ListHosts(f.Context(), &simv1.ListHostsRequest{Hosts: []uint32{host}, Details: true})
	if err != nil || !response.Hosts[0].Connected {
		return 0
	}
	return response.Hosts[0].ReportedVersions[f.ports[host].TenantId]
}

func (f *fixture) waitForReports(version uint64, hosts ...uint32) {
	for _, host := range hosts {
		require.Eventually(f, func() bool {
			return f.getReportedVersion(host) >= version
		}, waitTimeout, pollInterval, "host-%d, version %d", host, version)
	}
}

func (f *fixture) newFlow(host uint32, destination string) *simv1.Flow {
	return &simv1.Flow{
		Host:               host,
		PortId:             f.ports[host].Id,
		DestinationAddress: destination,
		PacketsPerSecond:   100,
		PacketCount:        5,
	}
}

func (f *fixture) ping(flow *simv1.Flow, replyTimeout time.Duration) *simv1.PingResponse {
	response, err := f.simulator.Ping(f.Context(), &simv1.PingRequest{Flow: flow, ReplyTimeout: int64(replyTimeout)})
	require.NoError(f, err)
	return response
}

func (f *fixture) requireReplies(flow *simv1.Flow, replier *fathomv1.Port) {
	require.Equal(f, map[uint64]uint32{replier.Id: flow.PacketCount}, f.ping(flow, waitTimeout).RepliesByPortId, "%v",
		flow)
}

func (f *fixture) setFault(host uint32, fault *simv1.HostFault) {
	_, err := f.simulator.SetHostFault(f.Context(), &simv1.SetHostFaultRequest{Hosts: []uint32{host}, Fault: fault})
	require.NoError(f, err)
}

func (f *fixture) checkProtocolsAndPaths() {
	for _, protocol := range []simv1.Protocol{
		simv1.Protocol_PROTOCOL_ICMP, simv1.Protocol_PROTOCOL_UDP, simv1.Protocol_PROTOCOL_TCP,
	} {
		for _, address := range f.ports[2].Addresses {
			flow := f.newFlow(1, address)
			flow.Protocol = protocol
			f.requireReplies(flow, f.ports[2])
		}
	}
	f.requireReplies(f.newFlow(1, "192.0.2.1"), f.ports[4])

	heavy := f.newFlow(1, f.ports[3].Addresses[0])
	heavy.Size = 1200
	heavy.PacketCount = 50
	require.Eventually(f, func() bool { return f.ping(heavy, waitTimeout).ViaDirect > 0 }, waitTimeout, pollInterval)
}

func (f *fixture) checkRefusals() {
	_, err := f.stranger.GetStatus(f.Context(), &simv1.GetStatusRequest{})
	require.Equal(f, connect.CodeUnauthenticated, connect.CodeOf(err))

	flow := f.newFlow(1, "10.0.0.200")
	flow.Id = 1
	_, err = f.simulator.StartFlows(f.Context(), &simv1.StartFlowsRequest{Flows: []*simv1.Flow{flow, flow}})
	require.ErrorContains(f, err, "flows[1]: id 1")
	status, err := f.simulator.GetStatus(f.Context(), &simv1.GetStatusRequest{})
	require.NoError(f, err)
	require.Zero(f, status.FlowCount)
	require.EqualValues(f, 4, status.VmCount)

	_, err = f.simulator.SetHostFault(f.Context(), &simv1.SetHostFaultRequest{Hosts: []uint32{5}})
	require.ErrorContains(f, err, "host 5")
}

func (f *fixture) checkHostFaults() {
	toHost2 := f.newFlow(1, f.ports[2].Addresses[0])
	f.setFault(2, &simv1.HostFault{CutControlIn: true, CutControlOut: true})
	version := f.writeVersion()
	f.waitForReports(version, 1)
	f.requireReplies(toHost2, f.ports[2])
	require.Less(f, f.getReportedVersion(2), version)

	for _, fault := range []*simv1.HostFault{{CutDataIn: true}, {Loss: 1}, {Paused: true}, {Crashed: true}} {
		f.setFault(2, fault)
		require.Zero(f, f.ping(toHost2, 100*time.Millisecond).Received, "%v", fault)
	}
	f.setFault(2, &simv1.HostFault{Delay: int64(20 * time.Millisecond), Duplication: 1})
	f.waitForReports(version, 2)
	require.NotZero(f, f.ping(toHost2, waitTimeout).Duplicates)

	_, err := f.simulator.SnapshotDisk(f.Context(), &simv1.SnapshotDiskRequest{Hosts: []uint32{2}})
	require.NoError(f, err)
	for _, disk := range []simv1.DiskFault{simv1.DiskFault_DISK_FAULT_ROLLBACK, simv1.DiskFault_DISK_FAULT_WIPE} {
		f.setFault(2, &simv1.HostFault{Crashed: true, Disk: disk})
		version = f.writeVersion()
		f.setFault(2, nil)
		f.waitForReports(version, 2)
		f.requireReplies(toHost2, f.ports[2])
	}
}

// checkRestartWithoutControlPlane leaves the controller and the frontend stopped.
func (f *fixture) checkRestartWithoutControlPlane() {
	f.driver.AddFault(&simv1.Fault{
		Kind:      simv1.FaultKind_FAULT_KIND_KILL,
		Role:      simv1.Role_ROLE_CONTROLLER,
		StartTime: history.Now(),
	})
	kill := &simv1.Fault{
		Kind:      simv1.FaultKind_FAULT_KIND_KILL,
		Role:      simv1.Role_ROLE_SIMHOST,
		Targets:   []string{sourceName},
		StartTime: history.Now(),
	}
	require.NoError(f, f.cluster.Kill("controller-1", "frontend-1", sourceName))
	require.NoError(f, f.cluster.Start(sourceName))
	ctx, cancel := context.WithTimeout(f.Context(), waitTimeout)
	defer cancel()
	require.NoError(f, f.cluster.WaitUntilReady(ctx, sourceName))
	kill.EndTime = history.Now()
	f.driver.AddFault(kill)
	f.requireReplies(f.newFlow(1, f.ports[2].Addresses[0]), f.ports[2])
}

func TestSimulatorOnLocalCluster(t *testing.T) {
	f := startFixture(t)
	f.checkRefusals()
	f.checkProtocolsAndPaths()
	loop := f.newFlow(1, "192.0.2.1")
	loop.Forward = true
	require.Zero(t, f.ping(loop, 100*time.Millisecond).Received)
	f.checkHostFaults()
	// A killed simulator loses its unflushed records, which must not include those of the duplicates.
	time.Sleep(3 * history.FlushInterval)
	f.checkRestartWithoutControlPlane()

	_, err := f.simulator.StopRecording(t.Context(), &simv1.StopRecordingRequest{})
	require.NoError(t, err)
	require.NoError(t, f.simulator.FetchRecording(t.Context(), f.directory))
	require.NoError(t, f.driver.Close())
	files, err := history.ListFiles(f.directory)
	require.NoError(t, err)
	require.Len(t, files, 3, "the driver's file, and one for each start of the simulator")
	result, err := checker.Check(f.directory, checker.Options{})
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.NotZero(t, result.PathChangeCount)
	require.NotZero(t, result.DuplicateCount)
	require.NotZero(t, result.Exemptions["host_fault"])
}

// The checker needs the opener's flow to judge the packets of its peer, which outlive the opener's simulator.
func TestKilledSimulatorHasRecordedItsConnections(t *testing.T) {
	f := startFixture(t)
	flow := f.newFlow(1, f.ports[2].Addresses[0])
	flow.Protocol = simv1.Protocol_PROTOCOL_TCP
	flow.PacketCount = 1
	f.requireReplies(flow, f.ports[2])
	f.checkRestartWithoutControlPlane()

	require.NoError(t, f.simulator.FetchRecording(t.Context(), f.directory))
	require.NoError(t, f.driver.Close())
	files, err := history.ListFiles(f.directory)
	require.NoError(t, err)
	hasConnection := false
	for _, file := range files {
		_, err := file.Read(history.Visitor{Event: func(event *simv1.Event) {
			hasConnection = hasConnection || event.GetFlow().GetHandshake()
		}})
		require.NoError(t, err)
	}
	require.True(t, hasConnection)
}

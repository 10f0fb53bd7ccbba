package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/containernetworking/cni/pkg/skel"
	"github.com/containernetworking/cni/pkg/types"
	"github.com/stretchr/testify/require"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	"fathom.example/fathom/api/fathom/agent/v1/agentv1connect"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/cli/clitest"
	"fathom.example/fathom/internal/harness/devcluster"
)

func TestMain(m *testing.M) {
	clitest.RunSubcommandIfPresent()
	os.Exit(m.Run())
}

// fakeAgent reports ports, and detaches nothing.
type fakeAgent struct {
	agentv1connect.AgentServiceClient
	ports []*agentv1.Port
}

func (a *fakeAgent) GetStatus(context.Context, *agentv1.GetStatusRequest) (*agentv1.Status, error) {
	return &agentv1.Status{Ports: a.ports}, nil
}

func (a *fakeAgent) DetachPort(context.Context, *agentv1.DetachPortRequest) (*agentv1.Port, error) {
	return &agentv1.Port{}, nil
}

// delayedReader calls afterRead between GetPort and its return.
type delayedReader struct {
	fathomv1connect.NetworkServiceClient
	afterRead func()
}

func (r delayedReader) GetPort(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.Port, error) {
	defer r.afterRead()
	return r.NetworkServiceClient.GetPort(ctx, request)
}

// startInvocation creates tenant, and returns a plugin that has read the status of its agent.
func startInvocation(t *testing.T, cluster *devcluster.Cluster, tenant string) (*plugin, *fakeAgent) {
	agent := &fakeAgent{}
	config := &networkConfig{
		Tenant: tenant, Host: "host-1", ClientConfig: cluster.GetClientConfigPath(),
		Socket: filepath.Join(t.TempDir(), "agent.sock"),
	}
	p := &plugin{arguments: &skel.CmdArgs{}, config: config, portName: config.getPortName("pod", "eth0"), agent: agent}
	p.readAgentStatus(t.Context())
	require.NoError(t, p.openCluster())
	t.Cleanup(p.cluster.Close)
	_, err := p.writeOperations(t.Context(), &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/24"}}},
	})
	require.NoError(t, err)
	return p, agent
}

// recreatePort creates or replaces the port of p, and returns its ID.
func recreatePort(t *testing.T, p plugin) uint64 {
	require.NoError(t, p.openCluster())
	defer p.cluster.Close()
	write, err := p.createPort(t.Context(), addressRequest{})
	require.NoError(t, err)
	return write.Results[len(write.Results)-1].GetPort().Id
}

func TestDeletion(t *testing.T) {
	cluster, err := devcluster.Create(t.TempDir(), devcluster.Size{Controllers: 1, Frontends: 1, Gateways: 1, Hosts: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Down()) })
	require.NoError(t, cluster.Up(t.Context()))
	requirePortCount := func(t *testing.T, p *plugin, expected int) {
		tenant, err := p.cluster.GetTenant(t.Context(), &fathomv1.GetTenantRequest{Name: p.config.Tenant})
		require.NoError(t, err)
		require.EqualValues(t, expected, tenant.PortCount)
	}

	t.Run("StalePortIsReplacedAtTheQuota", func(t *testing.T) {
		p, _ := startInvocation(t, cluster, "quota")
		update := &fathomv1.UpdateTenant{Quota: &fathomv1.Quota{MaxPorts: 1}}
		_, err := p.writeOperations(t.Context(), &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateTenant{UpdateTenant: update}})
		require.NoError(t, err)
		recreatePort(t, *p)
		p.config.Subnets = []string{"subnet-1"}
		write, err := p.createPort(t.Context(), addressRequest{IPs: []string{"10.0.0.9/24"}})
		require.NoError(t, err)
		require.Equal(t, []string{"10.0.0.9"}, write.Results[1].GetPort().Addresses)
		requirePortCount(t, p, 1)
	})

	t.Run("AddressOfADeadHostIsReusedAtOnce", func(t *testing.T) {
		p, _ := startInvocation(t, cluster, "dead-host")
		host := &fathomv1.HostEnrollment{Name: "dead", UnderlayAddress: "127.0.0.1:9"}
		_, err := p.cluster.EnrollHosts(t.Context(), &fathomv1.EnrollHostsRequest{Hosts: []*fathomv1.HostEnrollment{host}})
		require.NoError(t, err)
		p.config.Host = host.Name
		recreatePort(t, *p)
		p.config.Host = "host-1"
		_, err = p.writeOperations(t.Context(), &fathomv1.Operation{
			Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: p.portName}},
		})
		require.NoError(t, err)
		write, err := p.createPort(t.Context(), addressRequest{})
		require.NoError(t, err)
		require.NoError(t, p.waitForPort(t.Context(), write))
	})

	t.Run("DelayedWriteKeepsTheNextPort", func(t *testing.T) {
		p, _ := startInvocation(t, cluster, "delayed-write")
		recreatePort(t, *p)
		p.cluster.NetworkServiceClient = delayedReader{p.cluster.NetworkServiceClient, func() { recreatePort(t, *p) }}
		require.NoError(t, p.deleteContainer(t.Context()))
		requirePortCount(t, p, 1)
	})
	for name, hasSuccessor := range map[string]bool{"RecordOfAnAbsentPortIsRemoved": false, "RecordOfTheNextPortIsKept": true} {
		t.Run(name, func(t *testing.T) {
			p, _ := startInvocation(t, cluster, name)
			port := &fathomv1.Port{Name: p.portName, Id: recreatePort(t, *p)}
			require.NoError(t, p.deletePort(t.Context(), port, p.portName))
			var expectedID uint64
			if p.saveRecord(port.Id); hasSuccessor {
				expectedID = recreatePort(t, *p)
				p.saveRecord(expectedID)
			}
			require.NoError(t, p.deletePort(t.Context(), port, p.portName))
			require.Equal(t, expectedID, p.loadRecord(p.portName))
		})
	}
	for name, run := range map[string]func(*plugin, context.Context) error{
		"DEL": (*plugin).deleteContainer, "GC": (*plugin).collectGarbage,
	} {
		t.Run(name+"KeepsAPortAttachedSinceItsStart", func(t *testing.T) {
			p, agent := startInvocation(t, cluster, name)
			agent.ports = []*agentv1.Port{{PortId: recreatePort(t, *p), Device: "fth0"}}
			require.NoError(t, run(p, t.Context()))
			requirePortCount(t, p, 1)
		})
	}
	t.Run("RenamedPortStaysItsContainers", func(t *testing.T) {
		p, _ := startInvocation(t, cluster, "renamed")
		p.config.ValidAttachments = []types.GCAttachment{{ContainerID: "pod", IfName: "eth0"}}
		for _, newName := range []string{"web", p.portName + "-kept"} {
			p.saveRecord(recreatePort(t, *p))
			update := &fathomv1.UpdatePort{Name: p.portName, NewName: newName}
			_, err := p.writeOperations(t.Context(), &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}})
			require.NoError(t, err)
			require.NoError(t, p.collectGarbage(t.Context()))
			requirePortCount(t, p, 1)
			require.NoError(t, p.deleteContainer(t.Context()))
			requirePortCount(t, p, 0)
			require.Zero(t, p.loadRecord(p.portName))
		}
	})
	t.Run("ADDReplacesARenamedPortWithoutAnInterface", func(t *testing.T) {
		p, agent := startInvocation(t, cluster, "lost-interface")
		p.saveRecord(recreatePort(t, *p))
		update := &fathomv1.UpdatePort{Name: p.portName, NewName: "web"}
		_, err := p.writeOperations(t.Context(), &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}})
		require.NoError(t, err)
		agent.ports = []*agentv1.Port{{PortId: p.loadRecord(p.portName), Device: "fth0"}}
		p.readAgentStatus(t.Context())
		_, err = p.createPort(t.Context(), addressRequest{})
		require.Equal(t, connect.CodeAlreadyExists, connect.CodeOf(err))

		agent.ports = nil
		p.readAgentStatus(t.Context())
		quota := &fathomv1.UpdateTenant{Quota: &fathomv1.Quota{MaxPorts: 1}}
		_, err = p.writeOperations(t.Context(), &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateTenant{UpdateTenant: quota}})
		require.NoError(t, err)
		_, err = p.createPort(t.Context(), addressRequest{IPs: []string{"10.0.0.9"}})
		require.NoError(t, err)
		requirePortCount(t, p, 1)
	})
	t.Run("PortThatTookTheNameOfARenamedOneIsKept", func(t *testing.T) {
		p, _ := startInvocation(t, cluster, "taken")
		p.saveRecord(recreatePort(t, *p))
		write, err := p.writeOperations(t.Context(),
			&fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: &fathomv1.UpdatePort{Name: p.portName, NewName: "web"}}},
			&fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: p.portName, Host: "host-1"}}})
		require.NoError(t, err)
		require.NoError(t, p.deleteContainer(t.Context()))
		requirePortCount(t, p, 1)
		kept, err := p.getPort(t.Context(), p.portName)
		require.NoError(t, err)
		require.Equal(t, write.Results[1].GetPort().Id, kept.Id)

		t.Log("a repeated DEL has no record, and the port is another container's")
		other := *p
		other.portName = p.config.getPortName("other", "eth0")
		other.saveRecord(kept.Id)
		require.NoError(t, p.deleteContainer(t.Context()))
		requirePortCount(t, p, 1)
		require.NoError(t, other.deleteContainer(t.Context()))
		requirePortCount(t, p, 0)
	})
	t.Run("GCWaitsForAnADDInProgress", func(t *testing.T) {
		p, _ := startInvocation(t, cluster, "locked")
		lock, err := p.lockPort(t.Context(), p.portName)
		require.NoError(t, err)
		recreatePort(t, *p)
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		require.Error(t, p.collectGarbage(ctx))
		requirePortCount(t, p, 1)
		require.NoError(t, lock.Close())
		require.NoError(t, p.collectGarbage(t.Context()))
		requirePortCount(t, p, 0)
	})
	t.Run("GCContinuesAfterTheErrorOfOnePort", func(t *testing.T) {
		p, _ := startInvocation(t, cluster, "continued")
		for _, containerID := range []string{"before", "locked", "after"} {
			p.portName = p.config.getPortName(containerID, "eth0")
			recreatePort(t, *p)
		}
		lockedName := p.config.getPortName("locked", "eth0")
		lock, err := p.lockPort(t.Context(), lockedName)
		require.NoError(t, err)
		defer lock.Close()
		ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
		defer cancel()
		require.ErrorContains(t, p.collectGarbage(ctx), lockedName)
		requirePortCount(t, p, 1)
	})
	t.Run("RequestedAddressKeepsTheOtherFamily", func(t *testing.T) {
		p, _ := startInvocation(t, cluster, "families")
		_, err := p.writeOperations(t.Context(), &fathomv1.Operation{
			Kind: &fathomv1.Operation_CreateSubnet{CreateSubnet: &fathomv1.Subnet{Name: "ipv6", Prefix: "fd00::/64"}},
		})
		require.NoError(t, err)
		write, err := p.createPort(t.Context(), addressRequest{IPs: []string{"10.0.0.50/24"}})
		require.NoError(t, err)
		require.Equal(t, []string{"10.0.0.50", "fd00::2"}, write.Results[0].GetPort().Addresses)

		p.portName = p.config.getPortName("second", "eth0")
		_, err = p.createPort(t.Context(), addressRequest{IPs: []string{"10.0.0.50/24"}})
		require.Equal(t, connect.CodeAlreadyExists, connect.CodeOf(err))
	})
	t.Run("DeniedDELFails", func(t *testing.T) {
		startInvocation(t, cluster, "permitted")
		p, agent := startInvocation(t, cluster, "denied")
		agent.ports = []*agentv1.Port{{PortId: recreatePort(t, *p), State: "detached"}}
		p.saveRecord(agent.ports[0].PortId)
		token, err := p.cluster.CreateToken(t.Context(),
			&fathomv1.CreateTokenRequest{Name: "cni", Host: "host-1", Tenants: []string{"permitted"}})
		require.NoError(t, err)
		operator := p.cluster
		t.Setenv("FATHOM_TOKEN", token.Secret)
		require.NoError(t, p.openCluster())
		defer p.cluster.Close()
		p.readAgentStatus(t.Context())
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(p.deleteContainer(t.Context())))

		t.Log("the port of a deleted tenant needs no deletion")
		p.config.Tenant = "permitted"
		_, err = operator.Write(t.Context(), &fathomv1.WriteRequest{Tenant: "permitted", Operations: []*fathomv1.Operation{
			{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{}}},
		}})
		require.NoError(t, err)
		require.NoError(t, p.deleteContainer(t.Context()))

		t.Log("the detached port of another container is no reason to fail")
		p.config.Tenant, p.portName = "denied", "other"
		require.NoError(t, p.deleteContainer(t.Context()))
	})
	t.Run("RequestedAddressReplacesAPortInAFullSubnet", func(t *testing.T) {
		p, _ := startInvocation(t, cluster, "full")
		_, err := p.writeOperations(t.Context(), &fathomv1.Operation{
			Kind: &fathomv1.Operation_CreateSubnet{CreateSubnet: &fathomv1.Subnet{Name: "full", Prefix: "10.1.0.0/30"}},
		})
		require.NoError(t, err)
		p.config.Subnets = []string{"full", "subnet-1"}
		recreatePort(t, *p)
		_, err = p.createPort(t.Context(), addressRequest{IPs: []string{"10.0.0.50"}})
		require.NoError(t, err)
	})
}

func TestRecordsOfTheDefaultSocketOutliveAReboot(t *testing.T) {
	p := &plugin{config: &networkConfig{Socket: "/run/fathom/agent.sock"}}
	require.Equal(t, []string{"/var/lib/fathom/cni/", "/run/fathom/agent.sock."}, p.listRecordPrefixes())
}

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/containernetworking/cni/pkg/skel"
	"github.com/containernetworking/cni/pkg/types"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	"fathom.example/fathom/api/fathom/agent/v1/agentv1connect"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/agent/agentclient"
)

const (
	commandTimeout = time.Minute
	waitTimeout    = 10 * time.Second
	// errorCodeNotAvailable is the CNI error code of a plugin that cannot add containers.
	errorCodeNotAvailable = 50
)

// plugin serves one invocation.
type plugin struct {
	arguments *skel.CmdArgs
	config    *networkConfig
	portName  string
	cluster   *client.Client
	agent     agentv1connect.AgentServiceClient
}

func newHandler(run func(*plugin, context.Context) error) func(*skel.CmdArgs) error {
	return func(arguments *skel.CmdArgs) error {
		config, err := parseConfig(arguments.StdinData)
		if err != nil {
			return types.NewError(types.ErrInvalidNetworkConfig, "invalid network configuration", err.Error())
		}
		cluster, err := client.Open(config.ClientConfig)
		if err != nil {
			return types.NewError(types.ErrInvalidNetworkConfig, "invalid client configuration", err.Error())
		}
		defer cluster.Close()
		ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
		defer cancel()
		err = run(&plugin{
			arguments: arguments,
			config:    config,
			portName:  config.getPortName(arguments.ContainerID, arguments.IfName),
			cluster:   cluster,
			agent:     agentclient.New(config.Socket),
		}, ctx)
		if connect.CodeOf(err) == connect.CodeUnavailable {
			return types.NewError(types.ErrTryAgainLater, "Fathom is unavailable", err.Error())
		}
		return err
	}
}

func (p *plugin) writeOperation(ctx context.Context, operation *fathomv1.Operation) (*fathomv1.WriteResponse, error) {
	return p.cluster.Write(ctx, &fathomv1.WriteRequest{
		Tenant:     p.config.Tenant,
		Operations: []*fathomv1.Operation{operation},
	})
}

// addContainer creates a port on this host, and returns when the container is reachable through it.
func (p *plugin) addContainer(ctx context.Context) error {
	creation := &fathomv1.CreatePort{
		Name:    p.portName,
		Host:    p.config.Host,
		Subnets: p.config.Subnets,
		Tags:    p.config.Tags,
		Mac:     p.config.RuntimeConfig.MAC,
	}
	for _, requested := range p.config.RuntimeConfig.IPs {
		// The capability permits a prefix length, but the subnet determines it.
		address, _, _ := strings.Cut(requested, "/")
		creation.Addresses = append(creation.Addresses, address)
		creation.Subnets = nil
	}
	write, err := p.writeOperation(ctx, &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: creation}})
	if err != nil {
		return fmt.Errorf("create port %q: %w", p.portName, err)
	}
	attached, err := p.attachPort(ctx, write)
	if err != nil {
		return errors.Join(fmt.Errorf("attach port %q: %w", p.portName, err), p.deleteContainer(ctx))
	}
	result, err := buildResult(attached)
	if err != nil {
		return err
	}
	return types.PrintResult(result, p.config.CNIVersion)
}

// attachPort connects the container to the port that write created.
func (p *plugin) attachPort(ctx context.Context, write *fathomv1.WriteResponse) (*agentv1.Port, error) {
	wait, err := p.cluster.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{
		TenantId:  write.TenantId,
		Version:   write.Version,
		Ports:     []string{p.portName},
		TimeoutMs: uint32(waitTimeout.Milliseconds()),
	})
	if err != nil {
		return nil, err
	}
	if !wait.InForce {
		err := fmt.Errorf("host %q or a gateway lacks version %d", p.config.Host, write.Version)
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	// The response to a retried write can omit its results.
	port, err := p.cluster.GetPort(ctx, &fathomv1.GetRequest{Tenant: p.config.Tenant, Name: p.portName})
	if err != nil {
		return nil, err
	}
	return p.agent.AttachPort(ctx, &agentv1.AttachPortRequest{
		PortId:    port.Id,
		Netns:     p.arguments.Netns,
		Interface: p.arguments.IfName,
	})
}

func (p *plugin) deleteContainer(ctx context.Context) error { return p.deletePort(ctx, p.portName) }

// deletePort detaches a port before it deletes it, so that a retry after a failure still finds the port's ID.
func (p *plugin) deletePort(ctx context.Context, name string) error {
	port, err := p.cluster.GetPort(ctx, &fathomv1.GetRequest{Tenant: p.config.Tenant, Name: name})
	if err != nil {
		return ignoreNotFound(err)
	}
	_, err = p.agent.DetachPort(ctx, &agentv1.DetachPortRequest{PortId: port.Id})
	if ignoreNotFound(err) != nil {
		return fmt.Errorf("detach port %q: %w", name, err)
	}
	deletion := &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: name}}
	_, err = p.writeOperation(ctx, &fathomv1.Operation{Kind: deletion})
	return ignoreNotFound(err)
}

func ignoreNotFound(err error) error {
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	return err
}

// checkContainer returns an error unless the container's port exists, and is attached and configured.
func (p *plugin) checkContainer(ctx context.Context) error {
	port, err := p.cluster.GetPort(ctx, &fathomv1.GetRequest{Tenant: p.config.Tenant, Name: p.portName})
	if err != nil {
		return err
	}
	status, err := p.agent.GetStatus(ctx, &agentv1.GetStatusRequest{})
	if err != nil {
		return err
	}
	isAttached := func(local *agentv1.Port) bool { return local.PortId == port.Id && local.State == "attached" }
	if !slices.ContainsFunc(status.Ports, isAttached) {
		return fmt.Errorf("port %q is not attached on host %q", p.portName, p.config.Host)
	}
	return checkAddresses(p.arguments.Netns, p.arguments.IfName, port.Addresses)
}

// collectGarbage deletes this network's ports on this host that belong to no container.
func (p *plugin) collectGarbage(ctx context.Context) error {
	bound, err := p.cluster.ListHostPorts(ctx, &fathomv1.GetHostRequest{Name: p.config.Host})
	if err != nil {
		return err
	}
	isInUse := map[string]bool{}
	for _, attachment := range p.config.ValidAttachments {
		isInUse[p.config.getPortName(attachment.ContainerID, attachment.IfName)] = true
	}
	for _, entry := range bound.Ports {
		port := entry.GetPort()
		if port.Tenant == p.config.Tenant && strings.HasPrefix(port.Name, p.config.getPortNamePrefix()) &&
			!isInUse[port.Name] {
			err = errors.Join(err, p.deletePort(ctx, port.Name))
		}
	}
	return err
}

func (p *plugin) checkReadiness(ctx context.Context) error {
	status, err := p.agent.GetStatus(ctx, &agentv1.GetStatusRequest{})
	if err != nil {
		return types.NewError(errorCodeNotAvailable, "the agent does not answer", err.Error())
	}
	if status.Frontend == "" {
		return types.NewError(errorCodeNotAvailable, "the agent has no session with a frontend", "")
	}
	return nil
}

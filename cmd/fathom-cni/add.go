package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"github.com/containernetworking/cni/pkg/types"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// addContainer creates a port on this host, and returns when the container is reachable through it.
func (p *plugin) addContainer(ctx context.Context) error {
	requested, err := p.config.selectAddresses(p.arguments.Args)
	if err != nil {
		return types.NewError(types.ErrInvalidEnvironmentVariables, err.Error(), "")
	}
	result, err := p.config.parsePreviousResult()
	if err := cmp.Or(err, p.runOnInterface(requireNoInterface), p.agentErr); err != nil {
		return err
	}
	write, err := p.createPort(ctx, requested)
	if err != nil {
		return fmt.Errorf("create port %q: %w", p.portName, err)
	}
	attached, err := p.attachPort(ctx, write)
	if err == nil {
		err = errors.Join(p.runOnInterface(p.markInterface), extendResult(result, attached),
			limitIngress(attached.Device, p.config.RuntimeConfig.Bandwidth.IngressRate))
	}
	if err != nil {
		// The attachment may have failed because ctx ended.
		return errors.Join(fmt.Errorf("attach port %q: %w", p.portName, err), p.deleteContainer(context.WithoutCancel(ctx)))
	}
	return types.PrintResult(result, p.config.CNIVersion)
}

// createPort replaces a port without an interface, which an interrupted ADD or a failed DEL leaves.
func (p *plugin) createPort(ctx context.Context, requested addressRequest) (*fathomv1.WriteResponse, error) {
	port := &fathomv1.CreatePort{
		Name:             p.portName,
		Host:             p.config.Host,
		Subnets:          p.config.Subnets,
		Tags:             p.config.Tags,
		Mac:              requested.MAC,
		MaxBitsPerSecond: p.config.RuntimeConfig.Bandwidth.EgressRate,
	}
	for _, ip := range requested.IPs {
		// The request may have a prefix length, but the subnet determines it.
		address, _, _ := strings.Cut(ip, "/")
		port.Addresses = append(port.Addresses, address)
		port.Subnets = nil
	}
	creation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: port}}
	write, err := p.writeOperations(ctx, creation)
	if connect.CodeOf(err) == connect.CodeAlreadyExists {
		if stale, readErr := p.getPort(ctx, p.portName); readErr == nil && !p.hasDevice(stale.Id) {
			return p.writeOperations(ctx, buildDeletion(p.portName), creation)
		}
	}
	return write, err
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
	port, err := p.getPort(ctx, p.portName)
	if err != nil {
		return nil, err
	}
	return p.agent.AttachPort(ctx, &agentv1.AttachPortRequest{
		PortId:    port.Id,
		Netns:     p.arguments.Netns,
		Interface: p.arguments.IfName,
	})
}

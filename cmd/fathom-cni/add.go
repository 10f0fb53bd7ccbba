package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"
	"github.com/vishvananda/netlink"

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
	lock, err := p.lockPort(ctx, p.portName)
	if err != nil {
		return err
	}
	defer lock.Close()
	write, err := p.createPort(ctx, requested)
	if err != nil {
		return fmt.Errorf("create port %q: %w", p.portName, err)
	}
	port, err := p.findCreatedPort(ctx, write)
	if err != nil {
		return fmt.Errorf("read port %q: %w", p.portName, err)
	}
	p.saveRecord(port.Id)
	err = p.waitForPort(ctx, write)
	if err == nil && len(p.subnetAddresses) > 0 {
		err = p.checkSubnets(ctx, port)
	}
	if err == nil {
		err = p.attachPort(ctx, port, result)
	}
	if err != nil {
		// The attachment may have failed because ctx ended.
		return errors.Join(fmt.Errorf("attach port %q: %w", p.portName, err), p.deleteInterface(nil),
			p.deleteInterface(port), p.deletePort(context.WithoutCancel(ctx), port, p.portName))
	}
	return types.PrintResult(result, p.config.CNIVersion)
}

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
	}
	if len(port.Addresses) > 0 && len(port.Subnets) == 0 {
		return p.writePortWithBothFamilies(ctx, port)
	}
	if len(port.Addresses) > 0 {
		if err := p.probeSubnets(ctx); err != nil {
			return nil, err
		}
		port.Subnets = p.listSubnetsOfOtherFamily(port.Addresses)
	}
	return p.writePort(ctx, port)
}

// writePort replaces a port without an interface, which an interrupted ADD or a failed DEL leaves, even if it was renamed.
func (p *plugin) writePort(ctx context.Context, port *fathomv1.CreatePort) (*fathomv1.WriteResponse, error) {
	creation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: port}}
	if p.loadRecord(p.portName) == 0 {
		if write, err := p.writeOperations(ctx, creation); connect.CodeOf(err) != connect.CodeAlreadyExists {
			return write, err
		}
	}
	switch previous, err := p.findOwnPort(ctx); {
	case connect.CodeOf(err) == connect.CodeNotFound:
		return p.writeOperations(ctx, creation)
	case err != nil:
		return nil, err
	case p.hasDevice(previous.Id):
		return nil, connect.NewError(connect.CodeAlreadyExists, fmt.Errorf("port %q of this container already exists, and has an interface", previous.Name))
	default:
		return p.writeOperations(ctx, buildDeletion(previous), creation)
	}
}

// findCreatedPort reads the port if write is the response to a retry that omits its results.
func (p *plugin) findCreatedPort(ctx context.Context, write *fathomv1.WriteResponse) (*fathomv1.Port, error) {
	if write.ResultsOmitted {
		return p.getPort(ctx, p.portName)
	}
	return write.Results[len(write.Results)-1].GetPort(), nil
}

// waitForPort returns when the gateways and this host have the port that write created. It does not need in_force: allocation
// reuses the address of a dead host's former port at once, and so would each retry.
func (p *plugin) waitForPort(ctx context.Context, write *fathomv1.WriteResponse) error {
	// The first call is short, because it lasts until its timeout if only a former receiver's host is pending.
	const firstWaitTimeout = 250 * time.Millisecond
	for _, timeout := range []time.Duration{firstWaitTimeout, waitTimeout} {
		wait, err := p.cluster.WaitForVersion(ctx, &fathomv1.WaitForVersionRequest{
			TenantId:  write.TenantId,
			Version:   write.Version,
			Ports:     []string{p.portName},
			TimeoutMs: uint32(timeout.Milliseconds()),
		})
		if err != nil || wait.InForce || wait.PortsReachable {
			return err
		}
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("host %q or a gateway lacks version %d", p.config.Host, write.Version))
}

// attachPort connects the container to port, and adds the interface to result.
func (p *plugin) attachPort(ctx context.Context, port *fathomv1.Port, result *current.Result) error {
	attached, err := p.agent.AttachPort(ctx, &agentv1.AttachPortRequest{
		PortId:    port.Id,
		Netns:     p.arguments.Netns,
		Interface: p.arguments.IfName,
	})
	if err != nil {
		return err
	}
	previousRouteCount := len(result.Routes)
	return p.runOnInterface(func(handle *netlink.Handle, link netlink.Link) error {
		if err := errors.Join(p.markInterface(handle, link), extendResult(result, attached), occupyIngressQdisc(attached.Device),
			limitIngress(attached.Device, p.config.RuntimeConfig.Bandwidth.IngressRate)); err != nil {
			return err
		}
		// The agent adds a default route only if the namespace has none.
		routes, err := listRoutes(handle, link)
		installed := slices.DeleteFunc(result.Routes[previousRouteCount:],
			func(route *types.Route) bool { return !containsRoute(routes, route) })
		result.Routes = result.Routes[:previousRouteCount+len(installed)]
		return err
	})
}

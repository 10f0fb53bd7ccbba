package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"
	"github.com/vishvananda/netlink"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// checkContainer returns an error unless the container's port is bound, attached and configured. It asks no
// controller, because a runtime may take any failure as permanent.
func (p *plugin) checkContainer(context.Context) error {
	if p.agentErr != nil {
		return p.agentErr
	}
	index := slices.IndexFunc(p.agentStatus.Ports, func(port *agentv1.Port) bool {
		return port.Netns == p.arguments.Netns && port.Interface == p.arguments.IfName && port.State == "attached"
	})
	if index < 0 {
		return fmt.Errorf("port %q is not attached on host %q", p.portName, p.config.Host)
	}
	previous, err := p.config.parsePreviousResult()
	expected := &current.Result{}
	if err := cmp.Or(err, extendResult(expected, p.agentStatus.Ports[index])); err != nil {
		return err
	}
	for _, ip := range previous.IPs {
		if index := ip.Interface; index != nil && *index >= 0 && *index < len(previous.Interfaces) &&
			previous.Interfaces[*index].Name == p.arguments.IfName && previous.Interfaces[*index].Sandbox != "" {
			expected.IPs = append(expected.IPs, ip)
		}
	}
	return p.runOnInterface(func(handle *netlink.Handle, link netlink.Link) error {
		return checkInterface(handle, link, expected, previous.Routes)
	})
}

func (p *plugin) checkReadiness(ctx context.Context) error {
	if p.agentErr != nil {
		return types.NewError(errorCodeLimitedConnectivity, p.agentErr.Error(), "")
	}
	if p.agentStatus.Frontend == "" || p.agentStatus.FrontendUnresponsive {
		return types.NewError(errorCodeNotAvailable, "the agent has no session with a frontend that sends changes", "")
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// A linearizable read needs the same quorum as a write.
	tenant, err := p.cluster.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: p.config.Tenant})
	if err == nil && tenant.PortCount >= tenant.GetQuota().GetMaxPorts() {
		err = fmt.Errorf("has reached its quota of %d ports", tenant.GetQuota().GetMaxPorts())
	}
	if err != nil {
		return types.NewError(errorCodeNotAvailable, fmt.Sprintf("tenant %q cannot get a port", p.config.Tenant), err.Error())
	}
	return nil
}

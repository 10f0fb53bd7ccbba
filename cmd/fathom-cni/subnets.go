package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/conditional"
)

// checkSubnets refuses port, which is bound to this host, if one of its addresses is outside the configured subnets.
// A host token cannot read a subnet, so a dry run finds an address of each, and the agent has the port's prefixes.
func (p *plugin) checkSubnets(ctx context.Context, port *fathomv1.Port) error {
	if p.readAgentStatus(ctx); p.agentErr != nil {
		return p.agentErr
	}
	index := slices.IndexFunc(p.agentStatus.Ports, func(bound *agentv1.Port) bool { return bound.PortId == port.Id })
	if index < 0 {
		return fmt.Errorf("port %d is not bound to the agent's host", port.Id)
	}
	unmatched := p.agentStatus.Ports[index].AddressConfigurations
	for _, subnet := range p.config.Subnets {
		creation := &fathomv1.CreatePort{Name: port.Name, Host: p.config.Host, Subnets: []string{subnet}}
		response, err := conditional.Write(ctx, p.cluster, &fathomv1.WriteRequest{
			Tenant:     p.config.Tenant,
			DryRun:     true,
			Operations: []*fathomv1.Operation{buildDeletion(port), {Kind: &fathomv1.Operation_CreatePort{CreatePort: creation}}},
		})
		if errors.Is(err, client.ErrRefused) && connect.CodeOf(err) == connect.CodeResourceExhausted {
			continue // The subnet is full without the port, so it has none of the port's addresses.
		}
		if err != nil {
			return err
		}
		allocated := netip.MustParseAddr(response.Results[1].GetPort().Addresses[0])
		unmatched = slices.DeleteFunc(unmatched, func(configuration *agentv1.AddressConfiguration) bool {
			return netip.MustParsePrefix(configuration.Prefix).Contains(allocated)
		})
	}
	if len(unmatched) > 0 {
		return connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("ips %q: is in none of the subnets %q", unmatched[0].Prefix, p.config.Subnets))
	}
	return nil
}

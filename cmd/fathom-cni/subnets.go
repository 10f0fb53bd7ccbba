package main

import (
	"context"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// fullSubnetPattern matches the network address in the refusal of an allocation.
var fullSubnetPattern = regexp.MustCompile(`: subnet (\S+)/\d+ has no free address$`)

// probeSubnets sets subnetAddresses. A host token cannot read a subnet, so a dry run finds an address of each.
func (p *plugin) probeSubnets(ctx context.Context) error {
	for _, subnet := range p.config.Subnets {
		probe := &fathomv1.CreatePort{Name: p.portName + "-probe", Host: p.config.Host, Subnets: []string{subnet}}
		response, err := p.sendProbe(ctx, probe)
		var address string
		if err == nil {
			address = response.Results[len(response.Results)-1].GetPort().Addresses[0]
		} else if match := fullSubnetPattern.FindStringSubmatch(err.Error()); match != nil {
			address = match[1]
		} else {
			return err
		}
		p.subnetAddresses = append(p.subnetAddresses, netip.MustParseAddr(address))
	}
	return nil
}

// sendProbe creates probe in a dry run. At the tenant's quota, probe takes the place of the container's stale port.
func (p *plugin) sendProbe(ctx context.Context, probe *fathomv1.CreatePort) (*fathomv1.WriteResponse, error) {
	creation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: probe}}
	request := &fathomv1.WriteRequest{Tenant: p.config.Tenant, DryRun: true, Operations: []*fathomv1.Operation{creation}}
	response, err := p.cluster.Write(ctx, request)
	if connect.CodeOf(err) != connect.CodeResourceExhausted {
		return response, err
	}
	stale, readErr := p.findOwnPort(ctx)
	if readErr != nil {
		return nil, err
	}
	request.Operations = []*fathomv1.Operation{buildDeletion(stale), creation}
	return p.cluster.Write(ctx, request)
}

func hasFamilyOf(addresses []string, address netip.Addr) bool {
	return slices.ContainsFunc(addresses, func(text string) bool { return strings.Contains(text, ":") == address.Is6() })
}

// listSubnetsOfOtherFamily returns the configured subnets whose address family none of requested has.
func (p *plugin) listSubnetsOfOtherFamily(requested []string) (subnets []string) {
	for index, address := range p.subnetAddresses {
		if !hasFamilyOf(requested, address) {
			subnets = append(subnets, p.config.Subnets[index])
		}
	}
	return subnets
}

// writePortWithBothFamilies adds the default allocation of a family in which port requests no address. A port with requested
// addresses gets none by itself, so this requests the address of a dry run, and again if another port takes that first.
func (p *plugin) writePortWithBothFamilies(ctx context.Context, port *fathomv1.CreatePort) (write *fathomv1.WriteResponse, err error) {
	for requested := port.Addresses; write == nil; {
		response, probeErr := p.sendProbe(ctx, &fathomv1.CreatePort{Name: p.portName + "-probe", Host: p.config.Host})
		if probeErr != nil {
			return nil, probeErr
		}
		allocated := slices.DeleteFunc(response.Results[len(response.Results)-1].GetPort().Addresses, func(address string) bool {
			return hasFamilyOf(requested, netip.MustParseAddr(address))
		})
		addresses := slices.Concat(requested, allocated)
		if err != nil && slices.Equal(addresses, port.Addresses) {
			break
		}
		port.Addresses = addresses
		if write, err = p.writePort(ctx, port); connect.CodeOf(err) != connect.CodeAlreadyExists {
			break
		}
	}
	return write, err
}

// checkSubnets refuses port, which is bound to this host, if one of its addresses is outside the configured subnets.
func (p *plugin) checkSubnets(ctx context.Context, port *fathomv1.Port) error {
	if p.readAgentStatus(ctx); p.agentErr != nil {
		return p.agentErr
	}
	index := slices.IndexFunc(p.agentStatus.Ports, func(bound *agentv1.Port) bool { return bound.PortId == port.Id })
	if index < 0 {
		return fmt.Errorf("port %d is not bound to the agent's host", port.Id)
	}
	for _, configuration := range p.agentStatus.Ports[index].AddressConfigurations {
		if !slices.ContainsFunc(p.subnetAddresses, netip.MustParsePrefix(configuration.Prefix).Contains) {
			return connect.NewError(connect.CodeInvalidArgument,
				fmt.Errorf("ips %q: is in none of the subnets %q", configuration.Prefix, p.config.Subnets))
		}
	}
	return nil
}

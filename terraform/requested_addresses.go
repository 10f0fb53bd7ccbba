package main

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
)

// allocatesAddresses is false for nil.
func allocatesAddresses(port *fathomv1.CreatePort) bool {
	return port != nil && (len(port.Addresses) == 0 || len(port.Subnets) > 0)
}

// sendWriteAvoidingAddresses is sendWrite, but a new port allocates no address that a validated plan requests for
// another one. Terraform creates independent ports in any order.
func (p *fathomProvider) sendWriteAvoidingAddresses(ctx context.Context, request *fathomv1.WriteRequest) (*fathomv1.WriteResponse, error) {
	if !allocatesAddresses(request.Operations[0].GetCreatePort()) {
		return p.sendWrite(ctx, request)
	}
	p.validation.mutex.RLock()
	defer p.validation.mutex.RUnlock()
	validation := p.validation.result
	if validation == nil || len(validation.requestedAddresses[request.Tenant]) == 0 {
		return p.sendWrite(ctx, request)
	}
	p.allocationMutex.Lock()
	defer p.allocationMutex.Unlock()
	// Another writer may take the selected addresses.
	for range maxConflictAttemptCount {
		addresses := p.selectOtherAddresses(ctx, request, validation.requestedAddresses[request.Tenant])
		if addresses == nil {
			break
		}
		selected := request.CloneVT()
		port := selected.Operations[0].GetCreatePort()
		port.Addresses, port.Subnets = addresses, nil
		if response, err := p.sendWrite(ctx, selected); getRefusedField(err) != "addresses" {
			return response, err
		}
	}
	return p.sendWrite(ctx, request)
}

// selectOtherAddresses returns the addresses that creation would get if those in isRequested were in use. It returns
// nil if a dry run fails. It requires allocationMutex.
func (p *fathomProvider) selectOtherAddresses(
	ctx context.Context, creation *fathomv1.WriteRequest, isRequested map[netip.Addr]bool,
) []string {
	ownAddresses := parseAddresses(creation.Operations[0].GetCreatePort().Addresses)
	if p.avoidedAddresses == nil {
		p.avoidedAddresses = map[string][]string{}
	}
	avoided := p.avoidedAddresses[creation.Tenant]
	defer func() { p.avoidedAddresses[creation.Tenant] = avoided }()
	avoided = slices.DeleteFunc(avoided, func(text string) bool { return slices.Contains(ownAddresses, netip.MustParseAddr(text)) })
	// Each requested address is added and removed once.
	for range 2*len(isRequested) + 1 {
		request := &fathomv1.WriteRequest{Tenant: creation.Tenant, DryRun: true}
		for addresses := range slices.Chunk(avoided, model.MaxAddressesPerPort) {
			placeholder := &fathomv1.CreatePort{Name: fmt.Sprint("terraform-placeholder-", len(request.Operations)), Addresses: addresses}
			request.Operations = append(request.Operations, &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: placeholder}})
		}
		request.Operations = append(request.Operations, creation.Operations[0])
		response, err := retryThrottledWrite(ctx, p.client, request)
		if connect.CodeOf(err) == connect.CodeAlreadyExists {
			// The port that requests one of them may now exist.
			if index := slices.IndexFunc(avoided, func(text string) bool { return strings.Contains(err.Error(), `"`+text+`"`) }); index >= 0 {
				avoided = slices.Delete(avoided, index, index+1)
				continue
			}
		}
		if err != nil || len(response.Results) == 0 {
			return nil
		}
		addresses, avoidedCount := response.Results[len(response.Results)-1].GetPort().GetAddresses(), len(avoided)
		for _, address := range parseAddresses(addresses) {
			if isRequested[address] && !slices.Contains(ownAddresses, address) {
				avoided = append(avoided, address.String())
			}
		}
		if len(avoided) == avoidedCount {
			return addresses
		}
	}
	return nil
}

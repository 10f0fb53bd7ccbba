package main

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/types"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// removedAddressesKey names the private state that lists the allocated addresses that other writers have removed.
const removedAddressesKey = "removed_addresses"

func (o outcome) loadRemovedAddresses(ctx context.Context) (addresses []netip.Addr) {
	o.loadPrivate(ctx, removedAddressesKey, &addresses)
	return addresses
}

// recordRemovedAddresses adds the allocated addresses of stored that current lacks to the private state.
func (o outcome) recordRemovedAddresses(ctx context.Context, stored attributes, current *fathomv1.Port) {
	removed := o.loadRemovedAddresses(ctx)
	for _, address := range parseAddresses(stored.getStrings(allocatedAttribute)) {
		if !slices.Contains(current.Addresses, address.String()) {
			removed = append(removed, address)
			o.savePrivate(ctx, removedAddressesKey, removed)
		}
	}
}

func completePortPlan(ctx context.Context, fathom *client.Client, plan *resourcePlan) error {
	if len(plan.prior) == 0 {
		return nil
	}
	// The cluster does not store the attribute subnets, so an imported port lacks it.
	hasOtherSubnets := !plan.planned["subnets"].Equal(plan.prior["subnets"])
	if hasOtherSubnets && (!plan.prior["subnets"].IsNull() || !plan.planned.isKnown("subnets")) {
		plan.replacingPaths.Append(path.Root("subnets"))
		return nil
	}
	if plan.prior[allocatedAttribute].IsNull() {
		if hasOtherSubnets || !plan.planned["addresses"].Equal(plan.prior["addresses"]) {
			return errors.New("addresses: the state lacks " + allocatedAttribute + "; plan without -refresh=false")
		}
		plan.planned[allocatedAttribute] = plan.prior[allocatedAttribute]
		return nil
	}
	missingSubnets, err := planAllocatedAddresses(ctx, fathom, plan)
	if len(missingSubnets) > 0 && hasOtherSubnets {
		plan.replacingPaths.Append(path.Root("subnets"))
	}
	if len(missingSubnets) > 0 || !plan.planned.isKnown("addresses") ||
		!plan.planned["addresses"].Equal(plan.prior["addresses"]) && hasUnknownPrefix(plan) {
		plan.planned[allocatedAttribute] = types.ListUnknown(types.StringType)
	}
	return err
}

// hasUnknownPrefix reports whether one of the port's subnets gets a prefix that is unknown until apply.
func hasUnknownPrefix(plan *resourcePlan) (isUnknown bool) {
	tenant := parseReference(plan.prior.getString("tenant")).name
	plan.record.readProvidedValues(func(provided *providedValues) {
		isUnknown = slices.ContainsFunc(plan.planned.getStrings("subnets"), func(name string) bool {
			prefix, isUpdated := provided.updatedPrefixes[tenant+"/"+input.Trim(name)]
			return isUpdated && !prefix.IsValid()
		})
	})
	return isUnknown
}

// planAllocatedAddresses plans the allocated addresses that the port already has, and returns the planned subnets in
// which it would have none.
func planAllocatedAddresses(ctx context.Context, fathom *client.Client, plan *resourcePlan) (missingSubnets []string, _ error) {
	requested, allocated := plan.planned.getStrings("addresses"), plan.prior.getStrings(allocatedAttribute)
	// After an import or drift, the attribute addresses has allocated addresses too.
	unrequested := slices.DeleteFunc(parseAddresses(slices.Concat(allocated, plan.prior.getStrings("addresses"))),
		func(address netip.Addr) bool { return slices.Contains(parseAddresses(requested), address) })
	tenant := parseReference(plan.prior.getString("tenant")).name
	for _, name := range plan.planned.getStrings("subnets") {
		subnet, err := fathom.GetSubnet(ctx, &fathomv1.GetRequest{Tenant: tenant, Name: name})
		isAbsent := connect.CodeOf(err) == connect.CodeNotFound || connect.CodeOf(err) == connect.CodePermissionDenied
		if err != nil && !isAbsent {
			return nil, err
		}
		prefix, _ := netip.ParsePrefix(subnet.GetPrefix()) // That of an absent subnet contains no address.
		// Terraform plans the port again after its subnet has grown, and requires the same result.
		plan.record.readProvidedValues(func(provided *providedValues) {
			if planned := provided.updatedPrefixes[tenant+"/"+subnet.GetName()]; planned.IsValid() && keepsAddresses(prefix, planned) {
				prefix = planned
			}
		})
		needsAllocation := !slices.ContainsFunc(parseAddresses(requested), prefix.Contains) ||
			slices.ContainsFunc(plan.removedAddresses, prefix.Contains)
		switch index := slices.IndexFunc(unrequested, prefix.Contains); {
		case isAbsent && !plan.prior["subnets"].IsNull(): // Another writer has renamed it, or a host token cannot read it.
		case index >= 0 && (needsAllocation || plan.prior["subnets"].IsNull()):
			if address := unrequested[index].String(); !slices.Contains(allocated, address) {
				allocated = append(allocated, address)
			}
		case needsAllocation:
			missingSubnets = append(missingSubnets, name)
		}
	}
	plan.planned[allocatedAttribute] = excludeAddresses(allocated, requested)
	return missingSubnets, nil
}

// selectFreeAddresses completes allocated_addresses with a free address of each subnet in which the port has none.
func selectFreeAddresses(ctx context.Context, fathom *client.Client, plan *resourcePlan) error {
	missingSubnets, err := planAllocatedAddresses(ctx, fathom, plan)
	if err != nil || len(missingSubnets) == 0 {
		return err
	}
	// Only a creation allocates addresses.
	port := &fathomv1.CreatePort{
		Name: plan.prior.getString("name"), Addresses: listAllAddresses(plan.planned), Subnets: missingSubnets,
	}
	response, err := retryThrottledWrite(ctx, fathom, &fathomv1.WriteRequest{
		Tenant: parseReference(plan.prior.getString("tenant")).name,
		DryRun: true,
		Operations: []*fathomv1.Operation{
			portKind.buildDeletion(port.Name), {Kind: &fathomv1.Operation_CreatePort{CreatePort: port}},
		},
	})
	if err == nil {
		plan.planned[allocatedAttribute] = excludeAddresses(response.Results[1].GetPort().GetAddresses(),
			plan.planned.getStrings("addresses"))
	}
	return err
}

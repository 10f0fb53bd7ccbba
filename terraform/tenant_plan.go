package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model/input"
)

// tenantPlan is the part of a plan that concerns the tenants with one name.
type tenantPlan struct {
	name    string
	current []tenantResource
	entries []recordEntry
	// hasUnknownSubnet is set if a port may use a planned subnet that entries lacks.
	hasUnknownSubnet bool
}

// validateResult returns an error if the plan cannot delete what it should, or its result is invalid. loadedAction
// replaces actionLoad for a tenant or subnet. Other such resources count as deleted, which never causes an error.
func (p tenantPlan) validateResult(loadedAction recordAction) error {
	changes := map[string]recordEntry{}
	for _, entry := range p.entries {
		if entry.Action == actionLoad && (entry.Kind == tenantKind.name || entry.Kind == subnetKind.name) {
			entry.Action = loadedAction
		}
		if entry.Prior.Tenant == p.name {
			changes[fmt.Sprint(entry.Kind, "/", entry.Prior.Name, "/", entry.Prior.ID)] = entry
		}
	}
	// outdated has the current state of each element of updated.
	var unchanged, outdated, updated, emptied []tenantResource
	for _, resource := range p.current {
		entry, found := changes[fmt.Sprint(resource.kindName, "/", resource.name, "/", resource.id)]
		if !found {
			entry, found = changes[resource.kindName+"/"+resource.name+"/0"]
		}
		switch planned := entry.buildResource(resource.id); {
		case !found, entry.Action == actionKeep && entry.Creation == nil:
			resource.isUnchanged = true
			unchanged = append(unchanged, resource)
		case entry.Action != actionKeep:
			emptied = append(emptied, resource)
		default:
			outdated, updated = append(outdated, resource), append(updated, planned)
			if isRenumbered(resource, planned) {
				emptied = append(emptied, resource)
			}
		}
	}
	remaining := slices.Concat(unchanged, updated)
	for _, resource := range emptied {
		if err := requireEmptyResource(resource, remaining, unchanged); err != nil {
			return err
		}
	}
	return cmp.Or(checkRenumberedPorts(outdated, updated), p.validateResources(p.appendCreations(remaining)))
}

func isRenumbered(current, planned tenantResource) bool {
	prefix := planned.getSubnetPrefix()
	return prefix.IsValid() && !keepsAddresses(current.getSubnetPrefix(), prefix)
}

// checkRenumberedPorts refuses a port that would follow its subnet's new prefix by an update. Each needs the other first.
func checkRenumberedPorts(outdated, updated []tenantResource) error {
	for subnetIndex, subnet := range outdated {
		if !isRenumbered(subnet, updated[subnetIndex]) {
			continue
		}
		for portIndex, port := range outdated {
			if port.hasAddressIn(subnet.getSubnetPrefix()) && updated[portIndex].hasAddressIn(updated[subnetIndex].getSubnetPrefix()) {
				return fmt.Errorf("subnet %q: has port %q, so it can only grow; replace that port with -replace", subnet.name, port.name)
			}
		}
	}
	return nil
}

func (p tenantPlan) collectRequestedAddresses() map[netip.Addr]bool {
	isRequested := map[netip.Addr]bool{}
	for _, entry := range p.entries {
		if entry.Planned.Tenant == p.name && entry.Kind == portKind.name {
			for _, address := range parseAddresses(entry.Creation[0].GetCreatePort().GetAddresses()) {
				isRequested[address] = true
			}
		}
	}
	return isRequested
}

func (e recordEntry) buildResource(id uint64) tenantResource {
	if e.HasUnknownValues {
		e.Creation = nil
	}
	return tenantResource{kindName: e.Kind, name: e.Planned.Name, id: id, creation: e.Creation, isAdditionalPort: e.isAdditionalPort}
}

// getOperation returns nil if the resource has unknown values.
func (r tenantResource) getOperation() *fathomv1.Operation {
	if len(r.creation) == 0 {
		return nil
	}
	return r.creation[0]
}

// getSubnetPrefix returns the zero prefix unless the resource is a known subnet.
func (r tenantResource) getSubnetPrefix() netip.Prefix {
	prefix, _ := netip.ParsePrefix(input.Trim(r.getOperation().GetCreateSubnet().GetPrefix()))
	return prefix
}

// keepsAddresses reports whether a subnet with ports can change its prefix from prior to planned.
func keepsAddresses(prior, planned netip.Prefix) bool {
	return planned.Addr() == prior.Addr() && planned.Bits() <= prior.Bits()
}

// requireEmptyResource refuses a tenant with remaining resources, and a subnet with unchanged ports.
func requireEmptyResource(resource tenantResource, remaining, unchanged []tenantResource) error {
	const format = "%s that the plan does not delete, such as %s %q; delete them, or make their configuration refer to " +
		"the id of fathom_tenant and the name of fathom_subnet"
	if resource.kindName == tenantKind.name && len(remaining) > 0 {
		return fmt.Errorf(format, "has resources", remaining[0].kindName, remaining[0].name)
	}
	if prefix := resource.getSubnetPrefix(); prefix.IsValid() {
		for _, port := range unchanged {
			if port.hasAddressIn(prefix) {
				return fmt.Errorf(format, fmt.Sprintf("subnet %q: has ports", resource.name), portKind.name, port.name)
			}
		}
	}
	return nil
}

// hasAddressIn is false unless the resource is a port.
func (r tenantResource) hasAddressIn(prefix netip.Prefix) bool {
	return slices.ContainsFunc(parseAddresses(r.getOperation().GetCreatePort().GetAddresses()), prefix.Contains)
}

// appendCreations omits the creations that the apply has already made, and those that it has recorded again.
func (p tenantPlan) appendCreations(resources []tenantResource) []tenantResource {
	currentIDs, processIDs := map[string]uint64{}, map[string]int{}
	for _, resource := range p.current {
		currentIDs[resource.kindName+"/"+resource.name] = resource.id
	}
	remainingIDs := map[string]uint64{}
	for _, resource := range resources {
		remainingIDs[resource.kindName+"/"+resource.name] = resource.id
	}
	for _, entry := range p.entries {
		if entry.Planned.Tenant != p.name || entry.Action == actionKeep {
			continue
		}
		key := entry.Kind + "/" + entry.Planned.Name
		processIDs[key] = cmp.Or(processIDs[key], entry.ProcessID)
		id := remainingIDs[key]
		isCreated := id != 0 && id == currentIDs[key] && id != entry.Planned.ID
		// A resource with an unknown name may be among the current ones.
		if entry.Planned.Name == "" && entry.Kind != subnetKind.name {
			continue
		}
		if !isCreated && (entry.Action == actionDelete || processIDs[key] == entry.ProcessID) {
			resources = append(resources, entry.buildResource(0))
		}
	}
	return resources
}

// getCreationRank orders resources after those that they need, and ports by their freedom to select addresses.
func (r tenantResource) getCreationRank() int {
	rank := slices.Index([]string{tenantKind.name, subnetKind.name, ruleKind.name, routeKind.name, portKind.name}, r.kindName)
	if port := r.getOperation().GetCreatePort(); allocatesAddresses(port) {
		return rank + 2 - min(len(port.Subnets), 1)
	}
	return rank
}

// splitAllocations precedes each port that has addresses and subnets with one that only claims those addresses.
func splitAllocations(resources []tenantResource) (split []tenantResource) {
	for _, resource := range resources {
		if port := resource.getOperation().GetCreatePort(); len(port.GetAddresses()) > 0 && len(port.GetSubnets()) > 0 {
			claim := resource
			claim.creation = operationList{resource.creation[0].CloneVT()}
			claim.creation[0].GetCreatePort().Subnets = nil
			split, resource.replacesClaim = append(split, claim), true
		}
		split = append(split, resource)
	}
	return split
}

// validateResources creates resources in an in-memory catalog.
func (p tenantPlan) validateResources(resources []tenantResource) error {
	resources = splitAllocations(resources)
	slices.SortStableFunc(resources, func(a, b tenantResource) int { return a.getCreationRank() - b.getCreationRank() })
	shard := catalog.NewShard(1)
	var plannedQuota *fathomv1.Quota
	for _, resource := range resources {
		var result catalog.Result
		var err error
		if _, err := shard.GetPort(p.name, resource.name); resource.replacesClaim && err != nil {
			continue // The refusal of its claim was inconclusive.
		}
		if resource.creation != nil {
			result, err = shard.Write(catalog.Request{Tenant: p.name, Operations: resource.buildCatalogOperations(plannedQuota)})
		}
		// validateAttributes has refused invalid values, so these are unknown ones, or those of an earlier release.
		refusal, isRefusal := errors.AsType[*input.Error](err)
		isUnknown := resource.creation == nil || isRefusal && refusal.Code == input.InvalidArgument
		switch {
		case isUnknown && resource.kindName == tenantKind.name:
			return nil
		case isUnknown:
			p.hasUnknownSubnet = p.hasUnknownSubnet || resource.kindName == subnetKind.name
		case isRefusal && p.hasUnknownSubnet && resource.kindName == portKind.name &&
			refusal.Code != input.AlreadyExists && !strings.HasSuffix(refusal.Field, "name"):
		case isRefusal && resource.isUnchanged && (resource.kindName != routeKind.name || refusal.Code == input.AlreadyExists):
			// The pages of a listing have different versions. Only a route can be refused because of a planned subnet.
		case isRefusal && resource.isAdditionalPort && (refusal.Code == input.NotFound || refusal.Code == input.FailedPrecondition):
		case err != nil:
			return fmt.Errorf("%s %q: %w", resource.kindName, resource.name, removeOperationIndex(refusal))
		case resource.kindName == tenantKind.name:
			plannedQuota = shard.Quota(result.TenantID)
		}
	}
	return nil
}

// buildCatalogOperations returns the resource's creation without its host and next hop. quota does not apply to a
// resource that exists.
func (r tenantResource) buildCatalogOperations(quota *fathomv1.Quota) operationList {
	if r.kindName == tenantKind.name {
		return r.creation
	}
	creation := r.creation[0].CloneVT()
	if port := creation.GetCreatePort(); port != nil {
		port.Host = ""
	}
	if route := creation.GetCreateRoute(); route != nil {
		route.NextHop, creation.ExpectedNextHopId = input.DropNextHop, 0
	}
	if r.replacesClaim {
		return operationList{portKind.buildDeletion(r.name), creation}
	}
	if r.id != 0 {
		quota = &fathomv1.Quota{
			MaxSubnets: catalog.MaxSubnetQuota, MaxPorts: catalog.MaxPortQuota,
			MaxRules: catalog.MaxRuleQuota, MaxRoutes: catalog.MaxRouteQuota,
		}
	}
	return operationList{{Kind: &fathomv1.Operation_UpdateTenant{UpdateTenant: &fathomv1.UpdateTenant{Quota: quota}}}, creation}
}

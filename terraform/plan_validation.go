package main

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// planValidation is the result of validatePlan. It is empty if the plan's record is missing.
type planValidation struct {
	// requestedAddresses has the addresses that the plan gives to ports, by tenant. It lacks the tenants that the token
	// cannot list.
	requestedAddresses map[string]map[netip.Addr]bool
}

// validatePlan returns an error if the plan with entries fails in every order of its changes, some of which may already
// be applied. tenantName is a tenant to which the token may write.
func validatePlan(ctx context.Context, fathom *client.Client, entries []recordEntry, tenantName string) (*planValidation, error) {
	entries = selectFinalEntries(entries)
	markAdditionalPorts(entries)
	if err := validateHosts(ctx, fathom, entries, tenantName); err != nil {
		return nil, err
	}
	validation := &planValidation{requestedAddresses: map[string]map[netip.Addr]bool{}}
	entriesByTenant := map[string][]recordEntry{}
	hasUnknownSubnet := false
	for _, entry := range entries {
		for _, name := range slices.Compact([]string{entry.Prior.Tenant, entry.Planned.Tenant}) {
			entriesByTenant[name] = append(entriesByTenant[name], entry)
		}
		hasUnknownSubnet = hasUnknownSubnet || entry.Kind == subnetKind.name && entry.Creation != nil && entry.Planned.Tenant == ""
	}
	delete(entriesByTenant, "")
	for _, name := range slices.Sorted(maps.Keys(entriesByTenant)) {
		current, err := listTenantResources(ctx, fathom, name)
		if connect.CodeOf(err) == connect.CodePermissionDenied {
			continue
		}
		if err != nil {
			return nil, err
		}
		plan := tenantPlan{name: name, current: current, entries: entriesByTenant[name], hasUnknownSubnet: hasUnknownSubnet}
		if err := plan.validateResult(actionDelete); err != nil && plan.validateResult(actionKeep) != nil {
			return nil, fmt.Errorf("tenant %q: %w", name, err)
		}
		validation.requestedAddresses[name] = plan.collectRequestedAddresses()
	}
	return validation, nil
}

// selectFinalEntries omits superseded entries, and those that change nothing. A resource is not tainted if the plan
// has no creation that could replace it.
func selectFinalEntries(entries []recordEntry) (final []recordEntry) {
	indexes, mayHaveTaint := map[[3]string]int{}, map[string]bool{}
	for _, entry := range entries {
		mayHaveTaint[entry.Kind] = mayHaveTaint[entry.Kind] || entry.Action == ""
		key := [3]string{entry.Kind, entry.Prior.Tenant, entry.Prior.Name}
		if index, found := indexes[key]; !found || entry.Action == "" {
			indexes[key], final = len(final), append(final, entry)
		} else if entry.Action != actionLoad {
			final[index] = entry
		}
	}
	return slices.DeleteFunc(final, func(entry recordEntry) bool {
		return entry.Action == actionKeep && entry.Creation == nil || entry.Action == actionLoad && !mayHaveTaint[entry.Kind]
	})
}

// markAdditionalPorts marks the creations of ports that cannot replace another. They matter only if they conflict with
// other resources: something else in the apply may create their host or subnet.
func markAdditionalPorts(entries []recordEntry) {
	isDeleted := map[string]bool{}
	for _, entry := range entries {
		if entry.Kind == portKind.name && entry.Action == actionLoad {
			return // Any creation may replace this tainted port.
		}
		if entry.Kind == portKind.name && entry.Action == actionDelete {
			isDeleted[entry.Prior.Name] = true
		}
	}
	for index, entry := range entries {
		entries[index].isAdditionalPort = entry.Kind == portKind.name && entry.Action == "" && !isDeleted[entry.Planned.Name]
	}
}

// validateHosts returns the refusal of a replacement's host. The cluster checks a write's hosts before its operations.
func validateHosts(ctx context.Context, fathom *client.Client, entries []recordEntry, tenantName string) error {
	creations := map[string]*fathomv1.Operation{}
	for _, entry := range entries {
		if entry.Creation != nil && !entry.isAdditionalPort {
			creations[entry.Creation[0].GetCreatePort().GetHost()] = entry.Creation[0]
		}
	}
	delete(creations, "")
	for operations := range slices.Chunk(slices.Collect(maps.Values(creations)), input.MaxOperationsPerWrite) {
		_, err := retryThrottledWrite(ctx, fathom, &fathomv1.WriteRequest{Tenant: tenantName, DryRun: true, Operations: operations})
		if getRefusedField(err) == "host" && connect.CodeOf(err) != connect.CodePermissionDenied {
			return err
		}
	}
	return nil
}

package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// planValidation is the result of the one validatePlan of an apply.
type planValidation struct {
	once sync.Once
	// isTenantValid lacks the tenants that the token cannot list, and all if the plan's record is missing.
	isTenantValid map[string]bool
	err           error
}

// validatePlan returns an error if the plan with entries fails in every order of its changes, some of which may already
// be applied. tenantName is a tenant to which the token may write.
func (v *planValidation) validatePlan(ctx context.Context, fathom *client.Client, entries []recordEntry, tenantName string) error {
	entries, v.isTenantValid = selectFinalEntries(entries), map[string]bool{}
	if err := validateHosts(ctx, fathom, entries, tenantName); err != nil {
		return err
	}
	createdNames := inferTenants(entries)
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
		plan := tenantPlan{name: name, current: current, entries: entriesByTenant[name]}
		// A port may be moving to another new tenant than the inferred one.
		plan.hasUnknownSubnet = hasUnknownSubnet || len(createdNames) > 1 && slices.Contains(createdNames, name)
		if err == nil && plan.validateResult(actionKeep) != nil {
			err = plan.validateResult(actionDelete)
		}
		if err != nil {
			return fmt.Errorf("tenant %q: %w", name, err)
		}
		v.isTenantValid[name] = true
	}
	return nil
}

// selectFinalEntries omits superseded entries, and those that change nothing.
func selectFinalEntries(entries []recordEntry) (final []recordEntry) {
	indexes := map[[3]string]int{}
	for _, entry := range entries {
		key := [3]string{entry.Kind, entry.Prior.Tenant, entry.Prior.Name}
		if index, found := indexes[key]; !found || entry.Action == "" {
			indexes[key], final = len(final), append(final, entry)
		} else if entry.Action != actionLoad {
			final[index] = entry
		}
	}
	return slices.DeleteFunc(final, func(entry recordEntry) bool { return entry.Action == actionKeep && entry.Creation == nil })
}

// inferTenants takes an unknown tenant for the successor of the replaced resource's tenant, or else for the only tenant
// that the plan creates. It returns the names of all created tenants.
func inferTenants(entries []recordEntry) (createdNames []string) {
	successors := map[string]string{}
	for _, entry := range entries {
		if entry.Kind == tenantKind.name && entry.Creation != nil && entry.Action != actionKeep {
			successors[cmp.Or(entry.Prior.Name, entry.Planned.Name)] = entry.Planned.Name
			createdNames = append(createdNames, entry.Planned.Name)
		}
	}
	var onlyName string
	if createdNames = slices.Compact(createdNames); len(createdNames) == 1 {
		onlyName = createdNames[0]
	}
	for index, entry := range entries {
		if entry.Kind != tenantKind.name && entry.Creation != nil {
			entries[index].Planned.Tenant = cmp.Or(entry.Planned.Tenant, successors[entry.Prior.Tenant], onlyName)
		}
	}
	return createdNames
}

// validateHosts returns the refusal of a new port's host. The cluster checks a write's hosts before its operations.
func validateHosts(ctx context.Context, fathom *client.Client, entries []recordEntry, tenantName string) error {
	creations := map[string]*fathomv1.Operation{}
	for _, entry := range entries {
		for _, operation := range entry.Creation {
			creations[operation.GetCreatePort().GetHost()] = operation
		}
	}
	delete(creations, "")
	for operations := range slices.Chunk(slices.Collect(maps.Values(creations)), input.MaxOperationsPerWrite) {
		_, err := fathom.Write(ctx, &fathomv1.WriteRequest{Tenant: tenantName, DryRun: true, Operations: operations})
		if getRefusedField(err) == "host" && connect.CodeOf(err) != connect.CodePermissionDenied {
			return err
		}
	}
	return nil
}

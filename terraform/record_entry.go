package main

import (
	"context"
	"encoding/json"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

// resourceIdentity identifies a resource among those of its kind. A tenant is its own Tenant. ID is 0 if it is unknown.
type resourceIdentity struct {
	Tenant string `json:"tenant"`
	Name   string `json:"name"`
	ID     uint64 `json:"id"`
}

func (r *managedResource) getIdentity(values attributes) resourceIdentity {
	return resourceIdentity{input.Trim(r.getTenant(values).name), input.Trim(values.getString("name")), values.getNumericID()}
}

// recordAction is what a plan does with a resource of the state.
type recordAction string

const (
	// actionLoad is the only action of a tainted resource, which Terraform plans as an unrelated creation, and of one
	// that a "removed" block takes out of the state.
	actionLoad   recordAction = "load"
	actionKeep   recordAction = "keep"
	actionDelete recordAction = "delete"
)

// recordEntry is one step in the plan of a resource. A later entry with the same Prior supersedes it.
type recordEntry struct {
	ClusterID string `json:"cluster_id"`
	ProcessID int    `json:"process_id"`
	Kind      string `json:"kind"`
	// Action and Prior are zero for a creation that replaces no known resource.
	Action recordAction     `json:"action,omitzero"`
	Prior  resourceIdentity `json:"prior,omitzero"`
	// ReleasedAddresses lists the addresses that the port Prior gives up.
	ReleasedAddresses []string `json:"released_addresses,omitzero"`
	// Planned has "" for an unknown tenant or name. Its ID is that of the resource which had the name during the plan.
	Planned resourceIdentity `json:"planned,omitzero"`
	// Creation would create the planned resource. It is nil if an update changes none of constrainedAttributes.
	Creation         operationList `json:"creation,omitzero"`
	HasUnknownValues bool          `json:"has_unknown_values,omitzero"`
	// hasNewTenant is set if the attribute tenant is the id of a planned tenant.
	hasNewTenant bool
	// isAdditionalPort is set by markAdditionalPorts.
	isAdditionalPort bool
}

// constrainedAttributes are those on which the validity of other resources depends.
var constrainedAttributes = []string{
	"name", "prefix", "addresses", "subnets", "max_subnets", "max_ports", "max_rules", "max_routes", "delete_default_rule",
}

// operationList has the binary encoding of a WriteRequest in JSON.
type operationList []*fathomv1.Operation

func (l operationList) MarshalJSON() ([]byte, error) {
	encoded, err := (&fathomv1.WriteRequest{Operations: l}).MarshalVT()
	if err != nil {
		return nil, err
	}
	return json.Marshal(encoded)
}

func (l *operationList) UnmarshalJSON(text []byte) error {
	var encoded []byte
	if err := json.Unmarshal(text, &encoded); err != nil {
		return err
	}
	request := &fathomv1.WriteRequest{}
	err := request.UnmarshalVT(encoded)
	*l = request.Operations
	return err
}

// recordDeletion records that the resource prior has left the configuration.
func (r *managedResource) recordDeletion(prior attributes) {
	entry := recordEntry{Kind: r.kind.name, Action: actionDelete, Prior: r.getIdentity(prior)}
	if r.kind == portKind {
		entry.ReleasedAddresses = listAllAddresses(prior)
	}
	r.provider.record.addEntry(entry)
}

// recordUpdate records plan, which has a prior state and may change nothing.
func (r *managedResource) recordUpdate(plan *resourcePlan) {
	if len(plan.replacingPaths) > 0 {
		r.recordDeletion(plan.prior)
		return
	}
	entry := recordEntry{Kind: r.kind.name}
	if changed := r.newPlannedEntry(plan); changed.HasUnknownValues ||
		len(plan.planned.selectChanged(plan.prior, constrainedAttributes...)) > 0 {
		entry = changed
		if port := entry.Creation[0].GetCreatePort(); port != nil {
			port.Addresses, port.Subnets, port.Host = listAllAddresses(plan.planned), nil, ""
			released := attributes{"addresses": excludeAddresses(listAllAddresses(plan.prior), port.Addresses)}
			entry.ReleasedAddresses = released.getStrings("addresses")
		}
	}
	entry.Action, entry.Prior = actionKeep, r.getIdentity(plan.prior)
	r.provider.record.addEntry(entry)
}

// recordCreation records plan and returns its entry. replaced is zero unless plan is known to replace a resource.
func (r *managedResource) recordCreation(ctx context.Context, plan *resourcePlan, replaced resourceIdentity) recordEntry {
	entry := r.newPlannedEntry(plan)
	if replaced.Name != "" {
		entry.Action, entry.Prior = actionDelete, replaced
	}
	if entry.Planned.Tenant != "" && entry.Planned.Name != "" {
		if namesake, err := r.readResource(ctx, plan.planned); err == nil {
			entry.Planned.ID = getMessageID(namesake)
		}
	}
	if name, found := ctx.Value(newTenantKey{}).(string); found {
		entry.Planned.Tenant, entry.hasNewTenant = name, true
	}
	r.provider.record.addEntry(entry)
	return entry
}

func (r *managedResource) newPlannedEntry(plan *resourcePlan) recordEntry {
	return recordEntry{
		Kind:     r.kind.name,
		Planned:  r.getIdentity(plan.planned),
		Creation: r.kind.buildCreation(plan.planned),
		HasUnknownValues: slices.ContainsFunc(constrainedAttributes, func(name string) bool {
			return plan.configured[name] != nil && !plan.configured.isKnown(name)
		}),
	}
}

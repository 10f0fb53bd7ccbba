package main

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model/input"
)

// resourcePlan is the planned creation or update of one resource.
type resourcePlan struct {
	// prior is empty for a creation.
	prior, planned attributes
	// configured is planned without defaults and computed values.
	configured attributes
	// removedAddresses is the private state of removedAddressesKey.
	removedAddresses []netip.Addr
	// record has the changes that are planned before this one.
	record *planRecord
	// replacingPaths lists the attributes whose change replaces the resource.
	replacingPaths path.Paths
}

// ModifyPlan adds what an apply will do beyond the configured attributes, and refuses invalid input before
// a replacement has deleted anything.
func (r *managedResource) ModifyPlan(
	ctx context.Context, request resource.ModifyPlanRequest, response *resource.ModifyPlanResponse,
) {
	result := outcome{private: response.Private, diagnostics: &response.Diagnostics}
	// A failed deletion leaves the check of its plan in the state.
	response.Diagnostics.Append(response.Private.SetKey(ctx, replacementKey, nil)...)
	if request.Plan.Raw.IsNull() {
		r.recordDeletion(getAttributes(ctx, request.State.Get, &response.Diagnostics))
		result.savePrivate(ctx, replacementKey, replacementCheck{RecordName: getRecordName(), RemovalProcessID: os.Getpid()})
		return
	}
	plan := &resourcePlan{
		prior:            getAttributes(ctx, request.State.Get, &response.Diagnostics),
		planned:          getAttributes(ctx, request.Plan.Get, &response.Diagnostics),
		configured:       getAttributes(ctx, request.Config.Get, &response.Diagnostics),
		removedAddresses: result.loadRemovedAddresses(ctx),
		record:           &r.provider.record,
	}
	if len(plan.prior) > 0 {
		r.planIdentity(ctx, plan)
		result.savePrivate(ctx, replacedKey, r.getIdentity(plan.prior))
	}
	if result.isAbsent(ctx) {
		planRecreation(ctx, plan)
	}
	if r.kind.completePlan != nil {
		addError(&response.Diagnostics, "Invalid "+r.kind.name, r.kind.completePlan(ctx, r.provider.client, plan))
	}
	hasChanged := !maps.EqualFunc(plan.planned, plan.prior, attr.Value.Equal)
	if hasChanged {
		addError(&response.Diagnostics, "Invalid "+r.kind.name, r.validateAttributes(plan.planned))
	}
	if len(plan.prior) > 0 {
		r.recordUpdate(plan)
	} else if !response.Diagnostics.HasError() && getCommand() != "destroy" && getCommand() != "refresh" {
		// Those two commands plan creations that they never apply.
		addError(&response.Diagnostics, "Invalid "+r.kind.name, r.planCreation(ctx, plan, result))
	}
	if hasChanged || plan.prior[inForceAttribute].Equal(types.BoolValue(false)) {
		plan.planned[inForceAttribute] = types.BoolUnknown()
	}
	response.RequiresReplace = plan.replacingPaths
	for name, value := range plan.planned {
		response.Diagnostics.Append(response.Plan.SetAttribute(ctx, path.Root(name), value)...)
	}
}

func (r *managedResource) planIdentity(ctx context.Context, plan *resourcePlan) {
	if r.kind != tenantKind && r.getTenant(plan.planned).conflictsWith(r.getTenant(plan.prior)) {
		plan.replacingPaths.Append(path.Root("tenant"))
	}
	switch {
	case plan.planned.hasSameName(plan.prior):
	case r.kind.isRenamable && (r.kind != subnetKind || r.permitsSubnetRename(ctx, plan)):
		plan.planned[idAttribute] = types.StringUnknown()
	default:
		plan.replacingPaths.Append(path.Root("name"))
	}
}

// permitsSubnetRename reports whether the subnet's new name is free, and its planned prefix keeps its addresses.
func (r *managedResource) permitsSubnetRename(ctx context.Context, plan *resourcePlan) bool {
	priorPrefix, _ := input.ParsePrefix("prefix", plan.prior.getString("prefix"))
	plannedPrefix, _ := input.ParsePrefix("prefix", plan.planned.getString("prefix"))
	if !keepsAddresses(priorPrefix, plannedPrefix) {
		return false
	}
	_, err := r.readResource(ctx, plan.planned)
	return connect.CodeOf(err) == connect.CodeNotFound
}

// validPlaceholders stand for strings that are unknown until apply, so that the other attributes are still validated.
var validPlaceholders = attributes{
	"tenant":    types.StringValue("unknown"),
	"name":      types.StringValue("unknown"),
	"prefix":    types.StringValue("192.0.2.0/24"),
	"next_hop":  types.StringValue(input.DropNextHop),
	"direction": types.StringValue("ingress"),
	"action":    types.StringValue("allow"),
	"protocol":  types.StringValue("tcp"),
}

// validateAttributes creates the resource in an empty in-memory catalog, and returns an error that does not depend on state.
func (r *managedResource) validateAttributes(planned attributes) error {
	values := maps.Clone(planned)
	if r.kind == subnetKind && !values.isKnown("prefix") {
		delete(values, "dns_servers") // They must have the address family of the prefix.
	}
	values.replaceUnknown(validPlaceholders)
	operations := r.kind.buildCreation(values)
	// The catalog stops at the first address or subnet, because it has no subnets.
	for _, name := range operations[0].GetCreatePort().GetSubnets() {
		if _, err := input.NormalizeName("subnets", name); err != nil {
			return err
		}
	}
	if r.kind != tenantKind {
		operations = slices.Concat(tenantKind.buildCreation(nil), operations)
	}
	_, err := catalog.NewShard(1).Write(catalog.Request{
		Tenant:     r.getTenant(values).name,
		Operations: operations,
		HostIDs:    map[string]uint64{input.Trim(values.getString("host")): 1},
		DryRun:     true,
	})
	refusal, isRefusal := errors.AsType[*input.Error](err)
	if !isRefusal || refusal.Code != input.InvalidArgument {
		return nil
	}
	return removeOperationIndex(refusal)
}

func removeOperationIndex(refusal *input.Error) error {
	if strings.HasPrefix(refusal.Field, "operations[") {
		_, refusal.Field, _ = strings.Cut(refusal.Field, ".")
	}
	return refusal
}

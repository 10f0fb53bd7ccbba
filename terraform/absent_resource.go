package main

import (
	"context"
	"fmt"
	"maps"
	"reflect"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"github.com/hashicorp/terraform-plugin-go/tftypes"
)

// attemptedNameKey names the private state that holds the new name of the last rename whose outcome was unknown.
const attemptedNameKey = "attempted_name"

// recordAttemptedName follows an update whose outcome is unknown. A resource that keeps its ID is found by that.
func (r *managedResource) recordAttemptedName(ctx context.Context, plan *resourcePlan) {
	if r.kind.isRecreatedByRename && !plan.planned.hasSameName(plan.prior) {
		plan.result.savePrivate(ctx, attemptedNameKey, plan.planned.getString("name"))
	}
}

// reportAbsentResource reports what may remain of a resource that was not found, and whether its deletion is
// in force. A resource with the attempted name is not adopted, because another client may have created it.
func (r *managedResource) reportAbsentResource(ctx context.Context, values attributes, result outcome) (isInForce bool) {
	if r.kind == tenantKind {
		return true
	}
	var attemptedName string
	if result.loadPrivate(ctx, attemptedNameKey, &attemptedName); attemptedName != "" {
		renamed := maps.Clone(values)
		renamed["name"] = types.StringValue(attemptedName)
		if _, err := r.readResource(ctx, renamed); connect.CodeOf(err) != connect.CodeNotFound {
			// A destroy discards the warnings of its refresh.
			result.diagnostics.AddError("The "+r.kind.name+" may exist outside Terraform", fmt.Sprintf(
				"the outcome of its rename was unknown; to manage or destroy it, remove it from the state and import %q", renamed.formatImportID()))
		}
	}
	_, err := r.provider.getCurrentVersion(ctx, r.getTenant(values).name)
	return err != nil || r.refreshTenantWait(ctx, values, result)
}

// absentKey names the private state that marks a deleted resource whose deletion is not in force.
const absentKey = "absent"

func (o outcome) isAbsent(ctx context.Context) (isAbsent bool) {
	o.loadPrivate(ctx, absentKey, &isAbsent)
	return isAbsent
}

// refreshAbsentResource keeps a resource in the state until its deletion is in force. A destroy discards the warnings of
// its refresh, so Delete has to repeat them.
func (r *managedResource) refreshAbsentResource(ctx context.Context, values attributes, result outcome) {
	isImport := values[inForceAttribute].IsNull()
	if r.reportAbsentResource(ctx, values, result) || isImport {
		result.state.RemoveResource(ctx)
		return
	}
	values[inForceAttribute] = types.BoolValue(false)
	result.savePrivate(ctx, absentKey, true)
	result.saveState(ctx, values)
}

// planRecreation turns the update of an absent resource into a creation. prevent_destroy would refuse a replacement.
// As in any creation, the cluster assigns each computed attribute that has neither a configured value nor a default.
func (r *managedResource) planRecreation(ctx context.Context, plan *resourcePlan) {
	plan.prior = nil
	plan.planned[idAttribute] = types.StringUnknown()
	for name, definition := range r.kind.definitions {
		if value := plan.configured[name]; value.IsNull() && definition.IsComputed() && reflect.ValueOf(definition).FieldByName("Default").IsNil() {
			// Every type has an unknown value.
			unknown := tftypes.NewValue(value.Type(ctx).TerraformType(ctx), tftypes.UnknownValue)
			plan.planned[name], _ = value.Type(ctx).ValueFromTerraform(ctx, unknown)
		}
	}
}

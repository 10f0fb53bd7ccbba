package main

import (
	"context"
	"fmt"
	"maps"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/types"
)

// attemptedNameKey names the private state that holds the new name of the last rename whose outcome was unknown.
const attemptedNameKey = "attempted_name"

// recordAttemptedName follows an update whose outcome is unknown.
func (o outcome) recordAttemptedName(ctx context.Context, update change) {
	if !update.planned.hasSameName(update.prior) {
		o.savePrivate(ctx, attemptedNameKey, update.planned.getString("name"))
	}
}

// reportAbsentResource reports what may remain of a resource that leaves the state because it was not found.
// A resource with the attempted name is not adopted, because another client may have created it.
func (r *managedResource) reportAbsentResource(ctx context.Context, values attributes, result outcome) {
	if r.kind == tenantKind {
		return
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
	if _, err := r.provider.getCurrentVersion(ctx, r.getTenant(values).name); err == nil {
		r.refreshTenantWait(ctx, values, result)
	}
}

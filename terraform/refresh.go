package main

import (
	"context"
	"fmt"
	"maps"
	"time"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-framework/types"
)

func (r *managedResource) Read(ctx context.Context, request resource.ReadRequest, response *resource.ReadResponse) {
	values := getAttributes(ctx, request.State.Get, &response.Diagnostics)
	result := outcome{&response.State, response.Private, &response.Diagnostics}
	current, err := r.readResource(ctx, values)
	isRenamed := false
	if connect.CodeOf(err) == connect.CodeNotFound || err == nil && getMessageID(current) != values.getNumericID() {
		renamed, findErr := r.findRenamedResource(ctx, values)
		if isRenamed = renamed != nil; isRenamed || findErr != nil {
			current, err = renamed, findErr
		}
	}
	if connect.CodeOf(err) == connect.CodeNotFound {
		r.refreshAbsentResource(ctx, values, result)
		return
	}
	if addError(&response.Diagnostics, "The read failed", err) {
		return
	}
	if id := values.getNumericID(); id != 0 && id != getMessageID(current) {
		response.Diagnostics.AddWarning("The "+r.kind.name+" was deleted outside Terraform", fmt.Sprintf(
			"another %s has taken its name; to manage that one, import %q", r.kind.name, values.formatImportID()))
		response.State.RemoveResource(ctx)
		return
	}
	result.deletePrivate(ctx, absentKey)
	if isRenamed {
		values["name"] = types.StringValue(getMessageName(current))
	}
	stored := maps.Clone(values)
	canonical := canonicalForm{}
	result.loadPrivate(ctx, canonicalKey, &canonical)
	for name, value := range readMessage(current.ProtoReflect(), r.kind.definitions) {
		// Only an attribute that can be configured may have another spelling than the cluster's.
		definition := r.kind.definitions[name]
		if value.String() != canonical[name] || !definition.IsOptional() && !definition.IsRequired() {
			values[name] = value
			canonical[name] = value.String()
		}
	}
	if r.kind.readOther != nil {
		addError(&response.Diagnostics, "The read failed", r.kind.readOther(ctx, r.provider.client, values, current, result))
	}
	values.setID(getMessageID(current))
	if isRenamed || len(values.selectSettings().selectChanged(stored)) > 0 {
		// The version of an import, of drift or of a write with an unknown outcome is not known.
		result.savePrivate(ctx, waitKey, versionWait{})
		values[inForceAttribute] = types.BoolValue(false)
	}
	timeout := r.provider.waitTimeout
	if !r.refreshTenantWait(ctx, values, result) {
		timeout = 0
	}
	// The plan shows in_force, so the error is not reported.
	if err := r.updateInForce(ctx, values, timeout, result); connect.CodeOf(err) == connect.CodeFailedPrecondition {
		// A restore discarded the version, and values has the restored state.
		result.savePrivate(ctx, waitKey, versionWait{})
		_ = r.updateInForce(ctx, values, timeout, result)
	}
	result.savePrivate(ctx, canonicalKey, canonical)
	result.saveState(ctx, values)
}

// refreshTenantWait warns if the current version of the resource's tenant is not in force. A tenant then waits for it.
func (r *managedResource) refreshTenantWait(ctx context.Context, values attributes, result outcome) (isInForce bool) {
	name := r.getTenant(values).name
	wait, isFirst, err := r.provider.waitForTenant(ctx, name)
	if err != nil && isFirst {
		result.diagnostics.AddWarning(fmt.Sprintf("The last change of tenant %q is not in force", name), err.Error())
	}
	if err != nil && r.kind == tenantKind {
		result.savePrivate(ctx, waitKey, wait)
		values[inForceAttribute] = types.BoolValue(false)
	}
	return err == nil
}

// updateInForce waits unless in_force is true, and sets it. Without the version of the resource's last write, it waits
// for the tenant's current one. The error is the reason why in_force is false.
func (r *managedResource) updateInForce(
	ctx context.Context, values attributes, timeout time.Duration, result outcome,
) (err error) {
	if values.getBool(inForceAttribute) {
		return nil
	}
	var wait versionWait
	result.loadPrivate(ctx, waitKey, &wait)
	if wait.Version == 0 {
		wait, err = r.provider.getCurrentVersion(ctx, r.getTenant(values).name)
		result.savePrivate(ctx, waitKey, wait)
	}
	if err == nil {
		err = r.provider.waitUntilInForce(ctx, wait, timeout)
	}
	values[inForceAttribute] = types.BoolValue(err == nil)
	return err
}

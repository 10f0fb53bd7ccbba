package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/types"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// replacedKey names the private state that holds a replacedResource. Terraform plans a replacement as an update and
// then as a creation, and passes the private state of the first plan to the second.
const replacedKey = "replaced"

// replacedResource identifies the resource that a planned creation replaces.
type replacedResource struct {
	Tenant string `json:"tenant"`
	Name   string `json:"name"`
}

// dryRunKey names the private state of a planned replacement that holds its successful dry run, which Delete repeats.
const dryRunKey = "replacement_dry_run"

// validateReplacement returns the error with which the cluster would refuse plan, a creation, once replaced is deleted.
// Otherwise it returns the dry run that succeeded, or nil if none applies.
func (r *managedResource) validateReplacement(
	ctx context.Context, replaced replacedResource, plan *resourcePlan,
) (*fathomv1.WriteRequest, error) {
	for _, name := range plan.configured.listNames() {
		switch {
		case plan.configured.isKnown(name):
		case r.kind != portKind:
			return nil, nil
		case name != "tenant":
			return nil, fmt.Errorf("%s: is unknown until apply, so port %q would be deleted before its replacement is "+
				"validated; first apply its dependencies with -target", name, replaced.Name)
		}
	}
	planned := &r.provider.planned
	request := &fathomv1.WriteRequest{Tenant: input.Trim(r.getTenant(plan.planned).name), DryRun: true}
	creation := r.kind.buildCreation(plan.planned)
	creation[0].ExpectedNextHopId = 0
	if r.kind != tenantKind && (request.Tenant == "" || planned.createsTenant(request.Tenant)) {
		port := creation[0].GetCreatePort()
		if port == nil {
			return nil, nil
		}
		if err := planned.checkProvided(port); err != nil {
			return nil, err
		}
		// The old tenant shows whether the host and the token's access are valid.
		request.Tenant, port.Name, port.Addresses, port.Subnets = replaced.Tenant, replaced.Name, nil, nil
	}
	if request.Tenant == replaced.Tenant {
		request.Operations = []*fathomv1.Operation{r.kind.buildDeletion(replaced.Name)}
		// A refused deletion depends on other deletions of the plan, or will delete nothing.
		if _, err := r.provider.client.Write(ctx, request); errors.Is(err, client.ErrRefused) || r.kind == tenantKind {
			return nil, nil
		}
	}
	request.Operations = append(request.Operations, creation...)
	for {
		switch _, err := r.provider.client.Write(ctx, request); {
		case err == nil:
			return request, nil
		case planned.mayRaiseQuota(request.Tenant, err):
			return nil, nil
		case !planned.omitProvidedValues(connect.CodeOf(err), creation[0]):
			return nil, fmt.Errorf("the replacement of %q would fail after its deletion: %w; if another change of this "+
				"plan makes it valid, first apply that with -target", replaced.Name, err)
		}
	}
}

// findReplacedPort returns the existing port that has the name of a planned one. That finds a tainted port
// without a refresh.
func (r *managedResource) findReplacedPort(ctx context.Context, planned attributes) replacedResource {
	if r.kind == portKind && planned.isKnown("tenant") && planned.isKnown("name") {
		if _, err := r.readResource(ctx, planned); err == nil {
			return replacedResource{r.getTenant(planned).name, planned.getString("name")}
		}
	}
	return replacedResource{}
}

// buildIdentity returns the attributes that name replaced.
func (r *managedResource) buildIdentity(replaced replacedResource) attributes {
	identity := attributes{"name": types.StringValue(replaced.Name)}
	if r.kind != tenantKind {
		identity["tenant"] = types.StringValue(replaced.Tenant)
	}
	return identity
}

// dependsOnPlannedSubnet reports whether plan may create a port in a changed subnet of the tenant of dryRun, which may be nil.
func (r *managedResource) dependsOnPlannedSubnet(plan *resourcePlan, dryRun *fathomv1.WriteRequest) bool {
	planned, tenant := &r.provider.planned, r.getTenant(plan.planned).name
	return r.kind == portKind && dryRun != nil && dryRun.Tenant == tenant && !planned.createsTenant(tenant) &&
		(len(plan.planned.getStrings("subnets"))+len(plan.planned.getStrings("addresses")) == 0 ||
			planned.omitProvidedValues(connect.CodeFailedPrecondition, r.kind.buildCreation(plan.planned)[0]))
}

func (r *managedResource) planReplacement(
	ctx context.Context, replaced replacedResource, plan *resourcePlan, result outcome,
) error {
	planned := &r.provider.planned
	getDeletionRecord().addResource(r.kind, r.buildIdentity(replaced))
	planned.addRelease(r.kind, r.buildIdentity(replaced))
	if r.kind == subnetKind {
		planned.addSubnetDeletion(replaced)
	}
	request, err := r.validateReplacement(ctx, replaced, plan)
	var occupiedSubnets []string
	if err == nil && r.dependsOnPlannedSubnet(plan, request) {
		occupiedSubnets, err = planned.validateSubnets(ctx, r.provider.client, request)
	}
	if err != nil {
		return err
	}
	conditions, err := r.listEmptinessConditions(ctx, replaced, plan, occupiedSubnets)
	if err != nil {
		return err
	}
	result.savePrivate(ctx, emptinessKey, conditions)
	encoded, err := request.MarshalVT()
	result.savePrivate(ctx, dryRunKey, encoded)
	return err
}

// repeatDryRun returns an error if a deletion is part of a replacement that has become invalid since its plan.
func (r *managedResource) repeatDryRun(ctx context.Context, result outcome) error {
	var encoded []byte
	result.loadPrivate(ctx, dryRunKey, &encoded)
	request := &fathomv1.WriteRequest{}
	if err := request.UnmarshalVT(encoded); err != nil || !request.DryRun {
		return err
	}
	_, err := r.provider.client.Write(ctx, request)
	if connect.CodeOf(err) == connect.CodeNotFound && strings.Contains(err.Error(), "operations[0].name") {
		return nil // Another writer has deleted the resource.
	}
	return err
}

package main

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// tenantResource is a tenant, or one of its resources other than the default rule.
type tenantResource struct {
	kindName, name string
	// id is 0 until the resource is created.
	id uint64
	// creation has at least the constrainedAttributes, or is nil if one of them is unknown.
	creation operationList
	// replacesClaim is set by splitAllocations.
	replacesClaim bool
	// isAdditionalPort is that of the resource's recordEntry.
	isAdditionalPort bool
	// isUnchanged is set if the plan keeps the resource as it is listed.
	isUnchanged bool
}

// listTenantResources returns none for an absent tenant.
func listTenantResources(ctx context.Context, fathom *client.Client, name string) (resources []tenantResource, _ error) {
	tenant, err := fathom.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: name})
	addResource := func(kind *resourceKind, name string, id uint64, creation *fathomv1.Operation) {
		resources = append(resources, tenantResource{kindName: kind.name, name: name, id: id, creation: operationList{creation}})
	}
	addRoute := func(route *fathomv1.Route) {
		created := &fathomv1.Route{Name: route.Name, Prefix: route.Prefix}
		addResource(routeKind, route.Name, route.Id, &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRoute{CreateRoute: created}})
	}
	addPort := func(port *fathomv1.Port) {
		created := &fathomv1.CreatePort{Name: port.Name, Addresses: port.Addresses}
		addResource(portKind, port.Name, port.Id, &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: created}})
	}
	addSubnet := func(subnet *fathomv1.Subnet) {
		created := &fathomv1.Subnet{Name: subnet.Name, Prefix: subnet.Prefix}
		addResource(subnetKind, subnet.Name, subnet.Id, &fathomv1.Operation{Kind: &fathomv1.Operation_CreateSubnet{CreateSubnet: created}})
	}
	defaultRuleDeletion := operationList{ruleKind.buildDeletion(input.DefaultRuleName)}
	addRule := func(rule *fathomv1.FirewallRule) {
		if rule.Name == input.DefaultRuleName {
			defaultRuleDeletion = nil
			return
		}
		created := &fathomv1.FirewallRule{Name: rule.Name, Direction: rule.Direction, Action: rule.Action}
		addResource(ruleKind, rule.Name, rule.Id, &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: created}})
	}
	if err == nil {
		err = errors.Join(
			visitResources(ctx, name, fathom.ListRoutes, (*fathomv1.ListRoutesResponse).GetRoutes, addRoute),
			visitResources(ctx, name, fathom.ListPorts, (*fathomv1.ListPortsResponse).GetPorts, addPort),
			visitResources(ctx, name, fathom.ListSubnets, (*fathomv1.ListSubnetsResponse).GetSubnets, addSubnet),
			visitResources(ctx, name, fathom.ListRules, (*fathomv1.ListRulesResponse).GetRules, addRule))
	}
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, nil
	}
	creation := operationList{{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Quota: tenant.GetQuota()}}}}
	return append(resources, tenantResource{
		kindName: tenantKind.name, name: name, id: tenant.GetId(), creation: slices.Concat(creation, defaultRuleDeletion),
	}), err
}

func visitResources[Page interface{ GetNextPageToken() string }, Resource any](
	ctx context.Context, tenant string, fetchPage func(context.Context, *fathomv1.ListRequest) (Page, error),
	getResources func(Page) []Resource, visit func(Resource),
) error {
	for request := (&fathomv1.ListRequest{Tenant: tenant}); ; {
		page, err := fetchPage(ctx, request)
		if err != nil {
			return err
		}
		for _, resource := range getResources(page) {
			visit(resource)
		}
		if request.PageToken = page.GetNextPageToken(); request.PageToken == "" {
			return nil
		}
	}
}

package main

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// emptinessKey names the private state of a planned replacement that lists its emptinessCondition values.
const emptinessKey = "replacement_emptiness"

// emptinessCondition is a tenant or subnet that a plan deletes or renumbers before it creates a replacement. That fails
// unless the plan deletes all of its resources, which is known only at apply.
type emptinessCondition struct {
	Record deletionRecord `json:"record"`
	Tenant string         `json:"tenant"`
	// SelectsRecordedSubnets makes the condition that of each subnet in Record, which a port's plan may precede.
	SelectsRecordedSubnets bool `json:"selects_recorded_subnets"`
	// Subnet, SubnetID and Prefix are zero for a whole tenant.
	Subnet   string `json:"subnet"`
	SubnetID uint64 `json:"subnet_id"`
	Prefix   string `json:"prefix"`
}

// listEmptinessConditions returns the conditions for the replacement of replaced. subnetNames are the subnets of the
// planned tenant that must lose their ports.
func (r *managedResource) listEmptinessConditions(
	ctx context.Context, replaced replacedResource, plan *resourcePlan, subnetNames []string,
) (conditions []emptinessCondition, _ error) {
	record, tenant := getDeletionRecord(), r.getTenant(plan.planned).name
	// The record also has the tenants of provider aliases for other clusters.
	leavesTenant := tenant != replaced.Tenant || r.provider.planned.createsTenant(tenant)
	if r.kind != tenantKind && leavesTenant && record.hasResource(tenantKind, "", replaced.Tenant) {
		conditions = append(conditions, emptinessCondition{Record: record, Tenant: replaced.Tenant})
	}
	if r.kind == portKind {
		conditions = append(conditions, emptinessCondition{Record: record, Tenant: replaced.Tenant, SelectsRecordedSubnets: true})
	}
	for _, name := range subnetNames {
		subnet, err := r.provider.client.GetSubnet(ctx, &fathomv1.GetRequest{Tenant: tenant, Name: name})
		if err != nil {
			return nil, err
		}
		conditions = append(conditions, emptinessCondition{record, tenant, false, subnet.Name, subnet.Id, subnet.Prefix})
	}
	return conditions, nil
}

// checkEmptiness returns an error if a deletion is part of a replacement whose conditions do not hold. Each condition is
// evaluated once in an apply, before the first deletion that depends on it.
func (r *managedResource) checkEmptiness(ctx context.Context, result outcome) error {
	var conditions []emptinessCondition
	result.loadPrivate(ctx, emptinessKey, &conditions)
	for _, condition := range conditions {
		getResult, _ := r.provider.emptinessResults.LoadOrStore(condition,
			sync.OnceValue(func() error { return condition.checkResources(ctx, r.provider.client) }))
		if err := getResult.(func() error)(); err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
	}
	return nil
}

func (c emptinessCondition) checkResources(ctx context.Context, fathom *client.Client) error {
	if c.SelectsRecordedSubnets {
		return c.checkRecordedSubnets(ctx, fathom)
	}
	prefix, _ := netip.ParsePrefix(c.Prefix) // It is unused for a whole tenant.
	if c.Subnet != "" {
		subnet, err := fathom.GetSubnet(ctx, &fathomv1.GetRequest{Tenant: c.Tenant, Name: c.Subnet})
		if err != nil || subnet.Id != c.SubnetID || subnet.Prefix != c.Prefix {
			return err
		}
	}
	err := checkPages(ctx, c, portKind, fathom.ListPorts, func(page *fathomv1.ListPortsResponse) []*fathomv1.Port {
		return slices.DeleteFunc(page.Ports, func(port *fathomv1.Port) bool {
			return c.Subnet != "" && !slices.ContainsFunc(parseAddresses(port.Addresses), prefix.Contains)
		})
	})
	if err != nil || c.Subnet != "" {
		return err
	}
	if err := checkPages(ctx, c, subnetKind, fathom.ListSubnets, (*fathomv1.ListSubnetsResponse).GetSubnets); err != nil {
		return err
	}
	if err := checkPages(ctx, c, routeKind, fathom.ListRoutes, (*fathomv1.ListRoutesResponse).GetRoutes); err != nil {
		return err
	}
	return checkPages(ctx, c, ruleKind, fathom.ListRules, func(page *fathomv1.ListRulesResponse) []*fathomv1.FirewallRule {
		return slices.DeleteFunc(page.Rules, func(rule *fathomv1.FirewallRule) bool { return rule.Name == input.DefaultRuleName })
	})
}

func (c emptinessCondition) checkRecordedSubnets(ctx context.Context, fathom *client.Client) error {
	for _, name := range c.Record.listNames(subnetKind, c.Tenant) {
		subnet, err := fathom.GetSubnet(ctx, &fathomv1.GetRequest{Tenant: c.Tenant, Name: name})
		if err == nil {
			err = emptinessCondition{c.Record, c.Tenant, false, subnet.Name, subnet.Id, subnet.Prefix}.checkResources(ctx, fathom)
		}
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
	}
	return nil
}

// checkPages returns an error for the first result of selectResources that is not in the record of condition.
func checkPages[Page interface{ GetNextPageToken() string }, Resource interface{ GetName() string }](
	ctx context.Context, condition emptinessCondition, kind *resourceKind,
	fetchPage func(context.Context, *fathomv1.ListRequest) (Page, error), selectResources func(Page) []Resource,
) error {
	for request := (&fathomv1.ListRequest{Tenant: condition.Tenant}); ; {
		page, err := fetchPage(ctx, request)
		if err != nil {
			return err
		}
		for _, resource := range selectResources(page) {
			if !condition.Record.hasResource(kind, condition.Tenant, resource.GetName()) {
				return condition.newViolationError(kind, resource.GetName())
			}
		}
		if request.PageToken = page.GetNextPageToken(); request.PageToken == "" {
			return nil
		}
	}
}

func (c emptinessCondition) newViolationError(kind *resourceKind, name string) error {
	subject := fmt.Sprintf("tenant %q: has resources", c.Tenant)
	if c.Subnet != "" {
		subject = fmt.Sprintf("subnet %q: has ports", c.Subnet)
	}
	if _, err := os.Stat(c.Record.getDirectory()); err != nil {
		return fmt.Errorf("%s, and the list of those that the plan deletes is unreadable: %w; copy %s from the "+
			"directory in which the plan was made, or plan again here", subject, err, getDeletionRecordRoot())
	}
	return fmt.Errorf("%s that the plan does not delete, such as %s %q; delete them, or make their configuration "+
		"refer to the id of fathom_tenant and the name of fathom_subnet", subject, kind.name, name)
}

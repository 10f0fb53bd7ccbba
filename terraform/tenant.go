package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

const (
	defaultRuleAttribute  = "default_rule"
	forceReplaceAttribute = "force_replace"
)

var defaultRule = input.NewDefaultRule(feature.Latest)

var tenantKind = &resourceKind{
	name: "tenant",
	definitions: map[string]schema.Attribute{
		"delete_default_rule": newFlag("Deletes the rule allow-internal, so that only the tenant's own rules admit traffic."),
		defaultRuleAttribute: schema.StringAttribute{
			Computed:    true,
			Description: `The fields of the rule allow-internal, or "" if it is deleted. An apply restores them.`,
		},
		// Without a default, a state that lacks this attribute equals a configuration that omits it.
		forceReplaceAttribute: schema.BoolAttribute{
			Optional:    true,
			Description: "Permits a new name although the tenant has ports. That deletes and recreates all of its resources.",
		},
		"max_subnets":           newQuota(),
		"max_ports":             newQuota(),
		"max_rules":             newQuota(),
		"max_routes":            newQuota(),
		"max_writes_per_second": newQuota(),
	},
	get: func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error) {
		return fathom.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: request.Name})
	},
	readOther: func(ctx context.Context, fathom *client.Client, values attributes, _ proto.Message, _ outcome) error {
		rule, err := findDefaultRule(ctx, fathom, values.getString("name"))
		values["delete_default_rule"] = types.BoolValue(rule == nil)
		values[defaultRuleAttribute] = describeRule(rule)
		return err
	},
	planRename: planTenantRename,
	completePlan: func(_ context.Context, _ *client.Client, plan *resourcePlan) error {
		switch {
		case !plan.planned.isKnown("delete_default_rule"):
			plan.planned[defaultRuleAttribute] = types.StringUnknown()
		case plan.planned.getBool("delete_default_rule"):
			plan.planned[defaultRuleAttribute] = describeRule(nil)
		default:
			plan.planned[defaultRuleAttribute] = describeRule(defaultRule)
		}
		return nil
	},
	buildCreation: func(planned attributes) []*fathomv1.Operation {
		creation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{}}}
		initial := attributes{defaultRuleAttribute: describeRule(defaultRule)}
		return append([]*fathomv1.Operation{creation}, buildTenantUpdate(planned, initial)...)
	},
	buildUpdate: buildTenantUpdate,
	buildDeletion: func(string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{}}}
	},
	checkDeletion: requireEmptyTenant,
}

// planTenantRename replaces the tenant, because its name selects its shard. Terraform deletes the tenant's ports before
// it can learn whether the replacement succeeds, so that needs force_replace.
func planTenantRename(ctx context.Context, provider *fathomProvider, plan *resourcePlan) (isReplacement bool, _ error) {
	if plan.planned.getBool(forceReplaceAttribute) {
		return true, nil
	}
	tenant, err := provider.client.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: plan.prior.getString("name")})
	if err != nil || tenant.PortCount == 0 {
		return true, ignoreNotFound(err)
	}
	return true, fmt.Errorf("name %s: a new name replaces tenant %q and deletes its %d ports; keep the name, or set "+
		"%s = true", plan.planned["name"], tenant.Name, tenant.PortCount, forceReplaceAttribute)
}

// findDefaultRule returns nil if the tenant lacks the rule.
func findDefaultRule(ctx context.Context, fathom *client.Client, tenant string) (*fathomv1.FirewallRule, error) {
	rule, err := fathom.GetRule(ctx, &fathomv1.GetRequest{Tenant: tenant, Name: input.DefaultRuleName})
	return rule, ignoreNotFound(err)
}

// describeRule returns the fields that rule sets, or "" if it is nil.
func describeRule(rule *fathomv1.FirewallRule) types.String {
	var fields []string
	values := readMessage(rule.ProtoReflect(), ruleKind.definitions)
	for _, name := range input.RuleFields {
		if rule != nil && !values[name].IsNull() {
			fields = append(fields, name+"="+strings.ReplaceAll(values[name].String(), `"`, ""))
		}
	}
	return types.StringValue(strings.Join(fields, " "))
}

func buildTenantUpdate(planned, prior attributes) (operations []*fathomv1.Operation) {
	quotas := planned.selectChanged(prior, "max_subnets", "max_ports", "max_rules", "max_routes",
		"max_writes_per_second")
	if len(quotas) > 0 {
		update := &fathomv1.UpdateTenant{Quota: fillMessage(&fathomv1.Quota{}, quotas)}
		operations = append(operations,
			&fathomv1.Operation{Kind: &fathomv1.Operation_UpdateTenant{UpdateTenant: update}})
	}
	if len(planned.selectChanged(prior, defaultRuleAttribute)) == 0 {
		return operations
	}
	if !prior.getBool("delete_default_rule") {
		operations = append(operations, ruleKind.buildDeletion(input.DefaultRuleName))
	}
	if !planned.getBool("delete_default_rule") {
		operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: defaultRule}})
	}
	return operations
}

// requireEmptyTenant makes deletion conditional on a version at which the tenant has no resource but its default rule.
// Terraform deletes the resources in its plan first, so any others are not in the plan.
func requireEmptyTenant(ctx context.Context, fathom *client.Client, deletion *fathomv1.WriteRequest, _ outcome) error {
	tenant, err := fathom.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: deletion.Tenant})
	if err != nil {
		return err
	}
	deletion.ExpectedVersion = &tenant.Version
	rule, err := findDefaultRule(ctx, fathom, tenant.Name)
	if rule != nil {
		tenant.RuleCount--
	}
	// The write answers NOT_FOUND for a tenant with another ID.
	isOther := deletion.ExpectedTenantId != 0 && deletion.ExpectedTenantId != tenant.Id
	if err != nil || isOther || tenant.SubnetCount+tenant.PortCount+tenant.RuleCount+tenant.RouteCount == 0 {
		return err
	}
	return fmt.Errorf("tenant %q: has %d subnets, %d ports, %d rules and %d routes that the plan does not delete; "+
		"delete them, or set their tenant attribute to the id of fathom_tenant", tenant.Name,
		tenant.SubnetCount, tenant.PortCount, tenant.RuleCount, tenant.RouteCount)
}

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
	definitions: addQuotas(map[string]schema.Attribute{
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
	}),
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

// listQuotaNames returns the fields of a quota in the API, each of which is an attribute of a tenant.
func listQuotaNames() (names []string) {
	fields := (&fathomv1.Quota{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		names = append(names, string(fields.Get(index).Name()))
	}
	return names
}

func addQuotas(definitions map[string]schema.Attribute) map[string]schema.Attribute {
	for _, name := range listQuotaNames() {
		definitions[name] = newQuota()
	}
	return definitions
}

// planTenantRename replaces the tenant, because its name selects its shard. Terraform deletes the tenant's ports before
// it can learn whether the replacement succeeds, so that needs force_replace. The commands "destroy" and
// "refresh" also plan the configuration first, and the protocol does not name the command, so they get the error too.
func planTenantRename(ctx context.Context, provider *fathomProvider, plan *resourcePlan) (isReplacement bool, _ error) {
	if plan.planned.getBool(forceReplaceAttribute) {
		return true, nil
	}
	tenant, err := provider.client.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: plan.prior.getString("name")})
	if err != nil || tenant.PortCount == 0 {
		return true, ignoreNotFound(err)
	}
	return true, fmt.Errorf("name %s: a new name replaces tenant %q and deletes its %d ports; keep the name, or set "+
		"%s = true; to destroy it, add -refresh=false", plan.planned["name"], tenant.Name, tenant.PortCount, forceReplaceAttribute)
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
	quotas := planned.selectChanged(prior, listQuotaNames()...)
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
	counts := describeResourceCounts(tenant)
	if err != nil || isOther || counts == "" {
		return err
	}
	return fmt.Errorf("tenant %q: has %s that the plan does not delete; "+
		"delete them, or set their tenant attribute to the id of fathom_tenant", tenant.Name, counts)
}

// describeResourceCounts returns a phrase such as "1 subnets, 2 ports and 3 rules", or "" if every count is 0. It reads
// every field KIND_count, so that the resources of a new kind prevent a deletion too.
func describeResourceCounts(tenant *fathomv1.Tenant) string {
	var counts []string
	fields := tenant.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if noun, isCount := strings.CutSuffix(string(field.Name()), "_count"); isCount && tenant.ProtoReflect().Has(field) {
			if strings.HasSuffix(noun, "s") {
				noun += "e"
			}
			counts = append(counts, fmt.Sprintf("%d %ss", tenant.ProtoReflect().Get(field).Uint(), strings.ReplaceAll(noun, "_", " ")))
		}
	}
	if len(counts) < 2 {
		return strings.Join(counts, "")
	}
	return strings.Join(counts[:len(counts)-1], ", ") + " and " + counts[len(counts)-1]
}

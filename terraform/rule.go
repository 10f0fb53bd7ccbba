package main

import (
	"context"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringdefault"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

var ruleKind = &resourceKind{
	name: "rule",
	definitions: map[string]schema.Attribute{
		"tenant":    tenantAttribute,
		"direction": newRequiredString(`"ingress" or "egress".`),
		"action":    newRequiredString(`"allow" or "deny".`),
		"priority":  newNumber("The lowest number wins, and deny wins a tie.", 1000, 65535),
		"protocol": refuseEmptyString(schema.StringAttribute{
			Optional:    true,
			Computed:    true,
			Default:     stringdefault.StaticString("any"),
			Description: "The name or number of an IP protocol.",
		}),
		"ports":           newMatchSet(`Destination ports, such as "22" or "8000-8999".`),
		"remote_prefixes": newMatchSet(`The peer's prefixes; "internal" stands for the tenant's subnets, and "external" for the outside.`),
		"remote_tags":     newMatchSet("The peer's tags."),
		"target_tags":     newMatchSet("The tags of the ports that the rule applies to."),
	},
	placeholders: attributes{
		"direction": types.StringValue("ingress"), "action": types.StringValue("allow"), "protocol": types.StringValue("tcp"),
	},
	get: func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error) {
		return fathom.GetRule(ctx, request)
	},
	buildCreation: func(planned attributes) []*fathomv1.Operation {
		rule := fillMessage(&fathomv1.FirewallRule{}, planned)
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}}
	},
	buildUpdate: func(planned, prior attributes) []*fathomv1.Operation {
		changed := planned.selectSettings().selectChanged(prior)
		rule := fillMessage(&fathomv1.FirewallRule{Name: planned.getString("name")}, changed)
		// The schema refuses an empty set, so a cleared match list is one that the configuration omits.
		update := &fathomv1.UpdateRule{Rule: rule, UpdateFields: changed.listNames(), AllowMatchAll: true}
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdateRule{UpdateRule: update}}}
	},
	buildDeletion: func(name string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: name}}}
	},
	isRecreatedByRename: true,
	completePlan: func(_ context.Context, _ *client.Client, plan *resourcePlan) error {
		if input.Trim(plan.planned.getString("name")) == input.DefaultRuleName {
			return input.NewInvalidError("name", input.DefaultRuleName,
				"belongs to fathom_tenant; set its delete_default_rule, and give this rule another name")
		}
		return nil
	},
}

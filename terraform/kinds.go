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

var resourceKinds = []*resourceKind{tenantKind, subnetKind, portKind, ruleKind, routeKind}

var tenantAttribute = newRequiredString("The id or name of the tenant. With the id, replacing the tenant replaces this too.")

var subnetKind = &resourceKind{
	name:        "subnet",
	isRenamable: true,
	definitions: map[string]schema.Attribute{
		"tenant":         tenantAttribute,
		"prefix":         newRequiredString("An IPv4 or IPv6 prefix. A subnet with ports can only grow."),
		"router_address": schema.StringAttribute{Computed: true, Description: "The address of the virtual router."},
		"dns_servers": schema.ListAttribute{
			Optional:    true,
			ElementType: types.StringType,
			Description: "The guests' DNS servers.",
		},
		"search_domain": schema.StringAttribute{Optional: true, Description: "The guests' DNS search domain."},
	},
	get: func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error) {
		return fathom.GetSubnet(ctx, request)
	},
	buildCreation: func(planned attributes) []*fathomv1.Operation {
		subnet := fillMessage(&fathomv1.Subnet{}, planned)
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateSubnet{CreateSubnet: subnet}}}
	},
	buildUpdate: func(planned, prior attributes) []*fathomv1.Operation {
		changed := planned.selectChanged(prior, "prefix", "dns_servers", "search_domain")
		update := &fathomv1.UpdateSubnet{Name: prior.getString("name"), UpdateFields: changed.listNames()}
		if !planned.hasSameName(prior) {
			update.NewName, update.UpdateFields = planned.getString("name"), append(update.UpdateFields, "new_name")
		}
		fillMessage(update, changed)
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdateSubnet{UpdateSubnet: update}}}
	},
	buildDeletion: func(name string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteSubnet{DeleteSubnet: &fathomv1.DeleteResource{Name: name}}}
	},
}

var ruleKind = &resourceKind{
	name:        "rule",
	isRenamable: true,
	completePlan: func(_ context.Context, _ *client.Client, plan *resourcePlan) error {
		if input.Trim(plan.planned.getString("name")) == input.DefaultRuleName {
			return input.NewInvalidError("name", input.DefaultRuleName,
				"belongs to fathom_tenant; set its delete_default_rule, and give this rule another name")
		}
		return nil
	},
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
		"remote_prefixes": newMatchSet(`The peer's prefixes; "internal" stands for the tenant's subnets.`),
		"remote_tags":     newMatchSet("The peer's tags."),
		"target_tags":     newMatchSet("The tags of the ports that the rule applies to."),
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
}

var routeKind = &resourceKind{
	name:        "route",
	isRenamable: true,
	definitions: map[string]schema.Attribute{
		"tenant":   tenantAttribute,
		"prefix":   newRequiredString("The destination prefix."),
		"next_hop": newRequiredString(`The id or name of a port, or "drop". With the id, the route follows a replacement of the port.`),
	},
	get: func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error) {
		return fathom.GetRoute(ctx, request)
	},
	buildCreation: func(planned attributes) []*fathomv1.Operation {
		route := fillMessage(&fathomv1.Route{}, planned)
		nextHop := parseReference(route.NextHop)
		route.NextHop = nextHop.name
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateRoute{CreateRoute: route}, ExpectedNextHopId: nextHop.id}}
	},
	buildUpdate: func(planned, prior attributes) []*fathomv1.Operation {
		update := fillMessage(&fathomv1.UpdateRoute{Name: planned.getString("name")}, planned.selectSettings().selectChanged(prior))
		nextHop := parseReference(update.NextHop)
		update.NextHop = nextHop.name
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdateRoute{UpdateRoute: update}, ExpectedNextHopId: nextHop.id}}
	},
	buildDeletion: func(name string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRoute{DeleteRoute: &fathomv1.DeleteResource{Name: name}}}
	},
}

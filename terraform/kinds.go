package main

import (
	"context"
	"strings"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/listplanmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/setplanmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringdefault"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

const (
	defaultRuleName     = "allow-internal"
	defaultRulePriority = 65534
)

var resourceKinds = []*resourceKind{tenantKind, subnetKind, portKind, ruleKind, routeKind}

var tenantAttribute = newIdentifyingString("The name of the tenant.")

var tenantKind = &resourceKind{
	name: "tenant",
	definitions: map[string]schema.Attribute{
		"delete_default_rule":   newFlag("Deletes the rule allow-internal, so that only the tenant's own rules admit traffic."),
		"max_subnets":           newQuota(),
		"max_ports":             newQuota(),
		"max_rules":             newQuota(),
		"max_routes":            newQuota(),
		"max_writes_per_second": newQuota(),
	},
	get: func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error) {
		return fathom.GetTenant(ctx, &fathomv1.GetTenantRequest{Name: request.Name})
	},
	readOther: func(ctx context.Context, fathom *client.Client, values attributes) error {
		_, err := fathom.GetRule(ctx, &fathomv1.GetRequest{Tenant: values.getString("name"), Name: defaultRuleName})
		isDeleted := connect.CodeOf(err) == connect.CodeNotFound
		values["delete_default_rule"] = types.BoolValue(isDeleted)
		if isDeleted {
			return nil
		}
		return err
	},
	buildCreation: func(planned attributes) []*fathomv1.Operation {
		creation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{}}}
		initial := attributes{"delete_default_rule": types.BoolValue(false)}
		return append([]*fathomv1.Operation{creation}, buildTenantUpdate(planned, initial)...)
	},
	buildUpdate: buildTenantUpdate,
	buildDeletion: func(string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{}}}
	},
}

func buildTenantUpdate(planned, prior attributes) (operations []*fathomv1.Operation) {
	quotas := planned.selectChanged(prior, "max_subnets", "max_ports", "max_rules", "max_routes",
		"max_writes_per_second")
	if len(quotas) > 0 {
		update := &fathomv1.UpdateTenant{Quota: fillMessage(&fathomv1.Quota{}, quotas)}
		operations = append(operations,
			&fathomv1.Operation{Kind: &fathomv1.Operation_UpdateTenant{UpdateTenant: update}})
	}
	switch isDeleted := planned["delete_default_rule"].(types.Bool); {
	case isDeleted.Equal(prior["delete_default_rule"]):
		return operations
	case isDeleted.ValueBool():
		return append(operations, ruleKind.buildDeletion(defaultRuleName))
	}
	rule := &fathomv1.FirewallRule{
		Name:           defaultRuleName,
		Direction:      "ingress",
		Action:         "allow",
		Priority:       proto.Uint32(defaultRulePriority),
		RemotePrefixes: []string{"internal"},
	}
	return append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}})
}

var subnetKind = &resourceKind{
	name: "subnet",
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
		update := &fathomv1.UpdateSubnet{Name: planned.getString("name"), UpdateFields: changed.listNames()}
		fillMessage(update, changed)
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdateSubnet{UpdateSubnet: update}}}
	},
	buildDeletion: func(name string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteSubnet{DeleteSubnet: &fathomv1.DeleteResource{Name: name}}}
	},
}

var portKind = &resourceKind{
	name: "port",
	definitions: map[string]schema.Attribute{
		"tenant": tenantAttribute,
		"host":   newAssignedString(`The host, or "" for none. Omit it if a VM scheduler moves the port.`),
		"addresses": schema.ListAttribute{
			Optional:      true,
			Computed:      true,
			ElementType:   types.StringType,
			Description:   "The port's addresses. They are allocated if this is omitted.",
			PlanModifiers: []planmodifier.List{listplanmodifier.UseStateForUnknown()},
		},
		"subnets":                newAllocationSubnets(),
		"mac":                    newAssignedString("The Ethernet address."),
		"tags":                   newStringSet("The tags that firewall rules match."),
		"ip_forwarding":          newFlag("Lets the port send from addresses that it does not own."),
		"max_bits_per_second":    newRateLimit(),
		"max_packets_per_second": newRateLimit(),
	},
	get: func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error) {
		return fathom.GetPort(ctx, request)
	},
	buildCreation: func(planned attributes) []*fathomv1.Operation {
		port := fillMessage(&fathomv1.CreatePort{}, planned)
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreatePort{CreatePort: port}}}
	},
	buildUpdate: buildPortUpdate,
	buildDeletion: func(name string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: name}}}
	},
}

// newAllocationSubnets returns an attribute that the cluster does not store, so an imported port lacks it.
func newAllocationSubnets() schema.Attribute {
	const description = "A change replaces the port, unless the port had no value."
	hadValue := func(_ context.Context, request planmodifier.SetRequest, response *setplanmodifier.RequiresReplaceIfFuncResponse) {
		response.RequiresReplace = !request.StateValue.IsNull()
	}
	definition := newStringSet("The names of subnets to allocate one address from each. " + description)
	definition.PlanModifiers = []planmodifier.Set{setplanmodifier.RequiresReplaceIf(hadValue, description, description)}
	return definition
}

func buildPortUpdate(planned, prior attributes) (operations []*fathomv1.Operation) {
	name := planned.getString("name")
	changed := planned.selectChanged(prior, "addresses", "mac", "tags", "ip_forwarding", "max_bits_per_second",
		"max_packets_per_second")
	if len(changed) > 0 {
		update := fillMessage(&fathomv1.UpdatePort{Name: name, UpdateFields: changed.listNames()}, changed)
		operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}})
	}
	if len(planned.selectChanged(prior, "host")) > 0 {
		move := &fathomv1.MovePort{Name: name, Host: planned.getString("host"), Unbind: planned.getString("host") == ""}
		operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_MovePort{MovePort: move}})
	}
	return operations
}

var ruleKind = &resourceKind{
	name: "rule",
	definitions: map[string]schema.Attribute{
		"tenant":    tenantAttribute,
		"direction": newRequiredString(`"ingress" or "egress".`),
		"action":    newRequiredString(`"allow" or "deny".`),
		"priority":  newNumber("The lowest number wins, and deny wins a tie.", 1000, 65535),
		"protocol": schema.StringAttribute{
			Optional:    true,
			Computed:    true,
			Default:     stringdefault.StaticString("any"),
			Description: "The name or number of an IP protocol.",
		},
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
		changed := planned.selectChanged(prior, planned.listNames()...)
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
	name: "route",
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
		route.NextHop = getPortName(route.NextHop)
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateRoute{CreateRoute: route}}}
	},
	buildUpdate: func(planned, _ attributes) []*fathomv1.Operation {
		update := fillMessage(&fathomv1.UpdateRoute{}, planned)
		update.NextHop = getPortName(update.NextHop)
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdateRoute{UpdateRoute: update}}}
	},
	buildDeletion: func(name string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRoute{DeleteRoute: &fathomv1.DeleteResource{Name: name}}}
	},
}

// getPortName returns the name in reference, which is a name or TENANT/NAME/ID.
func getPortName(reference string) string {
	if parts := strings.Split(reference, "/"); len(parts) == 3 {
		return parts[1]
	}
	return reference
}

package main

import (
	"context"
	"maps"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringplanmodifier"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

var loadBalancerKind = &resourceKind{
	name: "load_balancer",
	definitions: map[string]schema.Attribute{
		"tenant":         tenantAttribute,
		"address":        refuseEmptyString(newAssignedString("Its address. It is allocated if this and public_address are omitted.")),
		"subnet":         newAssignedString(`The name of the subnet of its address, or "" with public_address.`),
		"public_address": refuseEmptyString(schema.StringAttribute{Optional: true, Description: "The name of a public address, for outside clients."}),
		"protocol":       refuseEmptyString(newAssignedString(`"tcp", "udp" or "any". Default: "tcp", or "any" with passthrough and no ports.`)),
		"ports":          newMatchSet(`Destination ports such as "80" or "8000-8999". A new public load balancer for TCP or UDP requires them.`),
		"backend_tag":    newRequiredString("The tag of the ports that are its backends."),
		"health_check":   refuseEmptyString(schema.StringAttribute{Optional: true, Description: `"tcp:PORT" or "http:PORT/PATH".`}),
		"passthrough":    newFlag("Backends receive packets with the destination address unchanged."),
		"dns_name": schema.StringAttribute{
			Computed: true, Description: `The name that the tenant's guests resolve, or "" if name is not a DNS label in lower case.`,
			PlanModifiers: []planmodifier.String{stringplanmodifier.UseStateForUnknown()},
		},
	},
	placeholders: attributes{"backend_tag": types.StringValue("unknown"), "passthrough": types.BoolValue(true)},
	get: func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error) {
		return fathom.GetLoadBalancer(ctx, request)
	},
	buildCreation: func(planned attributes) []*fathomv1.Operation {
		creation := fillMessage(&fathomv1.LoadBalancer{}, planned)
		creation.DnsName = ""
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateLoadBalancer{CreateLoadBalancer: creation}}}
	},
	buildUpdate: buildBalancerUpdate,
	buildDeletion: func(name string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteLoadBalancer{DeleteLoadBalancer: &fathomv1.DeleteResource{Name: name}}}
	},
	completePlan: planBalancer,
	planRename:   planReplacement,
	isInUse:      isReferenced,
	inUseAdvice: "First apply the change of the routes that have it as their next hop. To replace it in one apply, give it a new name " +
		"and another address, and set lifecycle { create_before_destroy = true } on it.",
}

// planBalancer refuses the lack of ports in the plan, because a replacement would fail only after its deletion.
func planBalancer(_ context.Context, _ *client.Client, plan *resourcePlan) error {
	if plan.configured["subnet"].Equal(types.StringValue("")) && plan.configured["public_address"].IsNull() {
		return input.NewInvalidError("subnet", "", "may be empty only with public_address; omit it to allocate from any subnet")
	}
	if !plan.isCreation() {
		planBalancerDefaults(plan)
	}
	for _, name := range []string{"protocol", "ports", "passthrough"} {
		if !plan.configured.isKnown(name) {
			return nil
		}
	}
	if desired := normalizeBalancer(plan.planned); desired != nil {
		return input.CheckPublicPorts(normalizeBalancer(plan.prior), desired)
	}
	return nil
}

// normalizeBalancer returns the fields that input.CheckPublicPorts needs, or nil if they are absent or invalid.
func normalizeBalancer(values attributes) *fathomv1.LoadBalancer {
	if len(values) == 0 {
		return nil
	}
	message, _ := input.NormalizeBalancer(&fathomv1.LoadBalancer{
		Name: "unknown", BackendTag: "unknown", PublicAddress: values.getString("public_address"),
		Protocol: values.getString("protocol"), Ports: values.getStrings("ports"), Passthrough: values.getBool("passthrough"),
	})
	return message
}

// planBalancerDefaults makes an omitted attribute unknown if the attributes that determine it change.
func planBalancerDefaults(plan *resourcePlan) {
	hasChanged := func(name string) bool { return !plan.planned[name].Equal(plan.prior[name]) }
	isRelocated := hasChanged("address") || hasChanged("subnet") || hasChanged("public_address")
	for _, name := range []string{"address", "subnet"} {
		if isRelocated && plan.configured[name].IsNull() {
			plan.planned[name] = types.StringUnknown()
		}
	}
	if plan.configured["protocol"].IsNull() {
		switch ports := plan.planned["ports"]; {
		case plan.planned["passthrough"].IsUnknown() || ports.IsUnknown():
			plan.planned["protocol"] = types.StringUnknown()
		case plan.planned.getBool("passthrough") && ports.IsNull():
			plan.planned["protocol"] = types.StringValue("any")
		default:
			plan.planned["protocol"] = types.StringValue("tcp")
		}
	}
}

func buildBalancerUpdate(planned, prior attributes) []*fathomv1.Operation {
	changed := planned.selectChanged(prior, "protocol", "ports", "backend_tag", "health_check", "passthrough")
	// These three select the address together.
	if len(planned.selectChanged(prior, "address", "subnet", "public_address")) > 0 {
		maps.Copy(changed, attributes{"address": planned["address"], "subnet": planned["subnet"], "public_address": planned["public_address"]})
	}
	if len(changed) == 0 {
		return nil
	}
	update := fillMessage(&fathomv1.UpdateLoadBalancer{Name: prior.getString("name"), UpdateFields: changed.listNames()}, changed)
	return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdateLoadBalancer{UpdateLoadBalancer: update}}}
}

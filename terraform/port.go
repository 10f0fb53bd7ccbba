package main

import (
	"context"
	"net/netip"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework-validators/listvalidator"
	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/listplanmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// allocatedAttribute holds the port's addresses that are not in the attribute addresses.
const allocatedAttribute = "allocated_addresses"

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
			Validators:    []validator.List{listvalidator.SizeAtLeast(1)},
		},
		allocatedAttribute: schema.ListAttribute{
			Computed:    true,
			ElementType: types.StringType,
			Description: "The addresses that the port has from subnets, in addition to those in addresses.",
		},
		"subnets":                newNonEmptySet("The names of subnets to allocate one address from each. A change replaces the port."),
		"mac":                    refuseEmptyString(newAssignedString("The Ethernet address.")),
		"tags":                   newStringSet("The tags that firewall rules match."),
		"ip_forwarding":          newFlag("Lets the port send from addresses that it does not own."),
		"max_bits_per_second":    newRateLimit(),
		"max_packets_per_second": newRateLimit(),
	},
	get: func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error) {
		return fathom.GetPort(ctx, request)
	},
	readOther: func(_ context.Context, _ *client.Client, values attributes, current proto.Message) error {
		// After drift, addresses has all of the port's addresses.
		if allocated := values.getStrings(allocatedAttribute); len(allocated) > 0 {
			values["addresses"] = excludeAddresses(values.getStrings("addresses"), allocated)
		}
		values[allocatedAttribute] = excludeAddresses(current.(*fathomv1.Port).Addresses, values.getStrings("addresses"))
		return nil
	},
	completePlan: completePortPlan,
	buildCreation: func(planned attributes) []*fathomv1.Operation {
		port := fillMessage(&fathomv1.CreatePort{}, planned)
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreatePort{CreatePort: port}}}
	},
	buildUpdate: buildPortUpdate,
	buildDeletion: func(name string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: name}}}
	},
}

// parseAddresses returns the zero address for an invalid element, which validateAttributes refuses.
func parseAddresses(texts []string) (addresses []netip.Addr) {
	for _, text := range texts {
		address, _ := input.ParseAddress("addresses", text)
		addresses = append(addresses, address)
	}
	return addresses
}

// excludeAddresses returns those of addresses that are not in excluded, in any spelling.
func excludeAddresses(addresses, excluded []string) types.List {
	remaining := []attr.Value{}
	for index, address := range parseAddresses(addresses) {
		if !slices.Contains(parseAddresses(excluded), address) {
			remaining = append(remaining, types.StringValue(addresses[index]))
		}
	}
	return types.ListValueMust(types.StringType, remaining)
}

func listAllAddresses(values attributes) []string {
	return slices.Concat(values.getStrings("addresses"), values.getStrings(allocatedAttribute))
}

func buildPortUpdate(planned, prior attributes) (operations []*fathomv1.Operation) {
	name := planned.getString("name")
	changed := planned.selectChanged(prior, "addresses", "mac", "tags", "ip_forwarding", "max_bits_per_second",
		"max_packets_per_second")
	if len(planned.selectChanged(prior, allocatedAttribute)) > 0 {
		changed["addresses"] = planned["addresses"]
	}
	if len(changed) > 0 {
		update := fillMessage(&fathomv1.UpdatePort{Name: name, UpdateFields: changed.listNames()}, changed)
		if changed["addresses"] != nil {
			update.Addresses = listAllAddresses(planned)
		}
		operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}})
	}
	if len(planned.selectChanged(prior, "host")) > 0 {
		move := &fathomv1.MovePort{Name: name, Host: planned.getString("host"), Unbind: planned.getString("host") == ""}
		operations = append(operations, &fathomv1.Operation{Kind: &fathomv1.Operation_MovePort{MovePort: move}})
	}
	return operations
}

package main

import (
	"context"
	"strings"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// hasPortsKey names the private state that records whether the subnet had ports at its last refresh. Unlike the
// cluster's current answer, that is the same when Terraform repeats the plan during the apply.
const hasPortsKey = "has_ports"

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
	placeholders: attributes{"prefix": types.StringValue("192.0.2.0/24")},
	get: func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error) {
		return fathom.GetSubnet(ctx, request)
	},
	buildCreation: func(planned attributes) []*fathomv1.Operation {
		subnet := fillMessage(&fathomv1.Subnet{}, planned)
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateSubnet{CreateSubnet: subnet}}}
	},
	buildUpdate: func(planned, prior attributes) []*fathomv1.Operation {
		changed := planned.selectChanged(prior, "prefix", "dns_servers", "search_domain")
		changed.addNewName(planned, prior)
		if len(changed) == 0 {
			return nil
		}
		update := fillMessage(&fathomv1.UpdateSubnet{Name: prior.getString("name"), UpdateFields: changed.listNames()}, changed)
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdateSubnet{UpdateSubnet: update}}}
	},
	buildDeletion: func(name string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteSubnet{DeleteSubnet: &fathomv1.DeleteResource{Name: name}}}
	},
	listNames: func(ctx context.Context, fathom *client.Client, request *fathomv1.ListRequest, namesByID map[uint64]string) (string, error) {
		page, err := fathom.ListSubnets(ctx, request)
		for _, subnet := range page.GetSubnets() {
			namesByID[subnet.Id] = subnet.Name
		}
		return page.GetNextPageToken(), err
	},
	planRename: planSubnetRename,
	readOther: func(ctx context.Context, _ *client.Client, _ attributes, current proto.Message, result outcome) error {
		result.savePrivate(ctx, hasPortsKey, current.(*fathomv1.Subnet).UsedAddressCount > 0)
		return nil
	},
	isInUse: func(err error) bool {
		// A deletion has no other precondition, whereas a new prefix may also contain a route.
		field := getRefusedField(err)
		return connect.CodeOf(err) == connect.CodeFailedPrecondition &&
			(field == "name" || field == "prefix" && strings.Contains(err.Error(), "can only grow"))
	},
	inUseAdvice: "To renumber a subnet and keep its ports, give it a new name and a prefix that does not overlap the " +
		"former one, and set lifecycle { create_before_destroy = true } on it. To delete a subnet, first move or delete " +
		"its ports; if this plan does that, apply those ports first with -target.",
}

// planSubnetRename replaces a subnet that also loses its addresses, so that create_before_destroy can renumber it. It
// also replaces an empty subnet whose new name is in use, because no order of updates lets two subnets exchange names.
func planSubnetRename(ctx context.Context, provider *fathomProvider, plan *resourcePlan) (isReplacement bool, _ error) {
	// An unknown or invalid prefix is the zero value, which keeps no address.
	priorPrefix, _ := input.ParsePrefix("prefix", plan.prior.getString("prefix"))
	plannedPrefix, _ := input.ParsePrefix("prefix", plan.planned.getString("prefix"))
	if plannedPrefix.Addr() != priorPrefix.Addr() || plannedPrefix.Bits() > priorPrefix.Bits() {
		return true, nil
	}
	var hasPorts bool
	plan.result.loadPrivate(ctx, hasPortsKey, &hasPorts)
	newName, err := input.NormalizeName("name", plan.planned.getString("name"))
	if hasPorts || err != nil { // With an error, the name is unknown, or validateAttributes refuses it.
		return false, nil
	}
	tenant := parseReference(plan.prior.getString("tenant")).name
	_, err = provider.client.GetSubnet(ctx, &fathomv1.GetRequest{Tenant: tenant, Name: newName})
	return err == nil, ignoreNotFound(err)
}

package main

import (
	"context"

	"github.com/hashicorp/terraform-plugin-framework-validators/stringvalidator"
	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

var routeKind = &resourceKind{
	name: "route",
	definitions: map[string]schema.Attribute{
		"tenant": tenantAttribute,
		"prefix": newRequiredString("The destination prefix."),
		"next_hop": schema.StringAttribute{
			Optional: true, Description: `The id or name of a port, or "drop". With the id, the route follows a replacement of the port.`,
			Validators: []validator.String{stringvalidator.ExactlyOneOf(path.MatchRoot("next_hop_load_balancer"))},
		},
		"next_hop_load_balancer": refuseEmptyString(schema.StringAttribute{Optional: true, Description: "The name of a load balancer with passthrough."}),
	},
	placeholders: attributes{
		"prefix": types.StringValue("192.0.2.0/24"), "next_hop": types.StringValue(input.DropNextHop),
		"next_hop_load_balancer": types.StringValue("unknown"),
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
	isRecreatedByRename: true,
}

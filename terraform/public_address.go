package main

import (
	"context"
	"strings"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringplanmodifier"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

var publicAddressKind = &resourceKind{
	name: "public_address",
	definitions: map[string]schema.Attribute{
		"tenant": tenantAttribute,
		"pool": refuseEmptyString(schema.StringAttribute{
			Optional: true, Computed: true, Description: "The address pool. Another one replaces the address.",
			PlanModifiers: []planmodifier.String{stringplanmodifier.UseStateForUnknown(), stringplanmodifier.RequiresReplace()},
		}),
		"address": schema.StringAttribute{
			Computed: true, Description: "The IPv4 address, or the IPv6 /64.",
			PlanModifiers: []planmodifier.String{stringplanmodifier.UseStateForUnknown()},
		},
	},
	get: func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error) {
		return fathom.GetPublicAddress(ctx, request)
	},
	buildCreation: func(planned attributes) []*fathomv1.Operation {
		address := &fathomv1.PublicAddress{Name: planned.getString("name"), Pool: planned.getString("pool")}
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreatePublicAddress{CreatePublicAddress: address}}}
	},
	buildUpdate: func(_, _ attributes) []*fathomv1.Operation { return nil },
	buildDeletion: func(name string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePublicAddress{DeletePublicAddress: &fathomv1.DeleteResource{Name: name}}}
	},
	planRename:  planReplacement,
	isInUse:     isReferenced,
	inUseAdvice: referenceAdvice,

	referringAttribute: publicAddressesAttribute,
}

const referenceAdvice = "A deletion removes only the references that its plan removes, so first apply the removal of the " +
	"references. To replace the resource in one apply, give it a new name, and a NAT another address, and set lifecycle { create_before_destroy = true } on it."

// planReplacement is the planRename of a kind that has no rename, and that other resources refer to by name.
func planReplacement(context.Context, *fathomProvider, *resourcePlan) (isReplacement bool, _ error) {
	return true, nil
}

// isReferenced reports whether err refuses the deletion of a resource that another one refers to.
func isReferenced(err error) bool {
	return connect.CodeOf(err) == connect.CodeFailedPrecondition && strings.Contains(err.Error(), "is in use; remove the references")
}

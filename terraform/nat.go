package main

import (
	"context"
	"math"

	"github.com/hashicorp/terraform-plugin-framework-validators/setvalidator"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

var natKind = &resourceKind{
	name: "nat",
	definitions: map[string]schema.Attribute{
		"tenant": tenantAttribute,
		"public_addresses": schema.SetAttribute{
			Required: true, ElementType: types.StringType, Description: "The names of its IPv4 public addresses.",
			Validators: []validator.Set{setvalidator.SizeAtLeast(1)},
		},
		"block_size": newNumber("The port numbers for each port: a power of two from 64 to 32768.", input.DefaultNATBlockSize, math.MaxUint16),
	},
	get: func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error) {
		return fathom.GetNat(ctx, request)
	},
	buildCreation: func(planned attributes) []*fathomv1.Operation {
		nat := fillMessage(&fathomv1.Nat{}, planned)
		if len(nat.PublicAddresses) == 0 { // The names are unknown until apply, since the schema refuses an empty set.
			nat.PublicAddresses = []string{"unknown"}
		}
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_CreateNat{CreateNat: nat}}}
	},
	buildUpdate: func(planned, prior attributes) []*fathomv1.Operation {
		changed := planned.selectChanged(prior, "public_addresses", "block_size")
		if len(changed) == 0 {
			return nil
		}
		update := fillMessage(&fathomv1.UpdateNat{Name: prior.getString("name")}, changed)
		return []*fathomv1.Operation{{Kind: &fathomv1.Operation_UpdateNat{UpdateNat: update}}}
	},
	buildDeletion: func(name string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteNat{DeleteNat: &fathomv1.DeleteResource{Name: name}}}
	},
	planRename:  planReplacement,
	isInUse:     isReferenced,
	inUseAdvice: referenceAdvice,

	referringAttribute: natAttribute,
}

package main

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/tfsdk"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

const (
	idAttribute = "id"
	// canonicalKey names the private state that holds the cluster's form of the resource as of the stored state.
	// The cluster turns "TCP" into "tcp", so drift is a difference from that form, not from the user's spelling.
	canonicalKey = "canonical"
)

// resourceKind is what differs between the types of resources.
type resourceKind struct {
	name string
	// definitions holds the attributes other than id and name.
	definitions map[string]schema.Attribute
	get         func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error)
	// readOther, if set, adds to values the attributes that are not in the result of get.
	readOther     func(ctx context.Context, fathom *client.Client, values attributes) error
	buildCreation func(planned attributes) []*fathomv1.Operation
	buildUpdate   func(planned, prior attributes) []*fathomv1.Operation
	buildDeletion func(name string) *fathomv1.Operation
}

// managedResource implements the life cycle of every kind. Each change is one write, and returns when it is in force.
type managedResource struct {
	provider *fathomProvider
	kind     *resourceKind
}

// privateState is the part of a resource's state that only the provider sees.
type privateState interface {
	SetKey(ctx context.Context, key string, value []byte) diag.Diagnostics
}

// outcome is what the responses of Create, Read and Update have in common.
type outcome struct {
	state       *tfsdk.State
	private     privateState
	diagnostics *diag.Diagnostics
}

func (o outcome) saveState(ctx context.Context, values attributes) {
	object, diagnostics := types.ObjectValue(o.state.Schema.Type().(types.ObjectType).AttrTypes, values)
	o.diagnostics.Append(diagnostics...)
	o.diagnostics.Append(o.state.Set(ctx, object)...)
}

// saveCanonicalForm stores message in the private state, and sets the id in values.
func (o outcome) saveCanonicalForm(ctx context.Context, values attributes, message protoreflect.Message) {
	id := fmt.Sprintf("%s/%s/%d", values.getString("tenant"), values.getString("name"),
		message.Get(message.Descriptor().Fields().ByName(idAttribute)).Uint())
	values[idAttribute] = types.StringValue(strings.TrimPrefix(id, "/"))
	canonical, err := protojson.Marshal(message.Interface())
	addError(o.diagnostics, "Cannot encode the state", err)
	o.diagnostics.Append(o.private.SetKey(ctx, canonicalKey, canonical)...)
}

// addError adds err to diagnostics, and reports whether it is not nil.
func addError(diagnostics *diag.Diagnostics, summary string, err error) bool {
	if err != nil {
		diagnostics.AddError(summary, err.Error())
	}
	return err != nil
}

func getAttributes(ctx context.Context, get func(context.Context, any) diag.Diagnostics, diagnostics *diag.Diagnostics) attributes {
	var object types.Object
	diagnostics.Append(get(ctx, &object)...)
	return object.Attributes()
}

func (r *managedResource) Metadata(_ context.Context, request resource.MetadataRequest, response *resource.MetadataResponse) {
	response.TypeName = request.ProviderTypeName + "_" + r.kind.name
}

func (r *managedResource) Schema(_ context.Context, _ resource.SchemaRequest, response *resource.SchemaResponse) {
	id := newAssignedString("The import ID, followed by a slash and the cluster's numeric ID.")
	id.Optional = false
	response.Schema.Attributes = maps.Clone(r.kind.definitions)
	response.Schema.Attributes[idAttribute] = id
	response.Schema.Attributes["name"] = newIdentifyingString("The name of the " + r.kind.name + ".")
}

func (r *managedResource) getTenantName(values attributes) string {
	if r.kind == tenantKind {
		return values.getString("name")
	}
	return values.getString("tenant")
}

func (r *managedResource) Create(ctx context.Context, request resource.CreateRequest, response *resource.CreateResponse) {
	planned := getAttributes(ctx, request.Plan.Get, &response.Diagnostics)
	var awaitedPorts []string
	if r.kind == portKind {
		// A new port is in force once the gateways and its own host have it.
		awaitedPorts = []string{planned.getString("name")}
	}
	result := outcome{&response.State, response.Private, &response.Diagnostics}
	r.applyPlan(ctx, planned, r.kind.buildCreation(planned), awaitedPorts, result)
}

func (r *managedResource) Update(ctx context.Context, request resource.UpdateRequest, response *resource.UpdateResponse) {
	planned := getAttributes(ctx, request.Plan.Get, &response.Diagnostics)
	operations := r.kind.buildUpdate(planned, getAttributes(ctx, request.State.Get, &response.Diagnostics))
	if len(operations) == 0 {
		response.State.Raw = request.Plan.Raw
		return
	}
	r.applyPlan(ctx, planned, operations, nil, outcome{&response.State, response.Private, &response.Diagnostics})
}

// applyPlan writes operations, and saves the state before it waits, because the write stays saved if the wait fails.
func (r *managedResource) applyPlan(
	ctx context.Context, planned attributes, operations []*fathomv1.Operation, awaitedPorts []string, result outcome,
) {
	write, err := r.provider.client.Write(ctx, &fathomv1.WriteRequest{Tenant: r.getTenantName(planned), Operations: operations})
	if addError(result.diagnostics, "The write failed", err) {
		return
	}
	// The last result of this kind is the resource. A write that changes only a tenant's default rule has none.
	var message protoreflect.Message
	for _, operationResult := range write.Results {
		reflected := operationResult.ProtoReflect()
		if field := reflected.Descriptor().Fields().ByName(protoreflect.Name(r.kind.name)); reflected.Has(field) {
			message = reflected.Get(field).Message()
		}
	}
	if message != nil {
		for name, value := range readMessage(message, r.kind.definitions) {
			if planned[name].IsUnknown() {
				planned[name] = value
			}
		}
		result.saveCanonicalForm(ctx, planned, message)
	}
	result.saveState(ctx, planned)
	addError(result.diagnostics, "The change is not in force", r.provider.waitUntilInForce(ctx, write, awaitedPorts))
}

func (r *managedResource) Read(ctx context.Context, request resource.ReadRequest, response *resource.ReadResponse) {
	values := getAttributes(ctx, request.State.Get, &response.Diagnostics)
	selector := &fathomv1.GetRequest{Tenant: r.getTenantName(values), Name: values.getString("name")}
	current, err := r.kind.get(ctx, r.provider.client, selector)
	if connect.CodeOf(err) == connect.CodeNotFound {
		response.State.RemoveResource(ctx)
		return
	}
	if err == nil && r.kind.readOther != nil {
		err = r.kind.readOther(ctx, r.provider.client, values)
	}
	if addError(&response.Diagnostics, "The read failed", err) {
		return
	}
	encoded, diagnostics := request.Private.GetKey(ctx, canonicalKey)
	response.Diagnostics.Append(diagnostics...)
	// An imported resource has no canonical form yet, so it takes every value from the cluster.
	var canonical attributes
	previous := current.ProtoReflect().New()
	if protojson.Unmarshal(encoded, previous.Interface()) == nil {
		canonical = readMessage(previous, r.kind.definitions)
	}
	for name, value := range readMessage(current.ProtoReflect(), r.kind.definitions) {
		if !value.Equal(canonical[name]) {
			values[name] = value
		}
	}
	result := outcome{&response.State, response.Private, &response.Diagnostics}
	result.saveCanonicalForm(ctx, values, current.ProtoReflect())
	result.saveState(ctx, values)
}

func (r *managedResource) Delete(ctx context.Context, request resource.DeleteRequest, response *resource.DeleteResponse) {
	values := getAttributes(ctx, request.State.Get, &response.Diagnostics)
	operations := []*fathomv1.Operation{r.kind.buildDeletion(values.getString("name"))}
	write, err := r.provider.client.Write(ctx, &fathomv1.WriteRequest{Tenant: r.getTenantName(values), Operations: operations})
	if connect.CodeOf(err) == connect.CodeNotFound || addError(&response.Diagnostics, "The write failed", err) {
		return
	}
	addError(&response.Diagnostics, "The change is not in force", r.provider.waitUntilInForce(ctx, write, nil))
}

func (r *managedResource) ImportState(ctx context.Context, request resource.ImportStateRequest, response *resource.ImportStateResponse) {
	names := []string{"tenant", "name"}
	if r.kind == tenantKind {
		names = names[1:]
	}
	parts := strings.Split(request.ID, "/")
	if len(parts) < len(names) || len(parts) > len(names)+1 {
		expected := strings.ToUpper(strings.Join(names, "/"))
		response.Diagnostics.AddError("Invalid import ID", fmt.Sprintf("id %q: expected %s", request.ID, expected))
		return
	}
	for index, name := range names {
		response.Diagnostics.Append(response.State.SetAttribute(ctx, path.Root(name), parts[index])...)
	}
}

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/tfsdk"
	"github.com/hashicorp/terraform-plugin-framework/types"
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
	GetKey(ctx context.Context, key string) ([]byte, diag.Diagnostics)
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

// canonicalForm holds the text of the cluster's value of each attribute.
type canonicalForm map[string]string

// loadCanonicalForm returns an empty form for a new or imported resource.
func (o outcome) loadCanonicalForm(ctx context.Context) canonicalForm {
	encoded, diagnostics := o.private.GetKey(ctx, canonicalKey)
	o.diagnostics.Append(diagnostics...)
	form := canonicalForm{}
	if len(encoded) > 0 {
		addError(o.diagnostics, "Cannot decode the state", json.Unmarshal(encoded, &form))
	}
	return form
}

func (o outcome) saveCanonicalForm(ctx context.Context, form canonicalForm) {
	encoded, err := json.Marshal(form)
	addError(o.diagnostics, "Cannot encode the state", err)
	o.diagnostics.Append(o.private.SetKey(ctx, canonicalKey, encoded)...)
}

// setID sets the id attribute of the resource that message describes.
func (a attributes) setID(message protoreflect.Message) {
	numericID := message.Get(message.Descriptor().Fields().ByName(idAttribute)).Uint()
	id := fmt.Sprintf("%s/%s/%d", a.getString("tenant"), a.getString("name"), numericID)
	a[idAttribute] = types.StringValue(strings.TrimPrefix(id, "/"))
}

// addError adds err to diagnostics, and reports whether it is not nil.
func addError(diagnostics *diag.Diagnostics, summary string, err error) bool {
	if err != nil {
		diagnostics.AddError(summary, err.Error())
	}
	return err != nil
}

func getAttributes(
	ctx context.Context, get func(context.Context, any) diag.Diagnostics, diagnostics *diag.Diagnostics,
) attributes {
	var object types.Object
	diagnostics.Append(get(ctx, &object)...)
	return object.Attributes()
}

func (r *managedResource) Metadata(
	_ context.Context, request resource.MetadataRequest, response *resource.MetadataResponse,
) {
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

func (r *managedResource) Create(
	ctx context.Context, request resource.CreateRequest, response *resource.CreateResponse,
) {
	planned := getAttributes(ctx, request.Plan.Get, &response.Diagnostics)
	var awaitedPorts []string
	if r.kind == portKind {
		// A new port is in force once the gateways and its own host have it.
		awaitedPorts = []string{planned.getString("name")}
	}
	result := outcome{&response.State, response.Private, &response.Diagnostics}
	creation := change{planned: planned, operations: r.kind.buildCreation(planned), awaitedPorts: awaitedPorts}
	r.applyChange(ctx, creation, result)
}

func (r *managedResource) Update(
	ctx context.Context, request resource.UpdateRequest, response *resource.UpdateResponse,
) {
	planned := getAttributes(ctx, request.Plan.Get, &response.Diagnostics)
	prior := getAttributes(ctx, request.State.Get, &response.Diagnostics)
	operations := r.kind.buildUpdate(planned, prior)
	if len(operations) == 0 {
		response.State.Raw = request.Plan.Raw
		return
	}
	result := outcome{&response.State, response.Private, &response.Diagnostics}
	r.applyChange(ctx, change{prior: prior, planned: planned, operations: operations}, result)
}

// change is the creation or update of one resource.
type change struct {
	// prior is nil for a creation.
	prior        attributes
	planned      attributes
	operations   []*fathomv1.Operation
	awaitedPorts []string
}

// applyChange saves the state before it waits, because the write stays saved if the wait fails.
func (r *managedResource) applyChange(ctx context.Context, applied change, result outcome) {
	values := applied.planned
	request := &fathomv1.WriteRequest{Tenant: r.getTenantName(values), Operations: applied.operations}
	write, err := r.provider.client.Write(ctx, request)
	if addError(result.diagnostics, "The write failed", err) {
		return
	}
	written, err := r.findWrittenResource(ctx, write, values)
	if addError(result.diagnostics, "The read failed", err) {
		return
	}
	canonical := result.loadCanonicalForm(ctx)
	for name, value := range readMessage(written.ProtoReflect(), r.kind.definitions) {
		// An unchanged attribute keeps its canonical form, so that Read finds any drift since the plan was made.
		if !values[name].Equal(applied.prior[name]) {
			canonical[name] = value.String()
		}
		if values[name].IsUnknown() {
			values[name] = value
		}
	}
	values.setID(written.ProtoReflect())
	result.saveCanonicalForm(ctx, canonical)
	result.saveState(ctx, values)
	err = r.provider.waitUntilInForce(ctx, write, applied.awaitedPorts)
	addError(result.diagnostics, "The change is not in force", err)
}

// findWrittenResource returns the last result of this kind, or else reads the resource. A write has no such
// result if it changes only a tenant's default rule, or if it was retried and its results are omitted.
func (r *managedResource) findWrittenResource(
	ctx context.Context, write *fathomv1.WriteResponse, values attributes,
) (proto.Message, error) {
	for _, result := range slices.Backward(write.Results) {
		reflected := result.ProtoReflect()
		if field := reflected.Descriptor().Fields().ByName(protoreflect.Name(r.kind.name)); reflected.Has(field) {
			return reflected.Get(field).Message().Interface(), nil
		}
	}
	return r.readResource(ctx, values)
}

func (r *managedResource) readResource(ctx context.Context, values attributes) (proto.Message, error) {
	selector := &fathomv1.GetRequest{Tenant: r.getTenantName(values), Name: values.getString("name")}
	return r.kind.get(ctx, r.provider.client, selector)
}

func (r *managedResource) Read(ctx context.Context, request resource.ReadRequest, response *resource.ReadResponse) {
	values := getAttributes(ctx, request.State.Get, &response.Diagnostics)
	current, err := r.readResource(ctx, values)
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
	result := outcome{&response.State, response.Private, &response.Diagnostics}
	canonical := result.loadCanonicalForm(ctx)
	for name, value := range readMessage(current.ProtoReflect(), r.kind.definitions) {
		if value.String() != canonical[name] {
			values[name] = value
			canonical[name] = value.String()
		}
	}
	values.setID(current.ProtoReflect())
	result.saveCanonicalForm(ctx, canonical)
	result.saveState(ctx, values)
}

func (r *managedResource) Delete(
	ctx context.Context, request resource.DeleteRequest, response *resource.DeleteResponse,
) {
	values := getAttributes(ctx, request.State.Get, &response.Diagnostics)
	operations := []*fathomv1.Operation{r.kind.buildDeletion(values.getString("name"))}
	write, err := r.provider.client.Write(ctx, &fathomv1.WriteRequest{
		Tenant:     r.getTenantName(values),
		Operations: operations,
	})
	if connect.CodeOf(err) == connect.CodeNotFound || addError(&response.Diagnostics, "The write failed", err) {
		return
	}
	addError(&response.Diagnostics, "The change is not in force", r.provider.waitUntilInForce(ctx, write, nil))
}

func (r *managedResource) ImportState(
	ctx context.Context, request resource.ImportStateRequest, response *resource.ImportStateResponse,
) {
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

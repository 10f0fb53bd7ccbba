package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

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
	idAttribute      = "id"
	inForceAttribute = "in_force"
	// canonicalKey names the private state that holds the cluster's form of the resource as of the stored state.
	// The cluster turns "TCP" into "tcp", so drift is a difference from that form, not from the user's spelling.
	canonicalKey = "canonical"
	// waitKey names the private state that holds the versionWait of the resource's last write.
	waitKey = "wait"
)

// resourceKind is what differs between the types of resources.
type resourceKind struct {
	name string
	// definitions holds the attributes other than id and name.
	definitions map[string]schema.Attribute
	get         func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error)
	// readOther, if set, adds to values the attributes that are not in current, the result of get.
	readOther func(ctx context.Context, fathom *client.Client, values attributes, current proto.Message) error
	// completePlan, if set, plans the attributes that readOther adds. It also runs if no attribute changes.
	completePlan  func(ctx context.Context, fathom *client.Client, plan *resourcePlan) error
	buildCreation func(planned attributes) []*fathomv1.Operation
	buildUpdate   func(planned, prior attributes) []*fathomv1.Operation
	buildDeletion func(name string) *fathomv1.Operation
	// isRenamable makes a new name one write, so that packets never meet neither resource. Only a subnet keeps its ID.
	isRenamable bool
}

// managedResource implements the life cycle of every kind. Each change is one write, which it then waits for.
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

// versionWait holds the parameters of the wait for one write.
type versionWait struct {
	TenantID uint64 `json:"tenant_id"`
	Version  uint64 `json:"version"`
}

// loadPrivate leaves target unchanged if key is absent, as it is for a new or imported resource.
func (o outcome) loadPrivate(ctx context.Context, key string, target any) {
	encoded, diagnostics := o.private.GetKey(ctx, key)
	o.diagnostics.Append(diagnostics...)
	if len(encoded) > 0 {
		addError(o.diagnostics, "Cannot decode the state", json.Unmarshal(encoded, target))
	}
}

func (o outcome) savePrivate(ctx context.Context, key string, value any) {
	encoded, err := json.Marshal(value)
	addError(o.diagnostics, "Cannot encode the state", err)
	o.diagnostics.Append(o.private.SetKey(ctx, key, encoded)...)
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
	response.Schema.Attributes["name"] = newRequiredString("The name of the " + r.kind.name + ".")
	response.Schema.Attributes[inForceAttribute] = schema.BoolAttribute{
		Computed:    true,
		Description: "Whether the gateways and hosts have confirmed the last change. While false, each apply waits again.",
	}
}

// getTenant returns the tenant that the resource belongs to, or is.
func (r *managedResource) getTenant(values attributes) reference {
	if r.kind == tenantKind {
		return reference{name: values.getString("name"), id: values.getNumericID()}
	}
	return parseReference(values.getString("tenant"))
}

// newWriteRequest returns a write that fails if another tenant has taken the name of the resource's tenant.
func (r *managedResource) newWriteRequest(values attributes, operations ...*fathomv1.Operation) *fathomv1.WriteRequest {
	tenant := r.getTenant(values)
	return &fathomv1.WriteRequest{Tenant: tenant.name, ExpectedTenantId: tenant.id, Operations: operations}
}

func (r *managedResource) Create(
	ctx context.Context, request resource.CreateRequest, response *resource.CreateResponse,
) {
	planned := getAttributes(ctx, request.Plan.Get, &response.Diagnostics)
	result := outcome{&response.State, response.Private, &response.Diagnostics}
	creation := change{planned: planned, operations: r.kind.buildCreation(planned)}
	r.applyChange(ctx, creation, result)
}

func (r *managedResource) Update(
	ctx context.Context, request resource.UpdateRequest, response *resource.UpdateResponse,
) {
	planned := getAttributes(ctx, request.Plan.Get, &response.Diagnostics)
	prior := getAttributes(ctx, request.State.Get, &response.Diagnostics)
	result := outcome{&response.State, response.Private, &response.Diagnostics}
	if result.isAbsent(ctx) {
		r.applyChange(ctx, change{planned: planned, operations: r.kind.buildCreation(planned)}, result)
		return
	}
	if r.kind == portKind && planned[allocatedAttribute].IsUnknown() {
		r.provider.allocationMutex.Lock()
		defer r.provider.allocationMutex.Unlock()
		plan := &resourcePlan{prior: prior, planned: planned, removedAddresses: result.loadRemovedAddresses(ctx), record: &r.provider.record}
		if addError(&response.Diagnostics, "The allocation failed", selectFreeAddresses(ctx, r.provider.client, plan)) {
			return
		}
	}
	var operations []*fathomv1.Operation
	switch {
	case !planned.hasSameName(prior) && r.kind != subnetKind:
		operations = append(operations, r.kind.buildDeletion(prior.getString("name")))
		operations = append(operations, r.kind.buildCreation(planned)...)
	case !planned.hasSameName(prior), len(planned.selectSettings().selectChanged(prior)) > 0:
		operations = r.kind.buildUpdate(planned, prior)
	}
	if len(operations) == 0 {
		planned.replaceUnknown(prior)
		r.finishChange(ctx, planned, result)
		return
	}
	if r.kind != tenantKind {
		operations[0].ExpectedId = prior.getNumericID()
	}
	r.applyChange(ctx, change{prior: prior, planned: planned, operations: operations}, result)
}

// change is the creation or update of one resource.
type change struct {
	// prior is nil for a creation.
	prior      attributes
	planned    attributes
	operations []*fathomv1.Operation
}

// sendChange retries the write of applied while another change of the apply may resolve its refusal.
func (r *managedResource) sendChange(ctx context.Context, applied change) (write *fathomv1.WriteResponse, err error) {
	isTransient := func(err error) bool {
		_, hasRemoval := r.provider.startedRemovals.Load(r.getRemovalKey(r.getIdentity(applied.planned)))
		return applied.prior != nil && r.isSubnetInUse(err) || (hasRemoval || r.provider.passedValidation.Load()) && isConflict(err)
	}
	err = retryWhile(ctx, isTransient, r.provider.waitTimeout, func() (err error) {
		write, err = r.provider.sendWriteAvoidingAddresses(ctx, r.newWriteRequest(applied.planned, applied.operations...).CloneVT())
		return err
	})
	return write, err
}

// applyChange reports no error once the write is saved. Terraform would taint a created resource, and the next apply
// would delete it.
func (r *managedResource) applyChange(ctx context.Context, applied change, result outcome) {
	values := maps.Clone(applied.planned)
	write, err := r.sendChange(ctx, applied)
	if applied.prior == nil && errors.Is(err, client.ErrOutcomeUnknown) {
		err = fmt.Errorf("%w; if the next apply finds that it exists, import %q", err, values.formatImportID())
	} else if errors.Is(err, client.ErrOutcomeUnknown) {
		result.recordAttemptedName(ctx, applied)
		result.savePrivate(ctx, waitKey, versionWait{})
		result.diagnostics.Append(result.state.SetAttribute(ctx, path.Root(inForceAttribute), false)...)
	}
	if addError(result.diagnostics, "The write failed", err) {
		return
	}
	result.diagnostics.Append(result.private.SetKey(ctx, absentKey, nil)...)
	result.savePrivate(ctx, waitKey, versionWait{write.TenantId, write.Version})
	if err := r.addWrittenValues(ctx, write, applied, values, result); err != nil {
		result.diagnostics.AddWarning("The change is saved, but the next refresh has to read its result", err.Error())
		values.replaceUnknown(nil)
	}
	values[inForceAttribute] = types.BoolValue(false)
	r.finishChange(ctx, values, result)
}

// addWrittenValues replaces the unknown attributes in values with those that write assigned.
func (r *managedResource) addWrittenValues(
	ctx context.Context, write *fathomv1.WriteResponse, applied change, values attributes, result outcome,
) error {
	written, err := r.findWrittenResource(ctx, write, values)
	if err != nil {
		return err
	}
	canonical := canonicalForm{}
	result.loadPrivate(ctx, canonicalKey, &canonical)
	for name, value := range readMessage(written.ProtoReflect(), r.kind.definitions) {
		// An unchanged attribute keeps its canonical form, so that Read finds any drift since the plan was made.
		if !values[name].Equal(applied.prior[name]) {
			canonical[name] = value.String()
		}
		if values[name].IsUnknown() {
			values[name] = value
		}
	}
	if port, isPort := written.(*fathomv1.Port); isPort && values[allocatedAttribute].IsUnknown() {
		values[allocatedAttribute] = excludeAddresses(port.Addresses, values.getStrings("addresses"))
	}
	if r.kind == portKind && !values[allocatedAttribute].Equal(applied.prior[allocatedAttribute]) {
		canonical["addresses"] = readMessage(written.ProtoReflect(), r.kind.definitions)["addresses"].String()
		result.savePrivate(ctx, removedAddressesKey, []string{})
	}
	values.setID(written)
	result.savePrivate(ctx, canonicalKey, canonical)
	return nil
}

// finishChange waits for the resource's last write, and saves values. A pending host is a warning, because an error
// would keep the dependent resources from all the other hosts.
func (r *managedResource) finishChange(ctx context.Context, values attributes, result outcome) {
	if err := r.updateInForce(ctx, values, r.provider.waitTimeout, result); err != nil {
		result.diagnostics.AddWarning("The change is not in force", err.Error()+"; the next apply waits again")
	}
	result.saveState(ctx, values)
}

// updateInForce waits unless in_force is true, and sets it. Without the version of the resource's last write, it waits
// for the tenant's current one. The error is the reason why in_force is false.
func (r *managedResource) updateInForce(
	ctx context.Context, values attributes, timeout time.Duration, result outcome,
) (err error) {
	if values.getBool(inForceAttribute) {
		return nil
	}
	var wait versionWait
	result.loadPrivate(ctx, waitKey, &wait)
	if wait.Version == 0 {
		wait, err = r.provider.getCurrentVersion(ctx, r.getTenant(values).name)
		result.savePrivate(ctx, waitKey, wait)
	}
	if err == nil {
		err = r.provider.waitUntilInForce(ctx, wait, timeout)
	}
	values[inForceAttribute] = types.BoolValue(err == nil)
	return err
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
	selector := &fathomv1.GetRequest{Tenant: r.getTenant(values).name, Name: values.getString("name")}
	return r.kind.get(ctx, r.provider.client, selector)
}

func (r *managedResource) Read(ctx context.Context, request resource.ReadRequest, response *resource.ReadResponse) {
	values := getAttributes(ctx, request.State.Get, &response.Diagnostics)
	current, err := r.readResource(ctx, values)
	result := outcome{&response.State, response.Private, &response.Diagnostics}
	if connect.CodeOf(err) == connect.CodeNotFound {
		r.refreshAbsentResource(ctx, values, result)
		return
	}
	if addError(&response.Diagnostics, "The read failed", err) {
		return
	}
	if id := values.getNumericID(); id != 0 && id != getMessageID(current) {
		response.Diagnostics.AddWarning("The "+r.kind.name+" was deleted outside Terraform", fmt.Sprintf(
			"another %s has taken its name; to manage that one, import %q", r.kind.name, values.formatImportID()))
		response.State.RemoveResource(ctx)
		return
	}
	response.Diagnostics.Append(response.Private.SetKey(ctx, absentKey, nil)...)
	if port, isPort := current.(*fathomv1.Port); isPort {
		result.recordRemovedAddresses(ctx, values, port)
	}
	stored := maps.Clone(values)
	canonical := canonicalForm{}
	result.loadPrivate(ctx, canonicalKey, &canonical)
	for name, value := range readMessage(current.ProtoReflect(), r.kind.definitions) {
		if value.String() != canonical[name] {
			values[name] = value
			canonical[name] = value.String()
		}
	}
	if r.kind.readOther != nil {
		addError(&response.Diagnostics, "The read failed", r.kind.readOther(ctx, r.provider.client, values, current))
	}
	values.setID(current)
	if len(values.selectSettings().selectChanged(stored)) > 0 {
		// The version of an import, of drift or of a write with an unknown outcome is not known.
		result.savePrivate(ctx, waitKey, versionWait{})
		values[inForceAttribute] = types.BoolValue(false)
	}
	timeout := r.provider.waitTimeout
	if !r.refreshTenantWait(ctx, values, result) {
		timeout = 0
	}
	// The plan shows in_force, so the error is not reported.
	if err := r.updateInForce(ctx, values, timeout, result); connect.CodeOf(err) == connect.CodeFailedPrecondition {
		// A restore discarded the version, and values has the restored state.
		result.savePrivate(ctx, waitKey, versionWait{})
		_ = r.updateInForce(ctx, values, timeout, result)
	}
	result.savePrivate(ctx, canonicalKey, canonical)
	result.saveState(ctx, values)
}

// refreshTenantWait warns if the current version of the resource's tenant is not in force. A tenant then waits for it.
func (r *managedResource) refreshTenantWait(ctx context.Context, values attributes, result outcome) (isInForce bool) {
	name := r.getTenant(values).name
	wait, isFirst, err := r.provider.waitForTenant(ctx, name)
	if err != nil && isFirst {
		result.diagnostics.AddWarning(fmt.Sprintf("The last change of tenant %q is not in force", name), err.Error())
	}
	if err != nil && r.kind == tenantKind {
		result.savePrivate(ctx, waitKey, wait)
		values[inForceAttribute] = types.BoolValue(false)
	}
	return err == nil
}

func (r *managedResource) Delete(
	ctx context.Context, request resource.DeleteRequest, response *resource.DeleteResponse,
) {
	values := getAttributes(ctx, request.State.Get, &response.Diagnostics)
	planned := outcome{private: request.Private, diagnostics: &response.Diagnostics}
	deletion := r.newWriteRequest(values, r.kind.buildDeletion(values.getString("name")))
	var write *fathomv1.WriteResponse
	var err error
	if r.kind == tenantKind {
		err = requireEmptyTenant(ctx, r.provider.client, deletion)
	} else {
		deletion.Operations[0].ExpectedId = values.getNumericID()
	}
	if err == nil {
		if addError(&response.Diagnostics, "The replacement would fail", r.checkReplacement(ctx, r.getIdentity(values), planned)) {
			return
		}
		err = retryWhile(ctx, r.isSubnetInUse, r.provider.waitTimeout, func() (err error) {
			write, err = retryThrottledWrite(ctx, r.provider.client, deletion)
			return err
		})
	}
	if connect.CodeOf(err) == connect.CodeNotFound {
		r.reportAbsentResource(ctx, values, planned)
		return
	}
	if addError(&response.Diagnostics, "The write failed", err) {
		return
	}
	// An error would stop a replacement between its deletion and its creation. The next refresh waits again.
	wait := versionWait{TenantID: write.TenantId, Version: write.Version}
	if err := r.provider.waitUntilInForce(ctx, wait, r.provider.waitTimeout); err != nil {
		response.Diagnostics.AddWarning("The deletion is not in force", err.Error())
	}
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
	if len(parts) > len(names) {
		response.Diagnostics.Append(response.State.SetAttribute(ctx, path.Root(idAttribute), request.ID)...)
	}
	for index, name := range names {
		response.Diagnostics.Append(response.State.SetAttribute(ctx, path.Root(name), parts[index])...)
	}
}

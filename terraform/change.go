package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

func (r *managedResource) Create(
	ctx context.Context, request resource.CreateRequest, response *resource.CreateResponse,
) {
	r.applyChange(ctx, &resourcePlan{
		planned:    getAttributes(ctx, request.Plan.Get, &response.Diagnostics),
		configured: getAttributes(ctx, request.Config.Get, &response.Diagnostics),
		result:     outcome{&response.State, response.Private, &response.Diagnostics},
	})
}

func (r *managedResource) Update(
	ctx context.Context, request resource.UpdateRequest, response *resource.UpdateResponse,
) {
	plan := &resourcePlan{
		planned:    getAttributes(ctx, request.Plan.Get, &response.Diagnostics),
		configured: getAttributes(ctx, request.Config.Get, &response.Diagnostics),
		result:     outcome{&response.State, response.Private, &response.Diagnostics},
	}
	if !plan.result.isAbsent(ctx) {
		plan.prior = getAttributes(ctx, request.State.Get, &response.Diagnostics)
	}
	r.applyChange(ctx, plan)
}

// applyChange reports no error once the write is saved. Terraform would taint a created resource, and the next apply
// would delete it.
func (r *managedResource) applyChange(ctx context.Context, plan *resourcePlan) {
	result := plan.result
	write, err := r.sendChange(ctx, plan)
	if plan.isCreation() && errors.Is(err, client.ErrOutcomeUnknown) {
		err = fmt.Errorf("%w; if the next apply finds that it exists, import %q", err, plan.planned.formatImportID())
	} else if errors.Is(err, client.ErrOutcomeUnknown) {
		r.recordAttemptedName(ctx, plan)
		result.savePrivate(ctx, waitKey, versionWait{})
		result.diagnostics.Append(result.state.SetAttribute(ctx, path.Root(inForceAttribute), false)...)
	}
	if addError(result.diagnostics, "The write failed", err) {
		return
	}
	if write == nil {
		plan.planned.replaceUnknown(plan.prior)
	} else {
		r.recordWrite(ctx, plan, write)
	}
	// A pending host is a warning, because an error would keep the dependent resources from all the other hosts.
	if err := r.updateInForce(ctx, plan.planned, r.provider.waitTimeout, result); err != nil {
		result.diagnostics.AddWarning("The change is not in force", err.Error()+"; the next apply waits again")
	}
	result.saveState(ctx, plan.planned)
}

// sendChange retries the write of plan while another change of the apply may resolve its refusal. Both results are nil
// if plan needs no write.
func (r *managedResource) sendChange(ctx context.Context, plan *resourcePlan) (write *fathomv1.WriteResponse, err error) {
	isTransient := func(err error) bool { return isConflict(err) || r.isInUse(err) }
	err = r.provider.retryConflict(ctx, isTransient, func() (err error) {
		if r.kind.sendChange != nil {
			write, err = r.kind.sendChange(ctx, r, plan)
		} else {
			write, err = r.sendOperations(ctx, plan, r.buildOperations(plan.planned, plan.prior))
		}
		return err
	})
	switch isTaken := connect.CodeOf(err) == connect.CodeAlreadyExists; {
	case isTaken && plan.isCreation():
		err = fmt.Errorf("%w\n\nIf this %s only has a new label or index in the configuration, add a moved block. If it "+
			"exists outside Terraform, import it", err, r.kind.name)
	case isTaken:
		err = fmt.Errorf("%w\n\nThe %s is unchanged. If it only has a new index in the configuration, add a moved block. "+
			"If resources take each other's values in a chain, set -parallelism to at least their number. "+
			"To exchange values between two resources, apply an unused value first", err, r.kind.name)
	case !plan.isCreation() && connect.CodeOf(err) == connect.CodePermissionDenied && strings.Contains(err.Error(), "a host token"):
		err = fmt.Errorf("%w\n\nThe %s is unchanged. Use another token, or delete and recreate a port with -replace", err, r.kind.name)
	}
	return write, r.addInUseAdvice(err)
}

// buildOperations returns the operations that turn prior, which is empty for a creation, into planned.
func (r *managedResource) buildOperations(planned, prior attributes) []*fathomv1.Operation {
	switch {
	case len(prior) == 0:
		return r.kind.buildCreation(planned)
	case planned.hasSameName(prior) && len(planned.selectSettings().selectChanged(prior)) == 0:
		return nil
	case !planned.hasSameName(prior) && r.kind.isRecreatedByRename:
		return slices.Insert(r.kind.buildCreation(planned), 0, r.kind.buildDeletion(prior.getString("name")))
	default:
		return r.kind.buildUpdate(planned, prior)
	}
}

// sendOperations sends one write, which fails if another resource has taken the name of the one that plan updates.
// Both results are nil if operations is empty.
func (r *managedResource) sendOperations(
	ctx context.Context, plan *resourcePlan, operations []*fathomv1.Operation,
) (*fathomv1.WriteResponse, error) {
	if len(operations) == 0 {
		return nil, nil
	}
	if r.kind != tenantKind {
		operations[0].ExpectedId = plan.prior.getNumericID()
	}
	return retryThrottledWrite(ctx, r.provider.client, r.newWriteRequest(plan.planned, operations...))
}

// recordWrite makes plan.planned and the private state describe the resource after write.
func (r *managedResource) recordWrite(ctx context.Context, plan *resourcePlan, write *fathomv1.WriteResponse) {
	plan.result.deletePrivate(ctx, absentKey)
	plan.result.deletePrivate(ctx, attemptedNameKey)
	plan.result.savePrivate(ctx, waitKey, versionWait{write.TenantId, write.Version})
	if written, err := r.findWrittenResource(ctx, write, plan.planned); err == nil {
		r.addWrittenValues(ctx, plan, written)
	} else {
		plan.result.diagnostics.AddWarning("The change is saved, but the next refresh has to read its result", err.Error())
		plan.planned.replaceUnknown(nil)
	}
	plan.planned[inForceAttribute] = types.BoolValue(false)
}

// addWrittenValues replaces the unknown attributes of plan.planned with those of written.
func (r *managedResource) addWrittenValues(ctx context.Context, plan *resourcePlan, written proto.Message) {
	canonical := canonicalForm{}
	plan.result.loadPrivate(ctx, canonicalKey, &canonical)
	for name, value := range readMessage(written.ProtoReflect(), r.kind.definitions) {
		// An unchanged attribute keeps its canonical form, so that Read finds any drift since the plan was made.
		if !plan.planned[name].Equal(plan.prior[name]) {
			canonical[name] = value.String()
		}
		if plan.planned[name].IsUnknown() {
			plan.planned[name] = value
		}
	}
	if r.kind.addWrittenValues != nil {
		r.kind.addWrittenValues(ctx, plan, written, canonical)
	}
	plan.planned.setID(getMessageID(written))
	plan.result.savePrivate(ctx, canonicalKey, canonical)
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

func (r *managedResource) Delete(
	ctx context.Context, request resource.DeleteRequest, response *resource.DeleteResponse,
) {
	values := getAttributes(ctx, request.State.Get, &response.Diagnostics)
	result := outcome{private: request.Private, diagnostics: &response.Diagnostics}
	deletion := r.newWriteRequest(values, r.kind.buildDeletion(values.getString("name")))
	if r.kind != tenantKind {
		deletion.Operations[0].ExpectedId = values.getNumericID()
	}
	var write *fathomv1.WriteResponse
	var err error
	if r.kind.checkDeletion != nil {
		err = r.kind.checkDeletion(ctx, r.provider.client, deletion, result)
	}
	if err == nil {
		isTransient := func(err error) bool { return r.isInUse(err) || errors.Is(err, errReferrerChanged) }
		err = r.provider.retryConflict(ctx, isTransient, func() (err error) {
			write, err = r.sendDeletion(ctx, deletion, values, result)
			return err
		})
	}
	if connect.CodeOf(err) == connect.CodeNotFound {
		var renamed proto.Message
		if renamed, err = r.findRenamedResource(ctx, values); renamed != nil {
			err = fmt.Errorf("%s %q was renamed to %q after the last refresh; plan again", r.kind.name,
				values.getString("name"), getMessageName(renamed))
		} else if err == nil {
			r.reportAbsentResource(ctx, values, result)
			return
		}
	}
	if addError(&response.Diagnostics, "The deletion failed", r.addInUseAdvice(err)) {
		return
	}
	// An error would stop a replacement between its deletion and its creation. The next refresh waits again.
	wait := versionWait{TenantID: write.TenantId, Version: write.Version}
	if err := r.provider.waitUntilInForce(ctx, wait, r.provider.waitTimeout); err != nil {
		response.Diagnostics.AddWarning("The deletion is not in force", err.Error())
	}
}

func (r *managedResource) isInUse(err error) bool {
	return r.kind.isInUse != nil && r.kind.isInUse(err)
}

func (r *managedResource) addInUseAdvice(err error) error {
	if r.isInUse(err) {
		return fmt.Errorf("%w\n\n%s", err, r.kind.inUseAdvice)
	}
	return err
}

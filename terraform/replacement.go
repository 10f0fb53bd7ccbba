package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

const (
	// replacedKey names the private state that holds the resourceIdentity of an update. Terraform plans a replacement as
	// an update and then as a creation, and passes the private state of the first plan to the second.
	replacedKey = "replaced"
	// replacementKey names the private state of a planned creation that holds its replacementCheck. Terraform passes it
	// to the deletion that precedes the creation, if there is one.
	replacementKey = "replacement"

	retryInterval = 200 * time.Millisecond
)

// replacementCheck is what Delete verifies before the first half of a replacement.
type replacementCheck struct {
	RecordName string            `json:"record_name"`
	DryRun     replacementDryRun `json:"dry_run"`
	// HasPassed is set if the cluster accepted DryRun in the plan. A later conflict is then with a new resource.
	HasPassed bool `json:"has_passed"`
	// RemovalProcessID is the provider process that planned a deletion which Terraform does not pair with a creation.
	RemovalProcessID int `json:"removal_process_id,omitzero"`
}

// replacementDryRun tests one creation on the cluster. The zero value tests nothing.
type replacementDryRun struct {
	// Tenant is "" if it is new or unknown.
	Tenant   string        `json:"tenant"`
	Creation operationList `json:"creation,omitzero"`
	// IgnoredFields lists the fields whose refusal does not show that the creation would fail.
	IgnoredFields []string `json:"ignored_fields"`
}

var refusedFieldPattern = regexp.MustCompile(`^(?:operations\[\d+\]\.)?(\w+) "`)

// getRefusedField returns "" unless err is the cluster's refusal of a field of a write.
func getRefusedField(err error) string {
	if refusal, isConnectError := errors.AsType[*connect.Error](err); isConnectError && errors.Is(err, client.ErrNotSaved) {
		if match := refusedFieldPattern.FindStringSubmatch(refusal.Message()); match != nil {
			return match[1]
		}
	}
	return ""
}

// isConflict reports whether err is a refusal that the deletion of another resource may resolve.
func isConflict(err error) bool {
	field, code := getRefusedField(err), connect.CodeOf(err)
	return field != "" && (code == connect.CodeAlreadyExists || code == connect.CodeResourceExhausted) ||
		field == "prefix" && code == connect.CodeFailedPrecondition
}

// isSubnetInUse reports whether err refuses a subnet's deletion or new prefix because of a port or route.
func (r *managedResource) isSubnetInUse(err error) bool {
	return r.kind == subnetKind && getRefusedField(err) != "" && connect.CodeOf(err) == connect.CodeFailedPrecondition
}

// retryWhile repeats attempt for up to timeout while its error satisfies isTransient. Terraform does not order the
// changes of independent resources, so the one that frees a name, address or subnet may still be pending.
func retryWhile(ctx context.Context, isTransient func(error) bool, timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(retryInterval) {
		if err := attempt(); !isTransient(err) || ctx.Err() != nil || !time.Now().Before(deadline) {
			return err
		}
	}
}

// sendDryRun returns the error with which the cluster would refuse dryRun's creation once replaced is deleted.
// Without an error, hasPassed is false if the dry run was inconclusive.
func (r *managedResource) sendDryRun(ctx context.Context, dryRun replacementDryRun, replaced resourceIdentity) (hasPassed bool, _ error) {
	if dryRun.Creation == nil || dryRun.Tenant == "" && r.kind != portKind {
		return false, nil
	}
	deletion := &fathomv1.WriteRequest{Tenant: replaced.Tenant, DryRun: true, Operations: operationList{r.kind.buildDeletion(replaced.Name)}}
	// In place of a new tenant, the old one shows whether the host and the token's access are valid.
	request := &fathomv1.WriteRequest{Tenant: cmp.Or(dryRun.Tenant, replaced.Tenant), DryRun: true, Operations: dryRun.Creation}
	if dryRun.Tenant == "" {
		dryRun.IgnoredFields = []string{"name", "subnets", "addresses"}
	}
	if request.Tenant == replaced.Tenant {
		request.Operations = slices.Concat(deletion.Operations, request.Operations)
	}
	_, err := retryThrottledWrite(ctx, r.provider.client, request)
	if err == nil || slices.Contains(dryRun.IgnoredFields, getRefusedField(err)) {
		return err == nil, nil
	}
	// A refused deletion depends on other deletions of the plan, or will delete nothing.
	// A second dry run could not show that it was refused, if the cause has ended meanwhile.
	if refusal, isConnectError := errors.AsType[*connect.Error](err); isConnectError && errors.Is(err, client.ErrRefused) &&
		request.Tenant == replaced.Tenant && strings.HasPrefix(refusal.Message(), "operations[0].") {
		return false, nil
	}
	if _, deletionErr := retryThrottledWrite(ctx, r.provider.client, deletion); errors.Is(deletionErr, client.ErrRefused) {
		return false, nil
	}
	return false, err
}

// waitForConcurrentPlans delays the first refusal of a plan, because a port may name a planned subnet without depending
// on it.
var waitForConcurrentPlans = sync.OnceFunc(func() { time.Sleep(time.Second) })

// planCreation records plan, and returns an error if it is a replacement that no later part of the plan can make valid.
func (r *managedResource) planCreation(ctx context.Context, plan *resourcePlan, result outcome) error {
	var replaced resourceIdentity
	result.loadPrivate(ctx, replacedKey, &replaced)
	entry := r.recordCreation(ctx, plan, replaced)
	if result.isAbsent(ctx) {
		replaced = resourceIdentity{}
	}
	if replaced.Name == "" && entry.Planned.ID != 0 {
		replaced = entry.Planned // The creation fails unless the plan deletes this resource, which may be tainted.
	}
	check := replacementCheck{RecordName: getRecordName()}
	defer result.savePrivate(ctx, replacementKey, &check)
	for _, name := range plan.configured.listNames() {
		switch {
		case name == "tenant" || plan.configured.isKnown(name):
		case r.kind == portKind && replaced.Name != "":
			return fmt.Errorf("%s: is unknown until apply, so port %q would be deleted before its replacement is "+
				"validated; first apply its dependencies with -target", name, replaced.Name)
		default:
			return nil
		}
	}
	err := r.planDryRun(ctx, &check, entry, replaced)
	if err != nil {
		waitForConcurrentPlans()
		err = r.planDryRun(ctx, &check, entry, replaced)
	}
	if isConflict(err) {
		result.diagnostics.AddWarning("The replacement depends on other changes", fmt.Sprintf(
			"the apply refuses to replace %s %q unless the plan resolves this conflict: %s", r.kind.name, replaced.Name, err))
	} else if err != nil {
		return fmt.Errorf("the replacement of %q would fail after its deletion: %w; if another change of this plan makes "+
			"it valid, add that resource to depends_on", replaced.Name, err)
	}
	return nil
}

// planDryRun sets the dry run of check, and sends it unless replaced is zero.
func (r *managedResource) planDryRun(ctx context.Context, check *replacementCheck, entry recordEntry, replaced resourceIdentity) error {
	r.provider.record.readProvidedValues(func(provided *providedValues) { check.DryRun = provided.buildDryRun(entry) })
	const reason = "the tenant is new, and the plan has no such subnet"
	isTenantNew := check.DryRun.Tenant != entry.Planned.Tenant
	switch port := check.DryRun.Creation[0].GetCreatePort(); {
	case replaced.Name == "":
		return nil
	case isTenantNew && len(port.GetSubnets()) > 0:
		return input.NewError(input.NotFound, "subnets", port.Subnets[0], reason)
	case isTenantNew && len(port.GetAddresses()) > 0:
		return input.NewError(input.FailedPrecondition, "addresses", port.Addresses[0], reason)
	}
	hasPassed, err := r.sendDryRun(ctx, check.DryRun, replaced)
	check.HasPassed = hasPassed
	return err
}

// sharedValidation is a planValidation that all deletions of an apply share.
type sharedValidation struct {
	once sync.Once
	// mutex makes each allocation of a new port either visible to the validation, or subject to its result.
	mutex  sync.RWMutex
	result *planValidation
	err    error
}

// getValidation validates the plan of check once.
func (p *fathomProvider) getValidation(
	ctx context.Context, check replacementCheck, tenant string, result outcome,
) (*planValidation, error) {
	shared := &p.validation
	shared.once.Do(func() {
		shared.mutex.Lock()
		defer shared.mutex.Unlock()
		if getCommand() == "test" { // All its plans share one record, in which nothing separates them.
			shared.result = &planValidation{}
			return
		}
		entries, _, err := p.record.readEntries(check.RecordName, 0)
		if err != nil {
			shared.result = &planValidation{}
			result.diagnostics.AddWarning("Replacements are validated only one at a time", fmt.Sprintf(
				"to validate the whole plan before its first deletion, copy %s with a saved plan: %s", getRecordPath(""), err))
			return
		}
		shared.result, shared.err = validatePlan(ctx, p.client, entries, tenant)
	})
	return shared.result, shared.err
}

// checkReplacement returns an error if the deletion of replaced is part of a replacement that would fail.
func (r *managedResource) checkReplacement(ctx context.Context, replaced resourceIdentity, result outcome) error {
	var check replacementCheck
	if result.loadPrivate(ctx, replacementKey, &check); check.RecordName == "" {
		return nil
	}
	if check.RemovalProcessID != 0 {
		return r.checkRemoval(ctx, check, replaced, result)
	}
	validation, err := r.provider.getValidation(ctx, check, replaced.Tenant, result)
	if err != nil {
		return err
	}
	sendDryRun := func() error {
		_, err := r.sendDryRun(ctx, check.DryRun, replaced)
		return err
	}
	err = sendDryRun()
	switch {
	case !isConflict(err), check.HasPassed && connect.CodeOf(err) == connect.CodeAlreadyExists:
	case validation.requestedAddresses[check.DryRun.Tenant] != nil, r.kind == subnetKind: // The ports of a subnet are already deleted.
		err = nil
	default:
		err = retryWhile(ctx, isConflict, r.provider.waitTimeout, sendDryRun)
	}
	if err == nil {
		r.provider.passedValidation.Store(true)
	}
	return err
}

package main

// Terraform deletes a resource before it updates those that refer to it, but the cluster refuses to delete a public address
// or a NAT that is in use. The deletion's write therefore also removes the references, but only those that the same plan
// removes. Terraform shows a provider one resource at a time, so the plan of the deletion collects them from the others.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

const (
	// referrersKey names the private state that holds the referrers whose references a planned deletion removes.
	referrersKey = "referrers"
	// referrerPlanTimeout bounds the wait for the plans of referrers, which never come for those outside the configuration.
	referrerPlanTimeout = 15 * time.Second

	publicAddressesAttribute = "public_addresses"
	natAttribute             = "nat"
)

var errReferrerChanged = errors.New("a resource that refers to it was renamed or deleted during the deletion")

// referrer is a port or a NAT.
type referrer struct {
	IsNAT bool
	ID    uint64
	Name  string
}

// target is a public address or a NAT, with the attribute by which others refer to it.
type target struct{ attribute, name string }

// referenceTracker is the provider's state for the deletion of targets.
type referenceTracker struct {
	// plans maps the ID of each existing resource that has been planned to its planned attributes, or nil for a deletion.
	plans sync.Map
	// pendingMutex guards pendingByID, which has the referrers that the plans of deletions have not waited for.
	pendingMutex sync.Mutex
	pendingByID  map[uint64][]pendingReferrer
	// indexes maps a tenant's name to a function that returns the result of its one listReferrers.
	indexes sync.Map
	// hasTimedOut is set once a wait has reached referrerPlanTimeout. Later ones end at once, so that they do not add up.
	hasTimedOut atomic.Bool
	// removalMutex is held from the read of a referrer until its write, because two deletions may change one list.
	removalMutex sync.Mutex
}

// listReferrers returns the tenant's referrers by their targets.
func listReferrers(ctx context.Context, fathom *client.Client, tenant string) (map[target][]referrer, error) {
	index := map[target][]referrer{}
	addReferrer := func(added referrer, attribute string, names ...string) {
		for _, name := range names {
			index[target{attribute, name}] = append(index[target{attribute, name}], added)
		}
	}
	// One page has more NATs than a tenant can have.
	request := &fathomv1.ListRequest{Tenant: tenant, PageSize: input.MaxPageSize}
	nats, err := fathom.ListNats(ctx, request)
	for _, nat := range nats.GetNats() {
		addReferrer(referrer{true, nat.Id, nat.Name}, publicAddressesAttribute, nat.PublicAddresses...)
	}
	for hasPage := err == nil; hasPage; hasPage = request.PageToken != "" {
		var page *fathomv1.ListPortsResponse
		page, err = fathom.ListPorts(ctx, request)
		for _, port := range page.GetPorts() {
			addReferrer(referrer{false, port.Id, port.Name}, publicAddressesAttribute, port.PublicAddresses...)
			if port.Nat != "" {
				addReferrer(referrer{false, port.Id, port.Name}, natAttribute, port.Nat)
			}
		}
		request.PageToken = page.GetNextPageToken()
	}
	return index, err
}

// isKeptBy reports whether planned may still refer to t.
func (t target) isKeptBy(planned attributes) bool {
	names := []string{planned.getString(t.attribute)}
	if t.attribute == publicAddressesAttribute {
		names = planned.getStrings(t.attribute)
	}
	return !planned.isKnown(t.attribute) || slices.ContainsFunc(names, func(name string) bool { return input.Trim(name) == t.name })
}

// planReferenceRemoval saves the referrers from which the plan removes the resource with values, and warns of the others.
func (r *managedResource) planReferenceRemoval(ctx context.Context, values attributes, result outcome) {
	tracker, tenant, deleted := &r.provider.references, r.getTenant(values).name, r.getTarget(values)
	getIndex, _ := tracker.indexes.LoadOrStore(tenant, sync.OnceValues(func() (map[target][]referrer, error) {
		return listReferrers(ctx, r.provider.client, tenant)
	}))
	index, err := getIndex.(func() (map[target][]referrer, error))()
	if err != nil {
		return // The deletion reports any reference that remains.
	}
	errPending := errors.New("a referrer has no plan")
	err = retryWhile(ctx, func(err error) bool { return err != nil && !tracker.hasTimedOut.Load() }, referrerPlanTimeout, func() error {
		for _, user := range index[deleted] {
			if _, isPlanned := tracker.plans.Load(user.ID); !isPlanned {
				return errPending
			}
		}
		return nil
	})
	if err != nil {
		tracker.hasTimedOut.Store(true)
	}
	var removed []referrer
	var keptNames []string
	late := newLateReferrers(values.getNumericID(), deleted)
	for _, user := range index[deleted] {
		switch planned, isPlanned := tracker.findPlanOrDefer(user, late); {
		case isPlanned && planned == nil: // Terraform deletes the referrer first.
		case isPlanned && !deleted.isKeptBy(planned):
			removed = append(removed, user)
		default:
			keptNames = append(keptNames, user.Name)
		}
	}
	result.savePrivate(ctx, referrersKey, removed)
	result.savePrivate(ctx, lateReferrersKey, late.PlanID)
	if len(keptNames) > 0 {
		result.diagnostics.AddWarning("The "+r.kind.name+" is in use", fmt.Sprintf("%d resources refer to %q, such as %s; unless "+
			"this plan deletes them or their references, the apply fails after wait_timeout", len(keptNames), deleted.name,
			strings.Join(keptNames[:min(len(keptNames), 3)], ", ")))
	}
}

func (r *managedResource) getTarget(values attributes) target {
	return target{r.kind.referringAttribute, input.Trim(values.getString("name"))}
}

// sendDeletion makes one attempt to write deletion, after the removal of the references that its plan has saved.
func (r *managedResource) sendDeletion(
	ctx context.Context, deletion *fathomv1.WriteRequest, values attributes, result outcome,
) (*fathomv1.WriteResponse, error) {
	var referrers []referrer
	var planID string
	result.loadPrivate(ctx, referrersKey, &referrers)
	if result.loadPrivate(ctx, lateReferrersKey, &planID); planID != "" {
		referrers = append(referrers, loadLateReferrers(values.getNumericID(), planID)...)
	}
	if len(referrers) == 0 {
		return retryThrottledWrite(ctx, r.provider.client, deletion)
	}
	r.provider.references.removalMutex.Lock()
	defer r.provider.references.removalMutex.Unlock()
	var operations []*fathomv1.Operation
	for _, user := range referrers {
		operation, err := user.buildRemoval(ctx, r.provider.client, deletion.Tenant, r.getTarget(values))
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return nil, err
		}
		if operation != nil {
			operations = append(operations, operation)
		}
	}
	var write *fathomv1.WriteResponse
	var err error
	for part := range slices.Chunk(append(operations, deletion.Operations...), input.MaxOperationsPerWrite) {
		if write, err = retryThrottledWrite(ctx, r.provider.client, r.newWriteRequest(values, part...)); err != nil {
			break
		}
	}
	if err == nil {
		_ = os.Remove(getLateReferrersPath(values.getNumericID()))
	} else if connect.CodeOf(err) == connect.CodeNotFound && len(operations) > 0 {
		// The caller takes this code for the absence of the deleted resource. The next attempt omits an absent referrer.
		err = fmt.Errorf("%w: %s", errReferrerChanged, err.Error())
	}
	return write, err
}

// buildRemoval returns nil if the referrer no longer refers to deleted, or is a NAT that cannot lose its only address.
func (user referrer) buildRemoval(ctx context.Context, fathom *client.Client, tenant string, deleted target) (*fathomv1.Operation, error) {
	request, operation := &fathomv1.GetRequest{Tenant: tenant, Name: user.Name}, &fathomv1.Operation{ExpectedId: user.ID}
	excludeDeleted := func(names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == deleted.name })
	}
	if user.IsNAT {
		nat, err := fathom.GetNat(ctx, request)
		if nat.GetId() != user.ID || !slices.Contains(nat.PublicAddresses, deleted.name) || len(nat.PublicAddresses) == 1 {
			return nil, err
		}
		update := &fathomv1.UpdateNat{Name: user.Name, PublicAddresses: excludeDeleted(nat.PublicAddresses)}
		operation.Kind = &fathomv1.Operation_UpdateNat{UpdateNat: update}
		return operation, nil
	}
	port, err := fathom.GetPort(ctx, request)
	update := &fathomv1.UpdatePort{Name: user.Name, UpdateFields: []string{deleted.attribute}}
	switch {
	case port.GetId() != user.ID:
		return nil, err
	case deleted.attribute == publicAddressesAttribute && slices.Contains(port.PublicAddresses, deleted.name):
		update.PublicAddresses = excludeDeleted(port.PublicAddresses)
	case deleted.attribute != natAttribute || port.Nat != deleted.name:
		return nil, nil
	}
	operation.Kind = &fathomv1.Operation_UpdatePort{UpdatePort: update}
	return operation, nil
}

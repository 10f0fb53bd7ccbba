package catalog

import (
	"fmt"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

const (
	// maxNamedPortCount bounds the ports that a refusal names.
	maxNamedPortCount = 10
	// nameRemovalsPerStep keeps RunDeferredWork at about 0.3 ms.
	nameRemovalsPerStep = 256
)

// Only an operator may change a tenant.
var tenantOperations = []kinds.Operation{
	newBuiltinOperation(kinds.Policy{}, func(w *write, operation *fathomv1.Operation_CreateTenant) (*fathomv1.OperationResult, error) {
		return w.makeTenantResult(w.createTenant(operation.CreateTenant))
	}),
	newBuiltinOperation(
		kinds.Policy{IsExemptFromMemoryLimit: kinds.MatchAll},
		func(w *write, operation *fathomv1.Operation_UpdateTenant) (*fathomv1.OperationResult, error) {
			return w.makeTenantResult(w.setQuota(operation.UpdateTenant.GetQuota()))
		},
	),
	newBuiltinOperation(
		kinds.Policy{IsExemptFromMemoryLimit: kinds.MatchAll},
		func(w *write, operation *fathomv1.Operation_DeleteTenant) (*fathomv1.OperationResult, error) {
			return w.makeTenantResult(w.checkTenantDeletion(operation.DeleteTenant))
		},
	),
}

func (w *write) makeTenantResult(err error) (*fathomv1.OperationResult, error) {
	tenant := w.describeTenant(w.tenantEntry.name, w.featureVersion)
	return &fathomv1.OperationResult{Resource: &fathomv1.OperationResult_Tenant{Tenant: tenant}}, err
}

// describeTenant omits the quotas and counts of the kinds that version lacks.
func (v *tenantView) describeTenant(name string, version feature.Version) *fathomv1.Tenant {
	tenant := &fathomv1.Tenant{Id: v.tenant.ID(), Name: name, Version: v.tenant.Version()}
	tenant.Quota = v.describeQuota(v.tenant.ID(), version)
	for kind := range iterateEnabledKinds(version) {
		*kind.SelectCountField(tenant) = uint32(kind.Count(v))
	}
	return tenant
}

func (w *write) createTenant(operation *fathomv1.CreateTenant) error {
	if err := w.setQuota(operation.GetQuota()); err != nil {
		return err
	}
	for i, prefix := range operation.GetSubnets() {
		if _, err := w.createSubnet(&fathomv1.Subnet{Name: fmt.Sprintf("subnet-%d", i+1), Prefix: prefix},
			"subnets"); err != nil {
			return err
		}
	}
	_, err := w.createRule(input.NewDefaultRule(w.featureVersion))
	return err
}

// checkTenantDeletion refuses to disconnect running VMs unless the operation says so.
func (w *write) checkTenantDeletion(operation *fathomv1.DeleteTenant) error {
	if operation.GetForce() || w.featureVersion < feature.Version2 {
		return nil
	}
	boundCount := w.tenant.PortCount() - int(w.usage.countPortsByHost(w.tenant)[0])
	if boundCount == 0 {
		return nil
	}
	// The message is retained, so it must be equal on all replicas, which the order of Tenant.Ports is not.
	var names []string
	scannedCount := 0
	for entry := range w.names.iterate(w.getScope(resource.Port), "") {
		if port, _ := w.tenant.Port(entry.id); port.HostID() != 0 {
			names = append(names, entry.name)
		}
		scannedCount++
		if len(names) == maxNamedPortCount || scannedCount == maxScannedPortCount {
			break
		}
	}
	if len(names) < boundCount {
		names = append(names, "...")
	}
	return input.NewError(input.FailedPrecondition, "tenant", w.tenantEntry.name,
		"%d of its ports are bound to hosts (%s); delete them first, or set force (--force) to disconnect their VMs",
		boundCount, strings.Join(names, ", "))
}

// deleteTenant returns the hosts that had ports of the tenant. Its names are
// unreachable from now on, because IDs are not reused; RunDeferredWork frees them.
func (w *write) deleteTenant() []uint64 {
	hostIDs := w.ListHostIDs(w.tenant)
	tenantID := w.tenant.ID()
	w.names.remove(w.tenantEntry)
	w.directory.removeEntry(w.tenantEntry.name)
	delete(w.settings, tenantID)
	delete(w.usages, tenantID)
	w.deletedTenantIDs = append(w.deletedTenantIDs, tenantID)
	w.transaction.DeleteTenant()
	return hostIDs
}

// HasDeferredWork reports whether RunDeferredWork has something to do.
func (s *Shard) HasDeferredWork() bool {
	return len(s.deletedTenantIDs) > 0 || s.replica.HasDeferredWork()
}

// RunDeferredWork frees a bounded part of the memory of deleted tenants.
// It changes no result, but needs the same locking as Write.
func (s *Shard) RunDeferredWork() {
	if len(s.deletedTenantIDs) == 0 {
		s.replica.RunDeferredWork()
		return
	}
	var removed []nameEntry
	for kind := range resource.Kinds() {
		for entry := range s.names.iterate(makeScope(s.deletedTenantIDs[0], kind.ID), "") {
			if len(removed) == nameRemovalsPerStep {
				break
			}
			removed = append(removed, entry)
		}
	}
	for _, entry := range removed {
		s.names.remove(entry)
	}
	if len(removed) < nameRemovalsPerStep {
		s.deletedTenantIDs = s.deletedTenantIDs[1:]
	}
}

package catalog

import (
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

const (
	// maxNamedPortCount bounds the ports that a refusal names.
	maxNamedPortCount = 10
	// nameRemovalsPerStep keeps RunDeferredWork at about 0.3 ms.
	nameRemovalsPerStep = 256
)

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
	for entry := range w.names.iterate(w.getScope(kindPort), "") {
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
	for resource := range kindCount {
		for entry := range s.names.iterate(makeScope(s.deletedTenantIDs[0], resource), "") {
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

package catalog

import (
	"cmp"
	"fmt"
	"net/netip"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

// Request is one atomic write to one tenant.
type Request struct {
	Tenant     string
	Operations []*fathomv1.Operation
	// ExpectedVersion, unless nil, must equal the tenant's version, or be 0 for a new tenant.
	ExpectedVersion *uint64
	// ExpectedTenantID, unless 0, must equal the tenant's ID.
	ExpectedTenantID uint64
	// TokenHostID, unless 0, makes the ports that are not bound to this host absent for updates, moves and deletions.
	TokenHostID uint64
	// HostIDs is the result of Registry.ResolveHosts for Operations.
	HostIDs map[string]uint64
	// ReservedAddresses has an element for each create_public_address in Operations.
	ReservedAddresses []*commandv1.ReservedAddress
	// DryRun computes the result and discards the write.
	DryRun bool
	// FeatureVersion selects the validation rules and defaults. Zero selects feature.Latest.
	FeatureVersion feature.Version
	// EpochCounter, unless 0, is the ID counter at the start of the epoch, which exceeds the epoch if it was ahead of
	// the clock.
	EpochCounter uint64
	// DiscardedGeneration, unless 0, is a generation above the epoch that a discarded history has issued in the tenant.
	DiscardedGeneration uint32
}

// Result describes a successful write.
type Result struct {
	TenantID, Version uint64
	// Change is the write's effect on replicas; nil for a dry run.
	Change *statev1.Change
	// Results has an element per operation. Ports have HostId but not Host.
	Results []*fathomv1.OperationResult
	// LeftHostIDs lists the hosts that lost a port, possibly more than once.
	LeftHostIDs []uint64
	// ChangesSubnets is true if the write may alter the configuration of any of the tenant's ports.
	ChangesSubnets bool
	// BalancerByteCount estimates what hosts receive beyond Change: the load balancers of each changed port.
	BalancerByteCount int
}

// write is a Request in progress.
type write struct {
	tenantView
	transaction  *model.Transaction
	undo         undoStack
	tenantEntry  nameEntry
	leftHostIDs  []uint64
	releases     []AddressRelease
	portRenames  []portRename
	hostIDs      map[string]uint64
	tokenHostID  uint64
	epochCounter uint64
	// minGeneration is the lowest generation that a port which predates the epoch gets when it moves.
	minGeneration uint32
	// uncheckedID is the expected_id of the current operation, until findResource has checked it.
	uncheckedID uint64
	// uncheckedNextHopID is its expected_next_hop_id, until CheckNextHopID has checked it.
	uncheckedNextHopID uint64
	// featureVersion must guard every change to the validation, defaults or effects of a request
	// that an earlier release could log, so that its logs replay to the same state.
	featureVersion feature.Version
	// editedSettings is the result of editSettings.
	editedSettings *statev1.TenantSettings
	// reservedAddresses has those of the request that no operation has taken yet.
	reservedAddresses []*commandv1.ReservedAddress
	// clearedPortIDs lists ports whose addresses an operation removed.
	clearedPortIDs []uint64
	backendChanges backendChanges
	// addedPrefixes has the addresses that the subnets have gained.
	addedPrefixes []netip.Prefix
	// hadRoutedDestinations is the result of hasRoutedDestinations before the write.
	hadRoutedDestinations bool
}

// Write applies all operations as the tenant's next version, or returns an
// *input.Error and changes nothing. It does not modify request.
func (s *Shard) Write(request Request) (Result, error) {
	w, err := s.beginWrite(request)
	if err != nil {
		return Result{}, err
	}
	result := Result{
		TenantID: w.tenant.ID(),
		Version:  w.tenant.Version(),
		Results:  make([]*fathomv1.OperationResult, 0, len(request.Operations)),
	}
	for i, operation := range request.Operations {
		resource, err := w.execute(operation)
		if err != nil {
			w.transaction.Rollback()
			return Result{}, input.PrefixField(err, "operations", i, len(request.Operations))
		}
		result.Results = append(result.Results, resource)
	}
	if err := w.finishOperations(result.Results); err != nil {
		w.transaction.Rollback()
		return Result{}, err
	}
	if request.DryRun {
		w.transaction.Rollback()
		return result, nil
	}
	if request.Operations[0].GetDeleteTenant() != nil {
		result.LeftHostIDs = w.deleteTenant()
	} else {
		result.LeftHostIDs = w.leftHostIDs
		result.BalancerByteCount = w.estimateBalancerBytes(result.Results)
		w.recordRenames(w.portRenames)
		w.usage.indexHostsIfLarge(w.tenant)
		if w.editedSettings != nil || request.Operations[0].GetCreateTenant() != nil {
			s.updateDirectory(w.tenantEntry.name, w.tenantEntry.id)
		}
	}
	result.ChangesSubnets = w.transaction.ChangesSubnets()
	result.Change = w.transaction.Commit()
	if !result.Change.DeleteTenant {
		w.commitReleases(result.Change.Mutations)
	}
	return result, nil
}

// finishOperations does what depends on the state after the last operation. It completes results.
func (w *write) finishOperations(results []*fathomv1.OperationResult) error {
	if err := w.checkClearedPorts(); err != nil {
		return err
	}
	return w.updateBackends(results)
}

// CheckOperationList refuses a list with the wrong length or order of operations.
func CheckOperationList(operations []*fathomv1.Operation) error {
	count := len(operations)
	if count == 0 || count > input.MaxOperationsPerWrite {
		return input.NewInvalidError("operations", count, "a write must have 1 to %d operations",
			input.MaxOperationsPerWrite)
	}
	for i, operation := range operations {
		if operation.GetCreateTenant() != nil && i > 0 {
			return input.NewInvalidError(fmt.Sprintf("operations[%d]", i), "create_tenant",
				"must be the first operation")
		}
		if operation.GetDeleteTenant() != nil && count > 1 {
			return input.NewInvalidError(fmt.Sprintf("operations[%d]", i), "delete_tenant", "must be the only operation")
		}
	}
	return nil
}

func (s *Shard) beginWrite(request Request) (*write, error) {
	err := CheckOperationList(request.Operations)
	if err != nil {
		return nil, err
	}
	w := &s.currentWrite
	*w = write{tenantView: tenantView{Shard: s}, hostIDs: request.HostIDs, releases: w.releases[:0], undo: w.undo.reuse()}
	w.tokenHostID, w.epochCounter = request.TokenHostID, request.EpochCounter
	w.minGeneration = max(uint32(time.UnixMicro(int64(s.epoch)).Unix()), request.DiscardedGeneration+1)
	w.reservedAddresses = request.ReservedAddresses
	w.featureVersion = cmp.Or(request.FeatureVersion, feature.Latest)
	var version uint64
	isNew := request.Operations[0].GetCreateTenant() != nil
	if isNew {
		w.tenantEntry.name, err = s.names.checkUnused(tenantScope, "tenant", request.Tenant)
		if err != nil {
			return nil, err
		}
		if s.replica.TenantCount() >= MaxTenantsPerShard {
			return nil, input.NewError(
				input.QuotaExceeded, "tenant", request.Tenant, "its shard has reached the limit of %d tenants",
				MaxTenantsPerShard,
			)
		}
	} else {
		entry, name, err := s.findDirectoryEntry(request.Tenant)
		if err != nil {
			return nil, err
		}
		w.tenantEntry, w.tenant, w.usage = nameEntry{tenantScope, entry.summary.ID, name}, entry.tenant, entry.usage
		version = w.tenant.Version()
		w.hadRoutedDestinations = w.hasRoutedDestinations()
	}
	if err := checkID("expected_tenant_id", request.ExpectedTenantID, w.tenantEntry.id); err != nil {
		return nil, err
	}
	if expected := request.ExpectedVersion; expected != nil && *expected != version {
		return nil, input.NewError(input.Conflict, "expected_version", *expected, "the tenant is at version %d", version)
	}
	w.transaction = s.replica.Begin(w.tenant)
	w.transaction.Reserve(len(request.Operations))
	if isNew {
		w.tenant = w.transaction.Tenant()
		w.tenantEntry.id = w.tenant.ID()
		w.addName(w.tenantEntry)
		w.usage = computeUsage(w.tenant, nil)
		s.usages[w.tenant.ID()] = w.usage
		w.OnRollback(func() { delete(s.usages, w.tenantEntry.id) })
	}
	return w, nil
}

// checkID refuses a resource that has taken the name of the one with expectedID. An expectedID of 0 accepts any.
func checkID(field string, expectedID, actualID uint64) error {
	if expectedID != 0 && expectedID != actualID {
		return input.NewError(input.NotFound, field, expectedID, "the name belongs to a resource with another ID")
	}
	return nil
}

// execute applies one operation, and checks that it has used its conditions.
func (w *write) execute(operation *fathomv1.Operation) (*fathomv1.OperationResult, error) {
	registered := findOperation(operation)
	if registered == nil {
		return nil, input.NewInvalidError("kind", "", "the operation is empty or unknown")
	}
	// The server refuses such an operation before it is logged, because its field is not enabled either.
	if version := registered.kind.GetFeatureVersion(); version > w.featureVersion {
		return nil, input.NewError(input.FailedPrecondition, "kind", registered.kind, "requires feature version %d", version)
	}
	w.uncheckedID, w.uncheckedNextHopID = operation.GetExpectedId(), operation.GetExpectedNextHopId()
	result, err := registered.Execute(w, operation)
	switch {
	case err != nil:
		return nil, err
	case w.uncheckedID != 0:
		return nil, input.NewInvalidError("expected_id", w.uncheckedID,
			"applies only to an existing %s", formatEnabledKinds(w.featureVersion))
	case w.uncheckedNextHopID != 0:
		return nil, input.NewInvalidError("expected_next_hop_id", w.uncheckedNextHopID,
			"applies only to an operation whose next_hop names a port")
	}
	return result, nil
}

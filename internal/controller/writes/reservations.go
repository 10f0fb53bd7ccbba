package writes

import (
	"cmp"
	"context"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/kinds/public"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model/external"
)

// A public address is created in two commits: a reservation in the system shard, and then the tenant's write, which
// carries it. Nothing undoes the first if the second fails. Instead, package admin releases every reservation that no
// tenant holds, which also covers deleted addresses and tenants.

func createsPublicAddress(operation *fathomv1.Operation) bool {
	return operation.GetCreatePublicAddress() != nil
}

// reservesAddresses reports whether the write needs reserveAddresses.
func reservesAddresses(request *fathomv1.WriteRequest) bool {
	return slices.ContainsFunc(request.GetOperations(), createsPublicAddress)
}

// reserveAddresses adds the reservations of one attempt to write, or its refusal, which applies unless the write is a retry.
// It returns a failure if the attempt ends here. It follows a read barrier of the system shard, and resolveHosts.
func (p *Pipeline) reserveAddresses(ctx context.Context, write *pendingWrite, tenants *shards.TenantShard) *fathomv1.WriteError {
	if err := p.shards.WaitForShard(ctx, tenants.Index); err != nil {
		return apierror.NewNotSaved(err)
	}
	command := write.command
	reservation := newReservationRequest(write.request, tenants)
	failure := p.previewWrite(write, tenants, reservation)
	if failure == nil && !write.request.GetDryRun() && write.sizeError == nil {
		command.ReservedAddresses, failure = p.shards.ChangeReservations(ctx, &commandv1.ReservationCommand{Reserve: reservation})
		for _, address := range command.ReservedAddresses {
			// A frontend or gateway applies the write only after the reservation.
			command.RegistryIndex = max(command.RegistryIndex, address.GetRegistryIndex())
		}
		if reservation.TenantId == 0 {
			p.recordTenantAfterSave(ctx, write)
		}
	}
	if failure.GetOutcome() == fathomv1.Outcome_OUTCOME_REFUSED {
		command.Header.Refusal, command.ReservedAddresses = failure, nil
		return nil
	}
	if failure != nil {
		failure.Outcome = fathomv1.Outcome_OUTCOME_NOT_SAVED // A reservation by itself has no effect on the tenant.
	}
	return failure
}

func newReservationRequest(request *fathomv1.WriteRequest, tenants *shards.TenantShard) *commandv1.ReserveAddresses {
	reservation := &commandv1.ReserveAddresses{Tenant: request.GetTenant(), Quota: public.DefaultAddressQuota}
	tenants.Read(func(state machine.TenantState) {
		if tenant, err := state.Catalog.FindTenant(request.GetTenant()); err == nil {
			reservation.TenantId, reservation.Quota = tenant.ID(), state.Catalog.Quota(tenant.ID()).GetMaxPublicAddresses()
			// A tenant above a lowered quota is left to its own check too.
			reservation.Quota = max(reservation.Quota, uint32(external.GetPublicAddresses(tenant.GenericTables()).Len()))
		}
	})
	for _, operation := range request.GetOperations() {
		quota := cmp.Or(operation.GetCreateTenant().GetQuota(), operation.GetUpdateTenant().GetQuota())
		reservation.Quota = max(reservation.Quota, quota.GetMaxPublicAddresses())
		if createsPublicAddress(operation) {
			reservation.Pools = append(reservation.Pools, operation.GetCreatePublicAddress().GetPool())
		}
	}
	// A request beyond the quota is left to the tenant's own check, which names the quota.
	reservation.Quota = max(reservation.Quota, uint32(len(reservation.Pools)))
	return reservation
}

// previewWrite gives write the addresses that it would get, and returns the failure of a dry run with them. So an invalid
// write, and the retry of a saved one, put no address into quarantine.
func (p *Pipeline) previewWrite(write *pendingWrite, tenants *shards.TenantShard, reservation *commandv1.ReserveAddresses) *fathomv1.WriteError {
	var err error
	p.shards.System.Read(func(state machine.SystemState) {
		write.command.ReservedAddresses, err = state.Registry.PreviewReservations(reservation, state.Position.Epoch)
		for _, address := range write.command.ReservedAddresses {
			address.RegistryIndex = state.Position.Index + 1
		}
	})
	if refusal := write.command.Header.Refusal; refusal != nil {
		return refusal
	}
	if err != nil {
		return machine.NewReservationError(err)
	}
	preview := write.request.CloneVT()
	preview.DryRun = true
	return p.runDry(write, tenants, preview).GetError()
}

// recordTenantAfterSave delays the answer of a write that creates its tenant until the reservations have that tenant's ID,
// by which the uplinks find it. After a failure, package admin records the ID.
func (p *Pipeline) recordTenantAfterSave(ctx context.Context, write *pendingWrite) {
	done := write.done
	write.done = func(result *commandv1.Result) {
		if result.GetWrite() == nil {
			done(result)
			return
		}
		go func() {
			tenants := p.shards.GetTenantShard(write.request.GetTenant())
			if tenantIDs := tenants.FindHolders(write.request.GetTenant(), write.command.GetReservedAddresses()); len(tenantIDs) > 0 {
				_, _ = p.shards.ChangeReservations(ctx, &commandv1.ReservationCommand{TenantIds: tenantIDs})
			}
			done(result)
		}()
	}
}

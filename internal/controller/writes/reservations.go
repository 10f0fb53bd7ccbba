package writes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/kinds/public"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

// A public address is created in two commits: a reservation in the system shard, and then the tenant's write, which
// carries it. Package admin releases every reservation that no tenant holds, which covers failed writes, and deleted
// addresses and tenants. That takes seconds, so a write that knows that its reservations are unused returns them itself.

var errUnsettledAddresses = fmt.Errorf("the tenant's public addresses are being created or released: %w", catalog.ErrReservationDelayed)

func createsPublicAddress(operation *fathomv1.Operation) bool {
	return operation.GetCreatePublicAddress() != nil
}

// needsPreview reports whether the write needs reserveAddresses. Before finalization, that also applies the validation
// of load balancers from feature.Version6, which the log cannot apply yet.
func (w *pendingWrite) needsPreview() bool {
	return slices.ContainsFunc(w.request.GetOperations(), func(operation *fathomv1.Operation) bool {
		return createsPublicAddress(operation) ||
			w.featureVersion < feature.Version6 && (operation.GetCreateLoadBalancer() != nil || operation.GetUpdateLoadBalancer() != nil)
	})
}

// reserveAddresses adds the reservations of one attempt to write, or its refusal, which applies unless the write is a retry.
// It returns a failure if the attempt ends here. It follows a read barrier of the system shard, and resolveHosts.
func (p *Pipeline) reserveAddresses(ctx context.Context, write *pendingWrite, tenants *shards.TenantShard) *fathomv1.WriteError {
	if err := p.shards.WaitForShard(ctx, tenants.Index); err != nil {
		return apierror.NewNotSaved(err)
	}
	command := write.command
	reservation := newReservationRequest(write, tenants)
	failure := p.previewWrite(write, tenants, reservation)
	if failure == nil && len(reservation.Pools) > 0 && !write.request.GetDryRun() && write.sizeError == nil {
		failure = p.saveReservations(ctx, write, tenants, reservation)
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

// saveReservations replaces the previewed addresses of write.
func (p *Pipeline) saveReservations(
	ctx context.Context, write *pendingWrite, tenants *shards.TenantShard, reservation *commandv1.ReserveAddresses,
) *fathomv1.WriteError {
	command := &commandv1.ReservationCommand{Reserve: reservation}
	addresses, failure := p.shards.ChangeReservations(ctx, command)
	if failure.GetOutcome() == fathomv1.Outcome_OUTCOME_REFUSED {
		// Another write has overtaken this one. Only a preview tells whether the refusal is final.
		return cmp.Or(p.previewWrite(write, tenants, reservation), machine.NewReservationError(errUnsettledAddresses))
	}
	if failure != nil {
		return failure
	}
	// A frontend or gateway applies the write only after RegistryIndex, which must therefore include the reservation.
	// Host barriers take it for the index at which the hosts were resolved, so they are resolved again.
	write.command.ReservedAddresses, write.command.RegistryIndex = addresses, addresses[0].GetRegistryIndex()
	p.resolveHosts(write.command, write.request)

	done := write.done
	write.done = func(result *commandv1.Result) {
		if result.GetError() != nil && result.GetError().GetOutcome() != fathomv1.Outcome_OUTCOME_REFUSED {
			done(result)
			return
		}
		go func() {
			p.settleReservations(ctx, tenants, command, addresses)
			done(result)
		}()
	}
	return nil
}

// settleReservations follows the application of the write for which reserved has returned addresses. It returns the unused
// ones. If the write has created its tenant, it gives the others that tenant's ID, by which the uplinks find it.
// After a failure, package admin does both.
func (p *Pipeline) settleReservations(
	ctx context.Context, tenants *shards.TenantShard, reserved *commandv1.ReservationCommand, addresses []*commandv1.ReservedAddress,
) {
	var ids []uint64
	for _, address := range addresses {
		ids = append(ids, address.GetReservationId())
	}
	command := &commandv1.ReservationCommand{Epoch: reserved.GetEpoch()}
	if release, err := p.shards.NewReleaseCommand(tenants, reserved.GetEpoch(), ids); err == nil && reserved.GetReserve().GetIsTracked() {
		command.UnusedIds = release.GetUnusedIds()
	}
	if reserved.GetReserve().GetTenantId() == 0 {
		command.TenantIds = tenants.FindHolders(reserved.GetReserve().GetTenant(), addresses)
	}
	if len(command.UnusedIds)+len(command.TenantIds) > 0 {
		_, _ = p.shards.ChangeReservations(ctx, command)
	}
}

func newReservationRequest(write *pendingWrite, tenants *shards.TenantShard) *commandv1.ReserveAddresses {
	reservation := &commandv1.ReserveAddresses{Tenant: write.request.GetTenant(), IsTracked: write.featureVersion >= feature.Version6}
	tenants.Read(func(state machine.TenantState) {
		if tenant, err := state.Catalog.FindTenant(reservation.Tenant); err == nil {
			reservation.TenantId, reservation.Quota = tenant.ID(), state.Catalog.Quota(tenant.ID()).GetMaxPublicAddresses()
		}
	})
	for _, operation := range write.request.GetOperations() {
		quota := cmp.Or(operation.GetCreateTenant().GetQuota(), operation.GetUpdateTenant().GetQuota())
		reservation.Quota = max(reservation.Quota, quota.GetMaxPublicAddresses())
		if createsPublicAddress(operation) {
			reservation.Pools = append(reservation.Pools, operation.GetCreatePublicAddress().GetPool())
		}
	}
	reservation.Quota = cmp.Or(reservation.Quota, public.DefaultAddressQuota)
	return reservation
}

// previewWrite gives write the addresses that it would get, and returns the failure of a dry run with them. So an invalid
// write, and the retry of a saved one, reserve no address.
func (p *Pipeline) previewWrite(write *pendingWrite, tenants *shards.TenantShard, reservation *commandv1.ReserveAddresses) *fathomv1.WriteError {
	if refusal := write.command.Header.Refusal; refusal != nil {
		return refusal
	}
	addresses, err := p.previewReservations(tenants, reservation)
	if err != nil {
		// The tenant's own checks give the clearer refusal, for example of a write beyond its quota.
		unlimited := reservation.CloneVT()
		unlimited.Quota = catalog.MaxReservationCount
		if addresses, _ = p.previewReservations(tenants, unlimited); addresses == nil {
			return machine.NewReservationError(err)
		}
	}
	write.command.ReservedAddresses = addresses
	preview := write.request.CloneVT()
	preview.DryRun = true
	if failure := p.runDry(write, tenants, preview, max(write.featureVersion, feature.Version6)).GetError(); failure != nil || err == nil {
		return failure
	}
	return machine.NewReservationError(err)
}

// previewReservations returns errUnsettledAddresses instead of a lack of addresses that the tenant's own may soon end.
func (p *Pipeline) previewReservations(
	tenants *shards.TenantShard, request *commandv1.ReserveAddresses,
) (addresses []*commandv1.ReservedAddress, err error) {
	var reservedIDs []uint64
	p.shards.System.Read(func(state machine.SystemState) {
		addresses, err = state.Registry.PreviewReservations(request, state.Position.Epoch)
		for _, address := range addresses {
			address.RegistryIndex = state.Position.Index + 1
		}
		if refusal, ok := errors.AsType[*input.Error](err); ok && refusal.Code == input.QuotaExceeded {
			for id, reservation := range state.Registry.ListOwnReservations(request) {
				if !reservation.IsReleased() {
					reservedIDs = append(reservedIDs, id)
				}
			}
		}
	})
	if len(reservedIDs) > 0 {
		tenants.Read(func(state machine.TenantState) {
			tenant, _ := state.Catalog.FindTenant(request.GetTenant())
			isHeld := shards.ListHeldReservations(tenant)
			if slices.ContainsFunc(reservedIDs, func(id uint64) bool { return !isHeld[id] }) {
				err = errUnsettledAddresses
			}
		})
	}
	return addresses, err
}

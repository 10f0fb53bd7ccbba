package shards

import (
	"context"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/feature"
)

// ChangeReservations saves command, and returns the addresses that it has reserved. A command that depends on the state of
// tenants or uplinks must have the epoch in which that was read. Otherwise it gets the current one.
func (s *Set) ChangeReservations(
	ctx context.Context, command *commandv1.ReservationCommand,
) ([]*commandv1.ReservedAddress, *fathomv1.WriteError) {
	if len(command.GetReleasedIds())+len(command.GetUnusedIds())+len(command.GetAcknowledgedVersions()) == 0 {
		s.System.Read(func(state machine.SystemState) { command.Epoch = state.Position.Epoch })
	}
	entry := &commandv1.SystemCommand{FeatureVersion: uint32(s.System.GetFeatureVersion()), Reservations: command}
	applied, err := s.Propose(ctx, model.SystemShard, apicall.MustMarshal(entry))
	if err != nil {
		return nil, apierror.NewNotSaved(err)
	}
	result, _ := applied.Value.(*commandv1.Result)
	return result.GetReservedAddresses(), result.GetError()
}

// NewReleaseCommand returns the release of reservations of epoch that no tenant of shard holds, and that no write can take any more.
func (s *Set) NewReleaseCommand(shard *TenantShard, epoch uint64, ids []uint64) (*commandv1.ReservationCommand, error) {
	command := &commandv1.ReservationCommand{Epoch: epoch}
	isTracked := s.System.GetFeatureVersion() >= feature.Version6
	shard.Read(func(state machine.TenantState) {
		for _, id := range ids {
			if isTracked && state.Position.Epoch == epoch && !state.TakenReservations.MayContain(id) {
				command.UnusedIds = append(command.UnusedIds, id)
			} else {
				command.ReleasedIds = append(command.ReleasedIds, id)
			}
		}
	})
	// A replica that was removed meanwhile is empty.
	return command, s.CheckServing(shard.Index)
}

// ListHeldReservations returns the IDs of the reservations that tenant has. It accepts nil.
func ListHeldReservations(tenant *model.Tenant) map[uint64]bool {
	if tenant == nil {
		return nil
	}
	isHeld := map[uint64]bool{}
	for _, address := range external.GetPublicAddresses(tenant.GenericTables()).All() {
		isHeld[address.ReservationID] = true
	}
	return isHeld
}

// FindHolders returns, by reservation ID, the ID of the tenant with this name for those of addresses that it has.
func (t *TenantShard) FindHolders(tenantName string, addresses []*commandv1.ReservedAddress) map[uint64]uint64 {
	tenantIDs := map[uint64]uint64{}
	t.Read(func(state machine.TenantState) {
		tenant, _ := state.Catalog.FindTenant(tenantName)
		isHeld := ListHeldReservations(tenant)
		for _, address := range addresses {
			if isHeld[address.GetReservationId()] {
				tenantIDs[address.GetReservationId()] = tenant.ID()
			}
		}
	})
	return tenantIDs
}

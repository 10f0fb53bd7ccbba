package machine

import (
	"errors"
	"math"
	"slices"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/raftnode"
)

// ReservationBarrierID is the HostId of a commandv1.HostBarrier that fails the writes whose addresses were reserved at or
// before its RegistryIndex. After it, a reservation of that age that no tenant holds can never be taken.
const ReservationBarrierID = math.MaxUint64

// hasOutdatedAddress is the part of isOutdated for the reserved addresses of write.
func (l *barrierList) hasOutdatedAddress(write *commandv1.Write) bool {
	return slices.ContainsFunc(write.GetReservedAddresses(), func(address *commandv1.ReservedAddress) bool {
		previousIndex := address.GetRegistryIndex() - 1
		return previousIndex < l.minRegistryIndex || slices.ContainsFunc(l.listAfter(previousIndex), func(barrier *commandv1.HostBarrier) bool {
			return barrier.GetHostId() == ReservationBarrierID
		})
	})
}

// NewReservationError describes a failure of catalog.Registry.Reserve.
func NewReservationError(err error) *fathomv1.WriteError {
	if errors.Is(err, catalog.ErrReservationDelayed) {
		return NewWriteError(fathomv1.Outcome_OUTCOME_NOT_SAVED, connect.NewError(connect.CodeUnavailable, err))
	}
	return NewWriteError(fathomv1.Outcome_OUTCOME_REFUSED, err)
}

// applyReservationCommand sets the result of entry to a *commandv1.Result. It is not retained: each attempt of a write has
// reservations of its own, and those that no tenant takes are released.
func (s *System) applyReservationCommand(entry *raftnode.Entry, command *commandv1.ReservationCommand) *statev1.RegistryChange {
	result := &commandv1.Result{}
	entry.Result = result
	if command.GetEpoch() != s.position.Epoch {
		result.Error = NewWriteError(fathomv1.Outcome_OUTCOME_NOT_SAVED, raftnode.ErrUnavailable)
		return nil
	}
	if command.GetReserve() == nil {
		return s.registry.AdvanceReservations(command, entry.Time)
	}
	addresses, change, err := s.registry.Reserve(command.GetReserve(), s.position.Epoch, entry.Time)
	if err != nil {
		result.Error = NewReservationError(err)
	}
	for _, address := range addresses {
		address.RegistryIndex = entry.Index
	}
	result.ReservedAddresses = addresses
	return change
}

// executeExternal is execute for the commands of address pools and uplinks. isKnown is false for any other.
func (s *System) executeExternal(command *commandv1.SystemCommand) (_ *commandv1.Result, change *statev1.RegistryChange, isKnown bool, err error) {
	result, epoch := &commandv1.Result{}, s.position.Epoch
	switch kind := command.GetKind().(type) {
	case *commandv1.SystemCommand_CreateAddressPool:
		change, err = s.registry.CreatePool(kind.CreateAddressPool, epoch)
		result.AddressPool, _ = s.registry.GetPool(kind.CreateAddressPool.GetName(), epoch)
	case *commandv1.SystemCommand_UpdateAddressPool:
		change, err = s.registry.UpdatePool(kind.UpdateAddressPool, epoch)
		result.AddressPool, _ = s.registry.GetPool(kind.UpdateAddressPool.GetName(), epoch)
	case *commandv1.SystemCommand_DeleteAddressPoolName:
		result.AddressPool, _ = s.registry.GetPool(kind.DeleteAddressPoolName, epoch)
		change, err = s.registry.DeletePool(kind.DeleteAddressPoolName)
	case *commandv1.SystemCommand_CreateUplinkName:
		change, err = s.registry.CreateUplink(kind.CreateUplinkName)
		result.Uplink, _ = s.registry.GetUplink(kind.CreateUplinkName)
	case *commandv1.SystemCommand_DeleteUplinkName:
		result.Uplink, _ = s.registry.GetUplink(kind.DeleteUplinkName)
		change, err = s.registry.DeleteUplink(kind.DeleteUplinkName)
	default:
		return nil, nil, false, nil
	}
	return result, change, true, err
}

package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/witness"
)

const (
	// minRecordInterval separates two saves that no controller has asked for, and recordRetryInterval two failed ones.
	minRecordInterval   = 100 * time.Millisecond
	recordRetryInterval = time.Second
)

type registryPosition struct{ epoch, version uint64 }

// readRegistryPosition needs the read lock of state.
func readRegistryPosition(state *model.State) registryPosition {
	return registryPosition{state.Positions.Epoch, state.Registry.Version()}
}

func (p registryPosition) isBefore(other registryPosition) bool {
	return cmp.Or(cmp.Compare(p.epoch, other.epoch), cmp.Compare(p.version, other.version)) < 0
}

// uplinkRecorder keeps on disk which reservations exist. A restore or recovery may bring back a reservation whose address had
// become free, and had gone to another tenant. The record outlives the discarded history, so it shows such a reservation, and the
// uplink acknowledges no confirmed pool until the controllers have released that again.
//
// An address in quarantine has had no other tenant, so a restore still undoes its deletion.
type uplinkRecorder struct {
	name          string
	state         *model.State
	stateReadLock sync.Locker

	saveRequested                  notify.Signal
	isSaveRequested, isSaveFailing atomic.Bool

	// mutex serializes the saves. saved holds nil while there is no record.
	mutex sync.Mutex
	store *witness.UplinkStore
	saved atomic.Pointer[witnessv1.UplinkRecord]
}

func newUplinkRecorder(credentials *auth.Credentials, state *model.State, stateReadLock sync.Locker) *uplinkRecorder {
	store, saved := witness.OpenUplinkStore(credentials)
	r := &uplinkRecorder{name: credentials.Identity().Name, state: state, stateReadLock: stateReadLock, store: store}
	r.saved.Store(saved)
	return r
}

func (r *uplinkRecorder) getSavedPosition() registryPosition {
	saved := r.saved.Load()
	return registryPosition{saved.GetEpoch(), saved.GetRegistryVersion()}
}

func (r *uplinkRecorder) requestSave() {
	r.isSaveRequested.Store(true)
	r.saveRequested.Broadcast()
}

// handleRegistryChange requests a save if change frees an address.
func (r *uplinkRecorder) handleRegistryChange(change *statev1.RegistryChange) {
	if slices.ContainsFunc(change.Resources, func(mutation *statev1.Resource) bool {
		return mutation.IsDeleted && mutation.Kind == uint32(external.ReservationKind)
	}) {
		r.requestSave()
	}
}

// run makes the requested saves, and repeats a failed one, until ctx ends.
func (r *uplinkRecorder) run(ctx context.Context) error {
	return r.saveRequested.RunCoalesced(ctx, minRecordInterval, recordRetryInterval, func() error {
		if r.isSaveRequested.Swap(false) || r.isSaveFailing.Load() {
			r.recordVersion(0)
		}
		return nil
	})
}

// recordVersion saves the registry if that has requiredVersion, and this gateway is enrolled. It returns a version of the
// replica that the record covers and that is at least requiredVersion, or else 0 and the reverted reservations that prevent the
// save, if any. With a requiredVersion of 0, it saves any newer registry.
func (r *uplinkRecorder) recordVersion(requiredVersion uint64) (savedVersion uint64, revertedIDs []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	savedPosition := r.getSavedPosition()
	r.stateReadLock.Lock()
	position := readRegistryPosition(r.state)
	_, enrollment := external.FindUplink(r.state.Registry.GenericTables(), r.name)
	var record *witnessv1.UplinkRecord
	var heldIDs []uint64
	switch {
	case enrollment == nil || position.version < requiredVersion:
	case !savedPosition.isBefore(position):
		savedVersion = position.version
	case requiredVersion != 0 && !savedPosition.isBefore(registryPosition{position.epoch, requiredVersion}):
		savedVersion = savedPosition.version
	default:
		record, heldIDs = buildUplinkRecord(r.state, r.saved.Load())
	}
	r.stateReadLock.Unlock()
	if revertedIDs = selectEndedIDs(r.saved.Load(), heldIDs); record == nil || len(revertedIDs) > 0 {
		return savedVersion, revertedIDs
	}
	slices.Sort(record.ReservationIds)
	isSaved := r.store.SaveRecord(record)
	if r.isSaveFailing.Store(!isSaved); !isSaved {
		return 0, nil
	}
	r.saved.Store(record)
	return position.version, nil
}

// buildUplinkRecord returns the successor of saved with unsorted IDs, and those of them that tenants may hold.
func buildUplinkRecord(state *model.State, saved *witnessv1.UplinkRecord) (_ *witnessv1.UplinkRecord, heldIDs []uint64) {
	position, tables := readRegistryPosition(state), state.Registry.GenericTables()
	record := &witnessv1.UplinkRecord{Epoch: position.epoch, RegistryVersion: position.version}
	hasConfirmedPool := false
	for _, pool := range external.GetPools(tables).All() {
		hasConfirmedPool = hasConfirmedPool || pool.Epoch == position.epoch
	}
	if !hasConfirmedPool {
		// No address has a new tenant in this epoch, and the operator may yet restore a later backup.
		record.NextCounter, record.ReservationIds = saved.GetNextCounter(), slices.Clone(saved.GetReservationIds())
		return record, nil
	}
	record.NextCounter = state.Registry.NextCounter()
	for id, reservation := range external.GetReservations(tables).All() {
		if record.ReservationIds = append(record.ReservationIds, id); !reservation.IsReleased() {
			heldIDs = append(heldIDs, id)
		}
	}
	return record, heldIDs
}

// selectEndedIDs returns the elements of ids whose reservations have ended by saved. It overwrites ids.
func selectEndedIDs(saved *witnessv1.UplinkRecord, ids []uint64) []uint64 {
	return slices.DeleteFunc(ids, func(id uint64) bool {
		_, found := slices.BinarySearch(saved.GetReservationIds(), id)
		return found || model.CounterOfID(id) >= saved.GetNextCounter()
	})
}

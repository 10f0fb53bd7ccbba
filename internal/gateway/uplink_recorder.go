package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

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
// A restore still undoes the deletion of an address that is in quarantine, or that the same tenant has again.
type uplinkRecorder struct {
	name          string
	state         *model.State
	stateReadLock sync.Locker

	saveRequested                  notify.Signal
	isSaveRequested, isSaveFailing atomic.Bool

	// saved holds nil while there is no record on disk. latest is ahead of it after a failed save, because a quarantine ends
	// without an acknowledgement.
	saved, latest atomic.Pointer[witnessv1.UplinkRecord]

	// mutex serializes the saves.
	mutex sync.Mutex
	store *witness.UplinkStore
}

func newUplinkRecorder(credentials *auth.Credentials, state *model.State, stateReadLock sync.Locker) *uplinkRecorder {
	store, saved := witness.OpenUplinkStore(credentials)
	r := &uplinkRecorder{name: credentials.Identity().Name, state: state, stateReadLock: stateReadLock, store: store}
	r.saved.Store(saved)
	r.latest.Store(saved)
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

// handleRegistryChange requests a save if change frees an address, or changes an uplink.
func (r *uplinkRecorder) handleRegistryChange(change *statev1.RegistryChange) {
	if slices.ContainsFunc(change.Resources, func(mutation *statev1.Resource) bool {
		return mutation.IsDeleted && mutation.Kind == uint32(external.ReservationKind) || mutation.Kind == uint32(external.UplinkKind)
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

// recordVersion saves the registry if that has requiredVersion, and this gateway is or was an uplink. It returns a version of the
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
	var reservations []identifiedReservation
	switch {
	case enrollment == nil && r.latest.Load() == nil, position.version < requiredVersion:
	case !savedPosition.isBefore(position):
		savedVersion = position.version
	case requiredVersion != 0 && !savedPosition.isBefore(registryPosition{position.epoch, requiredVersion}):
		savedVersion = savedPosition.version
	default:
		record, reservations = startUplinkRecord(r.state, r.latest.Load())
	}
	r.stateReadLock.Unlock()
	if record == nil {
		return savedVersion, nil
	}
	if revertedIDs = completeUplinkRecord(record, r.latest.Load(), reservations); len(revertedIDs) > 0 {
		return 0, revertedIDs
	}
	r.latest.Store(record)
	isSaved := r.store.SaveRecord(record)
	if r.isSaveFailing.Store(!isSaved); !isSaved {
		return 0, nil
	}
	r.saved.Store(record)
	return position.version, nil
}

// identifiedReservation needs no lock, because the records of a replica are immutable.
type identifiedReservation struct {
	id uint64
	*external.Reservation
}

// computeHolderHash returns an element of witnessv1.UplinkRecord.HolderHashes.
func (r identifiedReservation) computeHolderHash() uint64 {
	address := r.Prefix.Addr().As16()
	return xxhash.Sum64(binary.BigEndian.AppendUint64(append(make([]byte, 0, 24), address[:]...), r.TenantID))
}

func (r identifiedReservation) hasEnded(previous *witnessv1.UplinkRecord) bool {
	if _, found := slices.BinarySearch(previous.GetReservationIds(), r.id); found || model.CounterOfID(r.id) >= previous.GetNextCounter() {
		return false
	}
	_, found := slices.BinarySearch(previous.GetHolderHashes(), r.computeHolderHash())
	return !found || r.TenantID == 0
}

// startUplinkRecord returns the successor of previous, and the reservations that completeUplinkRecord must add to it.
func startUplinkRecord(state *model.State, previous *witnessv1.UplinkRecord) (_ *witnessv1.UplinkRecord, reservations []identifiedReservation) {
	position, tables := readRegistryPosition(state), state.Registry.GenericTables()
	record := &witnessv1.UplinkRecord{Epoch: position.epoch, RegistryVersion: position.version}
	hasConfirmedPool := false
	for _, pool := range external.GetPools(tables).All() {
		hasConfirmedPool = hasConfirmedPool || pool.Epoch == position.epoch
	}
	if !hasConfirmedPool {
		// No address has a new tenant in this epoch, and the operator may yet restore a later backup.
		record.NextCounter, record.UplinkNames = previous.GetNextCounter(), previous.GetUplinkNames()
		record.ReservationIds, record.HolderHashes = slices.Clone(previous.GetReservationIds()), slices.Clone(previous.GetHolderHashes())
		return record, nil
	}
	record.NextCounter = state.Registry.NextCounter()
	for _, uplink := range external.GetUplinks(tables).All() {
		record.UplinkNames = append(record.UplinkNames, uplink.Name)
	}
	for id, reservation := range external.GetReservations(tables).All() {
		reservations = append(reservations, identifiedReservation{id, reservation})
	}
	return record, reservations
}

// completeUplinkRecord adds the reservations that have not ended by previous, so an ended one stays so through any number of
// restores. It returns the IDs of the ended ones that tenants may hold.
func completeUplinkRecord(record, previous *witnessv1.UplinkRecord, reservations []identifiedReservation) (revertedIDs []uint64) {
	for _, reservation := range reservations {
		if !reservation.hasEnded(previous) {
			record.ReservationIds = append(record.ReservationIds, reservation.id)
			record.HolderHashes = append(record.HolderHashes, reservation.computeHolderHash())
		} else if !reservation.IsReleased() {
			revertedIDs = append(revertedIDs, reservation.id)
		}
	}
	slices.Sort(record.ReservationIds)
	slices.Sort(record.HolderHashes)
	return revertedIDs
}

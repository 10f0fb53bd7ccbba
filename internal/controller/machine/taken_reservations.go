package machine

import (
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
)

// maxTakenReservations is the number of a shard's new addresses that may overtake an unused reservation before it counts as taken.
const maxTakenReservations = 16384

// TakenReservations has, in ascending order, the highest IDs of the reservations that a version of one of the shard's tenants
// has had. It tells a deleted address, which needs a quarantine, from one that a failed write has reserved.
type TakenReservations []uint64

// MayContain reports false only if no tenant of the shard has ever held the reservation.
func (r TakenReservations) MayContain(id uint64) bool {
	index, found := slices.BinarySearch(r, id)
	return found || index == 0 && len(r) == maxTakenReservations
}

// addHeld adds those addresses of a saved write that tenant, which may be nil, has after it.
func (r *TakenReservations) addHeld(tenant *model.Tenant, addresses []*commandv1.ReservedAddress) {
	if tenant == nil {
		return
	}
	// The reservations of one write have consecutive IDs.
	firstID, lastID := addresses[0].GetReservationId(), addresses[len(addresses)-1].GetReservationId()
	for _, address := range external.GetPublicAddresses(tenant.GenericTables()).All() {
		if id := address.ReservationID; id >= firstID && id <= lastID {
			index, _ := slices.BinarySearch(*r, id)
			*r = slices.Insert(*r, index, id)
		}
	}
	*r = (*r)[max(0, len(*r)-maxTakenReservations):]
}

package external

import (
	"maps"
	"net/netip"
	"slices"
	"unsafe"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/netipcodec"
)

// GetReservedLength returns the prefix length of one reservation in the family of address.
func GetReservedLength(address netip.Addr) int { return min(address.BitLen(), 64) }

// Reservation is a statev1.Reservation.
type Reservation struct {
	withoutEffect
	Prefix         netip.Prefix
	PoolID         uint64
	TenantID       uint64
	TenantName     string
	ReleaseVersion uint64
	ReleaseUnixMs  int64
	ReserveUnixNs  int64

	TrackedEpoch          *uint64
	PreviousReleaseUnixMs int64
}

// IsReleased reports whether the tenant has lost the address.
func (r *Reservation) IsReleased() bool { return r.ReleaseVersion != 0 }

func decodeReservation(message *statev1.Reservation) (*Reservation, error) {
	prefix, err := netipcodec.DecodePrefix(message.Prefix)
	return &Reservation{
		Prefix: prefix, PoolID: message.PoolId, TenantID: message.TenantId, TenantName: message.Tenant,
		ReleaseVersion: message.ReleaseVersion, ReleaseUnixMs: message.ReleaseUnixMs, ReserveUnixNs: message.ReserveUnixNs,
		TrackedEpoch: message.TrackedEpoch, PreviousReleaseUnixMs: message.PreviousReleaseUnixMs,
	}, err
}

// Encode implements resource.Record.
func (r *Reservation) Encode() resource.Body {
	return &statev1.Reservation{
		Prefix: netipcodec.Encode(r.Prefix), PoolId: r.PoolID, TenantId: r.TenantID, Tenant: r.TenantName,
		ReleaseVersion: r.ReleaseVersion, ReleaseUnixMs: r.ReleaseUnixMs, ReserveUnixNs: r.ReserveUnixNs,
		TrackedEpoch: r.TrackedEpoch, PreviousReleaseUnixMs: r.PreviousReleaseUnixMs,
	}
}

// EstimateBytes implements resource.Record.
func (r *Reservation) EstimateBytes() int {
	const indexBytes = 100
	return int(unsafe.Sizeof(*r)) + len(r.TenantName) + indexBytes
}

type reservationTable = resource.IndexedTable[*Reservation, *reservationIndex]

func newReservationTable() resource.Table {
	index := &reservationIndex{map[netip.Addr]uint64{}, map[uint64][]uint64{}, map[uint64]PoolUsage{}}
	return &reservationTable{Records: resource.NewRecords(decodeReservation), Index: index}
}

// PoolUsage counts the addresses of a pool that are not free.
type PoolUsage struct{ ReservedCount, ReleasedCount int }

type reservationIndex struct {
	idsByAddress map[netip.Addr]uint64
	// The values of idsByTenant are immutable and ascend.
	idsByTenant map[uint64][]uint64
	usageByPool map[uint64]PoolUsage
}

func (i *reservationIndex) AddRecord(id uint64, record *Reservation) {
	i.idsByAddress[record.Prefix.Addr()] = id
	ids := i.idsByTenant[record.TenantID]
	position, _ := slices.BinarySearch(ids, id)
	i.idsByTenant[record.TenantID] = slices.Insert(slices.Clip(ids), position, id)
	i.countUsage(record, 1)
}

func (i *reservationIndex) RemoveRecord(id uint64, record *Reservation) {
	delete(i.idsByAddress, record.Prefix.Addr())
	ids := i.idsByTenant[record.TenantID]
	position, _ := slices.BinarySearch(ids, id)
	if i.idsByTenant[record.TenantID] = slices.Concat(ids[:position], ids[position+1:]); len(ids) == 1 {
		delete(i.idsByTenant, record.TenantID)
	}
	i.countUsage(record, -1)
}

func (i *reservationIndex) countUsage(record *Reservation, delta int) {
	usage := i.usageByPool[record.PoolID]
	if record.IsReleased() {
		usage.ReleasedCount += delta
	} else {
		usage.ReservedCount += delta
	}
	if i.usageByPool[record.PoolID] = usage; usage == (PoolUsage{}) {
		delete(i.usageByPool, record.PoolID)
	}
}

func (i *reservationIndex) Clone() *reservationIndex {
	return &reservationIndex{maps.Clone(i.idsByAddress), maps.Clone(i.idsByTenant), maps.Clone(i.usageByPool)}
}

// Reservations reads the reservations of a registry. It is valid until the next change.
type Reservations struct {
	*resource.Records[*Reservation]
	index *reservationIndex
}

var emptyReservationIndex reservationIndex

// GetReservations returns the reservations in the tables of a registry.
func GetReservations(tables *resource.Tables) Reservations {
	if table := resource.GetTable[*reservationTable](tables, ReservationKind); table != nil {
		return Reservations{table.Records, table.Index}
	}
	return Reservations{nil, &emptyReservationIndex}
}

// FindByAddress returns the reservation that contains address, or nil. It may be released.
func (r Reservations) FindByAddress(address netip.Addr) (id uint64, reservation *Reservation) {
	id = r.index.idsByAddress[netip.PrefixFrom(address, GetReservedLength(address)).Masked().Addr()]
	reservation, _ = r.Get(id)
	return id, reservation
}

// FindOwner returns the ID of the tenant for which address is reserved, or 0.
func (r Reservations) FindOwner(address netip.Addr) uint64 {
	if _, reservation := r.FindByAddress(address); reservation != nil && !reservation.IsReleased() {
		return reservation.TenantID
	}
	return 0
}

// ListTenantIDs returns the IDs of a tenant's reservations in ascending order. The caller must not modify them.
func (r Reservations) ListTenantIDs(tenantID uint64) []uint64 { return r.index.idsByTenant[tenantID] }

// GetUsage returns the counts of a pool.
func (r Reservations) GetUsage(poolID uint64) PoolUsage { return r.index.usageByPool[poolID] }

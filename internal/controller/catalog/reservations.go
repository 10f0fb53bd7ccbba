package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/netipcodec"
)

// An address is free, reserved or released. A released one becomes free when every uplink has acknowledged its release and
// the pool's quarantine has passed. A reservation that its tenant has never held is undone instead.
// See journal/decisions/public-addresses.md.

const (
	// MaxReservationCount bounds the reserved and released addresses of the cluster.
	MaxReservationCount = 1_000_000
	// maxFreedPerChange bounds the size of a change.
	maxFreedPerChange = 1000
	// defaultPoolName selects among several pools.
	defaultPoolName = "default"
)

// ErrReservationDelayed is wrapped by the error of a reservation that may succeed in a few seconds.
var ErrReservationDelayed = errors.New("try again shortly")

func (r *Registry) getReservations() external.Reservations {
	return external.GetReservations(r.replica.GenericTables())
}

// getPoolRange returns the offsets of the addresses that tenants can get. They exclude those that look like the network and
// the broadcast address of an IPv4 subnet, which some routers filter.
func getPoolRange(pool *external.Pool) (firstOffset, count uint64) {
	count = 1 << (external.GetReservedLength(pool.Prefix.Addr()) - pool.Prefix.Bits())
	if pool.Prefix.Addr().Is4() && count > 2 {
		return 1, count - 2
	}
	return 0, count
}

func getPrefixAt(pool *external.Pool, offset uint64) netip.Prefix {
	octets := pool.Prefix.Addr().AsSlice()
	if len(octets) == 4 {
		binary.BigEndian.PutUint32(octets, binary.BigEndian.Uint32(octets)+uint32(offset))
	} else {
		binary.BigEndian.PutUint64(octets, binary.BigEndian.Uint64(octets)+offset)
	}
	address, _ := netip.AddrFromSlice(octets)
	return netip.PrefixFrom(address, external.GetReservedLength(address))
}

// selectPool takes, for an empty name, the pool "default", or else the only IPv4 pool, or else the only pool.
func (r *Registry) selectPool(name string) (uint64, *external.Pool, error) {
	if input.Trim(name) != "" {
		return r.findPool("pool", name)
	}
	var names, ipv4Names []string
	for _, pool := range r.getPools().All() {
		if names = append(names, pool.Name); pool.Prefix.Addr().Is4() {
			ipv4Names = append(ipv4Names, pool.Name)
		}
	}
	switch {
	case slices.Contains(names, defaultPoolName):
		return r.findPool("pool", defaultPoolName)
	case len(ipv4Names) == 1:
		return r.findPool("pool", ipv4Names[0])
	case len(names) == 1:
		return r.findPool("pool", names[0])
	case len(names) == 0:
		return 0, nil, input.NewError(input.FailedPrecondition, "pool", "", "the cluster has no address pool; an operator must create one")
	}
	return 0, nil, input.NewInvalidError("pool", "", "required, since the cluster has several address pools: %v", names)
}

// ListOwnReservations yields the reserved and released addresses of the tenant of request, in ascending order for each
// tenant ID. It includes those of a write that creates a tenant of that name, which lack the ID until that write is known to be saved.
func (r *Registry) ListOwnReservations(request *commandv1.ReserveAddresses) iter.Seq2[uint64, *external.Reservation] {
	return func(yield func(uint64, *external.Reservation) bool) {
		for _, tenantID := range slices.Compact([]uint64{0, request.GetTenantId()}) {
			for _, id := range r.getReservations().ListTenantIDs(tenantID) {
				reservation, _ := r.getReservations().Get(id)
				if (tenantID != 0 || reservation.TenantName == request.GetTenant()) && !yield(id, reservation) {
					return
				}
			}
		}
	}
}

// poolAllocator selects the addresses of one request from one pool.
type poolAllocator struct {
	pool      external.Pool
	freeCount uint64
	// ownCount counts the tenant's reserved and released addresses in the pool, and releasedIDs lists the latter.
	ownCount    int
	releasedIDs []uint64
	// selected has the free addresses that the request has taken.
	selected map[netip.Prefix]bool
}

func (r *Registry) newPoolAllocator(poolID uint64, pool *external.Pool, request *commandv1.ReserveAddresses, epoch uint64) (*poolAllocator, error) {
	switch getPoolState(pool, epoch) {
	case PoolUnconfirmed:
		return nil, input.NewError(input.FailedPrecondition, "pool", pool.Name, "after a restore or recovery, an operator must "+
			"check `fathom uplink list`, and then run `fathom address-pool update %s --confirm-uplinks`", pool.Name)
	case PoolPending:
		return nil, fmt.Errorf("pool %q: not every uplink has acknowledged it: %w", pool.Name, ErrReservationDelayed)
	}
	usage := r.getReservations().GetUsage(poolID)
	_, capacity := getPoolRange(pool)
	allocator := &poolAllocator{
		pool: *pool, freeCount: capacity - uint64(usage.ReservedCount+usage.ReleasedCount), selected: map[netip.Prefix]bool{},
	}
	for id, reservation := range r.ListOwnReservations(request) {
		// A released address without a tenant ID may be that of an earlier tenant of the same name.
		if reservation.PoolID == poolID && reservation.TenantID != 0 {
			allocator.ownCount++
			if reservation.IsReleased() {
				allocator.releasedIDs = append(allocator.releasedIDs, id)
			}
		}
	}
	return allocator, nil
}

// selectPrefix prefers a free address while the tenant has fewer than reuseCount in this pool, and otherwise one of the tenant's
// released addresses, whose reservation is replacedID. If isAtLimit, the tenant gets no free address.
func (a *poolAllocator) selectPrefix(reservations external.Reservations, reuseCount int, isAtLimit bool) (_ netip.Prefix, replacedID uint64, _ error) {
	switch {
	case len(a.releasedIDs) > 0 && (a.freeCount == 0 || isAtLimit || a.ownCount >= reuseCount):
		replacedID, a.releasedIDs = a.releasedIDs[0], a.releasedIDs[1:]
		replaced, _ := reservations.Get(replacedID)
		return replaced.Prefix, replacedID, nil
	case a.freeCount == 0:
		return netip.Prefix{}, 0, input.NewError(input.QuotaExceeded, "pool", a.pool.Name, "has no free address")
	case isAtLimit:
		return netip.Prefix{}, 0, input.NewError(input.QuotaExceeded, "pool", a.pool.Name,
			"the tenant's public addresses, with those in quarantine and those that this write creates, would exceed twice its quota")
	}
	a.freeCount--
	a.ownCount++
	for firstOffset, count := getPoolRange(&a.pool); ; {
		prefix := getPrefixAt(&a.pool, firstOffset+a.pool.NextOffset)
		a.pool.NextOffset = (a.pool.NextOffset + 1) % count
		if _, existing := reservations.FindByAddress(prefix.Addr()); existing == nil && !a.selected[prefix] {
			a.selected[prefix] = true
			return prefix, 0, nil
		}
	}
}

// PreviewReservations returns what Reserve would, and changes nothing.
func (r *Registry) PreviewReservations(request *commandv1.ReserveAddresses, epoch uint64) ([]*commandv1.ReservedAddress, error) {
	addresses, _, err := r.planReservations(request, epoch, time.Time{})
	return addresses, err
}

// Reserve reserves all addresses of request or none. They have no registry index yet. epoch is the current one.
func (r *Registry) Reserve(
	request *commandv1.ReserveAddresses, epoch uint64, now time.Time,
) ([]*commandv1.ReservedAddress, *statev1.RegistryChange, error) {
	addresses, mutations, err := r.planReservations(request, epoch, now)
	if err != nil {
		return nil, nil, err
	}
	return addresses, r.commitResources(mutations...), nil
}

func (r *Registry) planReservations(
	request *commandv1.ReserveAddresses, epoch uint64, now time.Time,
) (addresses []*commandv1.ReservedAddress, mutations []*statev1.Resource, err error) {
	if r.getReservations().Len()+len(request.GetPools()) > MaxReservationCount {
		return nil, nil, input.NewError(input.QuotaExceeded, "pool", "", "the cluster has reached the limit of %d public addresses", MaxReservationCount)
	}
	allocators := map[uint64]*poolAllocator{}
	// A tenant blocks at most twice its quota, so it cannot drain the pools by creating and deleting.
	maxCount := 2 * int(request.GetQuota())
	blockedCount, reuseCount := 0, maxCount
	for range r.ListOwnReservations(request) {
		blockedCount++
	}
	if request.GetIsTracked() && r.getPools().Len() > 1 {
		// One pool's quarantine would otherwise use up the limit, and leave the tenant no address of another.
		reuseCount = int(request.GetQuota())
	}
	for index, name := range request.GetPools() {
		poolID, pool, err := r.selectPool(name)
		if err == nil && allocators[poolID] == nil {
			allocators[poolID], err = r.newPoolAllocator(poolID, pool, request, epoch)
		}
		if err != nil {
			return nil, nil, err
		}
		if !request.GetIsTracked() {
			blockedCount = allocators[poolID].ownCount
		}
		prefix, replacedID, err := allocators[poolID].selectPrefix(r.getReservations(), reuseCount, blockedCount >= maxCount)
		if err != nil {
			return nil, nil, err
		}
		reservation := &external.Reservation{
			Prefix: prefix, PoolID: poolID, TenantID: request.GetTenantId(), TenantName: request.GetTenant(), ReserveUnixNs: now.UnixNano(),
		}
		replaced, isReplacing := r.getReservations().Get(replacedID)
		if isReplacing {
			mutations = append(mutations, resource.NewDeletion(external.ReservationKind, replacedID))
		} else {
			blockedCount++
		}
		if request.GetIsTracked() {
			if reservation.TrackedEpoch = &epoch; isReplacing {
				reservation.PreviousReleaseUnixMs = replaced.ReleaseUnixMs
			}
		}
		id := r.makeResourceID(index)
		mutations = append(mutations, resource.NewPut(external.ReservationKind, id, reservation))
		addresses = append(addresses, &commandv1.ReservedAddress{
			ReservationId: id, Prefix: netipcodec.Encode(prefix), Pool: pool.Name, TenantId: request.GetTenantId(),
		})
	}
	for _, poolID := range slices.Sorted(maps.Keys(allocators)) {
		mutations = append(mutations, resource.NewPut(external.PoolKind, poolID, &allocators[poolID].pool))
	}
	return addresses, mutations, nil
}

// AdvanceReservations applies the fields of command other than reserve. It also frees the addresses, and opens the pools,
// that wait for nothing at now. It returns nil if nothing changes.
func (r *Registry) AdvanceReservations(command *commandv1.ReservationCommand, now time.Time) *statev1.RegistryChange {
	var mutations []*statev1.Resource
	edited := map[uint64]*external.Reservation{}
	editReserved := func(id uint64) *external.Reservation {
		if reservation, found := r.getReservations().Get(id); found && !reservation.IsReleased() && edited[id] == nil {
			edited[id] = new(*reservation)
		}
		return edited[id]
	}
	for id, tenantID := range command.GetTenantIds() {
		if existing, found := r.getReservations().Get(id); found && existing.TenantID == 0 && !existing.IsReleased() {
			editReserved(id).TenantID = tenantID
		}
	}
	for _, id := range slices.Concat(command.GetReleasedIds(), command.GetUnusedIds()) {
		if reservation := editReserved(id); reservation != nil {
			reservation.ReleaseVersion, reservation.ReleaseUnixMs = r.replica.Version()+1, now.UnixMilli()
		}
	}
	for _, id := range command.GetUnusedIds() {
		// The write that took a reservation of an earlier epoch may have been discarded.
		if reservation := edited[id]; reservation != nil && reservation.TrackedEpoch != nil && *reservation.TrackedEpoch == command.GetEpoch() {
			reservation.ReleaseUnixMs = reservation.PreviousReleaseUnixMs
		}
	}
	for _, id := range slices.Sorted(maps.Keys(edited)) {
		if reservation := edited[id]; reservation.IsReleased() && reservation.ReleaseUnixMs == 0 {
			// No uplink needs to acknowledge this, because no version of the tenant has the reservation's ID.
			mutations = append(mutations, resource.NewDeletion(external.ReservationKind, id))
		} else {
			mutations = append(mutations, resource.NewPut(external.ReservationKind, id, reservation))
		}
	}
	minVersion := uint64(math.MaxUint64)
	for id, uplink := range r.getUplinks().All() {
		// A version beyond the registry's is from a discarded history.
		if version := command.GetAcknowledgedVersions()[id]; version > uplink.AcknowledgedVersion && version <= r.replica.Version() {
			uplink = &external.Uplink{Name: uplink.Name, AcknowledgedVersion: version}
			mutations = append(mutations, resource.NewPut(external.UplinkKind, id, uplink))
		}
		minVersion = min(minVersion, uplink.AcknowledgedVersion)
	}
	if mutations = append(mutations, r.planCompletions(minVersion, now)...); len(mutations) == 0 {
		return nil
	}
	return r.commitResources(mutations...)
}

// planCompletions returns the mutations that are due at now if every uplink has acknowledged minVersion.
func (r *Registry) planCompletions(minVersion uint64, now time.Time) (mutations []*statev1.Resource) {
	hasReleased := false
	for id, pool := range r.getPools().All() {
		hasReleased = hasReleased || r.getReservations().GetUsage(id).ReleasedCount > 0
		if pool.PendingVersion != 0 && pool.PendingVersion <= minVersion {
			ready := *pool
			ready.PendingVersion = 0
			mutations = append(mutations, resource.NewPut(external.PoolKind, id, &ready))
		}
	}
	for id, reservation := range r.getReservations().All() {
		if !hasReleased || len(mutations) >= maxFreedPerChange {
			break
		}
		if reservation.IsReleased() && reservation.ReleaseVersion <= minVersion {
			if pool, _ := r.getPools().Get(reservation.PoolID); now.Sub(time.UnixMilli(reservation.ReleaseUnixMs)) >= pool.Quarantine {
				mutations = append(mutations, resource.NewDeletion(external.ReservationKind, id))
			}
		}
	}
	return mutations
}

// findRequiredVersions returns, by pool ID, the version that the uplinks must acknowledge for the pool and its released addresses.
func (r *Registry) findRequiredVersions() map[uint64]uint64 {
	versions := map[uint64]uint64{}
	for id, pool := range r.getPools().All() {
		versions[id] = pool.PendingVersion
	}
	for _, reservation := range r.getReservations().All() {
		if reservation.IsReleased() {
			versions[reservation.PoolID] = max(versions[reservation.PoolID], reservation.ReleaseVersion)
		}
	}
	return versions
}

// FindPendingWork returns the version that every uplink must acknowledge, and whether AdvanceReservations would change
// something at now even without a further acknowledgement.
func (r *Registry) FindPendingWork(now time.Time) (requiredVersion uint64, isCompletionDue bool) {
	for _, version := range r.findRequiredVersions() {
		requiredVersion = max(requiredVersion, version)
	}
	minVersion := uint64(math.MaxUint64)
	for _, uplink := range r.getUplinks().All() {
		minVersion = min(minVersion, uplink.AcknowledgedVersion)
	}
	return requiredVersion, requiredVersion != 0 && len(r.planCompletions(minVersion, now)) > 0
}

func (w *write) TakeReservedAddress() (address *commandv1.ReservedAddress) {
	if len(w.reservedAddresses) > 0 {
		address, w.reservedAddresses = w.reservedAddresses[0], w.reservedAddresses[1:]
	}
	return address
}

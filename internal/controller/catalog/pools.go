package catalog

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

// Limits of pools and uplinks. A gateway scans the pools and their private destinations for each outside packet.
const (
	MaxPoolCount               = 64
	MaxPrivateDestinationCount = 32
	MaxUplinkCount             = 256
	DefaultQuarantine          = 24 * time.Hour
	MaxQuarantine              = 365 * 24 * time.Hour
)

// Values of fathomv1.AddressPool.State.
const (
	PoolReady       = "ready"
	PoolPending     = "pending"
	PoolUnconfirmed = "unconfirmed"
)

func (r *Registry) getPools() *resource.Records[*external.Pool] {
	return external.GetPools(r.replica.GenericTables())
}

func (r *Registry) getUplinks() *resource.Records[*external.Uplink] {
	return external.GetUplinks(r.replica.GenericTables())
}

func (r *Registry) commitResources(mutations ...*statev1.Resource) *statev1.RegistryChange {
	return r.commit(&statev1.RegistryChange{Resources: mutations})
}

// makeResourceID returns the ID for the new resource with this index in the next change.
func (r *Registry) makeResourceID(index int) uint64 {
	return model.MakeID(r.replica.NextCounter()+uint64(index), model.SystemShard)
}

func (r *Registry) findPool(field, value string) (uint64, *external.Pool, error) {
	name, err := input.NormalizeName(field, value)
	if err != nil {
		return 0, nil, err
	}
	for id, pool := range r.getPools().All() {
		if pool.Name == name {
			return id, pool, nil
		}
	}
	return 0, nil, input.NewError(input.NotFound, field, name, "no such address pool")
}

// awaitUplinks makes pool, which the next change puts, wait until every uplink has that change. An uplink that still has
// a deleted pool, or the reservations of a discarded history, would deliver its addresses to their former tenants.
func (r *Registry) awaitUplinks(pool *external.Pool, epoch uint64) {
	pool.Epoch = epoch
	if r.getUplinks().Len() > 0 {
		pool.PendingVersion = r.replica.Version() + 1
	}
}

// CreatePool adds a pool in the current epoch.
func (r *Registry) CreatePool(request *fathomv1.AddressPool, epoch uint64) (*statev1.RegistryChange, error) {
	name, err := input.NormalizeName("name", request.GetName())
	if err != nil {
		return nil, err
	}
	if _, existing, _ := r.findPool("name", name); existing != nil {
		return nil, input.NewError(input.AlreadyExists, "name", name, "an address pool with this name already exists")
	}
	if r.getPools().Len() >= MaxPoolCount {
		return nil, input.NewError(input.QuotaExceeded, "name", name, "the cluster has reached the limit of %d address pools", MaxPoolCount)
	}
	pool := &external.Pool{Name: name, AllowsBetweenTenants: request.GetBetweenTenants()}
	if pool.Prefix, err = r.parsePoolPrefix(request.GetPrefix()); err != nil {
		return nil, err
	}
	if err := setQuarantine(pool, request.QuarantineSeconds); err != nil {
		return nil, err
	}
	if err := setPrivateDestinations(pool, request.GetPrivateDestinations()); err != nil {
		return nil, err
	}
	r.awaitUplinks(pool, epoch)
	return r.commitResources(resource.NewPut(external.PoolKind, r.makeResourceID(0), pool)), nil
}

func (r *Registry) parsePoolPrefix(value string) (netip.Prefix, error) {
	prefix, err := input.ParsePrefix("prefix", value)
	if err != nil {
		return prefix, err
	}
	minLength, maxLength := prefix.Addr().BitLen()/4, external.GetReservedLength(prefix.Addr())
	if prefix.Bits() < minLength || prefix.Bits() > maxLength {
		return prefix, input.NewInvalidError("prefix", prefix, "its length must be from %d to %d", minLength, maxLength)
	}
	if !external.IsRoutable(prefix.Addr()) || prefix.Overlaps(ipv4LinkLocalSpace) {
		return prefix, input.NewInvalidError("prefix", prefix, "must be unicast, and neither link-local, loopback nor reserved")
	}
	for _, other := range r.getPools().All() {
		if other.Prefix.Overlaps(prefix) {
			return prefix, input.NewError(input.AlreadyExists, "prefix", prefix, "overlaps address pool %s (%s)", other.Name, other.Prefix)
		}
	}
	return prefix, nil
}

var ipv4LinkLocalSpace = netip.MustParsePrefix("169.254.0.0/16")

func setQuarantine(pool *external.Pool, seconds *uint32) error {
	pool.Quarantine = DefaultQuarantine
	if seconds != nil {
		pool.Quarantine = time.Duration(*seconds) * time.Second
	}
	if pool.Quarantine > MaxQuarantine {
		return input.NewInvalidError("quarantine_seconds", *seconds, "must be at most %d", int(MaxQuarantine.Seconds()))
	}
	return nil
}

func parsePrivateDestination(field, value string) (netip.Prefix, error) {
	prefix, err := input.ParsePrefix(field, value)
	if err == nil && !external.HasPrivateAddress(prefix) {
		err = input.NewInvalidError(field, prefix, "contains no private or shared address; public peers need no entry, and special ones are never allowed")
	}
	return prefix, err
}

func setPrivateDestinations(pool *external.Pool, values []string) (err error) {
	pool.PrivateDestinations, err = input.ParseList("private_destinations", values, MaxPrivateDestinationCount, parsePrivateDestination)
	slices.SortFunc(pool.PrivateDestinations, netip.Prefix.Compare)
	pool.PrivateDestinations = slices.Compact(pool.PrivateDestinations)
	return err
}

// UpdatePool replaces the settings of a pool. epoch is the current one.
func (r *Registry) UpdatePool(request *fathomv1.UpdateAddressPoolRequest, epoch uint64) (*statev1.RegistryChange, error) {
	id, previous, err := r.findPool("name", request.GetName())
	if err != nil {
		return nil, err
	}
	pool := *previous
	err = kinds.ReplaceFields(request.GetUpdateFields(), []kinds.Field{
		kinds.NewField("quarantine_seconds", request.QuarantineSeconds != nil, func() error {
			return setQuarantine(&pool, request.QuarantineSeconds)
		}),
		kinds.NewField("between_tenants", request.BetweenTenants, kinds.AssignValue(&pool.AllowsBetweenTenants, request.BetweenTenants)),
		kinds.NewField("private_destinations", len(request.PrivateDestinations) > 0, func() error {
			return setPrivateDestinations(&pool, request.PrivateDestinations)
		}),
		kinds.NewField("confirm_uplinks", request.ConfirmUplinks, func() error {
			if request.ConfirmUplinks && pool.Epoch != epoch {
				r.awaitUplinks(&pool, epoch)
			}
			return nil
		}),
	})
	if err != nil {
		return nil, err
	}
	return r.commitResources(resource.NewPut(external.PoolKind, id, &pool)), nil
}

func (r *Registry) findUnreservedPool(name string) (uint64, *external.Pool, error) {
	poolID, pool, err := r.findPool("name", name)
	if count := r.getReservations().GetUsage(poolID).ReservedCount; err == nil && count > 0 {
		err = input.NewError(input.FailedPrecondition, "name", pool.Name,
			"%d of its addresses are reserved; delete them first, and allow a few seconds for their release", count)
	}
	return poolID, pool, err
}

// CheckPoolDeletion precedes the proposal of DeletePool. It also refuses to end a quarantine, since a new pool with the same
// prefix would give the address to another tenant at once.
func (r *Registry) CheckPoolDeletion(name string) error {
	poolID, pool, err := r.findUnreservedPool(name)
	if count := r.getReservations().GetUsage(poolID).ReleasedCount; err == nil && count > 0 && pool.Quarantine > 0 {
		return input.NewError(input.FailedPrecondition, "name", pool.Name,
			"%d of its addresses are in quarantine; wait, or end that with `fathom address-pool update %s --quarantine 0s`", count, pool.Name)
	}
	return err
}

// DeletePool deletes a pool of which no tenant holds an address, with its released ones.
func (r *Registry) DeletePool(name string) (*statev1.RegistryChange, error) {
	poolID, _, err := r.findUnreservedPool(name)
	if err != nil {
		return nil, err
	}
	mutations := []*statev1.Resource{resource.NewDeletion(external.PoolKind, poolID)}
	for id, reservation := range r.getReservations().All() {
		if reservation.PoolID == poolID {
			mutations = append(mutations, resource.NewDeletion(external.ReservationKind, id))
		}
	}
	slices.Reverse(mutations) // The deletion of a table's last record moves no other.
	return r.commitResources(mutations...), nil
}

// GetPool returns the pool with this name. epoch is the current one.
func (r *Registry) GetPool(name string, epoch uint64) (*fathomv1.AddressPool, error) {
	id, pool, err := r.findPool("name", name)
	if err != nil {
		return nil, err
	}
	return r.describePool(id, pool, epoch, r.findRequiredVersions()[id]), nil
}

// ListPools returns all pools in order of name.
func (r *Registry) ListPools(epoch uint64) (pools []*fathomv1.AddressPool) {
	requiredVersions := r.findRequiredVersions()
	for id, pool := range r.getPools().All() {
		pools = append(pools, r.describePool(id, pool, epoch, requiredVersions[id]))
	}
	slices.SortFunc(pools, func(a, b *fathomv1.AddressPool) int { return strings.Compare(a.Name, b.Name) })
	return pools
}

func getPoolState(pool *external.Pool, epoch uint64) string {
	switch {
	case pool.Epoch != epoch:
		return PoolUnconfirmed
	case pool.PendingVersion != 0:
		return PoolPending
	}
	return PoolReady
}

func (r *Registry) describePool(id uint64, pool *external.Pool, epoch, requiredVersion uint64) *fathomv1.AddressPool {
	usage := r.getReservations().GetUsage(id)
	_, capacity := getPoolRange(pool)
	description := &fathomv1.AddressPool{
		Id: id, Name: pool.Name, Prefix: pool.Prefix.String(), QuarantineSeconds: new(uint32(pool.Quarantine / time.Second)),
		BetweenTenants: pool.AllowsBetweenTenants, PrivateDestinations: input.FormatList(pool.PrivateDestinations, netip.Prefix.String),
		State: getPoolState(pool, epoch), FreeCount: capacity - uint64(usage.ReservedCount+usage.ReleasedCount),
		ReservedCount: uint64(usage.ReservedCount), ReleasedCount: uint64(usage.ReleasedCount),
	}
	for _, uplink := range r.ListUplinks() {
		if uplink.AcknowledgedVersion < requiredVersion {
			description.PendingUplinks = append(description.PendingUplinks, uplink.Name)
		}
	}
	return description
}

// CreateUplink enrolls the gateway with this name. It has acknowledged nothing, since it may have been an uplink before.
func (r *Registry) CreateUplink(value string) (*statev1.RegistryChange, error) {
	name, err := input.NormalizeName("name", value)
	if err != nil {
		return nil, err
	}
	if _, existing := external.FindUplink(r.replica.GenericTables(), name); existing != nil {
		return nil, input.NewError(input.AlreadyExists, "name", name, "this gateway is already an uplink")
	}
	if r.getUplinks().Len() >= MaxUplinkCount {
		return nil, input.NewError(input.QuotaExceeded, "name", name, "the cluster has reached the limit of %d uplinks", MaxUplinkCount)
	}
	return r.commitResources(resource.NewPut(external.UplinkKind, r.makeResourceID(0), &external.Uplink{Name: name})), nil
}

// DeleteUplink is the operator's statement that the gateway no longer exchanges packets with the outside.
func (r *Registry) DeleteUplink(name string) (*statev1.RegistryChange, error) {
	uplink, err := r.GetUplink(name)
	if err != nil {
		return nil, err
	}
	return r.commitResources(resource.NewDeletion(external.UplinkKind, uplink.Id)), nil
}

// GetUplink returns the uplink with this name, without its state.
func (r *Registry) GetUplink(value string) (*fathomv1.Uplink, error) {
	name, err := input.NormalizeName("name", value)
	if err != nil {
		return nil, err
	}
	id, uplink := external.FindUplink(r.replica.GenericTables(), name)
	if uplink == nil {
		return nil, input.NewError(input.NotFound, "name", name, "no such uplink")
	}
	return describeUplink(id, uplink), nil
}

// ListUplinks returns all uplinks in order of name, without their states.
func (r *Registry) ListUplinks() (uplinks []*fathomv1.Uplink) {
	for id, uplink := range r.getUplinks().All() {
		uplinks = append(uplinks, describeUplink(id, uplink))
	}
	slices.SortFunc(uplinks, func(a, b *fathomv1.Uplink) int { return strings.Compare(a.Name, b.Name) })
	return uplinks
}

func describeUplink(id uint64, uplink *external.Uplink) *fathomv1.Uplink {
	return &fathomv1.Uplink{Id: id, Name: uplink.Name, AcknowledgedVersion: uplink.AcknowledgedVersion}
}

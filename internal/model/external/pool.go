// Package external holds the replica tables that connect tenants to the outside. The system shard has the address pools,
// the uplinks and the reservations. A tenant has its public addresses, its NATs and the mappings of its ports.
//
// A public address works only while both sides name the same reservation. Reservation IDs are never reused, so no stale
// tenant state, and no restore of one shard, lets a former tenant use an address.
package external

import (
	"net/netip"
	"time"
	"unsafe"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/netipcodec"
)

// The kinds of the system shard.
var (
	PoolKind        = registerKind(16, "address_pool", func() resource.Table { return resource.NewRecords(decodePool) })
	UplinkKind      = registerKind(17, "uplink", func() resource.Table { return resource.NewRecords(decodeUplink) })
	ReservationKind = registerKind(18, "reservation", newReservationTable)
)

func registerKind(id resource.KindID, name string, newTable func() resource.Table) resource.KindID {
	return resource.Register(resource.Kind{ID: id, Name: name, FeatureVersion: feature.Version5, NewTable: newTable})
}

// withoutEffect is part of a record that no direct rule depends on.
type withoutEffect struct{}

// AddEffect implements resource.Record.
func (withoutEffect) AddEffect(*resource.Effect) {}

// Pool is a statev1.AddressPool.
type Pool struct {
	withoutEffect
	Name                 string
	Prefix               netip.Prefix
	Quarantine           time.Duration
	AllowsBetweenTenants bool
	PrivateDestinations  []netip.Prefix
	PendingVersion       uint64
	Epoch                uint64
	NextOffset           uint64
}

// GetPools returns the pools in the tables of a registry.
func GetPools(tables *resource.Tables) *resource.Records[*Pool] {
	return resource.GetTable[*resource.Records[*Pool]](tables, PoolKind)
}

// FindPool returns the pool that contains address, or nil.
func FindPool(tables *resource.Tables, address netip.Addr) *Pool {
	for _, pool := range GetPools(tables).All() {
		if pool.Prefix.Contains(address) {
			return pool
		}
	}
	return nil
}

func decodePool(message *statev1.AddressPool) (_ *Pool, err error) {
	pool := &Pool{
		Name: message.Name, Quarantine: time.Duration(message.QuarantineSeconds) * time.Second,
		AllowsBetweenTenants: message.BetweenTenants, PrivateDestinations: make([]netip.Prefix, len(message.PrivateDestinations)),
		PendingVersion: message.PendingVersion, Epoch: message.Epoch, NextOffset: message.NextOffset,
	}
	for index, encoded := range message.PrivateDestinations {
		if pool.PrivateDestinations[index], err = netipcodec.DecodePrefix(encoded); err != nil {
			return nil, err
		}
	}
	pool.Prefix, err = netipcodec.DecodePrefix(message.Prefix)
	return pool, err
}

// Encode implements resource.Record.
func (p *Pool) Encode() resource.Body {
	message := &statev1.AddressPool{
		Name: p.Name, Prefix: netipcodec.Encode(p.Prefix), QuarantineSeconds: uint32(p.Quarantine / time.Second),
		BetweenTenants: p.AllowsBetweenTenants, PendingVersion: p.PendingVersion, Epoch: p.Epoch, NextOffset: p.NextOffset,
	}
	for _, prefix := range p.PrivateDestinations {
		message.PrivateDestinations = append(message.PrivateDestinations, netipcodec.Encode(prefix))
	}
	return message
}

// EstimateBytes implements resource.Record.
func (p *Pool) EstimateBytes() int {
	return int(unsafe.Sizeof(*p)) + len(p.Name) + len(p.PrivateDestinations)*int(unsafe.Sizeof(p.Prefix))
}

// Uplink is a statev1.Uplink.
type Uplink struct {
	withoutEffect
	Name                string
	AcknowledgedVersion uint64
}

// GetUplinks returns the uplinks in the tables of a registry.
func GetUplinks(tables *resource.Tables) *resource.Records[*Uplink] {
	return resource.GetTable[*resource.Records[*Uplink]](tables, UplinkKind)
}

// FindUplink returns the uplink of the gateway with this name, or nil.
func FindUplink(tables *resource.Tables, name string) (id uint64, _ *Uplink) {
	for id, uplink := range GetUplinks(tables).All() {
		if uplink.Name == name {
			return id, uplink
		}
	}
	return 0, nil
}

func decodeUplink(message *statev1.Uplink) (*Uplink, error) {
	return &Uplink{Name: message.Name, AcknowledgedVersion: message.AcknowledgedVersion}, nil
}

// Encode implements resource.Record.
func (u *Uplink) Encode() resource.Body {
	return &statev1.Uplink{Name: u.Name, AcknowledgedVersion: u.AcknowledgedVersion}
}

// EstimateBytes implements resource.Record.
func (u *Uplink) EstimateBytes() int { return int(unsafe.Sizeof(*u)) + len(u.Name) }

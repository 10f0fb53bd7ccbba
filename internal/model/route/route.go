// Package route is the replica's form of a tenant's routes. One table holds them and the tenant's subnets, because a
// packet takes the longest prefix among both.
//
// Routes are older than the generic encoding of package resource. They keep their own mutations and snapshot field, which
// identify an entry by its prefix.
package route

import (
	"fmt"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/netipcodec"
)

// Kind identifies routes. Subnets are resource.Subnet.
var Kind = resource.Register(resource.Kind{ID: 4, Name: "route", FeatureVersion: feature.Version1})

// Mean sizes in a replica.
const (
	routeBytes       = 64
	dnsSettingsBytes = 96
	dnsServerBytes   = 40
)

// Route is an entry of a tenant's routing table: a route or a subnet.
type Route struct {
	ID     uint64
	Prefix netip.Prefix
	// NextHopPortID is 0 for a subnet and for a route that drops. The port may have been deleted. The ID may also be
	// that of a load balancer, since no two resources share one.
	NextHopPortID uint64
	Subnet        bool
	// DNS is immutable. It is nil for a route, and for a subnet without DNS settings.
	DNS *statev1.DnsSettings
}

// GetKind returns Kind or resource.Subnet.
func (r Route) GetKind() resource.KindID {
	if r.Subnet {
		return resource.Subnet
	}
	return Kind
}

// Encode returns the message that recreates the entry.
func (r Route) Encode() *statev1.Route {
	return &statev1.Route{
		Id: r.ID, Prefix: netipcodec.Encode(r.Prefix), NextHopPortId: r.NextHopPortID, Subnet: r.Subnet, Dns: r.DNS,
	}
}

// NewPut returns the mutation that creates or replaces the entry for entry.Prefix.
func NewPut(entry Route) *statev1.Mutation {
	return &statev1.Mutation{Kind: &statev1.Mutation_PutRoute{PutRoute: entry.Encode()}}
}

// NewDeletion returns the mutation that deletes the entry for prefix.
func NewDeletion(prefix netip.Prefix) *statev1.Mutation {
	return &statev1.Mutation{Kind: &statev1.Mutation_DeleteRoutePrefix{DeleteRoutePrefix: netipcodec.Encode(prefix)}}
}

// Load adds or replaces an entry, and does not retain message.
func (t *Table) Load(message *statev1.Route) error {
	prefix, err := netipcodec.DecodePrefix(message.Prefix)
	if err == nil {
		t.putRecord(makeRecord(prefix, message))
	}
	return err
}

// Put is like resource.Table.Put.
func (t *Table) Put(message *statev1.Route, effect *resource.Effect) (undo func(), err error) {
	prefix, err := netipcodec.DecodePrefix(message.Prefix)
	if err != nil {
		return nil, err
	}
	added := makeRecord(prefix, message)
	addEffect(effect, added.toRoute())
	if previous, existed := t.putRecord(added); existed {
		return func() { t.putRecord(previous) }, nil
	}
	return func() { t.removeRecord(prefix) }, nil
}

// Delete is like resource.Table.Delete.
func (t *Table) Delete(encodedPrefix []byte, effect *resource.Effect) (undo func(), err error) {
	prefix, err := netipcodec.DecodePrefix(encodedPrefix)
	if err != nil {
		return nil, err
	}
	previous, existed := t.removeRecord(prefix)
	if !existed {
		return nil, fmt.Errorf("route %s does not exist", prefix)
	}
	addEffect(effect, previous.toRoute())
	return func() { t.putRecord(previous) }, nil
}

func addEffect(effect *resource.Effect, changed Route) {
	if effect != nil {
		effect.Prefixes = append(effect.Prefixes, changed.Prefix)
		effect.SubnetsChanged = effect.SubnetsChanged || changed.Subnet
	}
}

// Encode returns the messages that recreate all entries.
func (t *Table) Encode() (messages []*statev1.Route) {
	for entry := range t.All() {
		messages = append(messages, entry.Encode())
	}
	return messages
}

// Clone returns a copy of the exact size, whose changes do not affect t.
func (t *Table) Clone() Table { return Table{slices.Clone(t.records), t.dnsByteCount} }

// Reset removes all entries, and keeps their memory for reuse.
func (t *Table) Reset() { *t = Table{records: t.records[:0]} }

// EstimateBytes returns about the memory of the entries.
func (t *Table) EstimateBytes() int { return len(t.records)*routeBytes + t.dnsByteCount }

// estimateDNSBytes returns 0 for nil.
func estimateDNSBytes(settings *statev1.DnsSettings) int {
	if settings == nil {
		return 0
	}
	return dnsSettingsBytes + len(settings.Servers)*dnsServerBytes + len(settings.SearchDomain)
}

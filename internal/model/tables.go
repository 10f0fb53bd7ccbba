package model

import (
	"fmt"
	"net/netip"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/model/route"
)

// Route is an entry of a tenant's routing table: a route or a subnet.
type Route = route.Route

// tables holds a tenant's resources of every kind but ports and rules, whose storage is tuned.
type tables struct {
	// routes is inline, because an indirection would cost each routed packet a cache miss.
	routes route.Table
	// generic is nil until the tenant has a resource with the generic encoding.
	generic *resource.Tables
}

// RoutingTable returns the routes and subnets. The caller must not modify the table.
func (t *tables) RoutingTable() *route.Table { return &t.routes }

// GenericTables returns the argument of resource.GetTable. The caller must not modify the tables.
func (t *tables) GenericTables() *resource.Tables { return t.generic }

// MatchRoute returns the routing table entry with the longest prefix that contains address.
func (t *tables) MatchRoute(address netip.Addr) (Route, bool) { return t.routes.Match(address) }

// SubnetOf returns the prefix of the subnet that contains address.
func (t *tables) SubnetOf(address netip.Addr) (netip.Prefix, bool) {
	// No route lies inside a subnet, so a subnet is always the longest match.
	if entry, _ := t.routes.Match(address); entry.Subnet {
		return entry.Prefix, true
	}
	return netip.Prefix{}, false
}

// applyToTable is like resource.Table.Put. It also returns the ID in mutation, or 0 if that has none.
func (t *tables) applyToTable(mutation *statev1.Mutation, effect *resource.Effect) (id uint64, undo func(), err error) {
	switch kind := mutation.GetKind().(type) {
	case *statev1.Mutation_Resource:
		undo, err = t.editGenericTables().Apply(kind.Resource, effect)
		return kind.Resource.Id, undo, err
	case *statev1.Mutation_PutRoute:
		undo, err = t.routes.Put(kind.PutRoute, effect)
		return kind.PutRoute.Id, undo, err
	case *statev1.Mutation_DeleteRoutePrefix:
		undo, err = t.routes.Delete(kind.DeleteRoutePrefix, effect)
		return 0, undo, err
	default:
		return 0, nil, fmt.Errorf("mutation has an unknown kind: %w", ErrUnknownContent)
	}
}

func (t *tables) editGenericTables() *resource.Tables {
	if t.generic == nil {
		t.generic = &resource.Tables{}
	}
	return t.generic
}

func (t *tables) cloneTables() tables { return tables{t.routes.Clone(), t.generic.Clone()} }

func (t *tables) estimateTableBytes() int {
	return t.routes.EstimateBytes() + t.generic.EstimateBytes()
}

// encodeTables sets the tables' fields of message, and returns their weight in a snapshot chunk.
func (t *tables) encodeTables(message *statev1.Tenant) (weight int) {
	message.Routes, message.Resources = t.routes.Encode(), slices.Collect(t.generic.Encode())
	for _, encoded := range message.Resources {
		weight += computeChunkWeight(encoded)
	}
	return weight + len(message.Routes)
}

// loadRoute adds an element of statev1.Tenant.Routes to the tenant that is being loaded.
func (l *Loader) loadRoute(encoded []byte) error {
	l.route = statev1.Route{Prefix: l.route.Prefix[:0]}
	if err := l.decodeMessage(&l.route, encoded); err != nil {
		return err
	}
	if l.route.Dns != nil {
		l.recordUnknownFields(l.route.Dns)
	}
	l.shard.recordID(l.route.Id)
	return l.tenant.routes.Load(&l.route)
}

// loadResource adds an element of statev1.Tenant.Resources to the tenant that is being loaded.
func (l *Loader) loadResource(encoded []byte) error {
	message := &statev1.Resource{}
	if err := l.decodeMessage(message, encoded); err != nil {
		return err
	}
	l.shard.recordID(message.Id)
	_, err := l.tenant.editGenericTables().Apply(message, nil)
	return err
}

// extractTables returns a copy of the exact size, and empties t without freeing its routing table.
func (t *tables) extractTables() tables {
	extracted := tables{t.routes.Clone(), t.generic}
	t.routes.Reset()
	t.generic = nil
	return extracted
}

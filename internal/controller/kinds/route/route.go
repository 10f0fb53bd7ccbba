// Package route validates and applies the operations on a tenant's routes.
package route

import (
	"iter"
	"net/netip"

	"google.golang.org/protobuf/proto"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
	replica "fathom.example/fathom/internal/model/route"
)

// The default quota, and the highest that an operator can set.
const (
	DefaultQuota = 2000
	MaxQuota     = 10_000
)

// Kind describes routes to the catalog.
var Kind = kinds.Kind{
	ID:      replica.Kind,
	Plural:  "routes",
	Message: (*fathomv1.Route)(nil),
	Describe: func(view kinds.View, entry kinds.Entry) proto.Message {
		return formatRoute(view, entry.Name, getRoute(view, entry.ID))
	},
	Count:            func(view kinds.View) int { return getIndex(view).Len() },
	SelectCountField: func(tenant *fathomv1.Tenant) *uint32 { return &tenant.RouteCount },
	Quota: kinds.Quota{
		Default:           DefaultQuota,
		Max:               MaxQuota,
		SelectField:       func(quota *fathomv1.Quota) *uint32 { return &quota.MaxRoutes },
		SelectStoredField: func(settings *statev1.TenantSettings) *uint32 { return &settings.MaxRoutes },
	},
	Operations: []kinds.Operation{
		kinds.NewOperation(kinds.GrowthPolicy, createRoute),
		kinds.NewOperation(kinds.NoGrowthPolicy, updateRoute),
		kinds.NewOperation(kinds.NoGrowthPolicy, deleteRoute),
	},
	BuildIndex:     buildIndex,
	ListReferences: listBalancerReferences,
}

// prefixIndex has the prefix of each route by its ID. The replica's table is ordered by prefix, so without the index
// each operation would scan it.
type prefixIndex = densemap.Map[uint64, netip.Prefix]

func buildIndex(tenant *model.Tenant) any {
	index := new(prefixIndex)
	for route := range tenant.RoutingTable().All() {
		if !route.Subnet {
			index.Set(route.ID, route.Prefix)
		}
	}
	return index
}

func getIndex(view kinds.View) *prefixIndex { return view.GetIndex(replica.Kind).(*prefixIndex) }

func getRoute(view kinds.View, id uint64) replica.Route {
	route, _ := view.GetReplica().RoutingTable().Get(getIndex(view).Get(id))
	return route
}

func putRoute(w kinds.Write, route replica.Route) {
	w.Mutate(replica.NewPut(route))
	// An update that keeps the prefix has not removed the route.
	if index := getIndex(w); index.Find(route.ID) == nil {
		index.Set(route.ID, route.Prefix)
		w.OnRollback(func() { index.Delete(route.ID) })
	}
}

func removeRoute(w kinds.Write, route replica.Route) {
	w.Mutate(replica.NewDeletion(route.Prefix))
	index := getIndex(w)
	index.Delete(route.ID)
	w.OnRollback(func() { index.Set(route.ID, route.Prefix) })
}

func parsePrefix(view kinds.View, value string) (netip.Prefix, error) {
	prefix, err := input.ParsePrefix("prefix", value)
	if err != nil {
		return prefix, err
	}
	table := view.GetReplica().RoutingTable()
	if subnet, _ := table.Match(prefix.Addr()); subnet.Subnet && subnet.Prefix.Bits() <= prefix.Bits() {
		return prefix, input.NewError(
			input.FailedPrecondition, "prefix", prefix,
			"is inside subnet %s (%s), whose addresses always resolve to their ports",
			view.GetName(resource.Subnet, subnet.ID), subnet.Prefix,
		)
	}
	if other, found := table.Get(prefix); found {
		return prefix, input.NewError(
			input.AlreadyExists, "prefix", prefix, "route %s already has this prefix", view.GetName(other.GetKind(), other.ID),
		)
	}
	return prefix, nil
}

// findNextHopID returns a port's ID, or 0 for input.DropNextHop. The reference is not counted: a VM must be deletable
// at any time, and its routes then drop.
func findNextHopID(w kinds.Write, value string) (uint64, error) {
	name, err := input.NormalizeNextHop(value)
	if err != nil || name == input.DropNextHop {
		return 0, err
	}
	id, err := w.FindReference(resource.Port, "next_hop", name)
	if err != nil {
		return 0, err
	}
	return id, w.CheckNextHopID(id)
}

// listBalancerReferences yields the next hop of each route that has a load balancer.
func listBalancerReferences(tenant *model.Tenant) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for route := range tenant.RoutingTable().All() {
			if tenant.GetBalancer(route.NextHopPortID) != nil && !yield(route.NextHopPortID) {
				return
			}
		}
	}
}

func countBalancerReference(w kinds.Write, route replica.Route, delta int32) {
	if w.GetReplica().GetBalancer(route.NextHopPortID) != nil {
		w.CountReference(route.NextHopPortID, delta)
	}
}

// replaceNextHop applies the fields next_hop and next_hop_load_balancer.
func replaceNextHop(w kinds.Write, route *replica.Route, portName, balancerName string) (err error) {
	const field = "next_hop_load_balancer"
	countBalancerReference(w, *route, -1)
	if balancerName == "" {
		route.NextHopPortID, err = findNextHopID(w, portName)
		return err
	}
	if portName != "" {
		return input.NewInvalidError(field, balancerName, "must be empty if next_hop is set")
	}
	if route.NextHopPortID, err = w.FindReference(balancer.Kind, field, balancerName); err != nil {
		return err
	}
	if !w.GetReplica().GetBalancer(route.NextHopPortID).CanBeNextHop() {
		return input.NewError(input.FailedPrecondition, field, balancerName, "must have passthrough, the protocol any and no public address")
	}
	countBalancerReference(w, *route, 1)
	return nil
}

func createRoute(w kinds.Write, operation *fathomv1.Operation_CreateRoute) (*fathomv1.OperationResult, error) {
	creation := operation.CreateRoute
	entry, err := w.Create(replica.Kind, creation.GetName())
	if err != nil {
		return nil, err
	}
	route := replica.Route{ID: entry.ID}
	if route.Prefix, err = parsePrefix(w, creation.Prefix); err != nil {
		return nil, err
	}
	if err := replaceNextHop(w, &route, creation.NextHop, creation.NextHopLoadBalancer); err != nil {
		return nil, err
	}
	putRoute(w, route)
	return makeResult(w, entry.Name, route), nil
}

func updateRoute(w kinds.Write, operation *fathomv1.Operation_UpdateRoute) (*fathomv1.OperationResult, error) {
	update := operation.UpdateRoute
	entry, err := w.Find(replica.Kind, update.GetName())
	if err != nil {
		return nil, err
	}
	route := getRoute(w, entry.ID)
	err = kinds.ReplaceFields(nil, []kinds.Field{
		kinds.NewField("prefix", update.Prefix != "", func() (err error) {
			removeRoute(w, route)
			route.Prefix, err = parsePrefix(w, update.Prefix)
			return err
		}),
		kinds.NewField("next_hop", update.NextHop != "" || update.NextHopLoadBalancer != "", func() error {
			return replaceNextHop(w, &route, update.NextHop, update.NextHopLoadBalancer)
		}),
	})
	if err != nil {
		return nil, err
	}
	putRoute(w, route)
	return makeResult(w, entry.Name, route), nil
}

func deleteRoute(w kinds.Write, operation *fathomv1.Operation_DeleteRoute) (*fathomv1.OperationResult, error) {
	entry, err := w.Find(replica.Kind, operation.DeleteRoute.GetName())
	if err != nil {
		return nil, err
	}
	if err := w.Delete(replica.Kind, entry); err != nil {
		return nil, err
	}
	route := getRoute(w, entry.ID)
	countBalancerReference(w, route, -1)
	removeRoute(w, route)
	return makeResult(w, entry.Name, route), nil
}

func makeResult(view kinds.View, name string, route replica.Route) *fathomv1.OperationResult {
	return &fathomv1.OperationResult{Resource: &fathomv1.OperationResult_Route{Route: formatRoute(view, name, route)}}
}

func formatRoute(view kinds.View, name string, route replica.Route) *fathomv1.Route {
	description := &fathomv1.Route{
		Id:      route.ID,
		Name:    name,
		Prefix:  route.Prefix.String(),
		NextHop: view.GetName(resource.Port, route.NextHopPortID),
	}
	if view.GetReplica().GetBalancer(route.NextHopPortID) != nil {
		description.NextHopLoadBalancer = view.GetName(balancer.Kind, route.NextHopPortID)
	} else if description.NextHop == "" {
		description.NextHop = input.DropNextHop
		description.NextHopDeleted = route.NextHopPortID != 0
	}
	return description
}

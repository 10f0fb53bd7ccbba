package catalog

import (
	"net/netip"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

func (w *write) parseRoutePrefix(value string) (netip.Prefix, error) {
	prefix, err := input.ParsePrefix("prefix", value)
	if err != nil {
		return prefix, err
	}
	if subnet, _ := w.tenant.MatchRoute(prefix.Addr()); subnet.Subnet && subnet.Prefix.Bits() <= prefix.Bits() {
		return prefix, input.NewError(
			input.FailedPrecondition, "prefix", prefix,
			"is inside subnet %s (%s), whose addresses always resolve to their ports",
			w.RouteName(w.tenant.ID(), subnet), subnet.Prefix,
		)
	}
	if other, found := w.tenant.RouteByPrefix(prefix); found {
		return prefix, input.NewError(
			input.AlreadyExists, "prefix", prefix, "route %s already has this prefix",
			w.RouteName(w.tenant.ID(), other),
		)
	}
	return prefix, nil
}

// findNextHopID returns a port's ID, or 0 for input.DropNextHop.
func (w *write) findNextHopID(value string) (uint64, error) {
	name, err := input.NormalizeNextHop(value)
	if err != nil || name == input.DropNextHop {
		return 0, err
	}
	entry, err := w.names.find(w.getScope(kindPort), "next_hop", name)
	if err == nil {
		err = checkID("expected_next_hop_id", w.uncheckedNextHopID, entry.id)
	}
	w.uncheckedNextHopID = 0
	return entry.id, err
}

func (s *Shard) countRoutes(tenant *model.Tenant) int {
	return tenant.RouteCount() - len(s.usages[tenant.ID()].subnets)
}

func (w *write) createRoute(operation *fathomv1.Route) (*fathomv1.Route, error) {
	entry, err := w.registerResource(
		kindRoute, operation.GetName(), w.countRoutes(w.tenant), w.Quota(w.tenant.ID()).MaxRoutes,
	)
	if err != nil {
		return nil, err
	}
	route := model.Route{ID: entry.id}
	route.Prefix, err = w.parseRoutePrefix(operation.Prefix)
	if err != nil {
		return nil, err
	}
	route.NextHopPortID, err = w.findNextHopID(operation.NextHop)
	if err != nil {
		return nil, err
	}
	w.insertRoute(route)
	return w.formatRoute(entry.name, route), nil
}

func (w *write) updateRoute(operation *fathomv1.UpdateRoute) (*fathomv1.Route, error) {
	entry, err := w.findResource(kindRoute, operation.GetName())
	if err != nil {
		return nil, err
	}
	route := w.getRoute(entry)
	err = replaceFields(nil, []updatableField{
		{"prefix", operation.Prefix != "", func() (err error) {
			w.removeRoute(route)
			if route.Prefix, err = w.parseRoutePrefix(operation.Prefix); err == nil {
				w.indexRoute(route)
			}
			return err
		}},
		{"next_hop", operation.NextHop != "", func() (err error) {
			route.NextHopPortID, err = w.findNextHopID(operation.NextHop)
			return err
		}},
	})
	if err != nil {
		return nil, err
	}
	w.transaction.PutRoute(route)
	return w.formatRoute(entry.name, route), nil
}

func (w *write) deleteRoute(name string) (*fathomv1.Route, error) {
	entry, err := w.findResource(kindRoute, name)
	if err != nil {
		return nil, err
	}
	route := w.getRoute(entry)
	w.removeName(entry)
	w.removeRoute(route)
	return w.formatRoute(entry.name, route), nil
}

func (s *Shard) describeRoute(entry nameEntry) *fathomv1.Route {
	route := s.getRoute(entry)
	return s.formatRoute(entry.name, route)
}

func (s *Shard) formatRoute(name string, route model.Route) *fathomv1.Route {
	description := &fathomv1.Route{
		Id:      route.ID,
		Name:    name,
		Prefix:  route.Prefix.String(),
		NextHop: s.PortName(route.NextHopPortID),
	}
	if description.NextHop == "" {
		description.NextHop = input.DropNextHop
		description.NextHopDeleted = route.NextHopPortID != 0
	}
	return description
}

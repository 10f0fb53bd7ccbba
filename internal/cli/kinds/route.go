package kinds

import (
	"cmp"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// Route describes routes.
var Route = &Kind{
	Name:             "route",
	Plural:           "routes",
	Description:      "routes",
	Columns:          "name prefix next_hop next_hop_deleted",
	Get:              adaptGet((*client.Client).GetRoute),
	List:             adaptList((*client.Client).ListRoutes),
	SelectQuotaField: func(quota *fathomv1.Quota) *uint32 { return &quota.MaxRoutes },
	Writes: []Write{
		{"create", "Create a route", defineRouteCreation},
		{"update", "Replace the given fields of a route", defineRouteUpdate},
		newDeletionWrite("Delete a route", buildRouteDeletion),
	},
	Section: NewSection(convertRoute, planRoutes),
}

// addRouteFlags returns a function that gives the route that the flags describe.
func addRouteFlags(command Command) func(name string) routeElement {
	var route routeElement
	var isDrop bool
	flags := command.GetCobraCommand().Flags()
	flags.StringVar(&route.Prefix, "prefix", "", "destination `prefix`; it may contain subnets but not lie inside one")
	flags.StringVar(&route.NextHop, "next-hop", "", "`name` of the next-hop port, or drop")
	flags.BoolVar(&isDrop, "drop", false, "same as --next-hop drop")
	command.GetCobraCommand().MarkFlagsMutuallyExclusive("next-hop", "drop")
	command.CompleteNames("next-hop", Port)
	return func(name string) routeElement {
		route.Name = name
		if isDrop {
			route.NextHop = input.DropNextHop
		}
		return route
	}
}

func defineRouteCreation(command Command) BuildFunc {
	getRoute := addRouteFlags(command)
	command.RequireFlags("prefix")
	command.GetCobraCommand().MarkFlagsOneRequired("next-hop", "drop")
	return func(name string) (*fathomv1.Operation, error) { return getRoute(name).buildCreation(), nil }
}

func defineRouteUpdate(command Command) BuildFunc {
	getRoute := addRouteFlags(command)
	command.GetCobraCommand().MarkFlagsOneRequired("prefix", "next-hop", "drop")
	return func(name string) (*fathomv1.Operation, error) {
		route := getRoute(name)
		update := &fathomv1.UpdateRoute{Name: route.Name, Prefix: route.Prefix, NextHop: route.NextHop}
		return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateRoute{UpdateRoute: update}}, nil
	}
}

func buildRouteDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRoute{DeleteRoute: &fathomv1.DeleteResource{Name: name}}}
}

type routeElement struct {
	Name    string `yaml:"name"`
	Prefix  string `yaml:"prefix"`
	NextHop string `yaml:"next_hop"`
}

func convertRoute(route *fathomv1.Route) routeElement {
	return routeElement{route.Name, route.Prefix, route.NextHop}
}

func (r routeElement) GetName() string { return r.Name }

func (r routeElement) Normalize() (Element, error) {
	name, nameErr := input.NormalizeName("name", r.Name)
	prefix, prefixErr := input.ParsePrefix("prefix", r.Prefix)
	nextHop, nextHopErr := input.NormalizeNextHop(r.NextHop)
	return routeElement{name, prefix.String(), nextHop}, cmp.Or(nameErr, prefixErr, nextHopErr)
}

func (r routeElement) ListReferences() []Reference {
	if r.NextHop == input.DropNextHop {
		return nil
	}
	return []Reference{{"next_hop", Port, r.NextHop}}
}

func (r routeElement) buildCreation() *fathomv1.Operation {
	route := &fathomv1.Route{Name: r.Name, Prefix: r.Prefix, NextHop: r.NextHop}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRoute{CreateRoute: route}}
}

// planRoutes recreates an updated route, so that routes can exchange prefixes.
func planRoutes(routes Diff[routeElement]) (steps Steps) {
	for _, route := range routes.Updated {
		routes.Deleted, routes.Created = append(routes.Deleted, route.Current), append(routes.Created, route.Desired)
	}
	for _, route := range routes.Deleted {
		steps.BeforePorts = append(steps.BeforePorts, buildRouteDeletion(route.Name))
	}
	for _, route := range routes.Created {
		steps.AfterPorts = append(steps.AfterPorts, route.buildCreation())
	}
	return steps
}

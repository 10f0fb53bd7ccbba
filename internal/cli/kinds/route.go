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
	Columns:          "name prefix next_hop next_hop_deleted next_hop_load_balancer",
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
	flags.StringVar(&route.NextHopLoadBalancer, "next-hop-load-balancer", "", "`name` of a passthrough load balancer whose backends are the next hops")
	flags.BoolVar(&isDrop, "drop", false, "same as --next-hop drop")
	command.GetCobraCommand().MarkFlagsMutuallyExclusive("next-hop", "next-hop-load-balancer", "drop")
	command.CompleteNames("next-hop-load-balancer", LoadBalancer)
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
	command.GetCobraCommand().MarkFlagsOneRequired("next-hop", "next-hop-load-balancer", "drop")
	return func(name string) (*fathomv1.Operation, error) { return getRoute(name).buildCreation(), nil }
}

func defineRouteUpdate(command Command) BuildFunc {
	getRoute := addRouteFlags(command)
	command.GetCobraCommand().MarkFlagsOneRequired("prefix", "next-hop", "next-hop-load-balancer", "drop")
	return func(name string) (*fathomv1.Operation, error) {
		route := getRoute(name)
		update := &fathomv1.UpdateRoute{Name: route.Name, Prefix: route.Prefix, NextHop: route.NextHop, NextHopLoadBalancer: route.NextHopLoadBalancer}
		return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateRoute{UpdateRoute: update}}, nil
	}
}

func buildRouteDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRoute{DeleteRoute: &fathomv1.DeleteResource{Name: name}}}
}

type routeElement struct {
	Name    string `yaml:"name"`
	Prefix  string `yaml:"prefix"`
	NextHop string `yaml:"next_hop,omitempty"`

	NextHopLoadBalancer string `yaml:"next_hop_load_balancer,omitempty" json:",omitempty"`
}

func convertRoute(route *fathomv1.Route) routeElement {
	return routeElement{route.Name, route.Prefix, route.NextHop, route.NextHopLoadBalancer}
}

func (r routeElement) GetName() string { return r.Name }

func (r routeElement) Normalize() (Element, error) {
	name, nameErr := input.NormalizeName("name", r.Name)
	prefix, prefixErr := input.ParsePrefix("prefix", r.Prefix)
	normalized := routeElement{Name: name, Prefix: prefix.String()}
	var nextHopErr error
	switch {
	case r.NextHopLoadBalancer == "":
		normalized.NextHop, nextHopErr = input.NormalizeNextHop(r.NextHop)
	case r.NextHop == "":
		normalized.NextHopLoadBalancer, nextHopErr = input.NormalizeName("next_hop_load_balancer", r.NextHopLoadBalancer)
	default:
		nextHopErr = input.NewInvalidError("next_hop_load_balancer", r.NextHopLoadBalancer, "must be omitted if next_hop is set")
	}
	return normalized, cmp.Or(nameErr, prefixErr, nextHopErr)
}

func (r routeElement) ListReferences() []Reference {
	if r.NextHopLoadBalancer != "" {
		return []Reference{{"next_hop_load_balancer", LoadBalancer, r.NextHopLoadBalancer}}
	}
	if r.NextHop == input.DropNextHop {
		return nil
	}
	return []Reference{{"next_hop", Port, r.NextHop}}
}

// FollowRenames implements FollowingElement.
func (r routeElement) FollowRenames(kind *Kind, newNames map[string]string) Element {
	if kind == Port {
		r.NextHop = cmp.Or(newNames[r.NextHop], r.NextHop)
	}
	return r
}

func (r routeElement) buildCreation() *fathomv1.Operation {
	route := &fathomv1.Route{Name: r.Name, Prefix: r.Prefix, NextHop: r.NextHop, NextHopLoadBalancer: r.NextHopLoadBalancer}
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

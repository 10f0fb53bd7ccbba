package cli

import (
	"context"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

var routeKind = resourceKind{
	noun:      "route",
	columns:   "name prefix next_hop next_hop_deleted",
	fetchPage: (*session).fetchRoutes,
	get: func(s *session, ctx context.Context, request *fathomv1.GetRequest) (proto.Message, error) {
		return s.client.GetRoute(ctx, request)
	},
}

func newRouteCommand() *cobra.Command {
	create := newRouteWriteCommand("create", "Create a route", func(route *fathomv1.Route) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRoute{CreateRoute: route}}
	})
	requireFlags(create, "prefix")
	create.MarkFlagsOneRequired("next-hop", "drop")
	update := newRouteWriteCommand(
		"update",
		"Replace the given fields of a route",
		func(route *fathomv1.Route) *fathomv1.Operation {
			fields := &fathomv1.UpdateRoute{Name: route.Name, Prefix: route.Prefix, NextHop: route.NextHop}
			return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateRoute{UpdateRoute: fields}}
		},
	)
	update.MarkFlagsOneRequired("prefix", "next-hop", "drop")
	deletion := routeKind.newWriteCommand(
		&writer{},
		"delete",
		"Delete a route",
		func(name string) (*fathomv1.Operation, error) {
			return &fathomv1.Operation{
				Kind: &fathomv1.Operation_DeleteRoute{DeleteRoute: &fathomv1.DeleteResource{Name: name}},
			}, nil
		},
	)
	return newGroupCommand(
		"route",
		"Manage routes",
		create,
		update,
		deletion,
		routeKind.newGetCommand(),
		routeKind.newListCommand(),
	)
}

func newRouteWriteCommand(verb, short string, makeOperation func(*fathomv1.Route) *fathomv1.Operation) *cobra.Command {
	w := &writer{}
	route := &fathomv1.Route{}
	var isDrop bool
	command := routeKind.newWriteCommand(w, verb, short, func(name string) (*fathomv1.Operation, error) {
		route.Name = name
		if isDrop {
			route.NextHop = input.DropNextHop
		}
		return makeOperation(route), nil
	})
	w.flags.StringVar(&route.Prefix, "prefix", "", "destination `prefix`; it may contain subnets but not lie inside one")
	w.flags.StringVar(&route.NextHop, "next-hop", "", "`name` of the next-hop port, or drop")
	w.flags.BoolVar(&isDrop, "drop", false, "same as --next-hop drop")
	command.MarkFlagsMutuallyExclusive("next-hop", "drop")
	w.completeFlag(command, "next-hop", "ports", w.fetchPorts)
	return command
}

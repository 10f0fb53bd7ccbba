package device

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func listRoutes(family int, filter *netlink.Route, filterMask uint64) ([]netlink.Route, error) {
	return repeatInterruptedDump(func() ([]netlink.Route, error) {
		return netlink.RouteListFiltered(family, filter, filterMask)
	})
}

const (
	// fallbackMetric is that of the default route from the agent's router advertisements, in a namespace that it configures.
	fallbackMetric = math.MaxInt32
	// standbyMetric is that of a default route that stands in for another interface's, which may return.
	standbyMetric = fallbackMetric - 1
)

// demoteAdvertisedRoute keeps that route from outranking a default route of the guest.
func demoteAdvertisedRoute(link netlink.Link) {
	path := filepath.Join("/proc/sys/net/ipv6/conf", link.Attrs().Name, "ra_defrtr_metric")
	_ = os.WriteFile(path, fmt.Append(nil, fallbackMetric), 0) // The setting is absent without IPv6, and before Linux 5.12.
}

// listDefaultRoutes omits those with fallbackMetric or standbyMetric.
func listDefaultRoutes(family int) ([]netlink.Route, error) {
	routes, err := listRoutes(family, &netlink.Route{}, netlink.RT_FILTER_DST)
	return slices.DeleteFunc(routes, func(route netlink.Route) bool {
		return route.Priority == fallbackMetric || route.Priority == standbyMetric
	}), err
}

// replaceDefaultRoute gives the namespace a default route of family through the first of assignments, unless it has
// one of any metric. It replaces the default routes that the agent added for formerAssignments or advertised.
func replaceDefaultRoute(link netlink.Link, family int, formerAssignments, assignments []assignment) error {
	routes, err := listDefaultRoutes(family)
	if err != nil {
		return err
	}
	staleRoutes := slices.DeleteFunc(slices.Clone(routes), func(route netlink.Route) bool {
		hasRouter := func(a assignment) bool { return route.Gw.Equal(a.router.AsSlice()) }
		isCurrent := slices.ContainsFunc(assignments, hasRouter)
		// The kernel removes a route from a router advertisement when the guest enables forwarding, so it is replaced.
		isStale := route.Protocol == unix.RTPROT_RA ||
			isPlainProtocol(int(route.Protocol)) && !isCurrent && slices.ContainsFunc(formerAssignments, hasRouter)
		return route.LinkIndex != link.Attrs().Index || !isStale
	})
	index := slices.IndexFunc(assignments, func(a assignment) bool { return a.getFamily() == family })
	if index >= 0 {
		added := buildDefaultRoute(link, assignments[index].router, selectSource(assignments, family), 0)
		if family == netlink.FAMILY_V4 && len(staleRoutes) > 0 {
			added.Priority = staleRoutes[0].Priority
			err = ignoreExisting(netlink.RouteAppend(added))
		} else if len(staleRoutes) == len(routes) && !assignments[index].omitsRoute {
			err = netlink.RouteReplace(added)
		}
	}
	for _, route := range staleRoutes {
		err = errors.Join(err, deleteRoute(&route))
	}
	return err
}

// buildDefaultRoute leaves the source to the kernel if source is invalid.
func buildDefaultRoute(link netlink.Link, router, source netip.Addr, metric int) *netlink.Route {
	route := &netlink.Route{LinkIndex: link.Attrs().Index, Gw: router.AsSlice(), Protocol: unix.RTPROT_BOOT, Priority: metric}
	if source.IsValid() {
		route.Protocol, route.Src = sourcedProtocol, source.AsSlice()
	}
	return route
}

// findRouteOfLink returns the first of routes that leads through link, or nil.
func findRouteOfLink(routes []netlink.Route, link netlink.Link) *netlink.Route {
	if index := slices.IndexFunc(routes, func(route netlink.Route) bool { return route.LinkIndex == link.Attrs().Index }); index >= 0 {
		return &routes[index]
	}
	return nil
}

// hasDefaultRoute reports whether any table has a default route of family whose metric is below standbyMetric.
func hasDefaultRoute(family int) bool {
	routes, _ := listRoutes(family, &netlink.Route{}, netlink.RT_FILTER_DST|netlink.RT_FILTER_TABLE) // An error counts as no route.
	return slices.ContainsFunc(routes, func(route netlink.Route) bool {
		return route.Priority < standbyMetric && (route.Table == unix.RT_TABLE_MAIN || route.Type == unix.RTN_UNICAST)
	})
}

// replaceStandbyRoute gives a namespace without a default route of family one with standbyMetric, unless router is
// invalid. It deletes the obsolete ones.
func replaceStandbyRoute(link netlink.Link, family int, router, source netip.Addr) error {
	routes, err := listRoutes(family, &netlink.Route{}, netlink.RT_FILTER_DST)
	isRouted := hasDefaultRoute(family)
	for _, route := range routes {
		isStale := route.LinkIndex == link.Attrs().Index && !route.Gw.Equal(router.AsSlice())
		if route.Priority == standbyMetric && (isRouted || isStale) {
			err = errors.Join(err, deleteRoute(&route))
		}
	}
	if err != nil || isRouted || !router.IsValid() {
		return err
	}
	return ignoreExisting(netlink.RouteAdd(buildDefaultRoute(link, router, source, standbyMetric)))
}

// sortSubnetRoutes orders equal on-link routes to the subnets of assignments by the age of their interfaces. The kernel
// uses the first, and appends one that returns with its link or has grown.
func sortSubnetRoutes(link netlink.Link, family int, assignments []assignment) error {
	routes, err := listRoutes(family, &netlink.Route{}, 0)
	groups := map[string][]netlink.Route{}
	for _, route := range routes {
		isAutomatic := route.Protocol == unix.RTPROT_KERNEL || route.Protocol == agentProtocol && family == netlink.FAMILY_V6
		if isAutomatic && slices.ContainsFunc(assignments, func(a assignment) bool { return route.Dst.Contains(a.prefix.Addr().AsSlice()) }) {
			route.Flags = 0 // The kernel refuses those that it has set.
			key := fmt.Sprint(route.Dst, route.Priority)
			groups[key] = append(groups[key], route)
		}
	}
	compareIndexes := func(a, b netlink.Route) int { return a.LinkIndex - b.LinkIndex }
	for _, group := range groups {
		if findRouteOfLink(group, link) == nil || slices.IsSortedFunc(group, compareIndexes) {
			continue
		}
		slices.SortStableFunc(group, compareIndexes)
		for _, route := range group[1:] {
			if netlink.RouteDel(&route) == nil { // A route that the guest has deleted meanwhile must not return.
				err = errors.Join(err, ignoreExisting(netlink.RouteAppend(&route)))
			}
		}
	}
	return err
}

func ignoreExisting(err error) error {
	if errors.Is(err, unix.EEXIST) {
		return nil
	}
	return err
}

// replaceOnLinkRoutes makes subnets the only IPv6 routes of link that have agentProtocol.
func replaceOnLinkRoutes(link netlink.Link, subnets []netip.Prefix) error {
	// The kernel's own on-link routes have metric 256, and would be merged with a route of the same metric.
	const metric = 257
	template := netlink.Route{LinkIndex: link.Attrs().Index, Protocol: agentProtocol, Priority: metric}
	routes, err := listRoutes(netlink.FAMILY_V6, &template, netlink.RT_FILTER_OIF|netlink.RT_FILTER_PROTOCOL)
	for _, subnet := range subnets {
		template.Dst = convertPrefix(subnet)
		err = errors.Join(err, ignoreExisting(netlink.RouteAppend(&template)))
	}
	for _, route := range routes {
		if !slices.ContainsFunc(subnets, func(subnet netip.Prefix) bool { return subnet.String() == route.Dst.String() }) {
			err = errors.Join(err, deleteRoute(&route))
		}
	}
	return err
}

// deleteRoute succeeds if route is already absent.
func deleteRoute(route *netlink.Route) error {
	if err := netlink.RouteDel(route); !errors.Is(err, unix.ESRCH) {
		return err
	}
	return nil
}

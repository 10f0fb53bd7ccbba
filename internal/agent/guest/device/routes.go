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
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

func listRoutes(family int, filter *netlink.Route, filterMask uint64) ([]netlink.Route, error) {
	return repeatInterruptedDump(func() ([]netlink.Route, error) {
		return netlink.RouteListFiltered(family, filter, filterMask)
	})
}

// fallbackMetric is that of the default route from the agent's router advertisements, in a namespace that it configures.
const fallbackMetric = math.MaxInt32

// demoteAdvertisedRoute keeps that route from outranking a default route of the guest.
func demoteAdvertisedRoute(link netlink.Link) {
	path := filepath.Join("/proc/sys/net/ipv6/conf", link.Attrs().Name, "ra_defrtr_metric")
	_ = os.WriteFile(path, fmt.Append(nil, fallbackMetric), 0) // The setting is absent without IPv6, and before Linux 5.12.
}

// listDefaultRoutes omits those with fallbackMetric.
func listDefaultRoutes(family int) ([]netlink.Route, error) {
	routes, err := listRoutes(family, &netlink.Route{}, netlink.RT_FILTER_DST)
	return slices.DeleteFunc(routes, func(route netlink.Route) bool { return route.Priority == fallbackMetric }), err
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
			route.Protocol == unix.RTPROT_BOOT && !isCurrent && slices.ContainsFunc(formerAssignments, hasRouter)
		return route.LinkIndex != link.Attrs().Index || !isStale
	})
	index := slices.IndexFunc(assignments, func(a assignment) bool {
		return a.router.IsValid() && nl.GetIPFamily(a.router.AsSlice()) == family
	})
	if index >= 0 {
		added := &netlink.Route{LinkIndex: link.Attrs().Index, Gw: assignments[index].router.AsSlice(), Protocol: unix.RTPROT_BOOT}
		if family == netlink.FAMILY_V4 && len(staleRoutes) > 0 {
			added.Priority = staleRoutes[0].Priority
			if err = netlink.RouteAppend(added); errors.Is(err, unix.EEXIST) {
				err = nil
			}
		} else if len(staleRoutes) == len(routes) {
			err = netlink.RouteReplace(added)
		}
	}
	for _, route := range staleRoutes {
		err = errors.Join(err, deleteRoute(&route))
	}
	return err
}

// familyBits are those of Record.UnroutedFamilies.
var familyBits = map[int]uint8{netlink.FAMILY_V4: 1, netlink.FAMILY_V6: 2}

// findUnroutedFamilies returns the families in which the namespace has default routes, of which none is through link.
func findUnroutedFamilies(link netlink.Link) (families uint8) {
	for family, bit := range familyBits {
		routes, _ := listDefaultRoutes(family) // After an error the family counts as routed.
		if len(routes) > 0 && !slices.ContainsFunc(routes, func(route netlink.Route) bool { return route.LinkIndex == link.Attrs().Index }) {
			families |= bit
		}
	}
	return families
}

// replaceOnLinkRoutes makes subnets the only IPv6 routes of link that have agentProtocol.
func replaceOnLinkRoutes(link netlink.Link, subnets []netip.Prefix) error {
	// The kernel's own on-link routes have metric 256, and would be merged with a route of the same metric.
	const metric = 257
	template := netlink.Route{LinkIndex: link.Attrs().Index, Protocol: agentProtocol, Priority: metric}
	routes, err := listRoutes(netlink.FAMILY_V6, &template, netlink.RT_FILTER_OIF|netlink.RT_FILTER_PROTOCOL)
	for _, subnet := range subnets {
		template.Dst = convertPrefix(subnet)
		err = errors.Join(err, netlink.RouteReplace(&template))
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

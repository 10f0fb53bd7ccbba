package device

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"unsafe"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// defaultRoute is a default route of the main table, in a form that can be added again after the kernel has deleted it.
type defaultRoute struct {
	metric uint32
	// linkIndexes has the interface of each next hop.
	linkIndexes []int
	// router is valid if the route has no attribute besides it, metric and source.
	router netip.Addr
	// isSourced is true if the route has sourcedProtocol. source is then valid, unless the kernel has removed it with its address.
	isSourced bool
	source    netip.Addr
	// isAgents is true if router is a virtual router. Such a route follows the port, and any other is the guest's.
	isAgents bool
	// message is the request that adds a route without router. It is nil if the route expires or belongs to a daemon.
	message []byte
	// isAdvertised is true for the route of a router advertisement, which returns by itself.
	isAdvertised bool
	// isShared is true if another interface has a route with metric, and isPreferred if no such route precedes this one. Both
	// are false for IPv6, in which the kernel would merge the routes.
	isShared, isPreferred bool
}

// parseDefaultRoute clears in message the flags that only the kernel may set. It returns false for any other route, for
// one with fallbackMetric, and for the copies of overrideInheritedSources.
func parseDefaultRoute(message []byte, family int) (route defaultRoute, isDefault bool) {
	const expiryOffset = 8 // It is that of rta_expires in struct rta_cacheinfo.
	header := nl.DeserializeRtMsg(message)
	if int(header.Family) != family || header.Dst_len != 0 || header.Table != unix.RT_TABLE_MAIN || header.Protocol == agentProtocol {
		return route, false
	}
	header.Flags &= unix.RTNH_F_ONLINK
	route.isSourced = header.Protocol == sourcedProtocol
	isPermanent, isPlain := true, isPlainProtocol(int(header.Protocol)) && header.Flags == 0 && header.Tos == 0
	attributes, err := nl.ParseRouteAttr(message[header.Len():])
	for _, attribute := range attributes {
		switch value := attribute.Value; attribute.Attr.Type {
		case unix.RTA_TABLE:
		case unix.RTA_PRIORITY:
			route.metric = binary.NativeEndian.Uint32(value)
		case unix.RTA_GATEWAY:
			route.router, _ = netip.AddrFromSlice(value)
		case unix.RTA_PREFSRC:
			if isPlain = isPlain && route.isSourced; isPlain {
				route.source, _ = netip.AddrFromSlice(value)
			}
		case unix.RTA_OIF:
			route.linkIndexes = append(route.linkIndexes, int(binary.NativeEndian.Uint32(value)))
		case unix.RTA_CACHEINFO:
			isPermanent = binary.NativeEndian.Uint32(value[expiryOffset:]) == 0
		case unix.RTA_PREF:
			isPlain = isPlain && value[0] == 0
		case unix.RTA_MULTIPATH:
			for len(value) >= unix.SizeofRtNexthop {
				hop := (*unix.RtNexthop)(unsafe.Pointer(&value[0]))
				hop.Flags &= unix.RTNH_F_ONLINK
				route.linkIndexes = append(route.linkIndexes, int(hop.Ifindex))
				value = value[hop.Len:]
			}
		default:
			isPlain = false
		}
	}
	route.isAdvertised = header.Protocol == unix.RTPROT_RA
	if !isPlain || !isPermanent {
		route.router = netip.Addr{}
	}
	if isPermanent && (header.Protocol == unix.RTPROT_BOOT || header.Protocol == unix.RTPROT_STATIC) {
		route.message = slices.Clone(message)
	}
	return route, err == nil && route.metric != fallbackMetric
}

// readDefaultRoutes returns the default routes of family in the kernel's order.
func readDefaultRoutes(family int) (routes []defaultRoute, err error) {
	messages, err := repeatInterruptedDump(func() ([][]byte, error) {
		request := nl.NewNetlinkRequest(unix.RTM_GETROUTE, unix.NLM_F_DUMP)
		request.AddData(&nl.RtMsg{RtMsg: unix.RtMsg{Family: uint8(family)}})
		return request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWROUTE)
	})
	for _, message := range messages {
		if route, isDefault := parseDefaultRoute(message, family); isDefault {
			routes = append(routes, route)
		}
	}
	return routes, err
}

func (r defaultRoute) usesLink(link netlink.Link) bool {
	return slices.Contains(r.linkIndexes, link.Attrs().Index)
}

// selectRoutesOfLink returns those of routes that use link, except standby and advertised routes. routers are the virtual
// routers of link.
func selectRoutesOfLink(routes []defaultRoute, link netlink.Link, family int, routers []netip.Addr) (selected []defaultRoute) {
	otherMetrics := map[uint32]bool{}
	for _, route := range routes {
		if !route.usesLink(link) {
			otherMetrics[route.metric] = family == netlink.FAMILY_V4
		} else if route.metric != standbyMetric && !route.isAdvertised {
			route.isAgents = slices.Contains(routers, route.router)
			route.isPreferred = family == netlink.FAMILY_V4 && !otherMetrics[route.metric]
			selected = append(selected, route)
		}
	}
	for index := range selected {
		selected[index].isShared = otherMetrics[selected[index].metric]
	}
	return selected
}

// restoreDefaultRoutes adds saved again in its order, unless the guest has added a default route through link. It omits
// a route whose metric the guest has given to another.
func restoreDefaultRoutes(link netlink.Link, family int, saved []defaultRoute, assignments []assignment) error {
	existing, err := readDefaultRoutes(family)
	if err != nil {
		return err
	}
	usedMetrics := map[uint32]bool{}
	for _, route := range existing {
		// A route with a next hop on another interface outlasts link's being down.
		if route.metric != standbyMetric && slices.Equal(slices.Compact(route.linkIndexes), []int{link.Attrs().Index}) {
			return nil
		}
		usedMetrics[route.metric] = true
	}
	saved = slices.DeleteFunc(slices.Clone(saved), func(route defaultRoute) bool { return usedMetrics[route.metric] && !route.isShared })
	for _, route := range slices.Backward(saved) {
		if route.isPreferred {
			err = errors.Join(err, route.addAgain(link, family, assignments))
		}
	}
	for _, route := range saved {
		if !route.isPreferred {
			err = errors.Join(err, route.addAgain(link, family, assignments))
		}
	}
	return err
}

// addAgain ignores the refusal of a guest's route, which may need an address or route that the kernel has deleted too.
func (r defaultRoute) addAgain(link netlink.Link, family int, assignments []assignment) error {
	addRoute, flags := netlink.RouteAppend, unix.NLM_F_APPEND
	if r.isPreferred {
		addRoute, flags = netlink.RouteAddEcmp, 0 // For IPv4 this prepends.
	}
	if r.isAgents && !slices.ContainsFunc(assignments, func(a assignment) bool { return a.router == r.router }) {
		r.router = findRouter(assignments, family)
	}
	switch {
	case r.router.IsValid():
		var source netip.Addr
		if r.isSourced {
			source = selectSource(assignments, family)
		}
		if err := addRoute(buildDefaultRoute(link, r.router, source, int(r.metric))); r.isAgents {
			return ignoreExisting(err)
		}
	case !r.isAgents && r.message != nil:
		request := nl.NewNetlinkRequest(unix.RTM_NEWROUTE, unix.NLM_F_CREATE|unix.NLM_F_ACK|flags)
		request.AddRawData(r.message)
		_, _ = request.Execute(unix.NETLINK_ROUTE, 0)
	}
	return nil
}

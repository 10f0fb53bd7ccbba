package device

import (
	"errors"
	"math"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/agent/core"
)

// inheritedProtocol marks an address that either an earlier release or the guest has added. It is never deleted, but the
// port's addresses outrank it as sources. See journal/bugs/guests/namespace-keeps-old-address.md.
const inheritedProtocol = 0xfb

// inferUnmarkedAssignments returns those of addresses that an agent may have added without a mark, and that the port has
// lost. They have the attributes of the agent's, and unless the port has a new address they are the first of IPv4.
func inferUnmarkedAssignments(addresses []interfaceAddress, assignments []assignment) (inferred []assignment) {
	if slices.ContainsFunc(addresses, func(a interfaceAddress) bool { return a.isMarked }) {
		return nil
	}
	isNew := func(a assignment) bool { return findAddress(addresses, a.prefix) == nil }
	for index, address := range addresses {
		isIPv4 := address.prefix.Addr().Is4()
		family := slices.DeleteFunc(slices.Clone(assignments), func(a assignment) bool { return a.prefix.Addr().Is4() != isIPv4 })
		hasChanged := slices.ContainsFunc(family, isNew) || len(family) == 0 && slices.ContainsFunc(assignments, isNew)
		isCurrent := slices.ContainsFunc(family, func(a assignment) bool { return address.matches(a.prefix) })
		if address.hasAgentAttributes() && !isCurrent && (hasChanged || isIPv4 && index == 0 && len(family) > 0) {
			inferred = append(inferred, deriveAssignment(address.prefix))
		}
	}
	return inferred
}

func (a *interfaceAddress) hasAgentAttributes() bool {
	return !a.prefix.IsSingleIP() && (a.flags == unix.IFA_F_PERMANENT|unix.IFA_F_NODAD ||
		a.hasBroadcast && a.flags&^unix.IFA_F_SECONDARY == unix.IFA_F_PERMANENT)
}

// adoptUnmarkedAddresses gives agentProtocol to the results of inferUnmarkedAssignments that the agent has added, and
// inheritedProtocol to the others. It returns those of the others whose IPv4 default route the agent has added.
func adoptUnmarkedAddresses(link netlink.Link, addresses []interfaceAddress, port *core.Port) (routed []assignment, err error) {
	assignments := listAssignments(port)
	for _, inferred := range inferUnmarkedAssignments(addresses, assignments) {
		routes, listErr := listDefaultRoutes(inferred.getFamily())
		err = errors.Join(err, listErr)
		// An earlier release added at least one address, and a default route with the first of each family. An address is
		// therefore its own if no other could be the one. Only a guest that forwards has a use for such a route of its own.
		route := findRouteOfLink(routes, link)
		hasFamily := findRouter(assignments, inferred.getFamily()).IsValid()
		hasRoute := route != nil && route.Protocol == unix.RTPROT_BOOT && route.Gw.Equal(inferred.router.AsSlice())
		isRouted := hasRoute && !port.Message.GetIpForwarding()
		isAmbiguous := slices.ContainsFunc(addresses, func(a interfaceAddress) bool {
			return a.prefix != inferred.prefix && a.hasAgentAttributes() && (!isRouted || a.prefix.Addr().Is4() == inferred.prefix.Addr().Is4())
		})
		// A guest may have replaced that address, so it also needs that route or a subnet of the port.
		isPlausible := hasRoute || slices.ContainsFunc(assignments, func(a assignment) bool { return a.prefix.Contains(inferred.prefix.Addr()) })
		if !isAmbiguous && isPlausible || findAssignment(assignments, inferred.prefix.Addr()) >= 0 {
			err = errors.Join(err, findAddress(addresses, inferred.prefix).addAgain(buildMark()))
		} else if hasFamily {
			err = errors.Join(err, markInherited(findAddress(addresses, inferred.prefix)))
			if isRouted && inferred.prefix.Addr().Is4() {
				routed = append(routed, inferred)
			}
		}
	}
	return routed, err
}

// markInherited also deprecates an IPv6 address, which then is a source only for sockets that are bound to it.
func markInherited(address *interfaceAddress) error {
	attributes := []*nl.RtAttr{nl.NewRtAttr(addressProtocolAttribute, []byte{inheritedProtocol})}
	if address.prefix.Addr().Is6() {
		lifetimes := nl.IfaCacheInfo{IfaCacheinfo: unix.IfaCacheinfo{Valid: math.MaxUint32}}
		attributes = append(attributes, nl.NewRtAttr(unix.IFA_CACHEINFO, lifetimes.Serialize()))
	}
	return address.addAgain(attributes...)
}

// overrideInheritedSources precedes the subnet and default routes whose source is an inherited IPv4 address by copies
// with one of assignments. The kernel deletes those with that address.
func overrideInheritedSources(link netlink.Link, assignments []assignment) error {
	addresses, err := listAddresses(link)
	for _, inherited := range addresses {
		sourceIndex := slices.IndexFunc(assignments, func(a assignment) bool { return inherited.prefix.Contains(a.prefix.Addr()) })
		if sourceIndex < 0 {
			sourceIndex = slices.IndexFunc(assignments, func(a assignment) bool { return a.prefix.Addr().Is4() })
		}
		if !inherited.isInherited || !inherited.isPrimary() || sourceIndex < 0 {
			continue
		}
		routes, listErr := listRoutes(netlink.FAMILY_V4, &netlink.Route{LinkIndex: link.Attrs().Index}, netlink.RT_FILTER_OIF)
		err = errors.Join(err, listErr)
		for _, route := range routes {
			router, _ := netip.AddrFromSlice(route.Gw)
			isDefault := route.Dst.IP.IsUnspecified() && route.Src == nil && inherited.prefix.Contains(router)
			if isDefault || route.Protocol == unix.RTPROT_KERNEL && route.Src.Equal(inherited.prefix.Addr().AsSlice()) {
				route.Src, route.Protocol, route.Flags = assignments[sourceIndex].prefix.Addr().AsSlice(), agentProtocol, 0
				err = errors.Join(err, ignoreExisting(netlink.RouteAddEcmp(&route))) // For IPv4 this prepends.
			}
		}
	}
	return err
}

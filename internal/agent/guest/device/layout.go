package device

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/agent/core"
)

// Layout is how a guest's interface ranked in its namespace while it was last up. The kernel deletes that with the
// link, and the port does not determine it. See journal/bugs/guests/link-down-deletes-configuration.md.
type Layout struct {
	// DefaultRouteRanks has, for each of families, 1 plus the metric of the interface's first default route. It is 0 if there is
	// none, or if that route has attributes for which the alias has no room.
	DefaultRouteRanks [2]uint32 `json:"gw,omitzero"`
	// Routers has the next hop of each of those routes, unless it is the interface's only virtual router.
	Routers [2]netip.Addr `json:"via,omitzero"`
	// HasIPv4Backup is true if the IPv4 route preceded another interface's with the same metric.
	HasIPv4Backup bool `json:"backup,omitempty"`
	// GuestFamilies has a bit for each of families in which that route was the guest's. The agent adds none in its place.
	GuestFamilies uint8 `json:"own,omitempty"`
	// SourcedFamilies has a bit for each of families in which that route had sourcedProtocol.
	SourcedFamilies uint8 `json:"src,omitempty"`
	// AddressListHash is that of the last applyAddressList, or 0.
	AddressListHash uint32 `json:"list,omitempty"`
	// UnroutedFamilies has a bit for each of families whose last default route was another interface's.
	UnroutedFamilies uint8 `json:"nogw,omitempty"`
	// IPv6Order has the hashAddress and the prefix length (two hexadecimal digits) of each IPv6 address of the agent,
	// oldest first. The kernel prefers the newest as a source. It is empty unless the namespace has several.
	IPv6Order string `json:"v6,omitempty"`
}

var families = [2]int{netlink.FAMILY_V4, netlink.FAMILY_V6}

// hashAddress returns three characters.
func hashAddress(address netip.Addr) string {
	return base64.RawStdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, computeHash(address)))[:3]
}

// selectAgentAddresses returns those of addresses that are marked. If none is, an earlier release may have added any.
func selectAgentAddresses(addresses []interfaceAddress) []interfaceAddress {
	hasMarks := slices.ContainsFunc(addresses, func(a interfaceAddress) bool { return a.isMarked })
	return slices.DeleteFunc(slices.Clone(addresses), func(a interfaceAddress) bool {
		return !a.isMarked && (hasMarks || !a.hasAgentAttributes())
	})
}

// encodeIPv6Order returns Layout.IPv6Order.
func encodeIPv6Order(addresses []interfaceAddress) (order string) {
	if !hasSeveralIPv6Addresses() {
		return ""
	}
	for _, address := range slices.Backward(selectAgentAddresses(addresses)) {
		if address.prefix.Addr().Is6() && len(order) < maxAliasLength {
			order += fmt.Sprintf("%s%02x", hashAddress(address.prefix.Addr()), address.prefix.Bits())
		}
	}
	return order
}

// listVirtualRouters returns the router of each of addresses in family that the agent may have added.
func listVirtualRouters(addresses []interfaceAddress, family int) (routers []netip.Addr) {
	for _, address := range selectAgentAddresses(addresses) {
		if a := deriveAssignment(address.prefix); a.getFamily() == family {
			routers = append(routers, a.router)
		}
	}
	return slices.Compact(routers)
}

// readLayout returns the layout that link has now, and its default routes in each of families.
func (l Layout) readLayout(link netlink.Link) (_ Layout, linkRoutes [2][]defaultRoute, err error) {
	addresses, err := listAddresses(link)
	l = Layout{
		GuestFamilies: l.GuestFamilies, UnroutedFamilies: l.UnroutedFamilies, AddressListHash: l.AddressListHash,
		IPv6Order: encodeIPv6Order(addresses),
	}
	for index, family := range families {
		routes, listErr := readDefaultRoutes(family)
		err = errors.Join(err, listErr)
		routers := listVirtualRouters(addresses, family)
		linkRoutes[index] = selectRoutesOfLink(routes, link, family, routers)
		if len(routes) > 0 {
			l.GuestFamilies &^= 1 << index
		}
		if len(linkRoutes[index]) > 0 {
			l.recordFirstRoute(index, linkRoutes[index][0], len(routers))
		} else if slices.ContainsFunc(routes, func(route defaultRoute) bool { return !route.usesLink(link) }) {
			l.UnroutedFamilies |= 1 << index
		}
	}
	return l, linkRoutes, err
}

// recordFirstRoute records route for the element of families at index, in which the interface has routerCount virtual routers.
func (l *Layout) recordFirstRoute(index int, route defaultRoute, routerCount int) {
	l.UnroutedFamilies &^= 1 << index
	if !route.isAgents {
		l.GuestFamilies |= 1 << index
	}
	if !route.router.IsValid() {
		return
	}
	l.DefaultRouteRanks[index] = 1 + route.metric
	if route.isSourced {
		l.SourcedFamilies |= 1 << index
	}
	l.HasIPv4Backup = l.HasIPv4Backup || route.isShared && route.isPreferred
	if !route.isAgents || routerCount > 1 {
		l.Routers[index] = route.router
	}
}

// getSavedRoutes returns the interface's default routes in the element of families at index. After a restart, only the
// one in Layout is known until the interface has been read.
func (d *Device) getSavedRoutes(index int) []defaultRoute {
	if len(d.defaultRoutes[index]) > 0 || d.DefaultRouteRanks[index] == 0 {
		return d.defaultRoutes[index]
	}
	hasBackup := d.HasIPv4Backup && families[index] == netlink.FAMILY_V4
	return []defaultRoute{{
		metric: d.DefaultRouteRanks[index] - 1, router: d.Routers[index], isAgents: d.GuestFamilies&(1<<index) == 0,
		isShared: hasBackup, isPreferred: hasBackup, isSourced: d.SourcedFamilies&(1<<index) != 0,
	}}
}

// applyPort is replaceAssignments for port, and keeps the layout. wasDown is true if the kernel has deleted that.
func (d *Device) applyPort(link netlink.Link, former, port *core.Port, wasDown bool) error {
	assignments := listAssignments(port)
	for position, a := range assignments {
		index := slices.Index(families[:], a.getFamily())
		assignments[position].omitsRoute = d.UnroutedFamilies&(1<<index) != 0 ||
			wasDown && (d.DefaultRouteRanks[index] != 0 || d.GuestFamilies&(1<<index) != 0 || hasDefaultRoute(families[index]))
	}
	existing, err := listAddresses(link)
	var inherited []assignment
	if former == UnknownPort && err == nil {
		inherited, err = adoptUnmarkedAddresses(link, existing, port)
	}
	err = errors.Join(err, d.restoreIPv6Addresses(link, existing, assignments), replaceAssignments(link, former, assignments),
		d.applyAddressList(link, assignments))
	if len(inherited) > 0 {
		err = errors.Join(err, replaceDefaultRoute(link, netlink.FAMILY_V4, inherited, assignments))
	}
	retained := slices.DeleteFunc(slices.Clone(assignments), func(a assignment) bool {
		return !wasDown && !slices.ContainsFunc(existing, func(e interfaceAddress) bool { return e.prefix.Addr() == a.prefix.Addr() })
	})
	for index, family := range families {
		if wasDown {
			err = errors.Join(err, restoreDefaultRoutes(link, family, d.getSavedRoutes(index), assignments))
		}
		standbyRouter := findRouter(assignments, family)
		if wasDown && d.GuestFamilies&(1<<index) != 0 {
			standbyRouter = netip.Addr{}
		}
		err = errors.Join(err, replaceStandbyRoute(link, family, standbyRouter, selectSource(assignments, family)), sortSubnetRoutes(link, family, retained))
	}
	return errors.Join(err, overrideInheritedSources(link, assignments))
}

// restoreIPv6Addresses adds the addresses of assignments that are in IPv6Order and not in existing.
func (l Layout) restoreIPv6Addresses(link netlink.Link, existing []interfaceAddress, assignments []assignment) (err error) {
	const hashLength, entryLength = 3, 5
	for order := l.IPv6Order; len(order) >= entryLength; order = order[entryLength:] {
		length, _ := strconv.ParseUint(order[hashLength:entryLength], 16, 8) // The subnet's length replaces an invalid one.
		for _, a := range assignments {
			if a.prefix.Addr().Is6() && hashAddress(a.prefix.Addr()) == order[:hashLength] && findAddress(existing, a.prefix) == nil {
				err = errors.Join(err, addAddress(link, netip.PrefixFrom(a.prefix.Addr(), max(int(length), a.prefix.Bits()))))
			}
		}
	}
	return err
}

// RecordLayout saves the current Layout of a configured namespace. It keeps the previous one after any error.
func (d *Device) RecordLayout() {
	if previous := d.Layout; d.updateLayout() == nil && d.Layout != previous {
		_ = netlink.LinkSetAlias(d.link, d.encodeAlias()) // The next Configure repeats it.
	}
}

// updateLayout also deletes obsolete standby routes. It keeps the layout while the guest's interface is down,
// or has been since the last Configure.
func (d *Device) updateLayout() error {
	if !d.IsConfigured {
		return nil
	}
	var observed Layout
	var routes [2][]defaultRoute
	err := d.runOnGuestInterface(func(link netlink.Link) (err error) {
		for index, family := range families {
			if d.UnroutedFamilies&(1<<index) != 0 && hasDefaultRoute(family) {
				_ = replaceStandbyRoute(link, family, netip.Addr{}, netip.Addr{}) // The next call repeats it.
			}
		}
		observed, routes, err = d.readLayout(link)
		return err
	})
	if err != nil {
		return err
	}
	// The carrier is lost before the kernel deletes anything, so it is read last.
	hostLink, carrierUpCount, err := readLink(d.link.Attrs().Index)
	if err == nil && hostLink.Attrs().RawFlags&unix.IFF_LOWER_UP != 0 && carrierUpCount == d.CarrierUpCount {
		d.Layout, d.defaultRoutes = observed, routes
	}
	return err
}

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
// link, and the port does not determine it. See journal/link-down-deletes-configuration.md.
type Layout struct {
	// DefaultRouteRanks has, for each of families, 1 plus the metric of the interface's default route, or 0 for none.
	DefaultRouteRanks [2]uint32 `json:"gw,omitzero"`
	// IPv4Router is the next hop of its IPv4 default route, unless each of its addresses implies that.
	IPv4Router netip.Addr `json:"via,omitzero"`
	// HasIPv4Backup is true if its IPv4 default route preceded another with the same metric.
	HasIPv4Backup bool `json:"backup,omitempty"`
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

// encodeIPv6Order returns Layout.IPv6Order. If no address is marked, an earlier release may have added any.
func encodeIPv6Order(addresses []interfaceAddress) (order string) {
	if !hasSeveralIPv6Addresses() {
		return ""
	}
	hasMarks := slices.ContainsFunc(addresses, func(a interfaceAddress) bool { return a.isMarked })
	for _, address := range slices.Backward(addresses) {
		if address.prefix.Addr().Is6() && (address.isMarked || !hasMarks && address.hasAgentAttributes()) && len(order) < maxAliasLength {
			order += fmt.Sprintf("%s%02x", hashAddress(address.prefix.Addr()), address.prefix.Bits())
		}
	}
	return order
}

// readLayout returns the layout that link has now.
func (l Layout) readLayout(link netlink.Link) (Layout, error) {
	addresses, err := listAddresses(link)
	l = Layout{UnroutedFamilies: l.UnroutedFamilies, IPv6Order: encodeIPv6Order(addresses)}
	for index, family := range families {
		routes, listErr := listRoutes(family, &netlink.Route{}, netlink.RT_FILTER_DST)
		routes = slices.DeleteFunc(routes, func(route netlink.Route) bool {
			return route.Priority == fallbackMetric || route.Priority == standbyMetric && route.LinkIndex == link.Attrs().Index
		})
		err = errors.Join(err, listErr)
		if own := findRouteOfLink(routes, link); own != nil {
			if family == netlink.FAMILY_V4 {
				equals := slices.DeleteFunc(slices.Clone(routes), func(route netlink.Route) bool { return route.Priority != own.Priority })
				l.HasIPv4Backup = len(equals) > 1 && equals[0].LinkIndex == own.LinkIndex
				l.IPv4Router, _ = netip.AddrFromSlice(own.Gw)
				if !slices.ContainsFunc(addresses, func(a interfaceAddress) bool {
					return a.prefix.Addr().Is4() && deriveAssignment(a.prefix).router != l.IPv4Router
				}) {
					l.IPv4Router = netip.Addr{}
				}
			}
			l.DefaultRouteRanks[index] = 1 + uint32(own.Priority)
			l.UnroutedFamilies &^= 1 << index
		} else if len(routes) > 0 {
			l.UnroutedFamilies |= 1 << index
		}
	}
	return l, err
}

// applyPort is replaceAssignments for port, and keeps the layout. wasDown is true if the kernel has deleted that.
func (l Layout) applyPort(link netlink.Link, former, port *core.Port, wasDown bool) error {
	assignments := listAssignments(port)
	for position, a := range assignments {
		index := slices.Index(families[:], a.getFamily())
		assignments[position].omitsRoute = l.UnroutedFamilies&(1<<index) != 0 ||
			wasDown && (l.DefaultRouteRanks[index] != 0 || hasDefaultRoute(families[index]))
	}
	existing, err := listAddresses(link)
	if former == UnknownPort {
		err = errors.Join(err, adoptUnmarkedAddresses(link, existing, port))
	}
	err = errors.Join(err, l.restoreIPv6Addresses(link, existing, assignments), replaceAssignments(link, former, assignments))
	retained := slices.DeleteFunc(slices.Clone(assignments), func(a assignment) bool {
		return !wasDown && !slices.ContainsFunc(existing, func(e interfaceAddress) bool { return e.prefix.Addr() == a.prefix.Addr() })
	})
	for index, family := range families {
		router := findRouter(assignments, family)
		if family == netlink.FAMILY_V4 && slices.ContainsFunc(assignments, func(a assignment) bool { return a.prefix.Contains(l.IPv4Router) }) {
			router = l.IPv4Router
		}
		if rank := l.DefaultRouteRanks[index]; wasDown && rank != 0 && router.IsValid() {
			err = errors.Join(err, restoreDefaultRoute(link, family, router, int(rank-1), l.HasIPv4Backup && family == netlink.FAMILY_V4))
		}
		err = errors.Join(err, replaceStandbyRoute(link, family, router), sortSubnetRoutes(link, family, retained))
	}
	return err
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
	err := d.runOnGuestInterface(func(link netlink.Link) (err error) {
		for index, family := range families {
			if d.UnroutedFamilies&(1<<index) != 0 && hasDefaultRoute(family) {
				_ = replaceStandbyRoute(link, family, netip.Addr{}) // The next call repeats it.
			}
		}
		observed, err = d.readLayout(link)
		return err
	})
	if err != nil {
		return err
	}
	// The carrier is lost before the kernel deletes anything, so it is read last.
	hostLink, carrierUpCount, err := readLink(d.link.Attrs().Index)
	if err == nil && hostLink.Attrs().RawFlags&unix.IFF_LOWER_UP != 0 && carrierUpCount == d.CarrierUpCount {
		d.Layout = observed
	}
	return err
}

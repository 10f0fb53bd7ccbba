package device

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// sourcedProtocol marks a default route whose preferred source the agent has set. Any other source is the guest's choice.
const sourcedProtocol = 0xfc

// isPlainProtocol reports whether a default route with protocol can be the agent's.
func isPlainProtocol(protocol int) bool {
	return protocol == unix.RTPROT_BOOT || protocol == sourcedProtocol
}

// selectSource returns the first address of family, which alone is translated for the outside. The kernel would select by the age
// of the addresses. The result is invalid if the kernel has no choice.
func selectSource(assignments []assignment, family int) netip.Addr {
	own := slices.DeleteFunc(slices.Clone(assignments), func(a assignment) bool { return a.getFamily() != family })
	if len(own) < 2 {
		return netip.Addr{}
	}
	return own[0].prefix.Addr()
}

// setDefaultRouteSources gives the result of selectSource to the agent's default routes. One without a source may be the guest's,
// so it gets one only with includesUnsourced.
func setDefaultRouteSources(link netlink.Link, assignments []assignment, includesUnsourced bool) (err error) {
	for _, family := range families {
		source := selectSource(assignments, family)
		routes, listErr := readDefaultRoutes(family)
		err = errors.Join(err, listErr)
		for index, route := range routes {
			isAgents := slices.Equal(route.linkIndexes, []int{link.Attrs().Index}) &&
				slices.ContainsFunc(assignments, func(a assignment) bool { return a.router == route.router })
			if isAgents && (route.isSourced || includesUnsourced) && route.source != source {
				isFirst := !slices.ContainsFunc(routes[:index], func(other defaultRoute) bool { return other.metric == route.metric })
				err = errors.Join(err, route.replaceSource(link, source, isFirst))
			}
		}
	}
	return err
}

// applyAddressList gives a source to the agent's default routes if the port's addresses or their order have changed, and a family
// has several. That includes the saved routes, because the link may be down.
func (d *Device) applyAddressList(link netlink.Link, assignments []assignment) error {
	var addresses []netip.Addr
	for _, a := range assignments {
		if selectSource(assignments, a.getFamily()).IsValid() {
			addresses = append(addresses, a.prefix.Addr())
		}
	}
	var hash uint32
	if len(addresses) > 0 {
		hash = computeHash(addresses)
	}
	if hash == d.AddressListHash {
		return nil
	}
	for index := range families {
		if d.GuestFamilies&(1<<index) == 0 {
			d.SourcedFamilies |= 1 << index
		}
		for position := range d.defaultRoutes[index] {
			saved := &d.defaultRoutes[index][position]
			saved.isSourced = saved.isAgents
		}
	}
	err := setDefaultRouteSources(link, assignments, true)
	if err == nil {
		d.AddressListHash = hash
	}
	return err
}

// replaceSource needs to know whether r is the first route with its metric, since the kernel replaces only that.
func (r defaultRoute) replaceSource(link netlink.Link, source netip.Addr, isFirst bool) error {
	added := buildDefaultRoute(link, r.router, source, int(r.metric))
	if isFirst {
		return netlink.RouteReplace(added)
	}
	if err := netlink.RouteAppend(added); err != nil {
		return ignoreExisting(err)
	}
	return deleteRoute(buildDefaultRoute(link, r.router, r.source, int(r.metric)))
}

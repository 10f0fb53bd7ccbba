package device

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest"
)

const (
	localRouteTimeout      = 10 * time.Second
	localRoutePollInterval = 200 * time.Microsecond
)

// assignment is an address of a guest's interface, with the next hop of its default route.
type assignment struct {
	prefix netip.Prefix
	router netip.Addr
}

// listAssignments accepts a nil port.
func listAssignments(port *core.Port) (assignments []assignment) {
	if port == nil {
		return nil
	}
	for index, address := range port.Addresses {
		prefix := netip.PrefixFrom(address, port.Subnets[index].Bits())
		assignments = append(assignments, assignment{prefix, guest.GetDefaultRouter(port, index)})
	}
	return assignments
}

func (a assignment) buildAddress() *netlink.Addr {
	address := a.prefix.Addr()
	entry := &netlink.Addr{IPNet: &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(a.prefix.Bits(), address.BitLen())}}
	if address.Is6() {
		entry.Flags = unix.IFA_F_NODAD
	}
	return entry
}

func (a assignment) buildRoute(link netlink.Link, protocol netlink.RouteProtocol) *netlink.Route {
	return &netlink.Route{LinkIndex: link.Attrs().Index, Gw: a.router.AsSlice(), Protocol: protocol}
}

// Configure makes the device carry packets of the MTU of port. If IsConfigured is set, it also replaces the
// addresses of previous, which may be nil, with those of port on the guest's interface, and gives the namespace a
// default route for each of their families unless it has one.
func (d *Device) Configure(previous, port *core.Port) error {
	hostLink, err := netlink.LinkByIndex(d.link.Attrs().Index)
	if err == nil && hostLink.Attrs().MTU < port.MTU {
		err = netlink.LinkSetMTU(hostLink, port.MTU)
	}
	if err != nil {
		return fmt.Errorf("set the MTU of device %q to %d: %w", d.Name(), port.MTU, err)
	}
	oldAssignments := listAssignments(previous)
	newAssignments := listAssignments(port)
	if !d.IsConfigured || slices.Equal(oldAssignments, newAssignments) {
		return nil
	}
	namespace, err := openNamespace(d.Namespace)
	if err != nil {
		return err
	}
	defer namespace.Close()
	if err := d.checkPeerNamespace(hostLink, namespace); err != nil {
		return err
	}
	return d.runOnGuestInterface(namespace, func(link netlink.Link) error {
		return replaceAssignments(link, oldAssignments, newAssignments)
	})
}

// checkPeerNamespace refuses a path that names another namespace than it did, such as that of a reused process ID.
func (d *Device) checkPeerNamespace(hostLink netlink.Link, namespace netns.NsHandle) error {
	id, err := netlink.GetNetNsIdByFd(int(namespace))
	if err == nil && id != hostLink.Attrs().NetNsID {
		return fmt.Errorf("netns %q is %w: it does not hold the peer of device %q", d.Namespace, ErrUnusable, d.Name())
	}
	return err
}

func replaceAssignments(link netlink.Link, oldAssignments, newAssignments []assignment) error {
	// Deleting an IPv4 address also deletes the later ones of its subnet, so the additions come last.
	for _, old := range oldAssignments {
		// The deletions fail if the guest has made them itself.
		if !slices.ContainsFunc(newAssignments, func(kept assignment) bool { return kept.router == old.router }) {
			_ = netlink.RouteDel(old.buildRoute(link, unix.RTPROT_BOOT))
		}
		if !slices.Contains(newAssignments, old) {
			_ = netlink.AddrDel(link, old.buildAddress())
		}
	}
	for _, added := range newAssignments {
		if err := addAssignment(link, added); err != nil {
			return fmt.Errorf("address %s: %w", added.prefix.Addr(), err)
		}
	}
	return nil
}

func addAssignment(link netlink.Link, added assignment) error {
	err := netlink.AddrReplace(link, added.buildAddress())
	switch {
	case errors.Is(err, unix.EACCES):
		return fmt.Errorf("IPv6 is %w: the namespace sets net.ipv6.conf.all.disable_ipv6 or "+
			"net.ipv6.conf.default.disable_ipv6 to 1; set both to 0, or remove the port's IPv6 addresses", ErrUnusable)
	case errors.Is(err, unix.EOPNOTSUPP):
		return fmt.Errorf("IPv6 is %w: the kernel lacks it or was started with ipv6.disable=1", ErrUnusable)
	case err != nil:
		return err
	}
	if err := addDefaultRoute(link, added); err != nil {
		return err
	}
	return waitForLocalRoute(added.prefix.Addr())
}

// waitForLocalRoute returns when the namespace accepts packets for address. The kernel adds the route of an IPv6
// address in the background, even without duplicate address detection.
func waitForLocalRoute(address netip.Addr) error {
	for deadline := time.Now().Add(localRouteTimeout); time.Now().Before(deadline); {
		// A guest's own routing rules can make the lookup fail, and then there is nothing to wait for.
		if routes, _ := netlink.RouteGet(address.AsSlice()); len(routes) == 0 || routes[0].Type == unix.RTN_LOCAL {
			return nil
		}
		time.Sleep(localRoutePollInterval)
	}
	return fmt.Errorf("the kernel added no local route within %s", localRouteTimeout)
}

func addDefaultRoute(link netlink.Link, added assignment) error {
	// The kernel removes a route from a router advertisement when the guest enables forwarding, so it is replaced.
	for {
		err := netlink.RouteAdd(added.buildRoute(link, unix.RTPROT_BOOT))
		if !errors.Is(err, unix.EEXIST) {
			return err
		}
		if netlink.RouteDel(added.buildRoute(link, unix.RTPROT_RA)) != nil {
			return nil // The namespace has a default route of its own.
		}
	}
}

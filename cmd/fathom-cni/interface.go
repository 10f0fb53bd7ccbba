package main

import (
	"errors"
	"fmt"
	"math"
	"net"
	"slices"

	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// runOnInterface calls action with the container's interface, which is nil if the namespace lacks it.
func (p *plugin) runOnInterface(action func(*netlink.Handle, netlink.Link) error) error {
	namespace, err := netns.GetFromPath(p.arguments.Netns)
	var handle *netlink.Handle
	if err == nil {
		defer namespace.Close()
		handle, err = netlink.NewHandleAt(namespace, unix.NETLINK_ROUTE)
	}
	if err != nil {
		return types.NewError(types.ErrInvalidNetNS, fmt.Sprintf("invalid CNI_NETNS %q", p.arguments.Netns), err.Error())
	}
	defer handle.Close()
	link, err := handle.LinkByName(p.arguments.IfName)
	if err == nil || errors.As(err, new(netlink.LinkNotFoundError)) {
		err = action(handle, link)
	}
	if err != nil {
		return fmt.Errorf("interface %q: %w", p.arguments.IfName, err)
	}
	return nil
}

func requireNoInterface(_ *netlink.Handle, link netlink.Link) error {
	if link != nil {
		return errors.New("already exists")
	}
	return nil
}

var errNoInterface = errors.New("does not exist")

// markInterface sets the alias by which deleteInterface knows the interface without the agent or a controller.
func (p *plugin) markInterface(handle *netlink.Handle, link netlink.Link) error {
	if link == nil {
		return errNoInterface
	}
	return handle.LinkSetAlias(link, p.portName)
}

// ownsInterface matches the alias if port is nil. Otherwise it matches the interface that an interrupted ADD of port
// has left without an alias.
func (p *plugin) ownsInterface(link *netlink.LinkAttrs, port *fathomv1.Port) bool {
	if port == nil {
		return link.Alias == p.portName
	}
	return link.Alias == "" && link.HardwareAddr.String() == port.Mac
}

// deleteInterface spares another network's interface, because a runtime also calls DEL after ADD found the name in use.
// port is as for ownsInterface.
func (p *plugin) deleteInterface(port *fathomv1.Port) error {
	err := p.runOnInterface(func(handle *netlink.Handle, link netlink.Link) error {
		if link == nil || !p.ownsInterface(link.Attrs(), port) {
			return nil
		}
		return handle.LinkDel(link)
	})
	if failure, ok := errors.AsType[*types.Error](err); ok && failure.Code == types.ErrInvalidNetNS {
		return nil // The interface ended with its namespace.
	}
	return err
}

// checkInterface returns an error unless link is up with the addresses of expected, and with those of its routes
// that listedRoutes has too. Later plugins may have removed the others.
func checkInterface(handle *netlink.Handle, link netlink.Link, expected *current.Result, listedRoutes []*types.Route) error {
	if link == nil {
		return errNoInterface
	}
	if link.Attrs().Flags&net.FlagUp == 0 {
		return errors.New("is down")
	}
	addresses, addressErr := handle.AddrList(link, netlink.FAMILY_ALL)
	routes, routeErr := listRoutes(handle, link)
	if err := errors.Join(addressErr, routeErr); err != nil {
		return err
	}
	for _, ip := range expected.IPs {
		if !slices.ContainsFunc(addresses, func(actual netlink.Addr) bool { return actual.IP.Equal(ip.Address.IP) }) {
			return fmt.Errorf("lacks the address %s", ip.Address.IP)
		}
	}
	for _, route := range expected.Routes {
		isListed := slices.ContainsFunc(listedRoutes, func(listed *types.Route) bool {
			return listed.GW.Equal(route.GW) && listed.Dst.String() == route.Dst.String()
		})
		if isListed && !containsRoute(routes, route) {
			return fmt.Errorf("lacks the route to %s via %s", &route.Dst, route.GW)
		}
	}
	return nil
}

func listRoutes(handle *netlink.Handle, link netlink.Link) ([]netlink.Route, error) {
	return handle.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{LinkIndex: link.Attrs().Index},
		netlink.RT_FILTER_OIF|netlink.RT_FILTER_TABLE)
}

func containsRoute(routes []netlink.Route, route *types.Route) bool {
	return slices.ContainsFunc(routes, func(actual netlink.Route) bool {
		return actual.Gw.Equal(route.GW) && actual.Dst.String() == route.Dst.String()
	})
}

// occupyIngressQdisc makes a later plugin fail if it adds an ingress qdisc to the host's end of the interface, as the
// bandwidth plugin does for an egress limit. The agent reads the container's frames before any qdisc, so that limit would
// be accepted and have no effect. Tools that only add filters can share the clsact qdisc.
func occupyIngressQdisc(device string) error {
	link, err := netlink.LinkByName(device)
	if err != nil {
		return err
	}
	err = netlink.QdiscAdd(&netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{
		LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_CLSACT, Handle: netlink.MakeHandle(0xffff, 0),
	}})
	// The agent may have added the qdisc for its filter. A kernel without the qdisc refuses the later plugin itself.
	if err != nil && !errors.Is(err, unix.EEXIST) && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("add clsact qdisc to device %q: %w", device, err)
	}
	return nil
}

// limitIngress shapes what the agent sends on the host's end of the interface. A bitsPerSecond of 0 is no limit.
func limitIngress(device string, bitsPerSecond uint64) error {
	if bitsPerSecond == 0 {
		return nil
	}
	link, err := netlink.LinkByName(device)
	if err != nil {
		return err
	}
	// The burst and the queue each hold 100 ms of traffic, and at least a jumbo frame.
	bytesPerSecond := max(bitsPerSecond/8, 1)
	burstBytes := uint32(min(max(bytesPerSecond/10, 10_000), math.MaxUint32))
	return netlink.QdiscAdd(&netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT},
		Rate:       bytesPerSecond,
		Buffer:     netlink.Xmittime(bytesPerSecond, burstBytes),
		Limit:      burstBytes,
	})
}

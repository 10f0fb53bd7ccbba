package xdp

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// usableNeighborStates lacks NUD_STALE: the next datagram then goes through the kernel, which confirms the entry.
const usableNeighborStates = unix.NUD_REACHABLE | unix.NUD_DELAY | unix.NUD_PROBE | unix.NUD_PERMANENT

type macAddress [6]byte

// nextHopTable is an immutable copy of the kernel's main and local routing tables and of the Device's neighbors.
type nextHopTable struct {
	// routes are in order of precedence.
	routes    []route
	neighbors map[netip.Addr]macAddress
}

type route struct {
	prefix netip.Prefix
	metric int
	// router is invalid for a prefix on the link.
	router netip.Addr
	// isUsable is true for a unicast route with one IPv4 next hop on the Device.
	isUsable bool
}

func (t *nextHopTable) findMAC(destination netip.Addr) (macAddress, bool) {
	for index := range t.routes {
		if candidate := &t.routes[index]; candidate.prefix.Contains(destination) {
			mac, isKnown := t.neighbors[cmp.Or(candidate.router, destination)]
			return mac, isKnown && candidate.isUsable
		}
	}
	return macAddress{}, false
}

// RefreshNextHops reads the kernel's routes and neighbors again. After an error no next hop is known.
// It may run concurrently with the use of the Sockets.
func (d *Device) RefreshNextHops() error {
	table := &nextHopTable{neighbors: map[netip.Addr]macAddress{}}
	defer d.nextHops.Store(table)
	routes, routeError := d.netlink.RouteListFiltered(
		unix.AF_INET, &netlink.Route{Table: unix.RT_TABLE_UNSPEC}, netlink.RT_FILTER_TABLE,
	)
	neighbors, neighborError := d.netlink.NeighList(d.link.Index, unix.AF_INET)
	if err := errors.Join(routeError, neighborError); err != nil {
		return fmt.Errorf("list routes and neighbors: %w", err)
	}
	for _, listed := range routes {
		prefix, err := netip.ParsePrefix(listed.Dst.String())
		if err == nil && (listed.Table == unix.RT_TABLE_MAIN || listed.Table == unix.RT_TABLE_LOCAL) {
			router, _ := netip.AddrFromSlice(listed.Gw.To4())
			isUsable := listed.Type == unix.RTN_UNICAST && listed.LinkIndex == d.link.Index && listed.Via == nil
			table.routes = append(table.routes, route{prefix, listed.Priority, router, isUsable})
		}
	}
	slices.SortStableFunc(table.routes, func(a, b route) int {
		return cmp.Or(b.prefix.Bits()-a.prefix.Bits(), a.metric-b.metric)
	})
	for _, neighbor := range neighbors {
		address, isValid := netip.AddrFromSlice(neighbor.IP.To4())
		if isValid && neighbor.State&usableNeighborStates != 0 && len(neighbor.HardwareAddr) == len(macAddress{}) {
			table.neighbors[address] = macAddress(neighbor.HardwareAddr)
		}
	}
	return nil
}

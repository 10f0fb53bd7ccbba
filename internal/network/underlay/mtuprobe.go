package underlay

import (
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// SendMTUProbe sends a UDP payload unfragmented, even if it exceeds the path MTU that the kernel has learned from an
// ICMP error and keeps for ten minutes. It fails if the payload exceeds the configured MTU of the link or route.
func SendMTUProbe(source netip.Addr, destination netip.AddrPort, payload []byte) error {
	options := &netlink.RouteGetOptions{FIBMatch: true}
	if !source.IsUnspecified() {
		options.SrcAddr = source.AsSlice()
	}
	routes, err := netlink.RouteGetWithOptions(destination.Addr().AsSlice(), options)
	if err != nil {
		return err
	}
	if len(routes) > 0 && routes[0].MTU != 0 && routes[0].MTU < getPacketLength(destination, len(payload)) {
		return unix.EMSGSIZE
	}
	level, option, mode := unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE
	if destination.Addr().Is6() {
		level, option, mode = unix.SOL_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE
	}
	return useConnectedSocket(source, destination, func(fd int) error {
		if err := unix.SetsockoptInt(fd, level, option, mode); err != nil {
			return err
		}
		_, err := unix.Write(fd, payload)
		return err
	})
}

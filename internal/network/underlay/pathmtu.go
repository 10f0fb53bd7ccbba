package underlay

import (
	"net"
	"net/netip"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

// FitsPathMTU reports whether the kernel would send a UDP payload of length from source to destination without
// fragmenting it. It sends nothing, and returns true if the kernel has no route.
func FitsPathMTU(source netip.Addr, destination netip.AddrPort, length int) bool {
	dialed, err := net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0)),
		net.UDPAddrFromAddrPort(destination))
	if err != nil {
		return true
	}
	defer dialed.Close()
	raw, err := dialed.SyscallConn()
	if err != nil {
		return true
	}
	level, option := unix.SOL_IP, unix.IP_MTU
	if destination.Addr().Is6() {
		level, option = unix.SOL_IPV6, unix.IPV6_MTU
	}
	var mtu int
	controlErr := raw.Control(func(fd uintptr) { mtu, err = unix.GetsockoptInt(int(fd), level, option) })
	return controlErr != nil || err != nil ||
		packet.GetIPHeaderLength(destination.Addr())+packet.UDPHeaderLength+length <= mtu
}

package underlay

import (
	"errors"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

// FitsPathMTU reports whether the kernel would send a UDP payload of length from source to destination without
// fragmenting it. It sends nothing, and returns true if the kernel has no route.
func FitsPathMTU(source netip.Addr, destination netip.AddrPort, length int) bool {
	level, option := unix.SOL_IP, unix.IP_MTU
	if destination.Addr().Is6() {
		level, option = unix.SOL_IPV6, unix.IPV6_MTU
	}
	var mtu int
	err := useConnectedSocket(source, destination, func(fd int) (err error) {
		mtu, err = unix.GetsockoptInt(fd, level, option)
		return err
	})
	return err != nil || getPacketLength(destination, length) <= mtu
}

func getPacketLength(destination netip.AddrPort, payloadLength int) int {
	return packet.GetIPHeaderLength(destination.Addr()) + packet.UDPHeaderLength + payloadLength
}

// useConnectedSocket calls use with a temporary UDP socket.
func useConnectedSocket(source netip.Addr, destination netip.AddrPort, use func(fd int) error) error {
	dialed, err := net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0)),
		net.UDPAddrFromAddrPort(destination))
	if err != nil {
		return err
	}
	defer dialed.Close()
	raw, err := dialed.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) { err = use(int(fd)) })
	return errors.Join(controlErr, err)
}

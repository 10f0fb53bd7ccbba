package underlay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// neighborTable reads single entries of the kernel's neighbor table. Package netlink can only list all of them,
// which is too slow for the packet path.
type neighborTable struct {
	fd             int
	interfaceIndex int
	response       [512]byte
}

// openNeighborTable returns the table of the interface that has localAddress. It is empty if none has it.
func openNeighborTable(localAddress netip.Addr) (*neighborTable, error) {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list interface addresses: %w", err)
	}
	table := &neighborTable{}
	for _, address := range addresses {
		if address.IP.Equal(localAddress.AsSlice()) {
			table.interfaceIndex = address.LinkIndex
		}
	}
	table.fd, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, os.NewSyscallError("create netlink socket", err)
	}
	return table, nil
}

// readState returns the NUD_ state of address, or NUD_NONE if it has no entry or the kernel gives no answer.
func (table *neighborTable) readState(address netip.Addr) int {
	header := &netlink.Ndmsg{Family: unix.AF_INET6, Index: uint32(table.interfaceIndex)}
	if address.Is4() {
		header.Family = unix.AF_INET
	}
	request := nl.NewNetlinkRequest(unix.RTM_GETNEIGH, 0)
	request.AddData(header)
	request.AddData(nl.NewRtAttr(netlink.NDA_DST, address.AsSlice()))
	// The kernel queues its answer before the write returns.
	if _, err := unix.Write(table.fd, request.Serialize()); err != nil {
		return unix.NUD_NONE
	}
	length, err := unix.Read(table.fd, table.response[:])
	const typeOffset = 4
	if err != nil || binary.NativeEndian.Uint16(table.response[typeOffset:]) != unix.RTM_NEWNEIGH {
		return unix.NUD_NONE
	}
	neighbor, err := netlink.NeighDeserialize(table.response[unix.SizeofNlMsghdr:length])
	if err != nil {
		return unix.NUD_NONE
	}
	return neighbor.State
}

package underlay

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// neighborTable reads single entries of the kernel's neighbor table. Package netlink can only list all of them,
// which is too slow for the packet path.
type neighborTable struct {
	socket         *netlinkSocket
	interfaceIndex int
}

// openNeighborTable returns the table of the interface that has localAddress. It is empty if none has it.
func openNeighborTable(localAddress netip.Addr) (*neighborTable, error) {
	interfaceIndex, err := findInterfaceIndex(localAddress, func() ([]netlink.Addr, error) { return netlink.AddrList(nil, netlink.FAMILY_ALL) })
	if err != nil {
		return nil, fmt.Errorf("list interface addresses: %w", err)
	}
	table := &neighborTable{interfaceIndex: interfaceIndex}
	if table.socket, err = openNetlinkSocket(); err != nil {
		return nil, err
	}
	return table, nil
}

// findInterfaceIndex returns 0 if no interface has localAddress. A dump that a change of another device has interrupted can omit
// the address, so it is repeated up to maxDumpCount times.
func findInterfaceIndex(localAddress netip.Addr, listAddresses func() ([]netlink.Addr, error)) (int, error) {
	const maxDumpCount = 10
	for range maxDumpCount {
		addresses, err := listAddresses()
		for _, address := range addresses {
			if address.IP.Equal(localAddress.AsSlice()) {
				return address.LinkIndex, nil
			}
		}
		if !errors.Is(err, netlink.ErrDumpInterrupted) {
			return 0, err
		}
	}
	return 0, nil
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
	response, err := table.socket.executeRequest(request.Serialize(), unix.RTM_NEWNEIGH)
	if err != nil {
		return unix.NUD_NONE
	}
	neighbor, err := netlink.NeighDeserialize(response)
	if err != nil {
		return unix.NUD_NONE
	}
	return neighbor.State
}

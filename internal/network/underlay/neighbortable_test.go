package underlay

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
)

func TestInterruptedDumpDoesNotHideTheUnderlayInterface(t *testing.T) {
	address, dumpCount := netip.MustParseAddr("192.0.2.1"), 0
	index, err := findInterfaceIndex(address, func() ([]netlink.Addr, error) {
		if dumpCount++; dumpCount == 1 {
			return nil, netlink.ErrDumpInterrupted
		}
		return []netlink.Addr{{IPNet: &net.IPNet{IP: address.AsSlice()}, LinkIndex: 7}}, netlink.ErrDumpInterrupted
	})
	require.NoError(t, err)
	require.Equal(t, 7, index)
}

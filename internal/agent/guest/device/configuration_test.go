package device

import (
	"net/netip"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// enterNewNamespace moves the test's thread, which ends with the test, into a network namespace that ends with it.
func enterNewNamespace(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	runtime.LockOSThread()
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
}

func TestAddedIPv6AddressReceivesAtOnce(t *testing.T) {
	link := createGuestInterface(t)
	address := netip.MustParseAddr("fd00::1")
	for range 500 {
		address = address.Next()
		require.NoError(t, addAddress(link, netip.PrefixFrom(address, 64)))
		routes, err := netlink.RouteGet(address.AsSlice())
		require.NoError(t, err)
		require.Equal(t, unix.RTN_LOCAL, routes[0].Type, address)
	}
}

package device

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

func createGuestInterface(t *testing.T) netlink.Link {
	enterNewNamespace(t)
	link := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "guest", Flags: net.FlagUp}, PeerName: "host"}
	require.NoError(t, netlink.LinkAdd(link))
	require.NoError(t, netlink.LinkSetUp(link))
	require.NoError(t, netlink.LinkSetUp(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: link.PeerName}}))
	return link
}

func TestGrowthDeletesThePrimaryAddressLast(t *testing.T) {
	const addressCount = 8
	link := createGuestInterface(t)
	updates := make(chan netlink.AddrUpdate, 1000)
	require.NoError(t, netlink.AddrSubscribe(updates, t.Context().Done()))
	for length := 24; length > 16; length-- {
		var assignments []assignment
		for index := range addressCount {
			assignments = append(assignments, deriveAssignment(netip.MustParsePrefix(fmt.Sprintf("10.0.0.%d/%d", 10+index, length))))
		}
		require.NoError(t, replaceAssignments(link, nil, assignments))
		for deletedCount := 0; length < 24 && deletedCount < addressCount; {
			if update := <-updates; !update.NewAddr {
				deletedCount++
				require.Equal(t, deletedCount == addressCount, update.LinkAddress.IP.String() == "10.0.0.10")
			}
		}
	}
}

func TestInterruptedChangeOfAPrefixLengthIsCompleted(t *testing.T) {
	link := createGuestInterface(t)
	loopback, err := netlink.LinkByName("lo")
	require.NoError(t, err)
	require.NoError(t, netlink.LinkSetUp(loopback))
	require.NoError(t, addAddress(link, netip.MustParsePrefix("fd00::10/64")))
	require.NoError(t, addAddress(loopback, netip.MustParsePrefix("fd00::10/128")))
	expected := netip.MustParsePrefix("fd00::10/60")
	require.NoError(t, replaceAssignments(link, nil, []assignment{deriveAssignment(expected)}))
	addresses, err := listAddresses(link)
	require.NoError(t, err)
	require.Equal(t, expected, addresses[0].prefix)
	require.False(t, hasSeveralIPv6Addresses())
}

func TestSearchesForAnAbsentNamespaceBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var absent Device
		searchTimes := map[time.Time]bool{}
		for range 60 {
			_, err := absent.findNamespace(1 << 30)
			require.ErrorIs(t, err, ErrInvalid)
			searchTimes[absent.searchedAt] = true
			time.Sleep(time.Second)
		}
		require.Len(t, searchTimes, 6)
	})
}

func TestWaitForALocalRouteIgnoresOtherInterfaces(t *testing.T) {
	link := createGuestInterface(t)
	// An address has no local route until its link is up, and duplicate address detection has ended.
	second := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "second"}, PeerName: "second-host"}
	require.NoError(t, netlink.LinkAdd(second))
	require.NoError(t, netlink.LinkSetUp(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: second.PeerName}}))
	prefix := netip.MustParsePrefix("fd00::10/128")
	require.NoError(t, addAddress(link, prefix))
	require.NoError(t, netlink.AddrAdd(second, &netlink.Addr{IPNet: convertPrefix(prefix)}))
	result := make(chan error)
	namespace, err := netns.Get()
	require.NoError(t, err)
	defer namespace.Close()
	go func() {
		result <- runInNamespace(namespace, func() error { return waitForLocalRoute(second, prefix.Addr()) })
	}()
	select {
	case err := <-result:
		require.Fail(t, "the route of the other interface ended the wait", err)
	case <-time.After(100 * time.Millisecond):
	}
	require.NoError(t, netlink.LinkSetUp(second))
	require.NoError(t, <-result)
}

func TestWaitForALocalRouteEndsWhenAFlapDeletesTheAddress(t *testing.T) {
	link := createGuestInterface(t)
	prefix := netip.MustParsePrefix("fd00::10/64")
	require.NoError(t, addAddress(link, prefix))
	require.NoError(t, netlink.LinkSetDown(link))
	require.NoError(t, netlink.LinkSetUp(link))
	require.ErrorContains(t, waitForLocalRoute(link, prefix.Addr()), "was deleted")
}

func TestUnchangedPortOfAnEarlierReleaseKeepsTheGuestsOtherFamily(t *testing.T) {
	addresses := []interfaceAddress{
		{prefix: netip.MustParsePrefix("10.0.0.10/24"), flags: unix.IFA_F_PERMANENT, hasBroadcast: true},
		{prefix: netip.MustParsePrefix("fd00::10/64"), flags: unix.IFA_F_PERMANENT | unix.IFA_F_NODAD},
	}
	for index, assigned := range addresses {
		inferred := inferUnmarkedAssignments(addresses, []assignment{deriveAssignment(assigned.prefix)})
		require.NotContains(t, inferred, deriveAssignment(addresses[1-index].prefix))
	}
}

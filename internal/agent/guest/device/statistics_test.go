package device

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
)

func TestFlapIsReportedIfTheLinkHadNoCarrierAtTheAttachment(t *testing.T) {
	enterNewNamespace(t)
	guestLink := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "guest"}, PeerName: "host"}
	require.NoError(t, netlink.LinkAdd(guestLink))
	hostLink, err := netlink.LinkByName(guestLink.PeerName)
	require.NoError(t, err)
	require.NoError(t, netlink.LinkSetUp(hostLink))
	socket, err := (&Device{link: hostLink}).OpenSocket()
	require.NoError(t, err)
	defer socket.Close()
	require.False(t, socket.TakeCarrierChange())
	for range 2 {
		require.NoError(t, netlink.LinkSetUp(guestLink))
		require.NoError(t, netlink.LinkSetDown(guestLink))
		require.NoError(t, netlink.LinkSetUp(guestLink))
		socket.Poll()
		require.True(t, socket.TakeCarrierChange())
		socket.Poll()
		require.False(t, socket.TakeCarrierChange())
	}
}

func TestFlapIsRepairedIfTheLinkHadNoCarrierAtItsConfiguration(t *testing.T) {
	n := newTestNamespace(t)
	target := Target{Namespace: fmt.Sprint("/proc/self/fd/", int(n.handle)), Interface: "eth0", IsConfigured: true}
	i := &testInterface{&Device{Record: Record{Target: target, AddressesHash: unappliedHash}}, buildPort("10.0.0.10/24")}
	require.NoError(t, i.device.createVeth(i.port))
	n.configureAfter(i, "true")
	require.NoError(t, netlink.LinkSetUp(i.device.link))
	n.configureAfter(i, flapCommand)
	require.Contains(t, n.runCommand("ip route"), "default via 10.0.0.1")
}

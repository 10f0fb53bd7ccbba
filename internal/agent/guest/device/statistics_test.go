package device

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"fathom.example/fathom/test/knownissues"
)

// See journal/flap-during-attach.md.
func TestKnownIssueFlapIsMissedIfTheLinkHadNoCarrierAtTheAttachment(t *testing.T) {
	enterNewNamespace(t)
	guestLink := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "guest"}, PeerName: "host"}
	require.NoError(t, netlink.LinkAdd(guestLink))
	hostLink, err := netlink.LinkByName(guestLink.PeerName)
	require.NoError(t, err)
	require.NoError(t, netlink.LinkSetUp(hostLink))
	socket, err := (&Device{link: hostLink}).OpenSocket()
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, netlink.LinkSetUp(guestLink))
	isFlapReported := func() bool {
		require.NoError(t, netlink.LinkSetDown(guestLink))
		require.NoError(t, netlink.LinkSetUp(guestLink))
		socket.Poll()
		return socket.TakeCarrierChange()
	}
	isFirstFlapReported := isFlapReported()
	require.True(t, isFlapReported())
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.True(t, isFirstFlapReported) })
}

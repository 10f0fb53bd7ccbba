package device

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
)

func TestDiscardFramesCountsTheQueueAndStopsReception(t *testing.T) {
	enterNewNamespace(t)
	tap := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: "guest"},
		Mode:      netlink.TUNTAP_MODE_TAP,
		Flags:     netlink.TUNTAP_NO_PI,
		Queues:    1,
	}
	require.NoError(t, netlink.LinkAdd(tap))
	defer tap.Fds[0].Close()
	require.NoError(t, netlink.LinkSetUp(tap))
	socket, err := (&Device{link: tap}).OpenSocket()
	require.NoError(t, err)
	defer socket.Close()

	const sentCount = 2*readBatchSize + 3
	for _, expectedCount := range []int{sentCount, 0} {
		for range sentCount {
			_, err := tap.Fds[0].Write(slices.Repeat([]byte{8}, 64))
			require.NoError(t, err)
		}
		frameCount, err := socket.DiscardFrames(NewReadBuffer())
		require.NoError(t, err)
		require.Equal(t, expectedCount, frameCount)
	}
}

package guest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPacketsFollowAReplacedMAC(t *testing.T) {
	neighbors := &newActiveLink().Neighbors
	requireMAC := func(expected MAC) {
		mac, isResolved := neighbors.ResolveMAC(guestIPv4)
		require.True(t, isResolved)
		require.Equal(t, expected, mac)
	}
	neighbors.learnMAC(guestIPv4, guestMAC, basisEstablished, new(Batch))
	neighbors.ReplaceMAC(guestMAC, testPort.MAC)
	requireMAC(testPort.MAC)
	for _, expected := range []MAC{testPort.MAC, testPort.MAC, guestMAC} {
		neighbors.learnMAC(guestIPv4, guestMAC, basisEstablished, new(Batch))
		requireMAC(expected)
		neighbors.BuildRefreshQueries()
	}
}

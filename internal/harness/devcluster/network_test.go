package devcluster

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

// Random draws alone would repeat one of the 64,770 networks with a probability of 99.8%.
func TestNetworkOfAStoppedClusterIsNotReused(t *testing.T) {
	usedNetworks := map[netip.Addr]bool{}
	for range 900 {
		address, err := reserveNetwork()
		require.NoError(t, err)
		require.False(t, usedNetworks[address], address)
		usedNetworks[address] = true
	}
}

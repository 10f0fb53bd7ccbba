package xdp

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeviceOpensImmediatelyAfterItsPredecessorHasClosed(t *testing.T) {
	f := newFixture(t)
	for range 10 {
		require.NoError(t, f.device.Close())
		f.device.resources = nil
		device, err := Open("gateway", gatewayAddress)
		require.NoError(t, err)
		f.device = device
	}
}

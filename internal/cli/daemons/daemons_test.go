package daemons

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZoneIsValidatedAndNormalized(t *testing.T) {
	var shared process
	require.NoError(t, shared.setZone(" EU-West.1a "))
	require.Equal(t, "eu-west.1a", shared.Zone)
	for _, zone := range []string{"zone 1", "zone/1", strings.Repeat("a", 64)} {
		require.Error(t, shared.setZone(zone), zone)
	}
}

func TestAdvertisedAddressNeedsASpecificIPAndPort(t *testing.T) {
	for _, address := range []string{"192.0.2.1:7000", "[2001:db8::1]:7000"} {
		require.NoError(t, checkAdvertisedAddress("api-address", address))
	}
	for _, address := range []string{"192.0.2.1", "192.0.2.1:0", "0.0.0.0:7000", "[::]:7000", "controller:7000"} {
		require.ErrorContains(t, checkAdvertisedAddress("api-address", address), address)
	}
}

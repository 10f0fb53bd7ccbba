package model

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

func TestIsFencedFollowsEveryChangeOfAHost(t *testing.T) {
	const hostID = 1 << 8
	registry := NewRegistry()
	address, err := netip.MustParseAddrPort("192.0.2.1:6081").MarshalBinary()
	require.NoError(t, err)
	putHost := func(isFenced bool) *statev1.RegistryChange {
		return &statev1.RegistryChange{PutHosts: []*statev1.Host{{Id: hostID, UnderlayAddress: address, Fenced: isFenced}}}
	}
	for index, change := range []*statev1.RegistryChange{putHost(true), putHost(false), putHost(true), {DeleteHostIds: []uint64{hostID}}} {
		change.Version = registry.Version() + 1
		require.NoError(t, registry.Apply(change))
		require.Equal(t, index%2 == 0, registry.IsFenced(hostID), "change %d", index)
	}
}

package inventory

import (
	"io/fs"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func newSharedAddressLayout(hostCount int) Layout {
	ip := netip.MustParseAddr("192.0.2.1")
	return Layout{
		Addresses:      map[Role][]netip.Addr{Controller: {ip, ip}, Frontend: {ip}, Gateway: {ip}, Simhost: {ip, ip}},
		HostCount:      hostCount,
		ExtraArguments: map[Role][]string{Controller: {"--log-level=debug"}},
	}
}

func TestCreatedInventoryLoads(t *testing.T) {
	directory := t.TempDir()
	_, err := Load(directory)
	require.ErrorIs(t, err, fs.ErrNotExist)
	created, err := Create(directory, newSharedAddressLayout(7))
	require.NoError(t, err)
	loaded, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, created, loaded)

	require.Equal(t, 7, loaded.CountHosts())
	for hostNumber, expected := range map[int]string{1: "simhost-1", 3: "simhost-1", 4: "simhost-2", 7: "simhost-2", 8: ""} {
		simhost, _ := loaded.FindSimhost(hostNumber)
		require.Equal(t, expected, simhost.Name)
	}
	added := loaded.PlanController()
	require.Equal(t, "controller-3", added.Name)
	require.Equal(t, "192.0.2.2:7100", added.Address.String())
	require.Subset(t, added.Arguments, []string{"zone-3", "--log-level=debug"})
}

func TestTooManyPortsOnOneAddressAreRefused(t *testing.T) {
	_, err := Create(t.TempDir(), newSharedAddressLayout(10_000))
	require.ErrorContains(t, err, "address 192.0.2.1 needs")
}

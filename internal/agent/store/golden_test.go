package store_test

import (
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
)

// datagramOutput is a core.Output that keeps the last datagram.
type datagramOutput struct {
	core.Output
	destination netip.AddrPort
	datagram    []byte
	codec       geneve.Codec
}

// Transmit implements the agent's Output.
func (o *datagramOutput) Transmit(transmission core.Transmission) { transmission.Seal(&o.codec, o) }

// AllocateDatagram implements the agent's DatagramAllocator.
func (o *datagramOutput) AllocateDatagram(destination netip.AddrPort, length int) []byte {
	o.destination, o.datagram = destination, make([]byte, length)
	return o.datagram
}

// TestFormat1Opens reads a data directory that format version 1 wrote. Never regenerate it: every later release must
// open it. Host 256 is in a table file and host 512 in the write-ahead log; both have the same state.
func TestFormat1Opens(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/format-1")))
	opened := openStore(t, vfs.Default, directory)
	defer opened.Close()
	client := agenttest.Port{TenantID: 0x101, ID: 1, Generation: 1, Address: netip.MustParseAddr("10.0.0.10")}
	server := agenttest.Port{TenantID: 0x101, ID: 2, Generation: 1, Address: netip.MustParseAddr("10.0.0.11")}

	for _, hostID := range []uint64{256, 512} {
		machine := core.NewMachine(core.Config{})
		require.NoError(t, machine.Restore(time.Second, loadState(t, opened, hostID)))
		status := machine.Status()
		require.Equal(t, []core.TenantStatus{
			{TenantID: 0x101, SliceVersion: 20, AppliedVersion: 15}, {TenantID: 0x201, SliceVersion: 10, AppliedVersion: 10},
		}, status.Tenants)
		require.Len(t, status.Ports, 2)
		require.Equal(t, core.Port{
			Message: status.Ports[1].Message, MTU: geneve.TenantMTU,
			ID: 4, TenantID: 0x201, Generation: 3, BoundVersion: 1, MAC: [6]byte{2, 0, 0, 0, 0, 4},
			Addresses: []netip.Addr{netip.MustParseAddr("fd00::11")},
			Subnets:   []netip.Prefix{netip.MustParsePrefix("fd00::/64")},
			Routers:   []netip.Addr{netip.MustParseAddr("fd00::1")},
		}, status.Ports[1].Port)
		require.Equal(t, []string{"192.0.2.200:7100"}, machine.GetFrontendList().GetAddresses())
		hello := machine.StartSession(nil)
		require.EqualValues(t, 2, hello.Epoch)
		require.Equal(t, []uint64{7, 8}, hello.Indexes)

		var output datagramOutput
		var header geneve.Header
		machine.SendPackets(time.Second, server.ID, [][]byte{server.BuildUDP(53, client, 40000, 0)}, &output)
		require.Equal(t, netip.MustParseAddrPort("192.0.2.101:6081"), output.destination)
		require.Zero(t, new(geneve.Codec).Open(agenttest.BuildKeyRing(1), &header, output.datagram), "the packet key is restored")
		require.Equal(t, client.ID, header.OpenerPortID, "the tracked connection is restored")
	}
}

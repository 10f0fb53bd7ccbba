package core_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/session/sessioncodec"
)

func TestReplaceKeepsThePortsOfKeptBuckets(t *testing.T) {
	var ports []agenttest.Port
	for index := range uint64(sessioncodec.MinCrowdedPortCount) {
		ports = append(ports, agenttest.Port{TenantID: 0x101, ID: index + 1, Generation: 1, Address: netip.MustParseAddr("10.0.0.10")})
	}
	slice := agenttest.BuildSlice(10, nil, ports...)
	slice.Sequence = 1
	var digests sessioncodec.BucketDigests
	var expectedIDs, remainingIDs []uint64
	for _, port := range slice.Ports {
		digests.AddPort(port.PortId, sessioncodec.HashPort(port))
		if sessioncodec.GetPortBucket(port.PortId) < 4 {
			expectedIDs = append(expectedIDs, port.PortId)
		}
	}
	machine := core.NewMachine(core.Config{})
	require.Empty(t, machine.StartSession(nil).PortDigests)
	_, err := machine.ApplyUpdate(time.Second, slice, nil)
	require.NoError(t, err)
	require.Equal(t, digests[:], machine.StartSession(nil).PortDigests)

	slice.Ports, slice.KeptPortBuckets = nil, []bool{true, true, true, true, false}
	_, err = machine.ApplyUpdate(time.Second, slice, nil)
	require.NoError(t, err)
	for _, port := range machine.ListPorts() {
		remainingIDs = append(remainingIDs, port.ID)
	}
	require.NotEmpty(t, expectedIDs)
	require.ElementsMatch(t, expectedIDs, remainingIDs)
}

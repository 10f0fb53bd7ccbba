package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The peer may lag, and its earlier version may give the packet to another port.
func TestPeerOfADetourDecidesAtNoEarlierVersion(t *testing.T) {
	const packetCount, interval = 5, time.Millisecond
	p := newGatewayPool(t)
	p.cutGateways = poolAddresses[:1]
	p.sendPackets(50, 10*time.Millisecond)
	require.Len(t, p.sendPackets(packetCount, interval), packetCount)

	p.gateways[poolAddresses[0]].Commit(tenantID, putServiceRule(tenantID, false))
	require.Empty(t, p.sendPackets(packetCount, interval))
	for _, address := range poolAddresses[1:] {
		p.gateways[address].Commit(tenantID, putServiceRule(tenantID, false))
	}
	require.Len(t, p.sendPackets(packetCount, interval), packetCount)
}

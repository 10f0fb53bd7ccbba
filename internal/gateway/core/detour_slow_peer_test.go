package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

// A slow gateway has every version, but its peers do not count it as current for 30 to 100 s.
func TestKnownIssueDetourNeverTriesASlowPeer(t *testing.T) {
	const packetCount, interval = 50, 10 * time.Millisecond
	p := newGatewayPool(t)
	p.cutGateways = poolAddresses[:2]
	first := p.gateways[poolAddresses[0]].gateway
	first.SetPeers(poolAddresses[1:], poolAddresses[1])
	p.sendPackets(500, interval)
	lastHops := p.sendPackets(packetCount, interval)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Len(t, lastHops, packetCount) })

	first.SetPeers(poolAddresses[1:])
	p.sendPackets(packetCount, interval)
	require.Len(t, p.sendPackets(packetCount, interval), packetCount, "the peer reaches the host once it counts as current")
}

package core_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/test/knownissues"
)

func TestCutDirectPathFallsBackSoonWhileAGatewayCannotReachOneOfItsHosts(t *testing.T) {
	for _, host := range []netip.AddrPort{clientHostAddress, serverHostAddress} {
		for round := range 20 {
			u := newOffloadedUnderlay(t)
			u.runFlows(time.Duration(round)*35*time.Millisecond, 5*time.Millisecond, 1)
			u.isLost = func(datagram transit) bool {
				return datagram.isDirect() || datagram.source == gateways[round%2] && datagram.destination == host
			}
			require.Less(t, u.measureOutage(1), 700*time.Millisecond, "host %v, round %d", host, round)
		}
	}
}

// The gateways pass data packets to a peer that reaches the host, but no relayed probes.
func TestCutDirectPathFallsBackSoonWhileBothActiveGatewaysNeedADetour(t *testing.T) {
	for _, host := range []netip.AddrPort{clientHostAddress, serverHostAddress} {
		for round := range 20 {
			u := newOffloadedUnderlay(t)
			u.runFlows(time.Duration(round)*35*time.Millisecond, 5*time.Millisecond, 1)
			cutGateways := []netip.AddrPort{gateways[0], gateways[1], gateways[round%4]}
			u.isLost = func(datagram transit) bool {
				return datagram.isDirect() ||
					datagram.header.Control == geneve.ControlRelay && slices.Contains(cutGateways, datagram.source) && datagram.destination == host
			}
			require.Less(t, u.measureOutage(1), time.Second, "host %v, round %d", host, round)
		}
	}
}

// Data packets would take a detour through a suspended gateway, which is in no host's pool.
func TestKnownIssueCutDirectPathStaysWhileOnlyASuspendedGatewayReachesThePeer(t *testing.T) {
	u := newOffloadedUnderlay(t)
	u.isLost = func(datagram transit) bool {
		return datagram.isDirect() || datagram.header.Control == geneve.ControlRelay && datagram.destination == serverHostAddress
	}
	outage := u.measureOutage(1)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Less(t, outage, time.Second) })
}
